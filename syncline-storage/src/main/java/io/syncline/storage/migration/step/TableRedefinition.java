package io.syncline.storage.migration.step;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.migration.step.DerivedValues.ROW_ALIAS;
import static java.util.stream.Collectors.joining;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.localtrigger.TriggerMonitor;
import io.syncline.storage.schema.MaskedIndexes;
import io.syncline.storage.schema.RecordLayout;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.UpdateTrigger;
import io.syncline.storage.schema.VersionDependentIndexes;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Gives one table a new definition and its derived values. If the stored records fit that
 * definition, it edits sqlite_schema and updates the values that change. Otherwise it copies the
 * rows. Only {@code local_*} triggers fire, for the values that change.
 */
public final class TableRedefinition {
  private static final String OLD_TABLE = "_syncline_old_table";

  private final Database database;
  private final Table table;
  private final Table previous;
  private final String tableName;
  private final Map<Integer, Integer> storedIndexesByColumnId = new TreeMap<>();
  private final Map<Integer, String> storedNames = new TreeMap<>();
  private final DerivedValues values;

  private TableRedefinition(Database database, Table previous, Table table) {
    this.database = database;
    this.table = table.withKeyColumnsOf(previous); // The stored rows have only those.
    this.previous = previous;
    tableName = "main." + quoteIdentifier(table.getName());
    values = new DerivedValues(database, this.table, storedNames);
    TableInfo info = TableInfo.readTable(database, previous.getName());
    for (Column column : previous.getLiveColumns()) {
      storedIndexesByColumnId.put(
          column.id(), info.columns().indexOf(info.findColumn(column.name()).orElseThrow()));
    }
  }

  /** Returns the redefinitions of {@code migration} by table id. Call it before the first step. */
  public static Map<Integer, TableRedefinition> prepareTables(
      Database database, Catalog previous, Migration migration) {
    Map<Integer, TableRedefinition> redefinitions = new HashMap<>();
    for (MigrationStep step : migration.getSteps()) {
      if (step instanceof MigrationStep.RedefineTable redefinition) {
        int tableId = redefinition.tableId();
        redefinitions.put(
            tableId,
            new TableRedefinition(
                database, previous.getTable(tableId), migration.getCatalog().getTable(tableId)));
      }
    }
    return redefinitions;
  }

