package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.time.Clock;
import io.syncline.core.util.FeatureLevel;
import io.syncline.core.util.Text;
import io.syncline.pages.PageWriter;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.wal.WalBound;
import io.syncline.pages.wal.WalManager;
import io.syncline.pages.wal.WriteScheduler;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.MaskedWrites;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.capture.KeyCounters;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.conflict.ConcurrentDeletes;
import io.syncline.storage.conflict.UnexaminedPeriod;
import io.syncline.storage.drift.SealBlockerDetector;
import io.syncline.storage.feed.CatchUpState;
import io.syncline.storage.feed.FeedReader;
import io.syncline.storage.feed.FeedStore;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStart;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.PassOptions;
import io.syncline.storage.merge.PhaseRunner;
import io.syncline.storage.merge.ResidualMerger;
import io.syncline.storage.merge.RowRepairer;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.OldApplication;
import io.syncline.storage.migration.OnlineMigrator;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.migration.SnapshotRequirement;
import io.syncline.storage.migration.WritePauseController;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.rebuild.load.MigratingLoad;
import io.syncline.storage.rebuild.load.SnapshotLoader;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.report.Digest;
import io.syncline.storage.report.StateViews;
import io.syncline.storage.report.WriteHistory;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.storage.seal.SealPreparer;
import io.syncline.storage.sqlite.FeatureLevelStore;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.storage.sqlite.PlannerStatistics;
import io.syncline.storage.sqlite.ReplicaFormat;
import io.syncline.storage.upgrade.RekeyedRows;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One site's database file: the application's tables and everything that merging needs. It knows no
 * network. Not thread-safe; several instances and processes may use one file at once.
 */
public final class Replica implements AutoCloseable {
  static final String SITE_ID = "site_id";
  private static final int MAX_SNAPSHOT_ATTEMPT_COUNT = 10;

  private final Database database;
  private final int siteId;
  private final Clock clock;
  private final ReplicaSchema schema;
  private final SealBlockerDetector sealObstacles;
  private final Outbox outbox;
  private final SealedBatches sealedBatches;
  private final AppliedBatches appliedBatches;
  private final QuarantinedBatchStore heldBatches;
  private final WalManager walManager;
  private final WriteScheduler scheduler;
  private final WritePauseController writePauseController;
  private final SealPreparer sealPreparer;
  private final IndexValueMonitor indexMonitor;
  private final ChangeReporter changeReporter;
  private @Nullable Merger merger;
  private MergeResult unreportedResult = new MergeResult();
  private WriterMode writerMode = WriterMode.readProperty();
  private PassOptions passOptions = PassOptions.readProperties();
  private StorageExecutors executors = StorageExecutors.PARALLEL;

  private Replica(Database database, Clock clock) {
    this.database = database;
    this.clock = clock;
    siteId = (int) new Metadata(database).getLong(SITE_ID);
    schema = new ReplicaSchema(database, siteId, clock);
    sealObstacles = new SealBlockerDetector(schema);
    changeReporter = new ChangeReporter(schema);
    outbox = new Outbox(database, siteId, clock);
    sealPreparer =
        new SealPreparer(
            database, outbox, schema, siteId, clock, task -> executors.compute().execute(task));
    sealedBatches = new SealedBatches(database);
    indexMonitor = new IndexValueMonitor(database, schema, clock);
    appliedBatches = new AppliedBatches(database);
    heldBatches = new QuarantinedBatchStore(database);
    walManager = new WalManager(database.getFile(), task -> executors.checkpoint().execute(task));
    scheduler = new WriteScheduler(walManager, clock, LockSupport::parkNanos);
    scheduler.registerConnection(database);
    writePauseController = new WritePauseController(schema, walManager.getWritePause());
    schema
        .getPendingMigrations()
        .setResidualMerger(batches -> unreportedResult.addResult(mergeResidualBatches(batches)));
    configureOnlineMigrations();
  }

  /**
   * Makes {@code file} a replica at schema version 0. It is new, or a copy that is being adopted.
   */
  public static Replica create(Path file, int siteId, Clock clock) {
    return initializeDatabase(
        Database.create(file, clock),
        clock,
        database ->
            database.runInTransaction(
                () -> {
                  createInternalObjects(database);
                  ReplicaFormat.recordFormat(database);
                  FeatureLevelStore.writeLevel(database, FeatureLevel.HIGHEST);
                  new Metadata(database).setValue(SITE_ID, siteId);
                }));
  }

