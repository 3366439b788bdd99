package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.DetachedTable;
import io.syncline.storage.localtrigger.StoredRowReplay;
import io.syncline.storage.migration.step.CopiedColumn;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A copy of a site's rows before a key change, which is paired with the rows that headquarters
 * computed by the columns that the file copies. Column {@code cN} has no affinity and holds the
 * column at index N of {@link #oldNames}.
 */
final class ReplacedRows {
  private static final String NEW_ROWS = "temp._syncline_paired_rows";

  private final Database database;
  private final String tableName;
  private final TableInfo previousInfo;
  private final String oldRows;
  private final List<String> oldNames;
  private final Optional<String> oldRowidName;
  private final List<CopiedColumn> copiedColumns;

  /** The new names of the copied columns that cover the old or the new key; empty if none do. */
  private final List<String> matchNames;

  private final boolean matchesOldKey;
  private List<String> newNames = List.of();

  /** Copies the rows of {@code previous}, which {@code table} is about to replace. */
  ReplacedRows(Database database, Table previous, Table table, List<CopiedColumn> copiedColumns) {
    this.database = database;
    this.copiedColumns = copiedColumns;
    tableName = table.getName();
    oldRows = "temp._syncline_old_rows_" + table.getId();
    previousInfo = TableInfo.readTable(database, tableName);
    oldNames = new DetachedTable(database, tableName).listColumnNames(/* includesRowid= */ true);
    oldRowidName = previousInfo.findRowidName(database);
    List<String> oldKey = findCopiedKey(previous, CopiedColumn::previousName);
    matchesOldKey = !oldKey.isEmpty();
    matchNames = matchesOldKey ? oldKey : findCopiedKey(table, CopiedColumn::name);
    copyRows(oldRows, oldNames);
  }

  /** Returns whether rows are paired by the old key, which an UPDATE edit cannot change. */
  boolean matchesOldKey() {
    return matchesOldKey;
  }

  /** Call after the migration. Returns false unless each row has at most one counterpart. */
  boolean tryPairRows() {
    newNames = new DetachedTable(database, tableName).listColumnNames(keepsRowids());
    copyRows(NEW_ROWS, newNames);
    if (matchNames.isEmpty()) {
      return false;
    }
    String newKey = joinNames(matchNames, name -> "c" + newNames.indexOf(name));
    String duplicateSql = "SELECT 1 FROM %s GROUP BY %s HAVING count(*) > 1";
    if (database.queryLong(Text.format(duplicateSql, NEW_ROWS, newKey)) != 0
        || database.queryLong(
                Text.format(
                    duplicateSql, oldRows + " AS o", joinNames(matchNames, this::formatOldValue)))
            != 0) {
      return false;
    }
    database.executeScript(
        "CREATE INDEX " + NEW_ROWS + "_key ON _syncline_paired_rows(" + newKey + ")");
    return true;
  }

  /** Returns whether any row differs. {@code arePaired} is the result of {@link #tryPairRows}. */
  boolean hasChanges(boolean arePaired) {
    if (!arePaired) {
      return countRows(oldRows) + countRows(NEW_ROWS) > 0;
    }
    long equalCount =
        countRows(
            Text.format(
                "%s WHERE n.rowid NOT NULL AND (%s) IS (%s)",
                joinRows(),
                joinNames(listComparedNames(), this::formatOldValue),
                joinNames(listComparedNames(), this::formatNewValue)));
    return equalCount != countRows(oldRows) || equalCount != countRows(NEW_ROWS);
  }

  /** Gives paired rows their old hidden rowids, and fires {@code triggers} for each difference. */
  void fireChanges(List<SchemaObject> triggers) {
    TableInfo info = TableInfo.readTable(database, tableName);
    if (keepsRowids()) {
      info.findHiddenRowidName(database).ifPresent(name -> restoreRowids(info, name));
    }
    new DetachedTable(database, tableName)
        .fireChanges(
            triggers,
            "SELECT " + joinNames(newNames, this::formatOldValue) + " FROM " + joinRows(),
            matchNames,
            keepsRowids());
  }

  /** Returns whether each paired row has its old rowid after {@link #fireChanges}. */
  boolean keepsRowids() {
    TableInfo info = TableInfo.readTable(database, tableName);
    return info.hasRowidAlias() == previousInfo.hasRowidAlias()
        && info.findRowidName(database).equals(oldRowidName)
        && (!info.hasRowidAlias()
            || copiedColumns.contains(
                new CopiedColumn(
                    tableName, info.key().get(0).name(), previousInfo.key().get(0).name())));
  }

  void dropCopies() {
    database.executeScript("DROP TABLE " + oldRows + "; DROP TABLE " + NEW_ROWS);
  }

  /** A new row's rowid exceeds all old ones. */
  private void restoreRowids(TableInfo info, String rowidName) {
    List<String> names = info.getStoredColumns().stream().map(TableInfo.ColumnInfo::name).toList();
    String sql =
        Text.format(
            "DELETE FROM main.%1$s; INSERT INTO main.%1$s(%2$s, %3$s) SELECT coalesce(%4$s, n.rowid + (SELECT coalesce(max(%4$s), 0) FROM %5$s AS o)), %6$s FROM %5$s AS o RIGHT JOIN %7$s AS n ON %8$s",
            quoteIdentifier(tableName),
            rowidName,
            joinNames(names, SqlText::quoteIdentifier),
            formatOldValue(rowidName),
            oldRows,
            joinNames(names, this::formatNewValue),
            NEW_ROWS,
            formatMatch());
    StoredRowReplay.runWithoutTriggers(
        database, List.of(tableName), () -> database.executeScript(sql));
  }

  private List<String> findCopiedKey(Table table, Function<CopiedColumn, String> nameGetter) {
    List<String> names =
        table.getKeyColumns().stream()
            .flatMap(
                key ->
                    copiedColumns.stream()
                        .filter(column -> nameGetter.apply(column).equals(key.name()))
                        .limit(1))
            .map(CopiedColumn::name)
            .toList();
    return names.size() == table.getKeyColumns().size() ? names : List.of();
  }

  private List<String> listComparedNames() {
    return newNames.stream().filter(name -> !oldRowidName.equals(Optional.of(name))).toList();
  }

  private String joinRows() {
    return Text.format("%s AS o LEFT JOIN %s AS n ON %s", oldRows, NEW_ROWS, formatMatch());
  }

  private String formatMatch() {
    return Text.format(
        "(%s) = (%s)",
        joinNames(matchNames, this::formatNewValue), joinNames(matchNames, this::formatOldValue));
  }

  /** An added column counts as unchanged, and is NULL in a row that the new table lacks. */
  private String formatOldValue(String name) {
    int oldIndex =
        oldNames.indexOf(
            copiedColumns.stream()
                .filter(column -> column.name().equals(name))
                .map(CopiedColumn::previousName)
                .findFirst()
                .orElse(name));
    return oldIndex < 0 ? formatNewValue(name) : "o.c" + oldIndex;
  }

  private String formatNewValue(String name) {
    return "n.c" + newNames.indexOf(name);
  }

  private long countRows(String sourceSql) {
    return database.queryLong("SELECT count(*) FROM " + sourceSql);
  }

  private void copyRows(String copyName, List<String> names) {
    database.executeScript(
        Text.format(
            "CREATE TABLE %1$s(%2$s); INSERT INTO %1$s SELECT %3$s FROM main.%4$s NOT INDEXED",
            copyName,
            joinNames(names, name -> "c" + names.indexOf(name)),
            joinNames(names, SqlText::quoteIdentifier),
            quoteIdentifier(tableName)));
  }

  private static String joinNames(List<String> names, UnaryOperator<String> formatter) {
    return names.stream().map(formatter).collect(joining(", "));
  }
}
