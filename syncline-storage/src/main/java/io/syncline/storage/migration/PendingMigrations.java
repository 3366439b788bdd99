package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a replica's known migrations up to its pin, and records why one fails. */
public final class PendingMigrations {
  /** A failing migration holds the write lock for at most about a tenth of the time. */
  private static final int RETRY_DELAY_FACTOR = 10;

  private final ReplicaSchema schema;
  private final Database database;
  private final MigrationStore store;
  private final SchemaState state;
  private final MigrationRunner runner;
  private final Clock clock;
  private @Nullable Consumer<List<Batch>> residualMerger;
  private long failedSchemaCookie = -1;
  private long retryTimeNanos;
  private final Map<Hash, CorrectionWait> waitsByMigrationHash = new HashMap<>();
  private boolean awaitsClocks;
  private boolean awaitsCorrections;
  private int versionLimit = Integer.MAX_VALUE;

  /** The migration of the last attempt, if that ended with {@link EarlierEditsNeededException}. */
  private @Nullable Migration migrationAwaitingEdits;

  PendingMigrations(ReplicaSchema schema) {
    this.schema = schema;
    database = schema.getDatabase();
    store = schema.getStore();
    state = new SchemaState(database);
    runner = schema.getRunner();
    clock = schema.getClock();
  }

  boolean isDue() {
    return schema.getVersion() < getTargetVersion() && isRetryDue();
  }

  boolean hasLongMigration() {
    List<Migration> pending = streamPendingMigrations(getTargetVersion()).toList();
    return runner.getOnlineMigrator().exceedsLockLimit(schema.getCatalog(), pending);
  }

  void applyAll(boolean awaitsClocks) {
    this.awaitsClocks = awaitsClocks;
    runner.getOnlineMigrator().dropAbandonedCopies();
    boolean isProgressing = isRetryDue();
    while (isProgressing) {
      List<Migration> group = findNextGroup();
      isProgressing = !group.isEmpty() && (tryGroup(group) || (group.size() > 1 && tryEach(group)));
    }
  }

  /** Runs {@code work}, during which no migration above {@code version} applies. */
  public void runWithVersionLimit(int version, Runnable work) {
    versionLimit = version;
    try {
      work.run();
    } finally {
      versionLimit = Integer.MAX_VALUE;
    }
  }

  /** Runs {@code work}, during which no migration applies before the corrections that it needs. */
  public void runAwaitingCorrections(Runnable work) {
    awaitsCorrections = true;
    try {
      work.run();
    } finally {
      awaitsCorrections = false;
    }
  }

  /**
   * Returns what a snapshot of {@code subscription} needs so that it can take the place of the
   * migrations up to {@code maxVersion}.
   */
  public List<SnapshotRequirement> listSnapshotRequirements(
      int maxVersion, Subscription subscription) {
    return schema.getSiteId() == Migration.AUTHOR_SITE_ID
        ? List.of()
        : database.callInSnapshot(
            () ->
                streamPendingMigrations(maxVersion)
                    .flatMap(
                        migration ->
                            new CorrectionWait(schema, migration, subscription)
                                .listSnapshotRequirements().stream())
                    .toList());
  }

  private Stream<Migration> streamPendingMigrations(int maxVersion) {
    return IntStream.rangeClosed(schema.getVersion() + 1, maxVersion)
        .mapToObj(version -> store.findMigration(version).orElseThrow());
  }

  private CorrectionWait getCorrectionWait(Migration migration) {
    return waitsByMigrationHash.computeIfAbsent(
        migration.getHash(), hash -> new CorrectionWait(schema, migration, Subscription.ALL));
  }

  /** Returns the recorded failure, unless a pin now excludes that migration. */
  Optional<String> findFailure() {
    return schema.getVersion() < getTargetVersion() ? state.findFailure() : Optional.empty();
  }

  /** Applies the next {@code migrations} in the caller's transaction. */
  public void runMigrations(List<Migration> migrations) {
    runMigrations(migrations, List::of);
  }