  static void createInternalObjects(Database database) {
    Metadata.createTables(database);
    SealedBatches.createTables(database);
    AppliedBatches.createTables(database);
    QuarantinedBatchStore.createTables(database);
    PendingUpdates.createTables(database);
    ReplicaComponents.ALL.forEach(component -> component.createTables(database));
    Merger.createTables(database);
    RekeyedRows.createTable(database);
    Outbox.createTables(database);
    ReplicaSchema.createTables(database);
    Differences.createTables(database);
    LateEditQueue.createTables(database);
    MaskedWrites.createTable(database);
    CorrectionConfirmations.createTables(database);
    StateViews.createViews(database);
    ReplicaComponents.ALL.forEach(component -> component.createViews(database));
  }

  /** Turns the snapshot in {@code file} into the replica of {@code siteId}, in place. */
  public static Replica createFromSnapshot(Path file, int siteId, Clock clock) {
    return initializeDatabase(
        Database.open(file, clock),
        clock,
        database -> {
          ReplicaUpgrade.upgradeDatabase(database, clock);
          TriggerRetry.runWithRetries(
              () ->
                  database.runInTransaction(
                      () -> {
                        new Metadata(database).setValue(SITE_ID, siteId);
                        ReplicaSchema schema = new ReplicaSchema(database, siteId, clock);
                        schema.reinstallCapture();
                        Outbox outbox = new Outbox(database, siteId, clock);
                        outbox.recordSchemaVersion(schema.getVersion());
                        new Differences(database).clear();
                        UnexaminedPeriod.recordNewReplica(database, siteId, clock.getEpochMillis());
                        FileWarnings.recordNewCopy(database, clock.getEpochMillis());
                        CatchUpState.startCatchUp(database);
                        outbox.recordReceivedClock(MergeStores.readMaxClock(database));
                      }));
        });
  }

  public static Replica open(Path file, Clock clock) {
    return initializeDatabase(
        Database.open(file, clock),
        clock,
        database -> ReplicaUpgrade.upgradeDatabase(database, clock));
  }

