package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.migration.step.ForeignKeyActions;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaObject;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The next schema version while it is being planned. SQLite runs the file's DDL as it is written on
 * a database without rows, so names resolve exactly as in SQLite, and the draft tracks the lineage
 * of each table and column.
 */
public final class SchemaDraft implements AutoCloseable {
  private static final String TRANSFORM_EFFECT = "runs on every site; late edits go through it";

  private final Database database;
  private final Catalog previous;
  private final Diagnostics diagnostics;
  private final DraftObjects objects;
  private final ExpressionEvaluator evaluator;
  private final ResidualFootprint footprint;
  private final DataTracer dataTracer;
  private final DefinitionTracer definitionTracer;
  private final LocalDataFlow localDataFlow;
  private final LocalStatements localStatements;
  private final ScriptSession session;
  private final RebuiltTableObjects rebuiltTableObjects;
  private final ScriptOptions options;
  private final CorrectionPlanner correctionPlanner;

  /** For each residual statement, the previous version's tables that it uses. */
  private final Set<List<String>> residualTableNames = new HashSet<>();

  private boolean dependsOnRows;
  private Collection<String> partitionColumnNames = List.of();

  /**
   * The inputs besides the statements.
   *
   * @param unreplicatedTables new tables that stay local although they are not named local_*
   * @param epochMillis the value of the current time in transforms
   */
  public record Settings(
      Collection<String> unreplicatedTables,
      long epochMillis,
      boolean canRebuildTable,
      ScriptOptions options) {}

  /** Starts from a copy of {@code siteSchema}, which holds the objects of {@code previous}. */
  public SchemaDraft(
      Database siteSchema, Catalog previous, Settings settings, Diagnostics diagnostics) {
    this.previous = previous;
    this.diagnostics = diagnostics;
    database = DeclaredSchema.createDraft(siteSchema, previous);
    objects = new DraftObjects(database, previous, settings.unreplicatedTables());
    evaluator = new ExpressionEvaluator(settings.epochMillis());
    footprint = new ResidualFootprint(objects);
    dataTracer = new DataTracer(objects, evaluator, footprint);
    options = settings.options();
    correctionPlanner = new CorrectionPlanner(objects, settings);
    session = new ScriptSession(database, settings.canRebuildTable());
    definitionTracer = new DefinitionTracer(objects, session, dataTracer, diagnostics);
    localDataFlow = new LocalDataFlow(objects, previous, diagnostics);

    rebuiltTableObjects = new RebuiltTableObjects(objects, previous, diagnostics);
    localStatements = new LocalStatements(objects, localDataFlow, rebuiltTableObjects, diagnostics);
  }

  /** Runs one statement and records its obstacles. Returns false if it could not run. */
  public boolean applyStatement(MigrationScript.Entry entry) {
    try {
      return switch (ScriptSession.classifyStatement(entry.parsed())) {
        case EXECUTE -> executeStatement(normalizeStoredZeros(makePortable(entry)));
        case SKIP -> {
          diagnostics.addLineEffect(
              entry.line(),
              ScriptOptions.isOption(entry.parsed())
                  ? "holds for the whole file"
                  : "not run; it changes neither the schema nor the data");
          yield true;
        }
        case REFUSE -> {
          diagnostics.addObstacle(
              Text.format(
                  "the statement that starts with %s cannot be part of a migration",
                  entry.parsed().getTokens().get(0).text()),
              "use CREATE, ALTER TABLE, DROP, INSERT, UPDATE or DELETE, each ended by a semicolon");
          yield false;
        }
      };
    } catch (StorageException e) {
      String error = Diagnostics.describeError(e);
      diagnostics.addObstacle(error, suggestFix(error));
    } catch (SqlSyntaxException e) {
      diagnostics.addObstacle("the statement is incomplete or malformed", "correct its syntax");
    }
    return false;
  }