  /** Merges the batches of {@code corrections} together with a migration's residual batches. */
  private void runMigrations(List<Migration> migrations, Supplier<List<Batch>> corrections) {
    Catalog previous = schema.getCatalog();
    List<ValidationError> drift = previous.getVersion() == 0 ? List.of() : schema.findDrift();
    if (!drift.isEmpty()) {
      throw new SynclineException("the schema has drifted (" + drift.get(0) + ")");
    }
    runner.runMigrations(previous, migrations, () -> recordMigrations(migrations));
    for (Migration migration : migrations) {
      List<Batch> batches = new ResidualBlocks(database).openBatches(migration);
      if (!batches.isEmpty()) {
        Objects.requireNonNull(residualMerger, "residualMerger")
            .accept(Stream.concat(batches.stream(), corrections.get().stream()).toList());
        runner.runTrailingSteps(migration);
      }
      new StagedEdits(database).deleteVersion(migration.getVersion());
    }
  }

  /** Like {@link #runMigrations}, but also adapts the site's own objects. */
  public void runSiteMigrations(List<Migration> migrations, Set<SchemaObject> blamedObjects) {
    runSiteMigrations(migrations, blamedObjects, List::of);
  }

  private void runSiteMigrations(
      List<Migration> migrations,
      Set<SchemaObject> blamedObjects,
      Supplier<List<Batch>> corrections) {
    try {
      new SiteObjects(schema)
          .runPreservingObjects(
              migrations, blamedObjects, () -> runMigrations(migrations, corrections));
    } catch (RuntimeException e) {
      schema.discardInspection();
      throw e;
    }
  }

  /** Sets the function that merges a migration's residual batches in its transaction. */
  public void setResidualMerger(Consumer<List<Batch>> residualMerger) {
    this.residualMerger = residualMerger;
  }

  private void recordMigrations(List<Migration> migrations) {
    migrations.forEach(migration -> store.markApplied(migration.getVersion()));
    new Conflicts(database).updateNames(migrations.get(migrations.size() - 1).getCatalog());
    new QuarantinedBatchStore(database).recordMigration(migrations.get(0).getVersion() - 1);
    state.setFailure(null);
    new CorrectionWaitStore(database).recordMigration();
    waitsByMigrationHash.clear();
    deleteExpiredConfirmations(migrations.get(0));
  }

  /** Keeps them for a second correction period, because the site's clock can be slow. */
  private void deleteExpiredConfirmations(Migration applied) {
    long expiryMillis =
        applied.getHeader().createdAtMillis() - Migration.CORRECTION_PERIOD.toMillis();
    if (applied.getResidualEffects().isConfirmed()) {
      new CorrectionConfirmations(database)
          .deleteVersions(
              version ->
                  store
                      .findMigration(version)
                      .filter(migration -> !migration.isCorrectedAt(expiryMillis))
                      .isPresent());
    }
  }

  private int getTargetVersion() {
    return Math.min(
        Math.min(versionLimit, schema.getLatestVersion()),
        schema.getPin().orElse(Integer.MAX_VALUE));
  }

  /**
   * Migrations share a transaction, and the cost of reinstalling capture, unless one has residual
   * edits or an archive, or that would keep large tables under the write lock.
   */
  private List<Migration> findNextGroup() {
    List<Migration> group = new ArrayList<>();
    boolean canShareCopies = true;
    int targetVersion = getTargetVersion();
    for (int version = schema.getVersion() + 1; version <= targetVersion; version++) {
      Migration migration = store.findMigration(version).orElseThrow();
      List<Migration> extended = Stream.concat(group.stream(), Stream.of(migration)).toList();
      canShareCopies &= OnlinePlanner.canShareCopies(migration);
      if (needsOwnTransaction(migration)
          || (!canShareCopies
              && runner.getOnlineMigrator().exceedsLockLimit(schema.getCatalog(), extended))) {
        return group.isEmpty() ? List.of(migration) : group;
      }
      group.add(migration);
    }
    return group;
  }

