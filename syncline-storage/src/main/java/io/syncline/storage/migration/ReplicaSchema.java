package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.capture.KeyCounters;
import io.syncline.storage.component.SiteContext;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.schema.SchemaBaseline;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The schema state of one replica: its migrations, version, pin and drift. All state is in the
 * database, so several instances and processes can share it. Confined to the database's thread; the
 * connection must see every trigger.
 */
public final class ReplicaSchema implements SchemaHistory {

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSchema.class);

  private final Database database;
  private final int siteId;
  private final Clock clock;
  private final MigrationStore store;
  private final SchemaState state;
  private final MigrationRunner runner;
  private final PendingMigrations pendingMigrations;
  private @Nullable SchemaInspection inspection;
  private long inspectedSchemaCookie;

  public ReplicaSchema(Database database, int siteId, Clock clock) {
    this.database = database;
    this.siteId = siteId;
    this.clock = clock;
    this.store = new MigrationStore(database);
    this.state = new SchemaState(database);
    this.runner = new MigrationRunner(database, siteId, clock);
    this.pendingMigrations = new PendingMigrations(this);
  }

  /** Creates the internal tables of a replica at version 0. */
  public static void createTables(Database database) {
    MigrationStore.createTables(database);
    SchemaBaseline.createTables(database);
    SchemaState.createTables(database);
  }

  /** Returns the applied schema version of the replica or snapshot in {@code file}. */
  public static int readVersion(Path file) {
    try (Database database = Database.openReadOnly(file)) {
      return new MigrationStore(database).getAppliedVersion();
    }
  }

  /** Returns the catalog of the version that the replica in {@code database} has applied. */
  public static Catalog readCatalog(Database database) {
    MigrationStore store = new MigrationStore(database);
    return store
        .findMigration(store.getAppliedVersion())
        .map(Migration::getCatalog)
        .orElse(Catalog.EMPTY);
  }

  @Override
  public int getVersion() {
    return store.getAppliedVersion();
  }

  @Override
  public Catalog getCatalog() {
    return store.findMigration(getVersion()).map(Migration::getCatalog).orElse(Catalog.EMPTY);
  }

  @Override
  public int getLatestVersion() {
    return store.getLatestVersion();
  }

  @Override
  public Optional<Migration> findMigration(int version) {
    return store.findMigration(version);
  }

  public SiteContext getSiteContext() {
    return new SiteContext(database, getSiteId(), getClock(), this);
  }

  /** Returns every known migration in version order. */
  public List<Migration> getMigrations() {
    return IntStream.rangeClosed(1, getLatestVersion())
        .mapToObj(version -> store.findMigration(version).orElseThrow())
        .toList();
  }

  /** Returns 64 bits of the hash of a known version, or 0 for version 0 and unknown versions. */
  public long getSchemaHash(int version) {
    return store.findHash(version).map(hash -> hash.high()).orElse(0L);
  }

  /** Stores the next migration without applying it. A known migration is ignored. */
  public void addMigration(Migration migration) {
    if (!store.findHash(migration.getVersion()).equals(Optional.of(migration.getHash()))) {
      database.runWithoutFsync(
          () ->
              database.runInTransaction(
                  () -> {
                    store.addMigration(migration);
                    if (migration.admitsApplication(getApplicationVersion())) {
                      getPin()
                          .ifPresent(pin -> state.setPin(Math.max(pin, migration.getVersion())));
                    }
                  }));
    }
  }

  /**
   * Applies the known migrations up to the pin and returns their number. If one fails, the replica
   * stays on the preceding version, {@link #getMigrationFailure} says why, and a later call tries
   * again.
   */
  public int applyPendingMigrations() {
    return applyPendingMigrations(/* awaitsClocks= */ false);
  }

  /**
   * With {@code awaitsClocks}, stops before a migration whose rows need collected row clocks until
   * those are restored. Otherwise such rows stay in the quarantine after their migration.
   */
  public int applyPendingMigrations(boolean awaitsClocks) {
    int startVersion = getVersion();
    if (isCaptureIncomplete()) {
      database.runInTransaction(this::restoreCaptureObjects);
    }

    pendingMigrations.applyAll(awaitsClocks);
    if (getVersion() > startVersion && startVersion > 0) {
      findBrokenLocalObjects()
          .forEach(obstacle -> LOGGER.warn("after the migration, {}", obstacle));
    }
    KeyCounters.resetExhaustedCounters(database, this::getCatalog);
    return getVersion() - startVersion;
  }

  /** Returns whether {@link #applyPendingMigrations} would try one. */
  public boolean isMigrationDue() {
    return pendingMigrations.isDue();
  }

  /** Returns whether the pending migrations scan or rewrite more than one short transaction may. */
  public boolean hasLongMigration() {
    return pendingMigrations.hasLongMigration();
  }

  /**
   * Returns the version that the user has pinned, or 0. Compatible migrations raise {@link #getPin}
   * above it.
   */
  public int getApplicationVersion() {
    return new OldApplication(database).getVersion();
  }

  /** Pins the replica to the last version on which an application of {@code version} works. */
  public void pinApplication(int version) {
    int pin = findCompatibleVersion(version);
    if (version != getApplicationVersion() || !getPin().equals(OptionalInt.of(pin))) {
      TriggerRetry.runWithRetries(
          () ->
              database.runInTransaction(
                  () -> {
                    setPin(findCompatibleVersion(version));
                    new OldApplication(database).setVersion(version, getCatalog());
                  }));
    }
  }

  /** Attributes later edits to an application of {@code version}, if the site is pinned. */
  public void switchApplication(int version) {
    TriggerRetry.runWithRetries(
        () ->
            database.runInTransaction(
                () -> {
                  if (getApplicationVersion() != 0) {
                    new OldApplication(database).setVersion(version, getCatalog());
                  }
                }));
  }

  /** Returns the last known version that admits an application of {@code version}, or else that. */
  public int findCompatibleVersion(int version) {
    return IntStream.rangeClosed(Math.max(1, version), getLatestVersion())
        .filter(later -> store.findMigration(later).orElseThrow().admitsApplication(version))
        .max()
        .orElse(version);
  }

  /** Returns the last version that the replica may apply. */
  public OptionalInt getPin() {
    return state.getPin();
  }

  /** Keeps the replica from migrating beyond {@code version}, which it must not have passed. */
  public void setPin(int version) {
    if (getPin().equals(OptionalInt.of(version))) {
      return;
    }
    database.runInTransaction(
        () -> {
          if (version < getVersion()) {
            throw new SynclineException(
                Text.format(
                        "cannot pin to version %d: the site is at version %d and migrations are not",
                        version, getVersion())
                    + " reversible; pin to that version or a later one");
          }
          state.setPin(version);
        });
  }

  public void clearPin() {
    new OldApplication(database).setVersion(0, getCatalog());
    state.setPin(null);
  }

  /** Returns why the next migration failed, with the remedy, while it is still due. */
  public Optional<String> getMigrationFailure() {
    return pendingMigrations.findFailure();
  }

  /** Returns the schema changes made outside migrations. While there are any, nothing may merge. */
  public List<ValidationError> findDrift() {
    return inspectSchema().getDrift();
  }

  /** Returns the tables that are neither replicated nor named local_*. They do not stop merges. */
  public List<String> findUnreplicatedTables() {
    return inspectSchema().getUnreplicatedTables();
  }

  /** Returns the objects of this site that a merge or a query cannot evaluate. */
  public List<ValidationError> findBrokenLocalObjects() {
    return new BrokenLocalObjects(this).findObstacles();
  }

  /**
   * Rebuilds the full-text indexes whose content is {@code tableName}, and returns the failures.
   */
  public List<String> rebuildSearchIndexes(String tableName) {
    RepairReport report = new RepairReport();
    new BrokenLocalObjects(this).rebuildSearchIndexes(tableName, report);
    return report.problems();
  }

  /** Returns the name that the replicated table {@code tableName} has after any drift. */
  public String findPresentName(String tableName) {
    return inspectSchema().findPresentName(tableName);
  }

  /** Regenerates capture for this site id, for example in a file copied from a snapshot. */
  public void reinstallCapture() {
    database.runInTransaction(() -> runner.reinstallCapture(getCatalog()));
  }

  /** Removes what must not pass to another site: pin, failure and what publishing has staged. */
  public void clearSiteState() {
    inspectSchema().getUnreplicatedObjects().forEach(object -> object.drop(database));
    state.setPin(null);
    new OldApplication(database).clear();
    PinOverride.permitWrites(database);
    state.setFailure(null);
    new CorrectionWaitStore(database).clearWait();
    new StagedEdits(database).deleteThrough(Integer.MAX_VALUE);
    MigrationDefinedLocalObjects.clearTables(database, getCatalog());
  }

  public Database getDatabase() {
    return database;
  }

  public int getSiteId() {
    return siteId;
  }

  public Clock getClock() {
    return clock;
  }

  MigrationStore getStore() {
    return store;
  }

  public PendingMigrations getPendingMigrations() {
    return pendingMigrations;
  }

  public OnlineMigrator getOnlineMigrator() {
    return runner.getOnlineMigrator();
  }

  public MigrationRunner getRunner() {
    return runner;
  }

  /** Reads sqlite_schema only after it has changed. */
  public SchemaInspection inspectSchema() {
    return database.callInSnapshot(
        () -> {
          long schemaCookie = database.readSchemaCookie();
          if (inspection == null || inspectedSchemaCookie != schemaCookie) {
            inspection = new SchemaInspection(database, getCatalog());
            inspectedSchemaCookie = schemaCookie;
          }
          return inspection;
        });
  }

  /** A rolled-back transaction frees its schema cookies for reuse by a different schema. */
  public void discardInspection() {
    inspection = null;
  }

  /**
   * Restores the guard indexes, the index masks and the order of the triggers, and returns whether
   * it had to.
   */
  public boolean restoreCaptureObjects() {
    boolean isIncomplete = isCaptureIncomplete();
    if (isIncomplete) {
      runner.reconcileOutbox(getCatalog());
      runner.reinstallCapture(getCatalog());
    }
    return isIncomplete;
  }

  private boolean isCaptureIncomplete() {
    SchemaInspection current = inspectSchema();
    return (current.hasTriggerAheadOfCapture()
            || current.isGuardMissing()
            || current.hasVersionDependentIndex()
            || !Capture.isCurrent(database))
        && current.getDrift().isEmpty();
  }
}
