package io.syncline.storage.schema.publish;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.schema.DropArchive;
import io.syncline.storage.schema.DroppedData;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.schema.StagedEdits;
import io.syncline.storage.schema.definition.Diagnostics;
import io.syncline.storage.schema.plan.MigrationPlan;
import io.syncline.storage.schema.plan.MigrationPlanner;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A copy of the replica at headquarters on which consecutive plans have run. It shows that they
 * succeed before the first is published, and holds the edits of their residual statements.
 */
public final class MigrationDryRun implements AutoCloseable {
  private final ReplicaSchema site;
  private final Path resultFile;
  private final Database database;
  private final ReplicaSchema copy;
  private final StagedEdits stagedEdits;
  private final Map<Integer, Long> appliedClocks = new TreeMap<>();
  private final List<Result> results = new ArrayList<>();
  private long clock;

  /**
   * The outcome of one plan.
   *
   * @param migration the migration to publish, with its residual effects
   * @param amounts how many of this site's rows and values it removes or edits
   */
  public record Result(MigrationPlan plan, Migration migration, List<String> amounts) {
    /** Returns the plan as text. */
    public List<String> describePlan() {
      List<String> lines = new ArrayList<>(List.of(migration.toString()));
      Stream.concat(plan.changes().stream(), amounts.stream())
          .forEach(line -> lines.add("  " + line));
      plan.notes().forEach(note -> lines.add("  note: " + note));
      return lines;
    }
  }

  /** Copies the replica into {@code scratchDirectory}, which the caller deletes afterwards. */
  MigrationDryRun(ReplicaSchema site, Path scratchDirectory) {
    this.site = site;
    resultFile = scratchDirectory.resolve("dry-run-result.db");
    Path file = scratchDirectory.resolve("dry-run.db");
    DatabaseFiles.copyPages(site.getDatabase(), file);
    database = Database.open(file, site.getClock());
    database.executeScript("PRAGMA synchronous = OFF");
    copy = new ReplicaSchema(database, site.getSiteId(), site.getClock());
    stagedEdits = new StagedEdits(database);
  }

  public List<Result> getResults() {
    return List.copyOf(results);
  }

  /** Stores the residual edits in the real replica, and returns the migrations to publish. */
  public List<Migration> stageEdits() {
    for (Result result : results) {
      Migration migration = result.migration();
      if (site.getPin().orElse(Integer.MAX_VALUE) < migration.getVersion()) {
        throw new SynclineException(
            Text.format(
                "cannot publish %s while headquarters is pinned; run `syncline unpin`", migration));
      }
      if (stagedEdits.hasEdits(result.plan().migration())) {
        new StagedEdits(site.getDatabase())
            .copyEdits(migration, stagedEdits, result.plan().migration());
      }
    }
    return results.stream().map(Result::migration).toList();
  }

  @Override
  public void close() {
    database.close();
    DatabaseFiles.deleteDatabase(database.getFile());
    DatabaseFiles.deleteDatabase(resultFile);
  }

  /** Runs {@code plans} in order, or throws {@code SchemaRefusedException}. */
  void runPlans(List<MigrationPlan> plans) {
    copy.clearPin();
    stagedEdits.deleteThrough(Integer.MAX_VALUE);
    if (plans.stream().anyMatch(plan -> plan.dataScript() != null)) {
      database.runInTransaction(this::readAppliedClocks);
    }
    for (MigrationPlan plan : plans) {
      Diagnostics diagnostics = new Diagnostics();
      try {
        MigrationPlanner.checkSize(runPlan(plan), diagnostics);
      } catch (SynclineException e) {
        if (e instanceof StorageException storageError && !storageError.isStatementError()) {
          throw e;
        }
        diagnostics.setLocation("headquarters");
        diagnostics.addObstacle(
            e instanceof StorageException storageError
                ? Diagnostics.describeError(storageError)
                : String.valueOf(e.getMessage()),
            "correct the statement, the rows or the local object; nothing was published");
      }
      if (diagnostics.hasObstacles()) {
        throw new SchemaRefusedException(
            "migration " + plan.migration(), diagnostics.getObstacles());
      }
    }
  }