  private boolean needsOwnTransaction(Migration migration) {
    return !migration.getResidualEffects().batches().isEmpty()
        || migration.getResidualEffects().isConfirmed()
        || new StagedEdits(database).hasEdits(migration)
        || !SiteObjects.listReplacedTables(migration).isEmpty()
        || new DropArchive(schema).mayNeedArchive(migration)
        || new ShadowFiles(schema).needsShadow(migration);
  }

  private boolean tryEach(List<Migration> migrations) {
    return migrations.stream().allMatch(migration -> tryGroup(List.of(migration)));
  }

  private boolean tryGroup(List<Migration> group) {
    return tryGroup(group, new HashSet<>());
  }

  /**
   * Adds each of the site's objects that fails a single migration to {@code blamedObjects}, and
   * retries.
   */
  private boolean tryGroup(List<Migration> group, Set<SchemaObject> blamedObjects) {
    if (recordCorrectionWait(group.get(0))) {
      return false;
    }
    if (needsClocksBeyondPin(group.get(0))) {
      storeFailure(
          Text.format(
              "migration %s needs row clocks that this site has collected and cannot fetch while it is pinned; run `syncline unpin`",
              group.get(0)));
      return false;
    }
    if (awaitsClocks
        && state.findFailure().isPresent()
        && !new QuarantinedBatchStore(database)
            .listResidualBatchesAwaitingHistory(group.get(0).getVersion())
            .isEmpty()) {
      return false;
    }
    Runnable transaction = () -> runner.runInTransaction(() -> runIfNext(group, blamedObjects));
    migrationAwaitingEdits = null;
    long startNanos = clock.getMonotonicNanos();
    try {
      new ResidualBlocks(database).checkBlocks(group.get(0));
      if (!prepareClocks(group.get(0))) {
        return false;
      }
      new ShadowFiles(schema).createShadow(group.get(0));
      TriggerRetry.runWithRetries(
          () ->
              runner
                  .getOnlineMigrator()
                  .runMigration(
                      schema.getCatalog(),
                      group,
                      needsOwnTransaction(group.get(0))
                          ? transaction
                          : () -> database.runWithoutFsync(transaction)));
      return true;
    } catch (SynclineException e) {
      if (e instanceof StorageException storageError && storageError.isBusy()) {
        throw e;
      }
      if (group.size() == 1 && blamedObjects.addAll(new SiteObjects(schema).listBlamedObjects(e))) {
        return tryGroup(group, blamedObjects);
      }
      long endNanos = clock.getMonotonicNanos();
      retryTimeNanos = endNanos + RETRY_DELAY_FACTOR * (endNanos - startNanos);
      failedSchemaCookie = database.readSchemaCookie();
      migrationAwaitingEdits = e instanceof EarlierEditsNeededException ? group.get(0) : null;
      if (group.size() == 1) {
        recordFailure(group.get(0), e);
      }
      return false;
    }
  }

  /**
   * Returns, and records, whether {@code migration} must await corrections. A pinned site also
   * awaits those of the later migrations up to its pin, because its applications may open neither
   * version between. A wait for the site's own edits takes precedence, since it can need a pause.
   */
  private boolean recordCorrectionWait(Migration migration) {
    if (!awaitsCorrections || migration.getVersion() != schema.getVersion() + 1) {
      return false;
    }
    List<CorrectionWaitStore.Wait> waits =
        streamPendingMigrations(
                schema.getPin().isPresent() ? getTargetVersion() : migration.getVersion())
            .flatMap(pending -> getCorrectionWait(pending).findWait().stream())
            .toList();
    Optional<CorrectionWaitStore.Wait> wait =
        waits.stream()
            .filter(CorrectionWaitStore.Wait::awaitsOwnEdits)
            .findFirst()
            .or(() -> waits.stream().findFirst());
    new CorrectionWaitStore(database).storeWait(wait);
    return wait.isPresent();
  }

