package io.syncline.sim.history;

import static java.util.stream.Collectors.toSet;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.history.HistoryLog.Counter;
import io.syncline.sim.history.UnsealedEdits.SeenClocks;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.ReferenceModel;
import io.syncline.sim.model.RowId;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** A replica together with the state that the model expects of it. Each operation updates both. */
final class ModeledSite implements AutoCloseable {
  static final int NOT_PINNED = Integer.MAX_VALUE;

  private static final int MAX_RESTORATION_COUNT = 50;

  private final PublishedSchema schema;
  private final HistoryLog log;
  private final String connectionPragmas;
  private final ReceivedBatches received = new ReceivedBatches();
  private final List<SealedBatch> ownBatches = new ArrayList<>();

  /** Per merged batch, the earlier batches of other sites that were held when it arrived. */
  private final Map<Hash, List<SealedBatch>> heldBatchesByArrival = new HashMap<>();

  private final DroppedValueChecker droppedValueChecker;
  private final ConflictChecker conflictChecker;
  private ReplicaDriver driver;
  private UnsealedEdits unsealed;
  private int version = 1;
  private int latestVersion = 1;
  private int pinnedVersion = NOT_PINNED;
  private long appliedClock;

  /** The greatest clock before the horizon, or before a snapshot replaced the contents. */
  private long removedClock;

  private boolean hadClockError;

  ModeledSite(
      ReplicaDriver driver,
      String connectionPragmas,
      PublishedSchema schema,
      HistoryLog log,
      ConflictChecker conflictChecker) {
    this.conflictChecker = conflictChecker;
    this.driver = driver;
    this.connectionPragmas = connectionPragmas;
    this.schema = schema;
    this.log = log;
    droppedValueChecker = new DroppedValueChecker(schema);
    unsealed = new UnsealedEdits(schema);
    driver.getApplicationConnection().executeScript(connectionPragmas);
  }

  Replica getReplica() {
    return driver.getReplica();
  }

  SiteClock getClock() {
    return driver.getClock();
  }

  int getVersion() {
    return version;
  }

  int getLatestVersion() {
    return latestVersion;
  }

  List<SealedBatch> getReceivedBatches() {
    return received.getBatches();
  }

  void runTransaction(RandomSource random, int statementCount) {
    unsealed.addEffects(
        new TransactionRunner(driver, schema.getVersion(version), log)
            .runTransaction(random, statementCount));
  }

  void stepClock(long errorMillis) {
    getClock().setErrorMillis(errorMillis);
    hadClockError = true;
  }

  /** Seals the outbox and returns the new batches. The site's clock must be right. */
  List<SealedBatch> sealEdits() {
    getReplica().getOutbox().recordClockAccepted(getClock().getErrorMillis());
    List<SealedBatch> batches = new ArrayList<>();
    runAfterAudit(
        () -> {
          List<Edit> edits = unsealed.readEdits(getReplica(), hadClockError);
          conflictChecker.recordSeal(this, edits);
          log.addCount(Counter.SEALED_EDITS, edits.size());
          log.addCount(Counter.RESTAMPED_EDITS, unsealed.countRestampedEdits(edits));
          batches.addAll(SealedBatch.assignEdits(driver.sealEdits(), edits, schema));
        });
    long leadMillis =
        Timestamp.toEpochMillis(SealedBatch.findMaxClock(batches)) - getClock().getEpochMillis();
    if (leadMillis > Clock.MAX_SKEW_MILLIS) {
      throw new PropertyViolationException("sealed a future timestamp: leadMillis=" + leadMillis);
    }
    unsealed.clear();
    hadClockError = false;
    ownBatches.addAll(batches);
    droppedValueChecker.excludeBatches(batches);
    received.addBatches(batches);
    appliedClock = Math.max(appliedClock, SealedBatch.findMaxClock(batches));
    return batches;
  }

  void mergeBatches(List<SealedBatch> batches) {
    recordArrivals(batches);
    runAfterAudit(() -> driver.mergeBatches(batches.stream().map(SealedBatch::batch).toList()));
    log.addCount(Counter.DELIVERED_BATCHES, batches.size());
    log.addCountIf(Counter.MERGES_ONTO_UNSEALED_EDITS, !unsealed.isEmpty() && !batches.isEmpty());
    for (SealedBatch sealedBatch : batches) {
      int distance = Math.abs(sealedBatch.batch().header().schemaVersion() - version);
      log.addCountIf(Counter.BATCHES_TEN_VERSIONS_APART, distance >= 10);
      if (!received.containsBatch(sealedBatch)) {
        log.addCount(
            Counter.LATE_TRANSFORMED_UPDATES,
            sealedBatch.edits().stream()
                .filter(schema.getVersion(version)::transformsUpdate)
                .count());
        droppedValueChecker.recordArrival(sealedBatch, version);
      }
    }
    received.addBatches(batches);
  }