  /** Checks the resulting objects and returns them as sites store them. */
  public TargetSchema finishSchema() {
    if (session.lacksCommit()) {
      diagnostics.addObstacle("BEGIN has no COMMIT, so the file may be truncated", "add COMMIT");
    }
    session.finishScript();
    localDataFlow.checkTrailingReads();

    SchemaObject.readTemporaryObjects(database).stream()
        .filter(SchemaObject::isTable)
        .map(table -> objects.findLineage(table.name()))
        .filter(Objects::nonNull)
        .forEach(objects::removeLineage);
    correctionPlanner.checkRemovedTables();
    if (isCorrectable()) {
      correctionPlanner.addRestrictingReferences(footprint);
      footprint.assignReplacedRows();
    }
    List<TableSuccession.Successor> tables =
        new TableSuccession(objects, evaluator, isCorrectable(), diagnostics).findSuccessors();

    tables.stream()
        .filter(table -> table.previous() == null)
        .forEach(table -> recordNewTable(table.lineage()));
    rebuiltTableObjects.restoreObjects(tables);
    tables.stream()
        .filter(table -> table.previous() != null)
        .forEach(
            table ->
                TransformGuards.addGuards(
                    table.lineage(),
                    Objects.requireNonNull(table.previous()),
                    objects,
                    evaluator,
                    diagnostics));
    localStatements.finishScript(tables);
    applyKeyPolicies();

    describeCorrections();
    return new TargetSchemaBuilder(
            objects,
            previous,
            partitionColumnNames,
            evaluator,
            definitionTracer.getLocations(),
            diagnostics)
        .buildSchema(
            tables,
            rebuiltTableObjects.listKeptNames(),
            isCorrectable() ? footprint.getColumnIdsByTableId() : Map.of());
  }

  /** Returns whether late edits can miss a statement, and headquarters then runs the file again. */
  boolean isCorrectable() {
    return !footprint.getColumnIdsByTableId().isEmpty()
        && correctionPlanner.findObstacle().isEmpty();
  }

  CorrectionPlanner getCorrectionPlanner() {
    return correctionPlanner;
  }

  RebuiltTableObjects getRebuiltTableObjects() {
    return rebuiltTableObjects;
  }

  LocalStatements getLocalStatements() {
    return localStatements;
  }

  ResidualFootprint getFootprint() {
    return footprint;
  }

  /** Returns whether the file can fail on rows, or change them in ways that sites do not repeat. */
  boolean dependsOnRows() {
    return dependsOnRows;
  }

  @Override
  public void close() {
    evaluator.close();
    database.close();
  }

  private MigrationScript.Entry makePortable(MigrationScript.Entry entry) {
    String sql =
        entry.getKind().isDefinition()
            ? ExpressionRewrites.replaceSubsecondModifiers(entry.parsed())
            : entry.sql();
    if (sql.equals(entry.sql())) {
      return entry;
    }
    diagnostics.addNote("The schema stores 'subsec' as an equivalent that works in SQLite 3.40.");
    return new MigrationScript.Entry(sql, entry.line(), SqlStatement.parse(sql), false);
  }

  private MigrationScript.Entry normalizeStoredZeros(MigrationScript.Entry entry) {
    if (entry.getKind() != StatementKind.CREATE_TABLE
        || !entry.parsed().containsSequence(")", "STORED")
        || !entry.parsed().skipObjectName().isAt("(")
        || ReferenceRules.findCompileError(database, entry.sql()).isPresent()) {
      return entry;
    }
    String sql = ExpressionRewrites.normalizeStoredZeros(entry.sql());
    if (sql.equals(entry.sql())) {
      return entry;
    }
    diagnostics.addNote(
        "Arithmetic in a STORED column without a type gets + 0, so that no SQLite version stores -0.0.");
    return new MigrationScript.Entry(sql, entry.line(), SqlStatement.parse(sql), false);
  }

  private boolean executeStatement(MigrationScript.Entry entry) {
    SqlStatement statement = entry.parsed();
    if (entry.getKind() == StatementKind.DATA_CHANGE) {
      traceDataStatement(entry);
    } else if (!entry.getKind().isDefinition()) {
      session.executeStatement(entry);
    } else if (new StatementRules(objects, diagnostics).checkStatement(statement)) {
      rebuiltTableObjects.traceDefinition(entry);
      localStatements.recordIfLocal(
          session.isCascadingDrop(entry) ? markForeignKeyActions(entry) : entry);
      dependsOnRows |= definitionTracer.applyStatement(entry);
      correctionPlanner.checkDefinition(entry);
      recordEffect(entry, "");
    } else {
      return false;
    }
    return true;
  }

  private static MigrationScript.Entry markForeignKeyActions(MigrationScript.Entry entry) {
    return new MigrationScript.Entry(
        ForeignKeyActions.STEP_PREFIX + entry.sql(),
        entry.line(),
        entry.parsed(),
        entry.isOutline());
  }

