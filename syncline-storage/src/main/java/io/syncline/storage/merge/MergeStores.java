package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.wal.WriteScheduler;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.batch.MissedEditStore;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.component.SiteContext;
import io.syncline.storage.conflict.ConflictDetector;
import io.syncline.storage.localtrigger.LocalTriggerListener;
import io.syncline.storage.localtrigger.LocalTriggerSchema;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The parts of a replica that a merge, a seal or a snapshot join uses, on the merge connection. */
public final class MergeStores {
  static final String MAX_CLOCK = "max_clock";

  public final MergeConnection connection;
  public final Database database;
  public final int siteId;
  public final Clock clock;
  public final ReplicaSchema schema;
  public final Outbox outbox;
  public final UnsealedRows unsealedRows;
  public final AppliedBatches applied;
  public final QuarantinedBatchStore held;
  public final AwaitedWrites awaited;
  public final DroppedValues dropped;
  public final MissedEditStore missed;
  public final SiteContext site;
  public final Metadata metadata;
  public final WriteScheduler scheduler;
  public final StorageExecutors executors;
  public final WriterMode writerMode;
  final PassOptions passOptions;

  private final Settings settings;
  private Set<Integer> triggeredTableIds = Set.of();
  private @Nullable LocalTriggerSchema triggerSchema;
  private long triggerSchemaCookie = -1;

  /** What all connections of one replica share. */
  public record Settings(
      int siteId,
      Clock clock,
      WriteScheduler scheduler,
      StorageExecutors executors,
      WriterMode writerMode,
      PassOptions passOptions) {
    public Settings(
        int siteId,
        Clock clock,
        WriteScheduler scheduler,
        StorageExecutors executors,
        WriterMode writerMode) {
      this(siteId, clock, scheduler, executors, writerMode, PassOptions.readProperties());
    }
  }

  public MergeStores(Path file, Settings settings) {
    this(new MergeConnection(file, settings.clock()), settings, null);
    scheduler.registerConnection(database);
  }

  public MergeStores(
      MergeConnection connection, Settings settings, @Nullable UnsealedRows liveUnsealedRows) {
    this.settings = settings;
    scheduler = settings.scheduler();
    executors = settings.executors();
    writerMode = settings.writerMode();
    passOptions = settings.passOptions();
    siteId = settings.siteId();
    clock = settings.clock();
    this.connection = connection;
    database = connection.getDatabase();
    schema = new ReplicaSchema(database, siteId, clock);
    outbox = new Outbox(database, siteId, clock);
    unsealedRows = liveUnsealedRows != null ? liveUnsealedRows : new UnsealedRows(database, outbox);
    applied = new AppliedBatches(database);
    held = new QuarantinedBatchStore(database);
    awaited = new AwaitedWrites(database);
    dropped = new DroppedValues(database);
    missed = new MissedEditStore(database, siteId, clock);
    site = schema.getSiteContext();
    metadata = new Metadata(database);
  }

  /**
   * Opens {@code file}, which no application uses, with this replica's unsealed edits. The caller
   * closes the result's connection.
   */
  public MergeStores openStagedCopy(Path file) {
    return new MergeStores(new MergeConnection(file, clock), settings, unsealedRows);
  }

  /**
   * Records that the replica now shows edits up to {@code clock}, so later local edits beat them.
   */
  public void advanceClock(long clock) {
    outbox.recordReceivedClock(clock);
    raiseMaxClock(clock);
  }

  public void raiseMaxClock(long clock) {
    if (clock > metadata.getLong(MAX_CLOCK)) {
      metadata.setValue(MAX_CLOCK, clock);
    }
  }

  /** Indexes the outbox before a write transaction, which then indexes only newer edits. */
  void updateUnsealedIndex() {
    if (!outbox.isEmpty()) {
      outbox.prepareReconciliation(schema::getCatalog);
      unsealedRows.updateIndex(schema.getCatalog());
    }
  }

  /** Returns the ids of the tables that have a trigger named {@code local_*}. */
  public Set<Integer> getTriggeredTableIds() {
    refreshTriggers();
    return triggeredTableIds;
  }

  private void refreshTriggers() {
    long schemaCookie = database.readSchemaCookie();
    if (schemaCookie != triggerSchemaCookie) {
      Catalog catalog = schema.getCatalog();
      triggeredTableIds =
          connection.listTablesWithTriggers().stream()
              .flatMap(name -> catalog.findLiveTable(name).stream())
              .map(Table::getId)
              .collect(Collectors.toSet());
      triggerSchema = null;
      triggerSchemaCookie = schemaCookie;
    }
  }

  LocalTriggerSchema getTriggerSchema() {
    refreshTriggers();
    if (triggerSchema == null) {
      triggerSchema = new LocalTriggerSchema(database);
    }
    return triggerSchema;
  }

  public LocalTriggerListener createTriggerListener() {
    return new LocalTriggerListener(database, getTriggerSchema(), connection.getTriggerMonitor());
  }

  Subscription readSubscription() {
    return new PartitionStore(database).getSubscription();
  }

  /**
   * Omits the site's own batches of a partition that it has left. They apply without their rows.
   */
  List<Batch> selectSubscribed(List<Batch> batches) {
    if (batches.stream()
        .allMatch(batch -> batch.header().getPartitionId() == Partitions.SHARED_ID)) {
      return batches;
    }
    Subscription subscription = readSubscription();
    return batches.stream()
        .filter(batch -> subscription.contains(batch.header().getPartitionId()))
        .toList();
  }

  public DecodedBatches createDecodedBatches() {
    return new DecodedBatches(
        executors.compute(), database.getFile().toAbsolutePath().resolveSibling(""));
  }

  /** Returns the observer of one commit of rows from {@code source}. See {@link MergeScope}. */
  public MergeObserver createObserver(
      Catalog catalog,
      MergeScope.Source source,
      List<BatchHeader> headers,
      List<Batch> sealedBatches) {
    return ReplicaComponents.createObserver(
        new MergeScope(
            site, catalog, source, headers, sealedBatches, unsealedRows::findLastSequence));
  }

  /**
   * Records merged or sealed {@code batches} as applied, after the components have examined them.
   */
  public void recordBatches(List<Batch> batches) {
    ReplicaComponents.ALL.forEach(component -> component.recordBatches(site, batches));
    applied.recordApplied(batches);
  }

  public ConflictDetector.Context getConflictContext() {
    return new ConflictDetector.Context(siteId, clock, unsealedRows::findLastSequence);
  }

  /** Returns the greatest clock that the replica in {@code database} has merged or sealed. */
  public static long readMaxClock(Database database) {
    return new Metadata(database).getLong(MAX_CLOCK);
  }
}
