package io.syncline.storage.row;

import io.syncline.core.Text;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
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
  static final int INSERT_GROUP_ROW_COUNT = 32;
  private static final int MAX_UPDATE_STATEMENT_COUNT = 1024;

  private final Database database;
  private final Table table;
  private final String tableName;
  private final String keyCondition;
  private final List<Column> keyOnlyColumns;
  private final Map<BitSet, Statement> updates = new HashMap<>();
  private final BitSet columnIds = new BitSet();
  private @Nullable Statement insert;
  private @Nullable Statement groupInsert;
  private @Nullable Boolean hasLocalTriggers;
  private @Nullable Statement delete;
  private @Nullable Statement select;

  public TableRows(Database database, Table table) {
    this.database = database;
    this.table = table;
    tableName = "main." + SqlText.quoteIdentifier(table.getName());
    keyCondition =
        " WHERE "
            + joinColumns(
                table.getKeyColumns(),
                column -> quoteName(column) + " = ? COLLATE " + column.keyCollation(),
                " AND ");
    keyOnlyColumns = table.hasAmbiguousKey() ? List.of() : table.getKeyColumns();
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
    bindKey(select, key, 1);
    return select;
  }

  /** Returns the stored values of the table's cell columns, or null if there is no such row. */
  public @Nullable List<Value> findValues(RowKey key) {
    Statement select = bindSelect(key);
    if (!select.step()) {
      return null;
    }
    List<Value> values =
        IntStream.rangeClosed(1, table.getCellColumns().size()).mapToObj(select::getValue).toList();
    select.reset();
    return values;
  }

  /**
   * Completes a row clock with the values that the table holds. Columns that no edit wrote become
   * time-zero cells, and a stored row without an INSERT counts as adopted.
   */
  public RowState loadValues(RowKey key, @Nullable RowState clock) {
    RowState state = clock != null ? clock : RowState.ofUpdate(key, List.of());
    List<Value> values = findValues(key);
    List<Cell> cells = new ArrayList<>();
    for (int index = 0; index < table.getCellColumns().size(); index++) {
      Column column = table.getCellColumns().get(index);
      Cell cell = state.findCell(column.id());
      Value value = values != null ? values.get(index) : column.defaultValue();
      if (cell != null) {
        cells.add(cell.value() != null ? cell : new Cell(column.id(), cell.timestamp(), value));
      } else if (values != null && state.deleteTime() == null) {
        cells.add(new Cell(column.id(), Timestamp.ZERO, value));
      }
    }
    return state
        .withCells(cells)
        .withInsertTime(
            state.insertTime() == null && values != null ? Timestamp.ZERO : state.insertTime());
  }

  /** Inserts a row, with defaults for absent cells, and returns false if the key exists. */
  public boolean insertRow(RowState row) {
    if (insert == null) {
      insert = database.prepare("INSERT " + formatInsertion(1) + " ON CONFLICT DO NOTHING");
    }
    bindRow(insert, row, 1);
    return insert.executeUpdate() > 0;
  }

  /**
   * Inserts {@link #INSERT_GROUP_ROW_COUNT} rows in one statement. Returns false if some or all of
   * them were not inserted.
   *
   * <p>OR IGNORE avoids the statement journal where possible. It would also apply inside triggers,
   * so nothing is inserted into a table that has one.
   */
  boolean tryInsertGroup(List<RowState> group) {
    if (hasLocalTriggers == null) {
      hasLocalTriggers =
          database.queryLong(
                  """
                  SELECT 1 FROM sqlite_schema WHERE type = 'trigger'
                    AND name LIKE 'local!_%' ESCAPE '!' AND tbl_name = ? COLLATE NOCASE""",
                  table.getName())
              != 0;
    }
    if (hasLocalTriggers) {
      return false;
    }
    if (groupInsert == null) {
      groupInsert = database.prepare("INSERT OR IGNORE " + formatInsertion(INSERT_GROUP_ROW_COUNT));
    }
    int index = 1;
    for (RowState row : group) {
      index = bindRow(groupInsert, row, index);
    }
    return groupInsert.executeUpdate() == group.size();
  }

  private String formatInsertion(int rowCount) {
    List<Column> columns =
        Stream.concat(keyOnlyColumns.stream(), table.getCellColumns().stream()).toList();
    String parameters = "(" + joinColumns(columns, column -> "?", ", ") + ")";
    return Text.format(
        "INTO %s(%s) VALUES %s",
        tableName,
        joinColumns(columns, TableRows::quoteName, ", "),
        String.join(", ", Collections.nCopies(rowCount, parameters)));
  }

  /** Returns the index of the next parameter. */
  private int bindRow(Statement statement, RowState row, int firstIndex) {
    int index = keyOnlyColumns.isEmpty() ? firstIndex : bindKey(statement, row.key(), firstIndex);
    for (Cell cell : addDefaults(row)) {
      statement.bindValue(index++, cell.requireValue());
    }
    return index;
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
    bindKey(update, key, index);
    return update.executeUpdate() > 0;
  }

  /** Returns false if no row was deleted. */
  public boolean deleteRow(RowKey key) {
    if (delete == null) {
      delete = database.prepare("DELETE FROM " + tableName + keyCondition);
    }
    bindKey(delete, key, 1);
    return delete.executeUpdate() > 0;
  }

  /** Returns one cell for each cell column: the row's, or the default at time zero. */
  public List<Cell> addDefaults(RowState row) {
    if (row.cells().size() == table.getCellColumns().size()) {
      return row.cells();
    }
    List<Cell> cells = new ArrayList<>(table.getCellColumns().size());
    int index = 0;
    for (Column column : table.getCellColumns()) {
      boolean hasCell =
          index < row.cells().size() && row.cells().get(index).columnId() == column.id();
      cells.add(
          hasCell
              ? row.cells().get(index++)
              : new Cell(column.id(), Timestamp.ZERO, column.defaultValue()));
    }
    return cells;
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

  private static int bindKey(Statement statement, RowKey key, int firstIndex) {
    int index = firstIndex;
    for (Value value : key.getValues()) {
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
    Stream.of(insert, groupInsert, delete, select)
        .filter(Objects::nonNull)
        .forEach(Statement::close);
  }
}