  private void traceDataStatement(MigrationScript.Entry entry) {
    session.compileStatement(entry);
    if (localStatements.recordIfLocal(
        session.isEnforcingForeignKeys() ? markForeignKeyActions(entry) : entry)) {

      diagnostics.addLineEffect(entry.line(), "runs on every site, on its own rows");
      return;
    }
    dependsOnRows = true;
    if (entry.parsed().findWrittenTables().stream().anyMatch(SqlText::isReservedName)) {
      diagnostics.addLineEffect(entry.line(), "affects only the keys that migrations assign");
    } else {
      correctionPlanner.checkDataStatement(entry, session.isEnforcingForeignKeys());
      boolean isTransform = dataTracer.traceStatement(entry, session.isEnforcingForeignKeys());
      // A copy becomes residual if its target does not continue its source.
      if (!isTransform || entry.parsed().containsSequence("INTO")) {
        localStatements.recordResidualStatement(entry.parsed());
      }
      recordEffect(
          entry,
          isTransform ? TRANSFORM_EFFECT : "runs once at headquarters; no late edit can miss it");
    }
  }

  private void recordEffect(MigrationScript.Entry entry, String effectWithoutFootprint) {
    List<String> tableNames = footprint.drainTableNames();
    if (!tableNames.isEmpty()) {
      localStatements.recordResidualStatement(entry.parsed());
      dependsOnRows = true;
      residualTableNames.add(tableNames);
      diagnostics.addLineEffect(entry.line(), describeCorrectedStatement(tableNames));
    } else if (!effectWithoutFootprint.isEmpty()) {
      diagnostics.addLineEffect(entry.line(), effectWithoutFootprint);
    }
  }

  /** A copy that does not continue its origin gets its rows as edits from headquarters. */
  private void recordNewTable(TableLineage table) {
    if (table.getOrigin() != null) {
      dependsOnRows = true;
      table.markWritten();
      footprint.addAllColumns(table);
      List<String> tableNames = footprint.drainTableNames();
      residualTableNames.add(tableNames);
      diagnostics.replaceLineEffect(
          table.getCopyLine(), TRANSFORM_EFFECT, describeCorrectedStatement(tableNames));
      diagnostics.addNote(
          Text.format(
              "Table %s is an additional copy of its source table or has another key, so sites cannot derive its rows. Headquarters fills it when it publishes this migration%s.",
              table.getName(), isCorrectable() ? "" : "; " + describeMissedEdits(tableNames)));
    }
  }

  private void applyKeyPolicies() {
    options
        .keyPolicies()
        .forEach(
            (name, policy) -> {
              List<TableLineage> tables =
                  objects.getLineages().stream()
                      .filter(
                          table ->
                              isSameName(table.getName(), name)
                                  || (table.getOrigin() != null
                                      && isSameName(table.getOrigin().getName(), name)))
                      .toList();
              if (tables.isEmpty()) {
                diagnostics.setLocation("PRAGMA syncline_keys");
                diagnostics.addObstacle(
                    "no replicated table is named " + name, "write one pragma for each table");
              } else if (policy == ScriptOptions.KeyPolicy.REUSE) {
                tables.forEach(TableLineage::markKeyReuse);
              }
            });
  }

  /** One statement that cannot be repeated makes the whole file run once. */
  private void describeCorrections() {
    Optional<String> obstacle = correctionPlanner.findObstacle();
    if (obstacle.isPresent() && !residualTableNames.isEmpty()) {
      residualTableNames.forEach(
          names ->
              diagnostics.replaceEffect(
                  describeCorrectedStatement(names),
                  "runs once at headquarters; " + describeMissedEdits(names)));
      diagnostics.addNote(
          "Late edits are listed and not corrected, because " + obstacle.get() + ".");
    }
  }

  private static String describeCorrectedStatement(List<String> tableNames) {
    return "runs at headquarters, and again for late edits of " + String.join(", ", tableNames);
  }

  private static String describeMissedEdits(List<String> tableNames) {
    return Text.format(
        "late edits of %s that miss it are listed as missed_migration",
        String.join(", ", tableNames));
  }

  private static String suggestFix(String error) {
    if (error.contains("after drop column")) {
      return "drop that index, view or trigger earlier in the migration";
    } else if (error.contains("Cannot add a UNIQUE column")) {
      return "add the column without UNIQUE, then CREATE UNIQUE INDEX on it";
    } else if (error.contains("no such collation") || error.contains("no such function")) {
      return "use SQLite's built-in functions and collations, which every client has";
    }
    return "correct the statement";
  }

  /** Takes each name that a partition column has had in an earlier version. */
  void setPartitionColumnNames(Collection<String> names) {
    partitionColumnNames = names;
  }
}
