package io.syncline.storage.schema.step;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.schema.step.DerivedValues.ROW_ALIAS;
import static java.util.stream.Collectors.joining;

import io.syncline.core.row.RowDeriver;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.schema.definition.RecordLayout;
import io.syncline.storage.schema.definition.SchemaBaseline;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.SchemaTable;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Gives one table a new definition and its derived values. If the stored records fit that
 * definition, it edits sqlite_schema and updates the values that change. Otherwise it copies the
 * rows. Only {@code local_*} triggers fire, for the values that change.
 */
final class TableRedefinition {
  private static final String OLD_TABLE = "_syncline_old_table";

  private final Database database;
  private final Table table;
  private final Table previous;
  private final String tableName;
  private final Map<Integer, Integer> storedIndexesByColumnId = new TreeMap<>();
  private final Map<Integer, String> storedNames = new TreeMap<>();
  private final DerivedValues values;

  /** Call before the migration's first step, while the table matches {@code previous}. */
  TableRedefinition(Database database, Table previous, Table table) {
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

  void redefineTable(String createSql, StepRunner.FailureListener listener) {
    RecordLayout stored = RecordLayout.readLayout(database, table.getName());
    RecordLayout target = RecordLayout.parseLayout(createSql, table.getName());
    storedIndexesByColumnId.forEach(
        (columnId, index) -> storedNames.put(columnId, stored.table().columns().get(index).name()));
    List<SchemaObject> triggers =
        readAttachedObjects().stream().filter(SchemaObject::isTrigger).toList();
    triggers.forEach(trigger -> trigger.drop(database));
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
      rewriteRows(
          stored, target, deriver, triggers.stream().filter(SchemaObject::isLocal).toList());
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
  }

  private void rewriteRows(
      RecordLayout stored,
      RecordLayout target,
      RowDeriver deriver,
      List<SchemaObject> localTriggers) {
    List<Column> evaluated =
        table.getLiveColumns().stream().filter(values::needsEvaluation).toList();
    if (!evaluated.stream()
        .allMatch(column -> localTriggers.isEmpty() && values.canInline(column))) {
      values.stageValues(evaluated, deriver);
    }
    if (target.canReadRecordsOf(stored)) {
      storeImplicitDefaults(stored, target);
      SchemaTable.editRows(
          database,
          () ->
              database.execute(
                  "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ? COLLATE NOCASE",
                  target.definition().sql(),
                  table.getName()));
      updateColumns(
          table.getLiveColumns().stream()
              .filter(column -> !hasFinalValues(column, target))
              .toList(),
          localTriggers);
      return;
    }
    if (!localTriggers.isEmpty()) {
      updateColumns(evaluated.stream().filter(this::fitsStoredColumn).toList(), localTriggers);
    }
    copyTable(stored, target);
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

  private boolean fitsStoredColumn(Column column) {
    return findStoredColumn(column.name())
        .filter(stored -> stored.strictType() == null || stored.strictType() == column.strictType())
        .filter(stored -> column.isNotNull() || stored.isNullableAt(column.addedVersion() - 1))
        .isPresent();
  }

  private Optional<Column> findStoredColumn(String name) {
    return storedNames.entrySet().stream()
        .filter(entry -> SqlText.isSameName(entry.getValue(), name))
        .map(entry -> table.getColumn(entry.getKey()))
        .findFirst();
  }

  /** OR FAIL avoids a statement journal, but would override the conflict clauses in triggers. */
  private void updateColumns(List<Column> columns, List<SchemaObject> triggers) {
    if (columns.isEmpty()) {
      return;
    }
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
    boolean areAllStored =
        columns.stream().allMatch(column -> findStoredColumn(column.name()).isPresent());
    values.executeStatement(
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
                : "1"));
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
    database.executeScript(target.definition().sql());
    if (stored.table().hasRowidAlias() && target.table().hasRowidAlias()) {
      database.execute(
          "UPDATE sqlite_sequence SET name = ? WHERE name = ?", table.getName(), OLD_TABLE);
    }
    copyRows(stored, target);
    database.executeScript("DROP TABLE " + OLD_TABLE);
    indexes.stream()
        .filter(index -> target.hasRowid() || !SchemaBaseline.isCaptureObject(index.getKey()))
        .forEach(index -> database.executeScript(index.sql()));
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
      String value = values.formatValue(column);
      Column storedColumn = Objects.requireNonNullElse(previous.findColumn(column.id()), column);
      sources.add(
          storedColumn.keyFormat().equals(column.keyFormat())
              ? value
              : column.keyFormat().formatSql(value));
    }
    values.executeStatement(
        Text.format(
            "INSERT OR FAIL INTO %s(%s) SELECT %s FROM %s AS %s",
            tableName, String.join(", ", names), String.join(", ", sources), OLD_TABLE, ROW_ALIAS));
  }

  private List<SchemaObject> readAttachedObjects() {
    return SchemaObject.readAll(database).stream()
        .filter(object -> !object.isTable() && object.belongsTo(table.getName()))
        .toList();
  }
}
