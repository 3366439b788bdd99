package io.syncline.storage.schema;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.schema.Migration;
import io.syncline.core.schema.Obstacle;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The steps at headquarters before a migration is published: {@link #planDirectory}, optionally
 * {@link #runOnCopy}, and then for each plan {@link #prepareToPublish}, publishing, {@link
 * ReplicaSchema#addMigration} and {@link ReplicaSchema#applyPendingMigrations}.
 */
public final class MigrationWorkflow {
  /** The directory beside the replica that keeps the data that migrations dropped. */
  public static final String ARCHIVE_DIRECTORY_NAME = "archive";

  private final ReplicaSchema schema;
  private final Database database;

  public MigrationWorkflow(ReplicaSchema schema) {
    this.schema = schema;
    this.database = schema.getDatabase();
  }

  /**
   * Plans every unpublished file of {@code directory}, each on top of the preceding one.
   *
   * @throws SynclineException if a file is refused, misnamed, missing, or edited since publishing
   */
  public List<MigrationPlan> planDirectory(Path directory) {
    List<Migration> history = schema.getMigrations();
    List<MigrationPlan> plans = new ArrayList<>();
    try (MigrationPlanner planner = new MigrationPlanner(history, schema.getClock())) {
      for (MigrationFile file : MigrationFile.listFiles(directory)) {
        if (file.version() <= history.size()) {
          checkUnedited(file, history.get(file.version() - 1), history.size());
        } else {
          plans.add(planFile(planner, file, history.size() + plans.size() + 1));
        }
      }
    }
    return plans;
  }

  /**
   * Returns the plan as text, with the amount of this site's data that it drops. Scans the affected
   * tables.
   */
  public List<String> describePlan(MigrationPlan plan) {
    List<String> lines = new ArrayList<>(List.of(plan.migration().toString()));
    plan.changes().forEach(change -> lines.add("  " + change));
    for (DroppedData drop :
        DroppedData.findAll(schema.getCatalog(), plan.migration().getCatalog())) {
      drop.describeAmount(database).forEach(amount -> lines.add("  removes " + amount));
    }
    plan.notes().forEach(note -> lines.add("  note: " + note));
    return lines;
  }

  /**
   * Applies consecutive {@code plans} to a temporary copy of the replica in {@code
   * scratchDirectory}, and throws if one fails.
   */
  public void runOnCopy(List<MigrationPlan> plans, Path scratchDirectory) {
    Path file = scratchDirectory.resolve("dry-run.db");
    try {
      DatabaseFiles.copyPages(database, file);
      try (Database copy = Database.open(file, schema.getClock())) {
        copy.executeScript("PRAGMA synchronous = OFF");
        applyPlans(new ReplicaSchema(copy, schema.getSiteId(), schema.getClock()), plans);
      }
    } finally {
      DatabaseFiles.deleteDatabase(file);
    }
  }

  /**
   * Makes this site ready to publish {@code plan}: checks that its data statements succeed here,
   * archives the data that it drops, and stages the data statements under the migration's hash.
   * They run in the transaction that applies that migration, so exactly once, and only on this
   * site.
   *
   * @return the archive, if the migration drops any table or column
   */
  public Optional<Path> prepareToPublish(MigrationPlan plan) {
    Migration migration = plan.migration();
    checkReadyFor(migration);
    if (!plan.dataStatements().isEmpty()) {
      rehearsePlan(plan);
    }
    Optional<Path> archive = new DropArchive(schema).stageArchive(migration);
    database.runInTransaction(
        () -> schema.getStore().stageStatements(migration, plan.dataStatements()));
    return archive;
  }

  private static MigrationPlan planFile(
      MigrationPlanner planner, MigrationFile file, int expectedVersion) {
    if (file.version() != expectedVersion) {
      throw refuseFile(
          file,
          Text.format("version %d is missing", expectedVersion),
          "add it, or renumber the file");
    }
    String sql = file.readSql();
    MigrationPlan plan = planner.planMigration(file.name(), sql);
    if (plan.changes().isEmpty() && new MigrationScript(sql).isEmpty()) {
      throw refuseFile(file, "it has no statement", "write the migration, or delete the file");
    }
    return plan;
  }

  private static void checkUnedited(MigrationFile file, Migration published, int latestVersion) {
    Migration.Header header = published.getHeader();
    if (!header.isAdopted()
        && !new MigrationScript(file.readSql()).computeHash().equals(header.sourceHash())) {
      throw refuseFile(
          file,
          "it was edited after it was published as " + published,
          "restore the published text, and put the change into V" + (latestVersion + 1));
    }
  }

  private static SchemaRefusedException refuseFile(MigrationFile file, String problem, String fix) {
    return new SchemaRefusedException(
        "migration file " + file.path(),
        List.of(new Obstacle("version " + file.version(), problem, fix)));
  }

  private static void applyPlans(ReplicaSchema copy, List<MigrationPlan> plans) {
    copy.clearPin();
    new DropArchive(copy).cancelArchive();
    for (MigrationPlan plan : plans) {
      copy.getStore().stageStatements(plan.migration(), plan.dataStatements());
      copy.addMigration(plan.migration());
    }
    copy.applyPendingMigrations();
    copy.getMigrationFailure()
        .ifPresent(
            failure -> {
              throw new SynclineException("dry run: " + failure);
            });
  }

  private void checkReadyFor(Migration migration) {
    schema.applyPendingMigrations();
    int version = migration.getVersion();
    if (schema.getPin().orElse(version) < version) {
      throw new SynclineException(
          Text.format(
              "cannot publish %s while headquarters is pinned; run `syncline unpin`", migration));
    }
    if (schema.getVersion() != version - 1) {
      throw new SynclineException(
          Text.format(
              "cannot publish %s while headquarters is at version %d: %s",
              migration,
              schema.getVersion(),
              schema.getMigrationFailure().orElse("plan the migrations again")));
    }
    if (!schema.findDrift().isEmpty()) {
      throw new SchemaRefusedException("publishing " + migration, schema.findDrift());
    }
  }

  /** Runs the plan and rolls it back: once published, a migration cannot be withdrawn. */
  private void rehearsePlan(MigrationPlan plan) {
    try {
      schema
          .getRunner()
          .runInTransaction(
              true,
              () -> {
                database.executeScript("SAVEPOINT rehearsal");
                schema
                    .getPendingMigrations()
                    .runMigrations(List.of(plan.migration()), plan.dataStatements());
                database.executeScript("ROLLBACK TO rehearsal");
                SchemaObject.reloadSchema(database);
              });
    } catch (SynclineException e) {
      if (e instanceof StorageException storageError && !storageError.isStatementError()) {
        throw e;
      }
      throw new SchemaRefusedException(
          "migration " + plan.migration(),
          List.of(
              new Obstacle(
                  "headquarters",
                  String.valueOf(e.getMessage()),
                  "correct the statement or the rows")));
    }
  }
}
