package io.syncline.storage.row;

import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the application's rows of one table by key. Statements live until close. */
public final class TableRows implements AutoCloseable {

  private static final int MAX_UPDATE_STATEMENT_COUNT = 1024;

  private final Database database;
  private final Table table;
  private final String tableName;
  private final String keyCondition;
  private final List<Column> keyOnlyColumns;
  private final Map<BitSet, Statement> updates = new HashMap<>();
  private final BitSet columnIds = new BitSet();
  private @Nullable Statement insert;
  private @Nullable Statement delete;
  private @Nullable Statement select;

  public TableRows(Database database, Table table) {
    this.database = database;
    this.table = table;
    tableName = "main." + SqlText.quoteIdentifier(table.getName());
    keyCondition = formatKeyCondition(table);
    keyOnlyColumns = table.hasAmbiguousKey() ? List.of() : table.getKeyColumns();
  }

  /** Returns a WHERE clause with one parameter for each key column of {@code table}. */
  public static String formatKeyCondition(Table table) {
    return " WHERE "
        + joinColumns(
            table.getKeyColumns(),
            column -> quoteName(column) + " = ? COLLATE " + column.keyCollation(),
            " AND ");
  }

  /** Reads the row's pages, but does not copy its values to the heap. */
  public boolean containsRow(RowKey key) {
    Statement select = bindSelect(key);
    boolean hasRow = select.step();
    select.reset();
    return hasRow;
  }

  private Statement bindSelect(RowKey key) {
    if (select == null) {
      select =
          database.prepare(
              "SELECT 0"
                  + joinColumns(table.getCellColumns(), column -> ", " + quoteName(column), "")
                  + " FROM "
                  + tableName
                  + keyCondition);
    }
    bindKey(select, table, key, 1);
    return select;
  }

  /** Returns the stored values of the table's cell columns, or null if there is no such row. */
  public @Nullable List<Value> findValues(RowKey key) {
    Statement select = bindSelect(key);
    if (!select.step()) {
      return null;
    }
    List<Value> values =
        IntStream.rangeClosed(1, table.getCellColumns().size())
            .mapToObj(select::getValue)
            .map(new ValueSpool(database)::addValue)
            .toList();
    select.reset();
    return values;
  }

  /** Completes {@code clock} with the stored values. See {@link RowValues#completeClock}. */
  public RowState loadValues(RowKey key, @Nullable RowState clock) {
    return RowValues.completeClock(table, key, clock, findValues(key));
  }

  /** Inserts a row, with defaults for absent cells, and returns false if the key exists. */
  public boolean insertRow(RowState row) {
    if (insert == null) {
      List<Column> columns =
          Stream.concat(keyOnlyColumns.stream(), table.getCellColumns().stream()).toList();
      insert =
          database.prepare(
              Text.format(
                  "INSERT INTO %s(%s) VALUES (%s) ON CONFLICT DO NOTHING",
                  tableName,
                  joinColumns(columns, TableRows::quoteName, ", "),
                  joinColumns(columns, column -> "?", ", ")));
    }
    int index = keyOnlyColumns.isEmpty() ? 1 : bindKey(insert, table, row.key(), 1);
    for (Cell cell : RowValues.addDefaults(table, row)) {
      insert.bindValue(index++, cell.requireValue());
    }
    return insert.executeUpdate() > 0;
  }

  /** Writes the cells that have values, and returns false if there is no such row. */
  public boolean updateRow(RowKey key, List<Cell> cells) {
    columnIds.clear();
    for (Cell cell : cells) {
      if (cell.value() != null) {
        columnIds.set(cell.columnId());
      }
    }
    if (columnIds.isEmpty()) {
      return containsRow(key);
    }
    Statement update = getUpdateStatement();
    int index = 1;
    for (Cell cell : cells) {
      if (cell.value() != null) {
        update.bindValue(index++, cell.value());
      }
    }
    bindKey(update, table, key, index);
    return update.executeUpdate() > 0;
  }

  /** Returns false if no row was deleted. */
  public boolean deleteRow(RowKey key) {
    if (delete == null) {
      delete = database.prepare("DELETE FROM " + tableName + keyCondition);
    }
    bindKey(delete, table, key, 1);
    return delete.executeUpdate() > 0;
  }

  private Statement getUpdateStatement() {
    Statement update = updates.get(columnIds);
    if (update == null) {
      if (updates.size() == MAX_UPDATE_STATEMENT_COUNT) {
        closeUpdates();
      }
      List<Column> columns =
          table.getCellColumns().stream().filter(column -> columnIds.get(column.id())).toList();
      update =
          database.prepare(
              "UPDATE "
                  + tableName
                  + " SET "
                  + joinColumns(columns, column -> quoteName(column) + " = ?", ", ")
                  + keyCondition);
      updates.put((BitSet) columnIds.clone(), update);
    }
    return update;
  }

  static int bindKey(Statement statement, Table table, RowKey key, int firstIndex) {
    int index = firstIndex;
    for (Value value : KeyVersions.toStoredValues(table, key)) {
      statement.bindValue(index++, value);
    }
    return index;
  }

  private static String quoteName(Column column) {
    return SqlText.quoteIdentifier(column.name());
  }

  private static String joinColumns(
      List<Column> columns, Function<Column, String> formatter, String separator) {
    return columns.stream().map(formatter).collect(Collectors.joining(separator));
  }

  private void closeUpdates() {
    updates.values().forEach(Statement::close);
    updates.clear();
  }

  @Override
  public void close() {
    closeUpdates();
    Stream.of(insert, delete, select).filter(Objects::nonNull).forEach(Statement::close);
  }
}