  private void recordArrivals(List<SealedBatch> batches) {
    QuarantinedBatchStore held = new QuarantinedBatchStore(getReplica().getDatabase());
    List<SealedBatch> heldBatches =
        received.getBatches().stream()
            .filter(batch -> held.contains(batch.batch().hash()))
            .toList();
    for (SealedBatch batch : batches) {
      BatchHeader header = batch.batch().header();
      if (!received.containsBatch(batch)) {
        heldBatchesByArrival.put(
            batch.batch().hash(),
            heldBatches.stream()
                .filter(other -> other.batch().header().siteId() != header.siteId())
                .filter(other -> other.batch().header().maxClock() < header.minClock())
                .toList());
      }
    }
  }

  /**
   * Returns whether {@code batch} updates a never deleted row whose INSERT was held before it
   * arrived.
   */
  private boolean awaitsHeldInsert(
      SealedBatch batch, DependencyModel dependencies, Set<RowId> unsealedRowIds) {
    Set<RowId> rowIds = dependencies.findMissingRowIds(batch);
    rowIds.retainAll(
        selectRowIds(
            heldBatchesByArrival.getOrDefault(batch.batch().hash(), List.of()), Edit.Kind.INSERT));
    rowIds.removeAll(unsealedRowIds);
    return !rowIds.isEmpty()
        && !selectRowIds(received.getBatches(), Edit.Kind.DELETE).containsAll(rowIds);
  }

  /** Merges a snapshot of {@code source}, whose version must not exceed this site's. */
  void mergeSnapshot(Path snapshotFile, ModeledSite source) {
    runAfterAudit(() -> getReplica().mergeSnapshot(snapshotFile));
    recordSnapshot(source);
  }

