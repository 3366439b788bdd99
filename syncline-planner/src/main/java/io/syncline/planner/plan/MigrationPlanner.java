package io.syncline.planner.plan;

import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.schema.Diagnostics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns SQL text into consecutive migrations, or refuses it. The result depends only on the earlier
 * migrations, the text and the time, never on a site's rows. Not thread-safe.
 */
public final class MigrationPlanner implements AutoCloseable {
  private final Database siteSchema;
  private final Clock clock;
  private final List<String> unreplicatedTables;
  private final CompatibilityRules compatibility = new CompatibilityRules();
  private final Set<String> partitionColumnNames = new HashSet<>();
  private Catalog catalog = Catalog.EMPTY;
  private Hash previousHash = Hash.ZERO;

  /** Starts after {@code history}, which holds every version from 1 in order. */
  public MigrationPlanner(List<Migration> history, Clock clock) {
    this(history, clock, List.of());
  }

  /** Also lets the files create {@code unreplicatedTables}, of which each site has its own rows. */
  public MigrationPlanner(List<Migration> history, Clock clock, List<String> unreplicatedTables) {
    this.siteSchema = StepRunner.createEmptyCopy(history);
    this.clock = clock;
    this.unreplicatedTables = unreplicatedTables;
    history.forEach(
        migration ->
            advanceTo(
                migration,
                compatibility.findOldestVersion(
                    migration, !migration.getResidualEffects().tables().isEmpty(), null)));
  }

  /** Makes version 1 that of a partitioned fleet. Later versions inherit the column. */
  public void setPartitionColumn(String columnName) {
    if (catalog.getVersion() == 0) {
      catalog = catalog.withPartitionColumns(columnName, Map.of());
    }
  }

  /** Plans the one migration that follows {@code history}. */
  public static MigrationPlan planNext(List<Migration> history, String sql, Clock clock) {
    try (MigrationPlanner planner = new MigrationPlanner(history, clock)) {
      return planner.planMigration("migration", sql);
    }
  }

  /**
   * Plans the next version. Later calls continue from it, unless it is refused.
   *
   * @throws SchemaRefusedException with the obstacles up to the first statement that cannot run
   */
  public MigrationPlan planMigration(String name, String sql) {
    Diagnostics diagnostics = new Diagnostics();
    MigrationPlan plan = null;
    try {
      MigrationScript script = new MigrationScript(sql);
      diagnostics.addObstacles(script.findLexicalObstacle().stream().toList());
      if (!diagnostics.hasObstacles()) {
        Migration.Header header =
            new Migration.Header(
                name,
                clock.getEpochMillis(),
                false,
                script.getHash(),
                previousHash,
                ScriptOptions.parse(script).compatibleVersion());
        ScriptFixes fixes = new ScriptFixes(script, catalog);
        fixes.localizeVirtualTables(siteSchema);
        plan = planScript(header, fixes, diagnostics);
        if (fixes.guardJsonReads(diagnostics.getObstacles())) {
          diagnostics = new Diagnostics();
          plan = planScript(header, fixes, diagnostics);
        }
      }
    } catch (SqlSyntaxException e) {
      diagnostics.addObstacles(
          List.of(new ValidationError("file", String.valueOf(e.getMessage()), "correct the text")));
    } catch (SchemaRefusedException e) {
      diagnostics.addObstacles(e.getObstacles());
    }
    if (plan == null || diagnostics.hasObstacles()) {
      throw new SchemaRefusedException(
          Text.format("migration V%d__%s", catalog.getVersion() + 1, name),
          diagnostics.getObstacles());
    }
    Migration migration = plan.migration();
    siteSchema.runInTransaction(() -> StepRunner.runSteps(siteSchema, catalog, migration));
    advanceTo(migration, plan.oldestCompatibleVersion());
    return plan;
  }

  @Override
  public void close() {
    siteSchema.close();
  }

  public static void checkSize(Migration migration, Diagnostics diagnostics) {
    int byteCount = migration.encode().length;
    if (byteCount > Migration.MAX_ENCODED_BYTES) {
      diagnostics.setLocation("schema");
      diagnostics.addObstacle(
          Text.format(
              "the statements that sites run and the catalog take %d bytes, and the limit is %d",
              byteCount, Migration.MAX_ENCODED_BYTES),
          "split the file into several migrations");
    }
  }

  private void advanceTo(Migration migration, int oldestCompatibleVersion) {
    compatibility.addMigration(migration, oldestCompatibleVersion);
    catalog = migration.getCatalog();
    previousHash = migration.getHash();
    for (Table table : catalog.getLiveTables()) {
      Column column = table.getPartitionColumn();
      if (column != null) {
        partitionColumnNames.add(column.name());
      }
    }
  }

  /** Returns null if a statement cannot run. */
  private @Nullable MigrationPlan planScript(
      Migration.Header header, ScriptFixes fixes, Diagnostics diagnostics) {
    MigrationScript script = fixes.getScript();
    fixes.getWarnings().forEach(diagnostics::addWarning);
    List<String> localNames = new ArrayList<>(unreplicatedTables);
    localNames.addAll(fixes.getMaintainedTables());
    localNames.addAll(
        script.findAliases(table -> SqlText.isLocalName(table) || catalog.hasLocalObject(table)));
    SchemaDraft.Settings settings =
        new SchemaDraft.Settings(
            localNames,
            header.createdAtMillis(),
            script.canRebuildTable(),
            ScriptOptions.parse(script));
    try (SchemaDraft draft = new SchemaDraft(siteSchema, catalog, settings, diagnostics);
        Database nextSchema = DeclaredSchema.copyIntoMemory(siteSchema)) {
      draft.setPartitionColumnNames(partitionColumnNames);
      boolean hasRun =
          script
              .streamEntries()
              .allMatch(
                  entry -> {
                    diagnostics.setLocation("line " + entry.line());
                    return draft.applyStatement(entry);
                  });
      if (!hasRun) {
        return null;
      }
      TargetSchema target = draft.finishSchema();
      Migration migration =
          new Migration(
              header,
              new StepPlanner(nextSchema, catalog, target, diagnostics).planSteps(draft),
              target.catalog(),
              ResidualEffects.NONE);
      checkSize(migration, diagnostics);
      FullTextRules.checkIndexes(siteSchema, nextSchema, diagnostics);
      MigrationPlan.DataScript dataScript =
          new MigrationPlan.DataScript(
              script.getText(),
              target.listWrittenTables(),
              draft.getFootprint().getColumnIdsByTableId(),
              draft.isCorrectable() ? draft.getCorrectionPlanner().createRules(target) : null);
      int oldestVersion =
          compatibility.findOldestVersion(
              migration, !dataScript.usedColumnIds().isEmpty(), siteSchema);
      compatibility.checkPragma(header.compatibleVersion(), oldestVersion, diagnostics);
      CompatibilityRules.checkForeignKeyActions(
          header.compatibleVersion(), nextSchema, migration.getCatalog(), diagnostics);
      return new MigrationPlan(
          migration,
          draft.dependsOnRows() ? dataScript : null,
          diagnostics.getChanges(),
          diagnostics.getNotes(),
          oldestVersion);
    }
  }
}