  /** Returns false, and records why, if {@code migration} must await collected row clocks. */
  private boolean prepareClocks(Migration migration) {
    ResidualClocks clocks = new ResidualClocks(database);
    if (!clocks.hasClocks(migration)) {
      database.runWithoutFsync(
          () -> database.runInTransaction(() -> clocks.holdLateBatches(migration)));
    }
    if (!isAwaitingClocks(migration)) {
      return true;
    }
    storeFailure(
        Text.format(
            "migration %s waits for row clocks that this site has collected; sync while headquarters is reachable",
            migration));
    return false;
  }

  private boolean isAwaitingClocks(Migration migration) {
    return awaitsClocks
        && migration.getVersion() > schema.getVersion()
        && !new ResidualClocks(database).hasClocks(migration);
  }

  /** Returns whether the pin would keep residual edits of {@code migration} in the quarantine. */
  private boolean needsClocksBeyondPin(Migration migration) {
    if (getTargetVersion() == schema.getLatestVersion()) {
      return false;
    }
    return migration.getResidualEffects().batches().stream()
        .filter(
            batch ->
                batch.header().minClock() < GarbageCollectionHorizon.readHorizon(database).clock())
        .map(batch -> getTableAt(getTargetVersion(), batch.tableId()))
        .filter(table -> !table.isDropped() && table.getCreatedVersion() < migration.getVersion())
        .anyMatch(
            table -> !getTableAt(schema.getLatestVersion(), table.getId()).keepsClocksOf(table));
  }

  private Table getTableAt(int version, int tableId) {
    return store.findMigration(version).orElseThrow().getCatalog().getTable(tableId);
  }

  /**
   * Another process may have migrated, set a pin or made a late edit before this one had the lock.
   */
  private void runIfNext(List<Migration> group, Set<SchemaObject> blamedObjects) {
    int firstVersion = group.get(0).getVersion();
    if (firstVersion == schema.getVersion() + 1
        && firstVersion + group.size() - 1 <= getTargetVersion()
        && !isAwaitingClocks(group.get(0))
        && !recordCorrectionWait(group.get(0))) {
      new DropArchive(schema).writeArchive(group.get(0));
      Supplier<List<Batch>> correctionReleaser =
          () ->
              awaitsCorrections
                  ? new CorrectionWait(schema, group.get(0), Subscription.ALL).releaseCorrections()
                  : List.of();
      // In one merge, local triggers do not see what a correction undoes. A trigger that the
      // migration suspends on this site must fire for the corrections afterwards.
      boolean isOneMerge =
          !group.get(0).getResidualEffects().batches().isEmpty()
              && blamedObjects.isEmpty()
              && SiteObjects.listReplacedTables(group.get(0)).isEmpty();
      runSiteMigrations(group, blamedObjects, isOneMerge ? correctionReleaser : List::of);
      List<Batch> corrections = isOneMerge ? List.of() : correctionReleaser.get();
      if (!corrections.isEmpty()) {
        Objects.requireNonNull(residualMerger, "residualMerger").accept(corrections);
      }
    }
  }

  private boolean isRetryDue() {
    return failedSchemaCookie != database.readSchemaCookie()
        || (migrationAwaitingEdits == null
            ? clock.getMonotonicNanos() - retryTimeNanos >= 0
            : new AppliedBatches(database).hasEarlierEdits(migrationAwaitingEdits));
  }

  private void recordFailure(Migration migration, SynclineException error) {
    String cause =
        error instanceof StorageException storageError && storageError.isStatementError()
            ? Diagnostics.describeError(storageError)
            : error.getMessage();
    String failure =
        error instanceof ResidualBlocks.MissingBlocksException
                || error instanceof EarlierEditsNeededException
                || error instanceof RepeatedFiringException
            ? String.valueOf(cause)
            : Text.format(
                    "migration %s failed on this site: %s. Correct or drop the object that causes this; the",
                    migration, cause)
                + " next sync tries again";
    storeFailure(failure);
  }

  private void storeFailure(String failure) {
    if (!state.findFailure().equals(Optional.of(failure))) {
      state.setFailure(failure);
    }
  }
}