  private static Replica initializeDatabase(
      Database database, Clock clock, Consumer<Database> preparation) {
    try {
      preparation.accept(database);
      return new Replica(database, clock);
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Replaces {@link StorageExecutors#PARALLEL}. Call it before any merge or seal. */
  public Replica setExecutors(StorageExecutors executors) {
    this.executors = executors;
    walManager.setCheckpointDelay(executors.checkpointDelayMillis());
    return this;
  }

  /**
   * Makes merges keep the WAL below {@code maxByteCount}, at a higher cost per edit. Call it before
   * any merge or seal. Merges in one pass are limited by the free disk space instead.
   */
  public void limitWalSize(long maxByteCount) {
    if (!passOptions.isEnabled()) {
      walManager.setBound(WalBound.ofBytes(maxByteCount, database.queryLong("PRAGMA page_size")));
    }
  }

  /** Overrides {@link PassOptions#readProperties}. Call it before any merge or seal. */
  public Replica setPassOptions(PassOptions passOptions) {
    this.passOptions = passOptions;
    return this;
  }

  public PassOptions getPassOptions() {
    return passOptions;
  }

  /** Overrides {@link WriterMode#readProperty}. Call it before any merge or seal. */
  public Replica setWriterMode(WriterMode writerMode) {
    this.writerMode = writerMode;
    configureOnlineMigrations();
    return this;
  }

  private void configureOnlineMigrations() {
    schema
        .getOnlineMigrator()
        .setEnvironment(
            new OnlineMigrator.Environment(
                () -> new PageWriter(database.getFile(), clock, executors.compute()),
                walManager,
                switch (writerMode) {
                  case AUTO -> OnlineMigrator.MIN_TABLE_SIZE;
                  case SQL -> Long.MAX_VALUE;
                  case PAGE -> 0;
                }));
  }

  public StorageExecutors getExecutors() {
    return executors;
  }

  /** Takes the executors and the writer mode of {@code other}. */
  public Replica copySettings(Replica other) {
    return setExecutors(other.executors).setWriterMode(other.writerMode);
  }

  public int getSiteId() {
    return siteId;
  }

  /** Returns an ordinary connection: writes through it are captured as edits. */
  public Database getDatabase() {
    return database;
  }

  public ReplicaSchema getSchema() {
    return schema;
  }

  /** Returns why drift makes the outbox unfit for sealing until a repair, if it does. */
  public Optional<String> findSealObstacle() {
    return sealObstacles.findObstacle();
  }

  /** Returns the partitions that the tables hold. */
  public Subscription getSubscription() {
    return new PartitionStore(database).getSubscription();
  }

  public WritePauseController getWritePauseController() {
    return writePauseController;
  }

  public ChangeReporter getChangeReporter() {
    return changeReporter;
  }

  public Outbox getOutbox() {
    return outbox;
  }

  public SealedBatches getSealedBatches() {
    return sealedBatches;
  }

  public Quarantine getQuarantine() {
    return new Quarantine(database, schema, clock);
  }

  public FeedStore getFeeds() {
    return new FeedStore(schema.getSiteContext());
  }

  /** Reads the feed {@code name} after {@code cursor}, or if that is null its acknowledged one. */
  public FeedReader openFeedReader(String name, @Nullable String cursor) {
    return new FeedReader(
        schema.getSiteContext(),
        name,
        cursor,
        () -> {
          List<ValidationError> drift = schema.findDrift();
          if (!drift.isEmpty()) {
            throw new SynclineException(
                Text.format(
                    "cannot read feed %s: the schema was changed outside a migration: %s",
                    name, drift.get(0)));
          }
        });
  }

  public WriteHistory getWriteHistory() {
    return new WriteHistory(database, schema.getCatalog());
  }

  /** Returns, per stream, the offset up to which every batch is applied or held. */
  public VersionVector getAppliedVector() {
    return appliedBatches.getVector();
  }

  /**
   * Starts encoding a large outbox on another thread, so that the next seal has little left to do.
   * It fixes no timestamp and may precede the clock check. Call it outside a transaction.
   */
  public void prepareSeal() {
    sealPreparer.startEncoding();
  }

  /**
   * Ends the segment of the sealed batches. Call it for each connection, so that two copies of a
   * running virtual machine do not continue the same segment.
   */
  public void endSegment() {
    sealPreparer.endSegment();
  }

  /** Returns whether a seal would have to wait for the thread of {@link #prepareSeal}. */
  public boolean isPreparingSeal() {
    return sealPreparer.isEncoding();
  }

  /** Seals without a clock check of its own. See {@link #sealEdits(Runnable)}. */
  public List<BatchHeader> sealEdits() {
    return sealEdits(() -> {});
  }

  /**
   * Turns the outbox into batches, durably. Their timestamps are then final, so a depot must have
   * checked this site's clock.
   *
   * @param clockCheck runs after the outbox was read and before the commit; throws to cancel
   */
  public List<BatchHeader> sealEdits(Runnable clockCheck) {
    if (outbox.isEmpty() || findSealObstacle().isPresent()) {
      return List.of();
    }
    List<BatchHeader> headers =
        changeReporter.trackChanges(
            () ->
                new OldApplication(database)
                    .restoreAndSeal(
                        schema.getCatalog(),
                        columnCheck -> sealCheckedEdits(clockCheck, columnCheck)));
    deleteExpiredRows();
    return headers;
  }

  private List<BatchHeader> sealCheckedEdits(Runnable clockCheck, Runnable columnCheck) {
    return getMerger()
        .sealEdits(
            sealPreparer,
            () -> {
              clockCheck.run();
              columnCheck.run();
              if (findSealObstacle().isPresent()) {
                throw new SynclineException(
                    "cannot seal: the schema was just changed outside a migration");
              }
            });
  }

  /**
   * Runs {@link ReplicaSchema#applyPendingMigrations(boolean)}, but stops before a migration that
   * would hide a late edit. Headquarters never awaits row clocks, since no other site may have
   * them.
   */
  public void applyPendingMigrations() {
    if (schema.isMigrationDue() && schema.findDrift().isEmpty()) {
      outbox.prepareReconciliation(schema::getCatalog);
    }
    changeReporter.runAndReportMigrations(
        () -> {
          if (siteId == Migration.AUTHOR_SITE_ID) {
            schema.applyPendingMigrations();
          } else {
            schema
                .getPendingMigrations()
                .runAwaitingCorrections(
                    () -> schema.applyPendingMigrations(/* awaitsClocks= */ true));
          }
        });
  }

  /**
   * Returns the newest schema version whose snapshot this replica can load. It exceeds the present
   * one if the next migration awaits row clocks or corrections, because a snapshot supplies that
   * migration's rows.
   */
  public int getMaxSnapshotVersion() {
    // No depot sends the blocks of a partition that the site is leaving.
    boolean awaitsBlocks =
        schema.getCatalog().isPartitioned()
            && schema
                .findMigration(schema.getVersion() + 1)
                .filter(next -> !new ResidualBlocks(database).hasAllBlocks(next))
                .isPresent();
    return !awaitsBlocks
            && findCorrectionWait().isEmpty()
            && heldBatches.listResidualBatchesAwaitingHistory(schema.getVersion() + 1).isEmpty()
        ? schema.getVersion()
        : Math.min(schema.getLatestVersion(), schema.getPin().orElse(Integer.MAX_VALUE));
  }

  /** Returns why the site postpones its next migration, if it awaits corrections. */
  public Optional<CorrectionWaitStore.Wait> findCorrectionWait() {
    return new CorrectionWaitStore(database).findWait();
  }

  /**
   * Returns what a loadable snapshot of {@code subscription} needs so that it hides no late edit.
   */
  public List<SnapshotRequirement> listSnapshotRequirements(Subscription subscription) {
    return schema
        .getPendingMigrations()
        .listSnapshotRequirements(getMaxSnapshotVersion(), subscription);
  }

  /**
   * Throws {@link StaleSnapshotException} if the migrations up to the version of {@code
   * snapshotFile} would hide a late edit that it lacks or has not corrected.
   */
  public void checkSnapshotCorrections(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      SnapshotRequirement.findUnmet(
              listSnapshotRequirements(new PartitionStore(snapshot).getSubscription()), snapshot)
          .ifPresent(
              unmet -> {
                throw new StaleSnapshotException(unmet.toWait(siteId));
              });
    }
  }

  /** Runs {@link ResidualMerger#mergeBatches} in the open transaction of {@link #getDatabase}. */
  public MergeResult mergeResidualBatches(List<Batch> batches) {
    return new ResidualMerger(database, siteId, clock, scheduler).mergeBatches(batches);
  }

  /** Returns the size of the commits in the WAL. */
  public long getWalByteCount() {
    return walManager.getInspector().readPosition().frameCount()
        * database.queryLong("PRAGMA page_size");
  }

  /** Returns how many edits to pass to {@link #mergeBatches}. */
  public long getMaxMergeEditCount() {
    return getMerger().getMaxEditCount();
  }

  /** Keeps the background checkpoint from starting before a large merge that follows at once. */
  public void postponeCheckpoint() {
    walManager.postponeCheckpoint();
  }

  /**
   * Applies or holds each batch, in any order and with any duplicates, then raises the applied
   * vector. It does not fsync: the caller keeps the batches until {@link #makeDurable}. Held
   * batches that this call unblocks wait for {@link #replayBatches}.
   */
  public MergeResult mergeBatches(List<Batch> batches, Map<Long, Long> streamOffsets) {
    return mergeBatches(batches, MergeStart.readState(database), streamOffsets);
  }

  /**
   * Merges batches that were selected for {@code start}. It returns early, without raising the
   * applied vector, if the contents were replaced or restored since.
   */
  public MergeResult mergeBatches(
      List<Batch> batches, MergeStart start, Map<Long, Long> streamOffsets) {
    return runMerge(
        batches, () -> getMerger().mergeBatches(batches, start, streamOffsets, PhaseRunner.DIRECT));
  }

  /**
   * Like {@link #mergeBatches(List, MergeStart, Map)}, but {@code interleaver} may use this replica
   * during a pass. Saves, seals and {@link #mergeEarly} then count as made before the merge. Any
   * other change of rows or of the schema makes it start again.
   */
  public MergeResult mergeBatches(
      List<Batch> batches,
      MergeStart start,
      Map<Long, Long> streamOffsets,
      PhaseRunner.Interleaver interleaver) {
    Merger passMerger = getMerger();
    PhaseRunner phases = createPhaseRunner(interleaver);
    merger = null; // Its connection belongs to the pass, so other tasks open another.
    try {
      return runMerge(
          batches, () -> passMerger.mergeBatches(batches, start, streamOffsets, phases));
    } finally {
      try (Merger unused = merger) {
        merger = passMerger;
      }
    }
  }

  /** Returns a runner whose phases use the threads of this replica's merges. */
  public PhaseRunner createPhaseRunner(PhaseRunner.Interleaver interleaver) {
    return new PhaseRunner(executors.compute(), interleaver);
  }

  /**
   * Applies those of {@code batches} that need no unapplied batch, ahead of the applied vector. It
   * holds none of the others, so the caller must pass them all to {@link #mergeBatches} later.
   */
  public MergeResult mergeEarly(List<Batch> batches, MergeStart start) {
    return runMerge(batches, () -> getMerger().mergeEarly(batches, start));
  }

  private MergeResult runMerge(List<Batch> batches, Supplier<MergeResult> merge) {
    MergeResult result = changeReporter.callAndReport(merge);
    resolveConcurrentDeletes(batches);
    deleteExpiredRows();
    indexMonitor.deferScan();
    forwardRekeyedEdits(result);
    return result;
  }

  private void forwardRekeyedEdits(MergeResult result) {
    if (!new RekeyedRows(database).isEmpty()) {
      result.addResult(changeReporter.callAndReport(() -> getRepairer().forwardRekeyedEdits()));
    }
  }

  private void deleteExpiredRows() {
    ReplicaComponents.ALL.forEach(component -> component.deleteExpiredRows(database));
  }

  private void resolveConcurrentDeletes(List<Batch> mergedBatches) {
    new ConcurrentDeletes(database, siteId, mergedBatches)
        .resolveCandidates(schema::getCatalog, outbox, clock.getEpochMillis());
  }

  /**
   * Applies a bounded part of the quarantine. Repeat it while the result has progress, and now and
   * then while idle: it also releases the space of an idle WAL. The result includes the residual
   * batches that migrations have merged since the previous call.
   */
  public MergeResult replayBatches() {
    scheduler.trimIdleWal(database);
    MergeResult result =
        heldBatches.isEmpty()
            ? new MergeResult()
            : changeReporter.callAndReport(() -> getMerger().replayBatches());
    if (result.hasProgress()) {
      resolveConcurrentDeletes(List.of());
      deleteExpiredRows();
    }
    indexMonitor.scanIfDue();
    forwardRekeyedEdits(result);
    result.addResult(unreportedResult);
    unreportedResult = new MergeResult();
    return result;
  }

  /** Lets the successors of a batch that was lost everywhere apply. Idempotent. */
  public void skipPredecessor(int authorSiteId, Hash hash) {
    database.runInTransaction(
        () -> {
          appliedBatches.recordSkipped(authorSiteId, hash);
          heldBatches.unblockSuccessors(authorSiteId, hash);
        });
  }

  /**
   * Runs a transaction whose loss only repeats work. An fsync would also flush, and wait for, every
   * merge before it.
   */
  public void runWithoutFsync(Runnable work) {
    database.runWithoutFsync(() -> database.runInTransaction(work));
  }

  /** Fsyncs every earlier merge. */
  public void makeDurable() {
    database.runInTransaction(() -> new Metadata(database).addToCounter("fsync_count", 1));
  }

  /** Runs one short transaction of row clock compaction, and returns false if none was due. */
  public boolean compactRowClocks() {
    return new RowClockStore(database).isCompactionDue(schema.getCatalog())
        && getMerger().compactRowClocks();
  }

  /** Writes a snapshot, and returns false, leaving no usable file, if there are unsealed edits. */
  public boolean tryWriteSnapshot(Path target) {
    return tryWriteSnapshot(target, SnapshotFilter.NONE, DatabaseFiles::copyPages);
  }

  /**
   * Like {@link #tryWriteSnapshot(Path)}, with a normalized filter and another way to copy the
   * database to a file.
   */
  public boolean tryWriteSnapshot(
      Path target, SnapshotFilter filter, BiConsumer<Database, Path> copier) {
    if (filter.erasedVersion() > schema.getVersion()) {
      throw new SynclineException(
          Text.format(
              "its tables are at schema version %d and have values that version %d drops; unpin it, fix its failed migration, or join with --pin",
              schema.getVersion(), filter.erasedVersion()));
    }
    List<ValidationError> drift = schema.findDrift();
    if (!drift.isEmpty()) {
      throw new SynclineException(
          "cannot write a snapshot: the schema was changed outside a migration: " + drift.get(0));
    }
    return SnapshotWriter.tryWriteSnapshot(database, copier, target, filter, siteId, clock);
  }

  /** Seals the outbox and writes a snapshot, so call it only where the clock is trusted. */
  public void writeSnapshot(Path target) {
    writeSnapshot(target, SnapshotFilter.NONE);
  }

  /** Like {@link #writeSnapshot(Path)}, with a normalized filter. */
  public void writeSnapshot(Path target, SnapshotFilter filter) {
    writeSnapshot(target, filter, () -> {});
  }

  /** Also takes the {@code clockCheck} of {@link #sealEdits(Runnable)}. */
  public void writeSnapshot(Path target, SnapshotFilter filter, Runnable clockCheck) {
    for (int attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPT_COUNT; attempt++) {
      sealEdits(clockCheck);
      if (tryWriteSnapshot(target, filter, DatabaseFiles::copyPages)) {
        return;
      }
    }
    throw new SynclineException(
        Text.format(
            "cannot write a snapshot: local writes did not pause in %d attempts; retry",
            MAX_SNAPSHOT_ATTEMPT_COUNT));
  }

  /** Joins a snapshot at or below this schema version, keeping unsent edits and local objects. */
  public MergeResult mergeSnapshot(Path snapshotFile) {
    return mergeSnapshot(snapshotFile, () -> {});
  }

  /**
   * Like {@link #mergeSnapshot(Path)}.
   *
   * @param migrationCheck runs in the transaction, before the migrations to a later version of the
   *     snapshot; throws to cancel
   */
  public MergeResult mergeSnapshot(Path snapshotFile, Runnable migrationCheck) {
    ReplicaUpgrade.upgradeSnapshot(snapshotFile, clock);
    return loadSnapshot(
        snapshotFile,
        /* isRebuild= */ false,
        migrationCheck,
        () -> getMerger().mergeSnapshot(snapshotFile),
        MigratingLoad::mergeSnapshot);
  }

  /**
   * Seals, then makes the tables equal to a snapshot of this schema version plus the site's own
   * batches. Own batches that the snapshot lacks lose their receipts. Local objects stay.
   *
   * @param clockCheck as in {@link #sealEdits(Runnable)}
   */
  public MergeResult rebuildFromSnapshot(Path snapshotFile, Runnable clockCheck) {
    return rebuildFromSnapshot(snapshotFile, clockCheck, removed -> {}, () -> {});
  }

  /**
   * Like {@link #rebuildFromSnapshot(Path, Runnable)}.
   *
   * @param removalCheck receives, in the transaction, each interval that the site has applied and
   *     the snapshot lacks; throws to cancel
   * @param migrationCheck as in {@link #mergeSnapshot(Path, Runnable)}
   */
  public MergeResult rebuildFromSnapshot(
      Path snapshotFile,
      Runnable clockCheck,
      Consumer<Interval> removalCheck,
      Runnable migrationCheck) {
    ReplicaUpgrade.upgradeSnapshot(snapshotFile, clock);
    Runnable seal = () -> sealEdits(clockCheck);
    return loadSnapshot(
        snapshotFile,
        /* isRebuild= */ true,
        migrationCheck,
        () -> getMerger().rebuildFromSnapshot(snapshotFile, seal, removalCheck),
        load -> load.replaceWithSnapshot(seal, removalCheck));
  }

  private MergeResult loadSnapshot(
      Path snapshotFile,
      boolean isRebuild,
      Runnable migrationCheck,
      Supplier<MergeResult> plainLoad,
      Function<MigratingLoad, MergeResult> migratingLoad) {
    SnapshotCrossCheck crossCheck = new SnapshotCrossCheck(this, clock, isRebuild);
    int version = ReplicaSchema.readVersion(snapshotFile);
    if (version <= schema.getVersion() || version > getMaxSnapshotVersion()) {
      return crossCheck.checkLoad(snapshotFile, () -> changeReporter.callAndReport(plainLoad));
    }
    MergeResult result = new MergeResult();
    MigratingLoad load =
        new MigratingLoad(
            schema,
            scheduler,
            snapshotFile,
            () -> {
              migrationCheck.run();
              if (isRebuild) {
                retainSnapshotPartitions(snapshotFile);
              }
              migrateInTransaction(version);
              crossCheck.holdDisputedValues(snapshotFile);
            });
    changeReporter.runAndReportMigrations(() -> result.addResult(migratingLoad.apply(load)));
    crossCheck.restoreDisputedValues();
    return result;
  }

  /**
   * Keeps the migrations in the transaction of a load from needing the rows of a partition that it
   * removes.
   */
  private void retainSnapshotPartitions(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      new PartitionStore(database).retainPartitions(new PartitionStore(snapshot).getSubscription());
    }
  }

  /** Migrates to {@code version} with SQL alone, and holds the rows that await collected clocks. */
  private void migrateInTransaction(int version) {
    OptionalInt pin = schema.getPin();
    WriterMode mode = writerMode;
    schema.setPin(Math.max(schema.getVersion(), Math.min(version, pin.orElse(version))));
    try {
      setWriterMode(WriterMode.SQL);
      schema.applyPendingMigrations();
    } finally {
      setWriterMode(mode);
    }
    pin.ifPresentOrElse(schema::setPin, schema::clearPin);
  }

  /** Returns a row's merged and sealed timestamps with the values that the table holds. */
  public RowState readRowState(int tableId, RowKey key) {
    return getWriteHistory().readCurrentRow(schema.getCatalog().getTable(tableId), key);
  }

  public ReplicaStatus getStatus() {
    return database.callInSnapshot(
        () ->
            new ReplicaStatus(
                siteId,
                schema.getVersion(),
                schema.getLatestVersion(),
                outbox.countPendingEdits(schema.getCatalog())
                    + sealedBatches.getUnacknowledgedEditCount(),
                heldBatches.getEditCount(),
                new DroppedValues(database).getValueCount(),
                schema.findDrift().stream().map(ValidationError::toString).toList(),
                schema.findUnreplicatedTables()));
  }

  public SnapshotLoader getSnapshotLoader() {
    return getMerger().getSnapshotLoader();
  }

  /** Runs {@link RowRepairer#applyRepairs}. */
  public MergeResult applyRepairs(List<RowRepair> repairs) {
    return changeReporter.callAndReport(() -> getRepairer().applyRepairs(repairs));
  }

  public RowRepairer getRepairer() {
    return getMerger().getRepairer();
  }

  /** Records that the file is a restored copy, whose original may have written more since. */
  public void recordRestore() {
    database.runInTransaction(
        () -> {
          FileWarnings.recordNewCopy(database, clock.getEpochMillis());
          CatchUpState.startCatchUp(database);
          ReplicaComponents.finishRecovery(schema.getSiteContext());
          if (siteId == Migration.AUTHOR_SITE_ID) {
            new ShadowInputs(database).recordRestore(clock.getEpochMillis());
          }
          if (schema.findDrift().isEmpty()) {
            KeyCounters.skipKeys(database, schema.getCatalog());
          }
        });
  }

  public Digest computeDigest() {
    return Digest.compute(database, schema, Subscription.ALL);
  }

  private Merger getMerger() {
    PlannerStatistics.deleteSingleRowStatistics(database);
    if (merger == null) {
      merger =
          new Merger(
              database.getFile(),
              new MergeStores.Settings(
                  siteId, clock, scheduler, executors, writerMode, passOptions));
    }
    merger.refreshSchema();
    return merger;
  }

  @Override
  public void close() {
    Merger openMerger = merger;
    try (database;
        walManager;
        openMerger) {
      sealPreparer.close();
      indexMonitor.runDeferredScan();
    }
  }
}
