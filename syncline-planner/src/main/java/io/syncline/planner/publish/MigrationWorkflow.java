package io.syncline.planner.publish;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.plan.MigrationScript;
import io.syncline.storage.migration.DropArchive;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The steps at headquarters before migrations are published: {@link #planDirectory}, {@link
 * #runOnCopy} and {@link MigrationDryRun#stageEdits}. The caller then publishes and applies them.
 */
public final class MigrationWorkflow {

  private final ReplicaSchema schema;
  private final int identityVersion;

  public MigrationWorkflow(ReplicaSchema schema) {
    this(schema, CorrectionRecipe.LATEST_IDENTITY_VERSION);
  }

  /** Tests pass a lower {@code identityVersion} to generate the recipes that old fleets store. */
  public MigrationWorkflow(ReplicaSchema schema, int identityVersion) {
    this.schema = schema;
    this.identityVersion = identityVersion;
  }

  /**
   * Plans every unpublished file of {@code directory}, each on top of the preceding one.
   *
   * @throws SynclineException if a file is refused, misnamed, missing, or edited since publishing
   */
  public List<MigrationPlan> planDirectory(Path directory, List<String> unreplicatedTables) {
    List<Migration> history = schema.getMigrations();
    List<MigrationPlan> plans = new ArrayList<>();
    try (MigrationPlanner planner =
        new MigrationPlanner(history, schema.getClock(), unreplicatedTables)) {
      new PartitionStore(schema.getDatabase())
          .findColumnName()
          .ifPresent(planner::setPartitionColumn);
      for (MigrationFile file : MigrationFile.listFiles(directory)) {
        if (file.version() <= history.size()) {
          checkUnedited(file, history.get(file.version() - 1), history.size());
        } else {
          plans.add(planFile(planner, file, history.size() + plans.size() + 1));
        }
      }
    }
    if (!plans.isEmpty()) {
      unreplicatedTables.forEach(tableName -> checkUnreplicated(tableName, plans));
    }
    return plans;
  }

  private void checkUnreplicated(String tableName, List<MigrationPlan> plans) {
    boolean isLocal =
        (SqlText.isLocalName(tableName) && !tableName.contains(","))
            || Stream.concat(
                    schema.getMigrations().stream(), plans.stream().map(MigrationPlan::migration))
                .anyMatch(migration -> migration.getCatalog().hasLocalObject(tableName));
    if (!isLocal) {
      throw new SynclineException(
          Text.format(
              "--unreplicated '%s' names no new table; repeat the option for each table",
              tableName));
    }
  }

  /**
   * Applies consecutive {@code plans} to a copy of the replica in {@code scratchDirectory}.
   *
   * @throws SchemaRefusedException if one fails on this site's rows or local objects
   */
  public MigrationDryRun runOnCopy(List<MigrationPlan> plans, Path scratchDirectory) {
    return runOnCopy(plans, scratchDirectory, /* keepsShadows= */ true);
  }

  /** Like {@link #runOnCopy(List, Path)}. {@code keepsShadows} is false if nothing is published. */
  public MigrationDryRun runOnCopy(
      List<MigrationPlan> plans, Path scratchDirectory, boolean keepsShadows) {
    plans.stream().findFirst().ifPresent(plan -> checkReadyFor(plan.migration()));
    MigrationDryRun dryRun =
        new MigrationDryRun(schema, scratchDirectory, keepsShadows, identityVersion);
    try {
      dryRun.runPlans(plans);
      return dryRun;
    } catch (RuntimeException e) {
      dryRun.close();
      throw e;
    }
  }

  /** Runs {@code plans} on a copy, stages their edits, and returns the migrations to publish. */
  public List<Migration> prepareToPublish(List<MigrationPlan> plans, Path scratchDirectory) {
    try (MigrationDryRun dryRun = runOnCopy(plans, scratchDirectory)) {
      return dryRun.stageEdits();
    }
  }

  /** Returns the file that holds what the applied {@code migration} dropped. */
  public Optional<Path> findArchive(Migration migration) {
    return Optional.of(new DropArchive(schema).getFile(migration)).filter(Files::exists);
  }

  private static MigrationPlan planFile(
      MigrationPlanner planner, MigrationFile file, int expectedVersion) {
    if (file.version() != expectedVersion) {
      throw refuseFile(
          file,
          Text.format("version %d is missing", expectedVersion),
          "add it, or renumber the file");
    }
    return planner.planMigration(file.name(), file.readUnpublishedSql());
  }

  private static void checkUnedited(MigrationFile file, Migration published, int latestVersion) {
    Migration.Header header = published.getHeader();
    if (!header.isAdopted()
        && !new MigrationScript(file.readSql()).getHash().equals(header.sourceHash())) {
      throw refuseFile(
          file,
          "it was edited after it was published as " + published,
          "restore the published text, and put the change into V" + (latestVersion + 1));
    }
  }

  private static SchemaRefusedException refuseFile(MigrationFile file, String problem, String fix) {
    return new SchemaRefusedException(
        "migration file " + file.path(),
        List.of(new ValidationError("version " + file.version(), problem, fix)));
  }

  private void checkReadyFor(Migration migration) {
    schema.applyPendingMigrations();
    int version = migration.getVersion();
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
}