  /** Returns whether a local trigger fires, or would if the table had a row that changes. */
  public boolean redefineTable(String createSql, StepRunner.FailureListener listener) {
    RecordLayout stored = RecordLayout.readLayout(database, table.getName());
    RecordLayout target = RecordLayout.parseLayout(createSql, table.getName());
    storedIndexesByColumnId.forEach(
        (columnId, index) -> storedNames.put(columnId, stored.table().columns().get(index).name()));
    List<SchemaObject> triggers =
        readAttachedObjects().stream().filter(SchemaObject::isTrigger).toList();
    triggers.forEach(trigger -> trigger.drop(database));
    List<String> changedNames = listChangedNames(stored, target);
    List<SchemaObject> firedTriggers =
        triggers.stream()
            .filter(SchemaObject::isLocal)
            .filter(
                object ->
                    UpdateTrigger.parseTrigger(object)
                        .filter(trigger -> trigger.isFiredBy(changedNames))
                        .isPresent())
            .toList();
    try (SqliteEvaluator evaluator = new SqliteEvaluator(table);
        values) {
      table.getColumns().stream()
          .filter(
              column ->
                  column.id() > Collections.max(storedNames.keySet())
                      && column.derivation() != null)
          .forEach(evaluator::checkExpression);
      RowDeriver deriver =
          new RowDeriver(
              table, evaluator, (column, row) -> listener.onFailure(table, column, row.key()));
      TriggerMonitor monitor = new TriggerMonitor(database);
      List<SchemaObject> monitoredTriggers = monitor.instrumentTriggers(firedTriggers);
      monitor.runMonitored(() -> rewriteRows(stored, target, deriver, monitoredTriggers, monitor));
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
    return !firedTriggers.isEmpty();
  }

  /** Returns the columns of {@code target}, and its rowid, whose values can change. */
  private List<String> listChangedNames(RecordLayout stored, RecordLayout target) {
    List<String> names = new ArrayList<>();
    for (TableInfo.ColumnInfo column : target.table().columns()) {
      String name = column.name();
      TableInfo.ColumnInfo storedColumn = stored.table().findColumn(name).orElse(null);
      boolean isRedefined =
          storedColumn != null
              && (storedColumn.getAffinity() != column.getAffinity()
                  || !stored.hasSameExpression(name, target));
      if (isRedefined) {
        names.add(name);
      }
    }
    table.getLiveColumns().stream()
        .filter(column -> !hasFinalValues(column, target))
        .forEach(column -> names.add(column.name()));
    if (target.table().hasRowidAlias() && !stored.table().hasRowidAlias()) {
      stored.findRowidName().ifPresent(names::add);
    }
    return names.stream().distinct().toList();
  }

  private void rewriteRows(
      RecordLayout stored,
      RecordLayout target,
      RowDeriver deriver,
      List<SchemaObject> localTriggers,
      TriggerMonitor monitor) {
    Consumer<Runnable> triggerRunner =
        work -> monitor.runWithLocalConstraints(List.of(table.getName()), work);
    List<Column> evaluated =
        table.getLiveColumns().stream().filter(values::needsEvaluation).toList();
    if (!evaluated.stream().allMatch(values::canInline)) {
      values.stageValues(evaluated, deriver);
    }
    if (target.canReadRecordsOf(stored)) {
      VersionDependentIndexes.runIgnoringMissingEntries(
          database, () -> storeImplicitDefaults(stored, target));
      storeDefinition(database, table.getName(), formatRelaxedSql(target));
      List<Column> changedColumns =
          table.getLiveColumns().stream()
              .filter(column -> !hasFinalValues(column, target))
              .toList();
      VersionDependentIndexes.runIgnoringMissingEntries(
          database, () -> updateColumns(changedColumns, localTriggers, triggerRunner));
      restoreStrictOption(target);
    } else if (localTriggers.isEmpty()) {
      copyTable(stored, target);
    } else {
      List<UpdateTrigger> triggers =
          localTriggers.stream()
              .flatMap(object -> UpdateTrigger.parseTrigger(object).stream())
              .toList();
      new TriggerReplay(
              database, stored, target, triggers, listChangedNames(stored, target), triggerRunner)
          .fireAroundCopy(
              values,
              name -> formatCopiedValue(getLiveColumn(name)),
              () -> copyTable(stored, target));
    }
  }

  static void storeDefinition(Database database, String tableName, String sql) {
    SchemaTable.editRows(
        database,
        () ->
            database.execute(
                "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ? COLLATE NOCASE",
                sql,
                tableName));
  }

  /** Like a merge, a migration stores a row that violates the type of a generated column. */
  private static String formatRelaxedSql(RecordLayout target) {
    return ExpressionRewrites.removeFallibleStrictOption(target.definition().sql());
  }

  private void restoreStrictOption(RecordLayout target) {
    if (!formatRelaxedSql(target).equals(target.definition().sql())) {
      storeDefinition(database, table.getName(), target.definition().sql());
    }
  }

  private Column getLiveColumn(String name) {
    return table.getLiveColumns().stream()
        .filter(column -> SqlText.isSameName(column.name(), name))
        .findFirst()
        .orElseThrow();
  }

  /** Records from before an ADD COLUMN end early, and would show the column's new default. */
  private void storeImplicitDefaults(RecordLayout stored, RecordLayout target) {
    boolean mayBeAdopted = table.getCreatedVersion() == 1;
    storedNames.entrySet().stream()
        .filter(
            entry ->
                mayBeAdopted
                    || table.getColumn(entry.getKey()).addedVersion() > table.getCreatedVersion())
        .map(Map.Entry::getValue)
        .filter(name -> !stored.getDefaultSql(name).equals(target.getDefaultSql(name)))
        .findFirst()
        .ifPresent(
            name ->
                database.executeScript(
                    Text.format(
                        "UPDATE OR FAIL %1$s SET %2$s = %2$s", tableName, quoteIdentifier(name))));
  }

  private boolean hasFinalValues(Column column, RecordLayout target) {
    Column original = values.findOriginal(column);
    return findStoredColumn(column.name())
        .map(storedColumn -> storedColumn.id() == original.id())
        .orElseGet(
            () ->
                !storedNames.containsKey(original.id())
                    && original.derivation() == null
                    && !(original.defaultValue() instanceof Value.RealValue)
                    && target
                        .getDefaultSql(column.name())
                        .equals(original.defaultValue().toString()));
  }

  private Optional<Column> findStoredColumn(String name) {
    return storedNames.entrySet().stream()
        .filter(entry -> SqlText.isSameName(entry.getValue(), name))
        .map(entry -> table.getColumn(entry.getKey()))
        .findFirst();
  }

  /** OR FAIL avoids a statement journal, but would override the conflict clauses in triggers. */
  private void updateColumns(
      List<Column> columns, List<SchemaObject> triggers, Consumer<Runnable> triggerRunner) {
    if (columns.isEmpty()) {
      return;
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
    boolean areAllStored =
        columns.stream().allMatch(column -> findStoredColumn(column.name()).isPresent());
    String sql =
        Text.format(
            "UPDATE %s %s AS %s SET %s WHERE %s",
            triggers.isEmpty() ? "OR FAIL" : "",
            tableName,
            ROW_ALIAS,
            columns.stream()
                .map(column -> quoteIdentifier(column.name()) + " = " + values.formatValue(column))
                .collect(joining(", ")),
            areAllStored
                ? columns.stream()
                    .map(this::formatChangeTest)
                    .collect(joining(" ", "CASE ", " END"))
                : "1");
    MaskedIndexes.runMaskingFailures(
        database, List.of(table), () -> triggerRunner.accept(() -> values.executeStatement(sql)));
    triggers.forEach(trigger -> trigger.drop(database));
  }

  /**
   * SQL equates 1 with 1.0 and 0.0 with -0.0, which only a column without affinity distinguishes.
   */
  private String formatChangeTest(Column column) {
    return Text.format(
        "WHEN %1$s IS NOT +%2$s COLLATE BINARY%3$s THEN 1",
        "+" + values.formatValue(column),
        quoteIdentifier(column.name()),
        column.affinity() == Affinity.BLOB
            ? " OR " + quoteIdentifier(column.name()) + " < ''"
            : "");
  }

  private void copyTable(RecordLayout stored, RecordLayout target) {
    if (database.queryLong("PRAGMA foreign_keys") != 0) {
      throw new IllegalStateException(
          "copying table " + table.getName() + " needs foreign_keys=OFF");
    }
    List<SchemaObject> indexes = readAttachedObjects();
    indexes.forEach(index -> index.drop(database));
    // The legacy rename leaves views, triggers and foreign keys pointing at the original name.
    database.executeScript("PRAGMA legacy_alter_table = ON");
    try {
      database.executeScript("ALTER TABLE " + tableName + " RENAME TO " + OLD_TABLE);
    } finally {
      database.executeScript("PRAGMA legacy_alter_table = OFF");
    }
    database.executeScript(formatRelaxedSql(target));
    if (stored.table().hasRowidAlias() && target.table().hasRowidAlias()) {
      database.execute(
          "UPDATE sqlite_sequence SET name = ? WHERE name = ?", table.getName(), OLD_TABLE);
    }
    copyRows(stored, target);
    database.executeScript("DROP TABLE " + OLD_TABLE);
    indexes.stream()
        .filter(
            index ->
                target.hasRowid()
                    || EnforcingIndexSql.isEnforcingIndex(index.name())
                    || !SchemaBaseline.isCaptureObject(index.getKey()))
        .forEach(index -> MaskedIndexes.createIndex(database, index.sql()));
    restoreStrictOption(target);
  }

  private void copyRows(RecordLayout stored, RecordLayout target) {
    List<String> names = new ArrayList<>();
    List<String> sources = new ArrayList<>();
    if (!target.table().hasRowidAlias() && target.findRowidName().isPresent()) {
      names.add(target.findRowidName().orElseThrow());
      sources.add(stored.findRowidName().orElse("NULL"));
    }
    for (Column column : table.getLiveColumns()) {
      names.add(quoteIdentifier(column.name()));
      sources.add(formatCopiedValue(column));
    }
    values.executeStatement(
        Text.format(
            "INSERT OR FAIL INTO %s(%s) SELECT %s FROM %s AS %s",
            tableName, String.join(", ", names), String.join(", ", sources), OLD_TABLE, ROW_ALIAS));
  }

  private String formatCopiedValue(Column column) {
    String value = values.formatValue(column);
    Column storedColumn = Objects.requireNonNullElse(previous.findColumn(column.id()), column);
    return storedColumn.keyFormat().equals(column.keyFormat())
        ? value
        : column.keyFormat().formatSql(value);
  }

  private List<SchemaObject> readAttachedObjects() {
    return SchemaObject.readAll(database).stream()
        .filter(object -> !object.isTable() && object.belongsTo(table.getName()))
        .toList();
  }
}
