package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.DiscardedWrites;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.batch.HeldBatches;
import io.syncline.storage.batch.MissedEdits;
import io.syncline.storage.conflict.ConflictDetector;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.wal.WriteScheduler;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The parts of a replica that a merge, a seal or a snapshot join uses, on the merge connection. */
final class MergeStores {
  static final String MAX_CLOCK = "max_clock";

  final MergeConnection connection;
  final Database database;
  final int siteId;
  final Clock clock;
  final ReplicaSchema schema;
  final Outbox outbox;
  final UnsealedRows unsealedRows;
  final AppliedBatches applied;
  final HeldBatches held;
  final AwaitedWrites awaited;
  final DroppedValues dropped;
  final MissedEdits missed;
  final DiscardedWrites discarded;
  final Metadata metadata;
  final WriteScheduler scheduler;
  final StorageExecutors executors;
  final WriterMode writerMode;

  /** The batches whose rows a seal is writing, and which are not stored yet. */
  List<Batch> sealingBatches = List.of();

  private final Settings settings;
  private Set<Integer> triggeredTableIds = Set.of();
  private long triggerSchemaCookie = -1;

  /** What all connections of one replica share. */
  record Settings(
      int siteId,
      Clock clock,
      WriteScheduler scheduler,
      StorageExecutors executors,
      WriterMode writerMode) {}

  MergeStores(Path file, Settings settings) {
    this(new MergeConnection(file, settings.clock()), settings, null);
    scheduler.registerConnection(database);
  }

  MergeStores(
      MergeConnection connection, Settings settings, @Nullable UnsealedRows liveUnsealedRows) {
    this.settings = settings;
    scheduler = settings.scheduler();
    executors = settings.executors();
    writerMode = settings.writerMode();
    siteId = settings.siteId();
    clock = settings.clock();
    this.connection = connection;
    database = connection.getDatabase();
    schema = new ReplicaSchema(database, siteId, clock);
    outbox = new Outbox(database, siteId, clock);
    unsealedRows = liveUnsealedRows != null ? liveUnsealedRows : new UnsealedRows(database, outbox);
    applied = new AppliedBatches(database);
    held = new HeldBatches(database);
    awaited = new AwaitedWrites(database);
    dropped = new DroppedValues(database);
    missed = new MissedEdits(database, siteId, clock);
    discarded = new DiscardedWrites(database, siteId, clock);
    metadata = new Metadata(database);
  }

  /**
   * Opens {@code file}, which no application uses, with this replica's unsealed edits. The caller
   * closes the result's connection.
   */
  MergeStores openStagedCopy(Path file) {
    return new MergeStores(new MergeConnection(file, clock), settings, unsealedRows);
  }

  /**
   * Records that the replica now shows edits up to {@code clock}, so later local edits beat them.
   */
  void advanceClock(long clock) {
    outbox.recordReceivedClock(clock);
    raiseMaxClock(clock);
  }

  void raiseMaxClock(long clock) {
    if (clock > metadata.getLong(MAX_CLOCK)) {
      metadata.setValue(MAX_CLOCK, clock);
    }
  }

  /** Returns the ids of the tables that have a trigger named {@code local_*}. */
  Set<Integer> getTriggeredTableIds() {
    long schemaCookie = database.readSchemaCookie();
    if (schemaCookie != triggerSchemaCookie) {
      Catalog catalog = schema.getCatalog();
      triggeredTableIds =
          connection.listTablesWithTriggers().stream()
              .flatMap(name -> catalog.findLiveTable(name).stream())
              .map(Table::getId)
              .collect(Collectors.toSet());
      triggerSchemaCookie = schemaCookie;
    }
    return triggeredTableIds;
  }

  DecodedBatches createDecodedBatches() {
    return new DecodedBatches(
        executors.compute(), database.getFile().toAbsolutePath().resolveSibling(""));
  }

  ConflictDetector.Context getConflictContext() {
    return new ConflictDetector.Context(
        siteId, clock, unsealedRows::findLastSequence, () -> sealingBatches);
  }
}