  boolean canJoinSnapshot(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      return driver.createCollector().chooseSnapshotMode(snapshot)
          != Collector.SnapshotMode.REPLACE;
    }
  }

  /**
   * Replaces the contents with a snapshot of {@code source}, unless the site refuses. The outbox is
   * empty.
   */
  void replaceWithSnapshot(Path snapshotFile, ModeledSite source) {
    try {
      getReplica().rebuildFromSnapshot(snapshotFile, () -> {});
    } catch (SynclineException e) {
      if (String.valueOf(e.getMessage()).contains("older than its row clocks")) {
        return;
      }
      throw e;
    }
    log.addCount(Counter.REPLACING_SNAPSHOTS, 1);
    removedClock = findReceivedClock();
    droppedValueChecker.excludeBatches(received.getBatches());

    received.clear();
    received.addBatches(ownBatches);
    recordSnapshot(source);
  }

  List<SealedBatch> getOwnBatches() {
    return ownBatches;
  }

  void auditStatements() {
    runAfterAudit(() -> {});
  }

  private List<Edit> readUnsealedEdits() {
    return unsealed.isEmpty() ? List.of() : unsealed.readEdits(getReplica(), hadClockError);
  }

  void collectClocks(GarbageCollectionHorizon target) {
    runAfterAudit(() -> log.addCount(Counter.COLLECTED_CLOCKS, driver.collectClocks(target)));
    removedClock =
        Math.max(
            removedClock,
            GarbageCollectionHorizon.readHorizon(getReplica().getDatabase()).clock() - 1);
  }

  /** Returns whether {@code source} could supply the clocks. */
  boolean restoreHistory(Replica source) {
    if (driver.restoreHistory(source) != HistoryRestoration.Outcome.COMPLETE) {
      return false;
    }
    log.addCount(Counter.HISTORY_RESTORATIONS, 1);
    return true;
  }

  private long findReceivedClock() {
    return Math.max(removedClock, SealedBatch.findMaxClock(received.getBatches()));
  }

  private void recordSnapshot(ModeledSite source) {
    removedClock = Math.max(removedClock, source.removedClock);

    heldBatchesByArrival.clear();
    conflictChecker.recordSnapshot(this);
    droppedValueChecker.excludeBatches(source.getReceivedBatches());
    received.addBatches(source.getReceivedBatches());
  }

  /** Expects the state of {@code source}, from whose snapshot or file this site was created. */
  void inheritState(ModeledSite source) {
    version = source.version;
    latestVersion = source.latestVersion;
    appliedClock = source.appliedClock;

    removedClock = source.removedClock;
    received.addBatches(source.getReceivedBatches());
  }

  /** Delivers the migrations through {@code newVersion} and applies those that the pin allows. */
  void migrateSchema(int newVersion) {
    latestVersion = Math.max(latestVersion, newVersion);
    int expectedVersion = Math.min(latestVersion, pinnedVersion);
    log.addCount(Counter.APPLIED_MIGRATIONS, expectedVersion - version);
    runAfterAudit(() -> driver.applyMigrations(schema.getMigrations().subList(0, latestVersion)));
    version = getReplica().getSchema().getVersion();
    if (version != expectedVersion) {
      throw new PropertyViolationException(
          Text.format(
              "migration stopped at version=%d, expected %d: %s",
              version, expectedVersion, getReplica().getSchema().getMigrationFailure()));
    }
  }

  void setPin(int newPinnedVersion) {
    pinnedVersion = newPinnedVersion;
    if (newPinnedVersion == NOT_PINNED) {
      getReplica().getSchema().clearPin();
    } else {
      getReplica().getSchema().setPin(newPinnedVersion);
    }
  }

  /** Returns a second site with the same id and a copy of the file, as a cloned disk would give. */
  ModeledSite cloneSite(Path cloneFile) {
    reopenAfter(() -> Directories.copyFile(driver.getFile(), cloneFile));
    ReplicaDriver cloneDriver = ReplicaDriver.openReplica(cloneFile, getClock().copyClock());
    ModeledSite clone =
        new ModeledSite(cloneDriver, connectionPragmas, schema, log, conflictChecker);
    conflictChecker.recordClone(this);
    clone.inheritState(this);
    clone.unsealed = unsealed.copyEdits();
    clone.pinnedVersion = pinnedVersion;
    clone.ownBatches.addAll(ownBatches);
    clone.hadClockError = hadClockError;
    return clone;
  }

  /** Closes all connections, runs {@code action} and opens the file again. */
  void reopenAfter(Runnable action) {
    driver.close();
    action.run();
    driver = ReplicaDriver.openReplica(driver.getFile(), getClock());
    driver.getApplicationConnection().executeScript(connectionPragmas);
  }

  /** Replays the quarantine, then compares the tables and the held edit count with the model. */
  void replayAndCompare(HistorySources sources) {
    runAfterAudit(driver::replayQuarantine);
    for (int attempt = 0; driver.createRestoration().isNeeded(); attempt++) {
      if (attempt == MAX_RESTORATION_COUNT) {
        throw new PropertyViolationException(
            "batches await row clocks after restorationCount=" + attempt);
      }
      log.addTraceLine("  restored row clocks from " + sources.restoreHistory(this));
      driver.replayQuarantine();
    }
    DependencyModel dependencies =
        new DependencyModel(schema.getVersion(version), schema.getAdoptedEdits());
    List<SealedBatch> appliedBatches = findAppliedBatches(dependencies, sources);
    appliedClock = SealedBatch.findMaxClock(appliedBatches);
    compareTables(appliedBatches);
    log.addCount(
        Counter.DROPPED_VALUES,
        droppedValueChecker.checkDroppedValues(getReplica(), appliedBatches));
    checkHeldEditCount(appliedBatches, dependencies);
    log.addCount(Counter.COMPARISONS, 1);
  }

  /**
   * An update of a missing row is held. The order of arrival decides only if the row has a DELETE
   * or an unsealed edit, if the batch is the site's own, or unless {@code namesEveryInsert}. The
   * replica's choice counts then, except that it must await an INSERT that it held first, and that
   * each batch that it holds must lack a row which some batch inserts.
   */
  private List<SealedBatch> findAppliedBatches(
      DependencyModel dependencies, HistorySources sources) {
    Set<Hash> deferredHashes = version == latestVersion ? Set.of() : findDeferredHashes();
    Set<RowId> unsealedRowIds = readUnsealedEdits().stream().map(Edit::rowId).collect(toSet());

    QuarantinedBatchStore held = new QuarantinedBatchStore(getReplica().getDatabase());
    Predicate<SealedBatch> isBlocked =
        batch ->
            deferredHashes.contains(batch.batch().hash())
                || (!ownBatches.contains(batch) && dependencies.isForkMissing(batch));
    Predicate<RowId> isAwaited =
        rowId ->
            sources.namesEveryInsert()
                && !dependencies.hasDelete(rowId)
                && !unsealedRowIds.contains(rowId);
    List<SealedBatch> appliedBatches =
        received.findApplicableBatches(
            version,
            dependencies,
            batch ->
                !isBlocked.test(batch)
                    && (ownBatches.contains(batch)
                        || (dependencies.findMissingRowIds(batch).stream().noneMatch(isAwaited)
                            && !awaitsHeldInsert(batch, dependencies, unsealedRowIds)
                            && !held.contains(batch.batch().hash()))));
    for (SealedBatch batch : received.listNextBatches(version, appliedBatches)) {
      if (!isBlocked.test(batch)
          && dependencies.findMissingRowIds(batch).stream()
              .noneMatch(
                  rowId ->
                      sources.hasCollection()
                          || dependencies.canInsertRow(sources.getAllBatches(), rowId))
          && batch.edits().stream().map(Edit::rowId).noneMatch(unsealedRowIds::contains)) {
        throw new PropertyViolationException(batch + " is held, but lacks no row and no batch");
      }
    }
    return appliedBatches;
  }

  private void checkHeldEditCount(List<SealedBatch> appliedBatches, DependencyModel dependencies) {
    List<SealedBatch> heldBatches = new ArrayList<>(received.getBatches());
    heldBatches.removeAll(appliedBatches);
    long expectedCount = ReceivedBatches.countEdits(heldBatches);
    Set<RowId> heldInsertRowIds = selectRowIds(heldBatches, Edit.Kind.INSERT);
    // A merged update is listed if it follows a held INSERT of its row, or lost its row unseen.
    long maxPendingCount =
        appliedBatches.stream()
            .flatMap(batch -> batch.edits().stream())
            .filter(
                edit -> edit.kind() == Edit.Kind.UPDATE && dependencies.isRowMissing(edit.rowId()))
            .filter(
                edit ->
                    heldInsertRowIds.contains(edit.rowId())
                        || edit.time().siteId() == getReplica().getSiteId())
            .count();
    long statusCount = getReplica().getStatus().quarantinedEditCount();
    long listedCount =
        getReplica().getQuarantine().listGroups().stream()
            .filter(group -> !Set.of("dropped", "missed_migration").contains(group.reason()))
            .mapToLong(Quarantine.Group::count)
            .sum();
    if (statusCount != listedCount
        || statusCount < expectedCount
        || statusCount > expectedCount + maxPendingCount) {
      throw new PropertyViolationException(
          Text.format(
              "wrong held edit count: statusCount=%d, listedCount=%d, expected %d and at most %d merged updates",
              statusCount, listedCount, expectedCount, maxPendingCount));
    }
    log.addCountIf(Counter.COMPARISONS_WITH_HELD_EDITS, expectedCount > 0);
  }

  private static Set<RowId> selectRowIds(List<SealedBatch> batches, Edit.Kind kind) {
    return batches.stream()
        .flatMap(batch -> batch.edits().stream())
        .filter(edit -> edit.kind() == kind)
        .map(Edit::rowId)
        .collect(toSet());
  }

  /** Returns the batches before the horizon that the replica holds for a later version. */
  private Set<Hash> findDeferredHashes() {
    Database database = getReplica().getDatabase();
    List<Hash> heldHashes =
        database.queryList(
            "SELECT hash FROM _syncline_held WHERE required_version > ?",
            row -> row.getHash(0),
            version);
    return received.getBatches().stream()
        .map(SealedBatch::batch)
        .filter(GarbageCollectionHorizon.readHorizon(database)::excludesBatch)
        .map(Batch::hash)
        .filter(heldHashes::contains)
        .collect(toSet());
  }

  private void compareTables(List<SealedBatch> appliedBatches) {
    List<Edit> unsealedEdits = readUnsealedEdits();
    ReferenceModel model = schema.createModel();
    schema.getAdoptedEdits().forEach(model::addEdit);
    appliedBatches.forEach(batch -> batch.edits().forEach(model::addEdit));
    unsealedEdits.forEach(model::addEdit);
    Set<RowId> provisionalRowIds = new HashSet<>();
    if (hadClockError) { // A row shows the effect of restamping only after the next merge or seal.
      unsealedEdits.forEach(edit -> provisionalRowIds.add(edit.rowId()));
    }
    SchemaVersion tables = schema.getVersion(version);
    TableContents.readTables(driver.getApplicationConnection(), tables)
        .checkEquals(
            TableContents.evaluateTables(model, tables),
            provisionalRowIds,
            "the replica differs from the model");
  }

  /**
   * Audits the latest statements and runs {@code operation}. An operation with nothing to do does
   * not reconcile the outbox, so this does it afterwards, which makes the audited edits final.
   */
  private void runAfterAudit(Runnable operation) {
    Replica replica = getReplica();
    SeenClocks seenClocks = new SeenClocks(appliedClock, findReceivedClock());
    boolean hadStatements = unsealed.auditStatements(replica, seenClocks);
    if (hadStatements) {
      conflictChecker.recordEdits(this, unsealed.readEdits(replica, hadClockError), hadClockError);
    }
    operation.run();
    if (hadStatements) {
      replica
          .getDatabase()
          .runInTransaction(
              () -> replica.getOutbox().reconcileRows(replica.getSchema().getCatalog()));
    }
  }

  @Override
  public void close() {
    driver.close();
  }
}
