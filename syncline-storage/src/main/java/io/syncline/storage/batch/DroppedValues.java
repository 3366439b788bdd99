package io.syncline.storage.batch;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.RowPurger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the values that arrived for a column or table after it was dropped, and those of the late
 * edits that a migration missed.
 */
public final class DroppedValues {
  /** A subquery with the rows of both tables and their {@code reason}. */
  static final String LISTING_SQL =
      " (SELECT *, 'dropped' AS reason FROM _syncline_dropped"
          + " UNION ALL SELECT *, 'missed_migration' FROM _syncline_missed) ";

  public static final String DROPPED_TABLE = "_syncline_dropped";
  private static final String MISSED_TABLE = "_syncline_missed";
  private static final List<String> TABLES = List.of(DROPPED_TABLE, MISSED_TABLE);
  private static final String COUNTER_NAME = "dropped_value_count";

  private final Database database;
  private final Metadata metadata;

  public DroppedValues(Database database) {
    this.database = database;
    this.metadata = new Metadata(database);
  }

  public static void createTables(Database database) {
    createTable(database, DROPPED_TABLE);
    upgradeTables(database);
  }

  /** Adds what format version 1 lacks. */
  public static void upgradeTables(Database database) {
    createTable(database, MISSED_TABLE);
    PendingUpdates.createTables(database);
  }

  /**
   * column_id is 0 for an edit without values. is_insert is 0 for an UPDATE and -1 for a DELETE.
   */
  private static void createTable(Database database, String tableName) {
    database.executeScript(
        Text.format(
            """
        CREATE TABLE %s(table_id INTEGER NOT NULL, row_key BLOB NOT NULL,
          column_id INTEGER NOT NULL, clock INTEGER NOT NULL, site_id INTEGER NOT NULL, value,
          dropped_version INTEGER NOT NULL, received_at INTEGER NOT NULL, is_insert INTEGER NOT NULL,
          PRIMARY KEY(table_id, row_key, column_id, clock, site_id)) WITHOUT ROWID""",
            tableName));
  }

  /** Gives an INSERT without values the cell that stands for it in the list. */
  public static RowState addInsertCell(RowState row) {
    return row.cells().isEmpty() && row.isVisible()
        ? row.withCells(List.of(new Cell(0, Objects.requireNonNull(row.insertTime()), Value.NULL)))
        : row;
  }

  public long getValueCount() {
    return metadata.getLong(COUNTER_NAME);
  }

  /** Stores the values, given per table in key order, inside the caller's transaction. */
  public void storeValues(Table table, List<RowState> rows, long nowMillis) {
    addToValueCount(
        formatRows(table, rows, nowMillis).stream()
            .mapToLong(values -> insertRow(DROPPED_TABLE, values))
            .sum());
  }

  /**
   * Like {@link #storeValues}. The caller passes the count of new rows to {@link #addToValueCount}.
   */
  public static void writeValues(
      Table table, List<RowState> rows, long nowMillis, InternalRowWriter writer) {
    formatRows(table, rows, nowMillis).forEach(values -> writer.putRow(DROPPED_TABLE, values));
  }

  public void addToValueCount(long count) {
    metadata.addToCounter(COUNTER_NAME, count);
  }

  private static List<Object[]> formatRows(Table table, List<RowState> rows, long nowMillis) {
    List<Object[]> formattedRows = new ArrayList<>();
    for (RowState row : rows) {
      for (Cell cell : row.cells()) {
        int droppedVersion =
            Math.min(table.getDroppedVersion(), table.getLineage().getEndVersion(cell.columnId()));
        formattedRows.add(formatRow(table, row, cell, droppedVersion, nowMillis));
      }
    }
    return formattedRows;
  }

  /** Stores the edits in {@code row} as missed by migration {@code version}. */
  void storeMissedEdits(Table table, RowState row, int version, long nowMillis) {
    List<Cell> cells = new ArrayList<>(row.cells());
    Stream.of(row.isVisible() ? row.insertTime() : null, row.deleteTime())
        .filter(Objects::nonNull)
        .filter(time -> row.cells().stream().noneMatch(cell -> cell.timestamp().equals(time)))
        .forEach(time -> cells.add(new Cell(0, time, Value.NULL)));
    for (Cell cell : cells) {
      metadata.addToCounter(
          COUNTER_NAME, insertRow(MISSED_TABLE, formatRow(table, row, cell, version, nowMillis)));
    }
  }

  /** Deletes the values received before {@code beforeMillis} and returns their count. */
  public long purgeValues(long beforeMillis) {
    List<String> keyColumns = List.of("table_id", "row_key", "column_id", "clock", "site_id");
    long purgedCount = 0;
    for (String tableName : TABLES) {
      purgedCount +=
          RowPurger.purgeRows(
              database,
              tableName,
              keyColumns,
              "received_at",
              beforeMillis,
              rowCount -> addToValueCount(-rowCount));
    }
    return purgedCount;
  }

  /** Adds the values that another replica's file keeps. */
  public void copyFrom(Database source) {
    for (String tableName : TABLES) {
      source.forEachRow(
          "SELECT * FROM " + tableName,
          row ->
              metadata.addToCounter(
                  COUNTER_NAME,
                  insertRow(
                      tableName,
                      IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toArray())));
    }
  }

  private static Object[] formatRow(
      Table table, RowState row, Cell cell, int version, long nowMillis) {
    Timestamp time = cell.timestamp();
    int operation = time.equals(row.deleteTime()) ? -1 : time.equals(row.insertTime()) ? 1 : 0;
    return new Object[] {
      table.getId(),
      row.key().getBytes(),
      cell.columnId(),
      time.clock(),
      time.siteId(),
      cell.requireValue(),
      version,
      nowMillis,
      operation
    };
  }

  private long insertRow(String tableName, Object[] values) {
    return database.execute(
        "INSERT OR IGNORE INTO " + tableName + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", values);
  }
}
