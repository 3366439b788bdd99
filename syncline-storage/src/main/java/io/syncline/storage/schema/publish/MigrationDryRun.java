package io.syncline.storage.schema.publish;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.ResidualEffects.KeyState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.Merger;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.schema.DropArchive;
import io.syncline.storage.schema.DroppedData;
import io.syncline.storage.schema.LocalRemovals;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.schema.ResidualBlocks;
import io.syncline.storage.schema.StagedEdits;
import io.syncline.storage.schema.definition.Diagnostics;
import io.syncline.storage.schema.plan.MigrationPlan;
import io.syncline.storage.schema.plan.MigrationPlanner;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  private final Replica replica;
  private final ResidualBlocks blocks;
  private final Map<Integer, Long> appliedClocks = new TreeMap<>();
  private final List<Result> results = new ArrayList<>();
  private final KeyStateHistory keyHistory = new KeyStateHistory();
  private long clock;
  private ChainHead residualHead = new ChainHead(0, Hash.ZERO, 0);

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
    replica =
        Replica.open(file, site.getClock())
            .setExecutors(StorageExecutors.DIRECT)
            .setWriterMode(WriterMode.SQL);
    database = replica.getDatabase();
    database.executeScript("PRAGMA synchronous = OFF");
    copy = replica.getSchema();
    blocks = new ResidualBlocks(database);
    copy.getMigrations().forEach(keyHistory::addMigration);
    copy.getMigrations().stream()
        .flatMap(migration -> migration.getResidualEffects().batches().stream())
        .forEach(batch -> residualHead = batch.toChainHead());
  }

  public List<Result> getResults() {
    return List.copyOf(results);
  }

  /** Stores the residual blocks in the real replica, and returns the migrations to publish. */
  public List<Migration> stageEdits() {
    for (Result result : results) {
      Migration migration = result.migration();
      if (site.getPin().orElse(Integer.MAX_VALUE) < migration.getVersion()) {
        throw new SynclineException(
            Text.format(
                "cannot publish %s while headquarters is pinned; run `syncline unpin`", migration));
      }
      new ResidualBlocks(site.getDatabase())
          .copyMissingBlocks(migration, hash -> blocks.findBlock(result.plan().migration(), hash));
    }
    return results.stream().map(Result::migration).toList();
  }

  @Override
  public void close() {
    replica.close();
    DatabaseFiles.deleteDatabase(database.getFile());
    DatabaseFiles.deleteDatabase(resultFile);
  }

  /** Runs {@code plans} in order, or throws {@code SchemaRefusedException}. */
  void runPlans(List<MigrationPlan> plans) {
    copy.clearPin();
    new StagedEdits(database).deleteThrough(Integer.MAX_VALUE);
    if (plans.stream().anyMatch(MigrationDryRun::canMissLateEdits)) {
      readAppliedClocks();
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
    replica.sealEdits();
    appliedClocks.put(site.getSiteId(), 0L);
    appliedClocks.putAll(new AppliedBatches(database).getMaxClocks());
    clock = Math.max(Merger.readMaxClock(database), Horizon.readHorizon(database).clock());
  }

  private static boolean canMissLateEdits(MigrationPlan plan) {
    int version = plan.migration().getVersion();
    List<Table> tables = plan.migration().getCatalog().getTables();
    return plan.dataScript() != null
        || tables.stream().anyMatch(table -> table.getDroppedVersion() == version)
        || tables.stream()
            .flatMap(table -> table.getColumns().stream())
            .anyMatch(column -> column.droppedVersion() == version);
  }

  private Migration runPlan(MigrationPlan plan) {
    Migration draft = plan.migration();
    MigrationPlan.DataScript script = plan.dataScript();
    List<String> amounts = new ArrayList<>();
    for (DroppedData drop : DroppedData.findAll(copy.getCatalog(), draft.getCatalog())) {
      drop.describeAmount(database).forEach(amount -> amounts.add("removes " + amount));
      new DropArchive(site).createDirectory();
    }
    if (amounts.addAll(new LocalRemovals(draft).describeAmounts(copy))) {
      new DropArchive(site).createDirectory();
    }
    List<KeyState> keyStates =
        script == null
            ? List.of()
            : PlainScriptRun.runScript(copy, script, draft, keyHistory, resultFile);
    copy.addMigration(draft);
    Migration leadingPart =
        new Migration(
            draft.getHeader(), draft.getLeadingSteps(), draft.getCatalog(), ResidualEffects.NONE);
    copy.getRunner()
        .runInTransaction(() -> copy.getPendingMigrations().runMigrations(List.of(leadingPart)));
    ResidualEffects effects =
        script == null
            ? new ResidualEffects(
                List.of(), 0, canMissLateEdits(plan) ? appliedClocks : Map.of(), List.of())
            : applyDifferences(draft, script, keyStates, amounts);
    copy.getRunner().runInTransaction(() -> copy.getRunner().runTrailingSteps(draft));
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
    keyHistory.addMigration(migration);
    results.add(new Result(plan, migration, amounts));
    return migration;
  }

  /** Encodes and merges what the result of the plain run has beyond that of the transforms. */
  private ResidualEffects applyDifferences(
      Migration draft,
      MigrationPlan.DataScript script,
      List<KeyState> keyStates,
      List<String> amounts) {
    Map<Integer, ResidualEffects.TableUse> uses = new TreeMap<>();
    script
        .usedColumnIds()
        .forEach(
            (tableId, columnIds) ->
                uses.put(
                    tableId, new ResidualEffects.TableUse(tableId, columnIds, Set.of(), false)));
    database.execute("ATTACH ? AS " + TableDifference.EXPECTED_SCHEMA, Database.toUri(resultFile));
    clock = Math.max(clock, Timestamp.toClock(draft.getHeader().createdAtMillis()));
    List<ResidualBatch> batches = new ArrayList<>();
    // New tables come first, so that their rows never wait for another table's collected clocks.
    List<Table> tables = new ArrayList<>(script.writtenTables());
    tables.sort(Comparator.comparing(table -> table.getCreatedVersion() < draft.getVersion()));
    for (Table table : tables) {
      ResidualEditCollector collector = new ResidualEditCollector(table);
      database.runInTransaction(
          () -> encodeDifference(draft, table, collector).ifPresent(batches::add));
      amounts.addAll(collector.describeEdits());
      if (collector.hasEdits() && table.getCreatedVersion() < draft.getVersion()) {
        uses.put(
            table.getId(),
            collector.createTableUse(script.usedColumnIds().getOrDefault(table.getId(), Set.of())));
      }
    }
    database.executeScript("DETACH " + TableDifference.EXPECTED_SCHEMA);
    DatabaseFiles.deleteDatabase(resultFile);
    if (!batches.isEmpty()) {
      copy.getRunner().runInTransaction(() -> mergeBatches(draft, batches));
    }
    return new ResidualEffects(
        List.copyOf(uses.values()),
        batches.isEmpty() ? 0 : clock,
        appliedClocks,
        batches,
        keyStates);
  }

  private Optional<ResidualBatch> encodeDifference(
      Migration draft, Table table, ResidualEditCollector collector) {
    ResidualBatchWriter writer = new ResidualBatchWriter(database, draft, table);
    new TableDifference(database, table)
        .forEachEdit(
            edit -> {
              collector.addEdit(edit);
              writer.addEdit(edit, ++clock);
            });
    if (!collector.hasEdits()) {
      return Optional.empty();
    }
    ResidualBatch batch = writer.finishBatch(residualHead);
    residualHead = batch.toChainHead();
    return Optional.of(batch);
  }

  private void mergeBatches(Migration draft, List<ResidualBatch> batches) {
    MergeResult result =
        replica.mergeResidualBatches(
            batches.stream()
                .map(batch -> batch.openBatch(hash -> blocks.findBlock(draft, hash)))
                .toList());
    if (result.getHeldEditCount() > 0) {
      throw new SynclineException("the rows of an earlier migration are still in the quarantine");
    }
  }
}