  /** Finds the last edit of each site that the copy's rows include. */
  private void readAppliedClocks() {
    appliedClocks.putAll(new AppliedBatches(database).getMaxClocks());
    Outbox outbox = new Outbox(database, site.getSiteId(), site.getClock());
    outbox.reconcileRows(copy.getCatalog());
    try (EditCursor edits = outbox.readEdits(copy.getCatalog())) {
      edits.forEachRemaining(
          edit -> appliedClocks.put(site.getSiteId(), edit.change().getMaxClock()));
    }
    appliedClocks.values().forEach(appliedClock -> clock = Math.max(clock, appliedClock));
  }

  private Migration runPlan(MigrationPlan plan) {
    Migration draft = plan.migration();
    MigrationPlan.DataScript script = plan.dataScript();
    List<String> amounts = new ArrayList<>();
    for (DroppedData drop : DroppedData.findAll(copy.getCatalog(), draft.getCatalog())) {
      drop.describeAmount(database).forEach(amount -> amounts.add("removes " + amount));
      new DropArchive(site).createDirectory();
    }
    if (script != null) {
      PlainScriptRun.runScript(copy, script, draft.getHeader().createdAtMillis(), resultFile);
    }
    copy.addMigration(draft);
    copy.getRunner()
        .runInTransaction(() -> copy.getPendingMigrations().runMigrations(List.of(draft)));
    ResidualEffects effects =
        script == null ? ResidualEffects.NONE : applyDifferences(draft, script, amounts);
    Migration.Header header = draft.getHeader();
    Hash previousHash =
        results.isEmpty()
            ? header.previousHash()
            : results.get(results.size() - 1).migration().getHash();
    Migration migration =
        new Migration(
            new Migration.Header(
                header.name(), header.createdAtMillis(), false, header.sourceHash(), previousHash),
            draft.getSteps(),
            draft.getCatalog(),
            effects);
    results.add(new Result(plan, migration, amounts));
    return migration;
  }

  /** Stages and writes what the result of the plain run has beyond that of the transforms. */
  private ResidualEffects applyDifferences(
      Migration draft, MigrationPlan.DataScript script, List<String> amounts) {
    Map<Integer, ResidualEffects.TableUse> uses = new TreeMap<>();
    script
        .usedColumnIds()
        .forEach(
            (tableId, columnIds) ->
                uses.put(
                    tableId, new ResidualEffects.TableUse(tableId, columnIds, Set.of(), false)));
    database.execute("ATTACH ? AS " + TableDifference.EXPECTED_SCHEMA, Database.toUri(resultFile));
    for (Table table : script.writtenTables()) {
      ResidualEditCollector collector =
          new ResidualEditCollector(
              table, block -> stagedEdits.addBlock(draft, table.getId(), block));
      database.runInTransaction(
          () -> new TableDifference(database, table).forEachEdit(collector::addEdit));
      collector.flushBlock();
      amounts.addAll(collector.describeEdits());
      if (collector.hasEdits() && table.getCreatedVersion() < draft.getVersion()) {
        uses.put(
            table.getId(),
            collector.createTableUse(script.usedColumnIds().getOrDefault(table.getId(), Set.of())));
      }
    }
    database.executeScript("DETACH " + TableDifference.EXPECTED_SCHEMA);
    DatabaseFiles.deleteDatabase(resultFile);
    boolean hasEdits = stagedEdits.hasEdits(draft);
    if (hasEdits) {
      clock = Math.max(clock, Timestamp.toClock(draft.getHeader().createdAtMillis()));
      copy.getRunner()
          .runInTransaction(
              () ->
                  copy.getRunner()
                      .runWithoutCapture(
                          draft.getCatalog(),
                          draft.getCatalog(),
                          () -> stagedEdits.applyEdits(draft, (table, change) -> clock++)));
    }
    return new ResidualEffects(
        List.copyOf(uses.values()),
        hasEdits ? clock : 0,
        uses.isEmpty() ? Map.of() : appliedClocks);
  }
}
