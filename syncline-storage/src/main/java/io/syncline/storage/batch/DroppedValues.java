package io.syncline.storage.batch;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps the values that arrived for a column or table after it was dropped. */
public final class DroppedValues {
  private static final String INSERT =
      "INSERT OR IGNORE INTO _syncline_dropped VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)";

  private final Database database;
  private final Metadata metadata;

  public DroppedValues(Database database) {
    this.database = database;
    this.metadata = new Metadata(database);
  }

  /** A row with column_id 0 stands for an INSERT into a dropped table that has only key columns. */
  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_dropped(table_id INTEGER NOT NULL, row_key BLOB NOT NULL,
          column_id INTEGER NOT NULL, clock INTEGER NOT NULL, site_id INTEGER NOT NULL, value,
          dropped_version INTEGER NOT NULL, received_at INTEGER NOT NULL, is_insert INTEGER NOT NULL,
          PRIMARY KEY(table_id, row_key, column_id, clock, site_id)) WITHOUT ROWID""");
  }

  public long getValueCount() {
    return metadata.getLong("dropped_value_count");
  }

  /** Stores the values, given per table in key order, inside the caller's transaction. */
  public void storeValues(Table table, List<RowState> rows, long nowMillis) {
    long storedCount = 0;
    for (RowState row : rows) {
      for (Cell cell : row.cells()) {
        Column column = table.findColumn(cell.columnId());
        int droppedVersion =
            Math.min(
                table.getDroppedVersion(),
                column == null ? Catalog.NOT_DROPPED : column.droppedVersion());
        storedCount +=
            database.execute(
                INSERT,
                table.getId(),
                row.key().getBytes(),
                cell.columnId(),
                cell.timestamp().clock(),
                cell.timestamp().siteId(),
                cell.value(),
                droppedVersion,
                nowMillis,
                cell.timestamp().equals(row.insertTime()));
      }
    }
    metadata.addToCounter("dropped_value_count", storedCount);
  }

  /** Deletes the values received before {@code beforeMillis} and returns their count. */
  public long purgeValues(long beforeMillis) {
    return database.callInTransaction(
        () -> {
          long purgedCount =
              database.execute("DELETE FROM _syncline_dropped WHERE received_at < ?", beforeMillis);
          metadata.addToCounter("dropped_value_count", -purgedCount);
          return purgedCount;
        });
  }

  /** Adds the values that another replica's file keeps. */
  public void copyFrom(Database source) {
    source.forEachRow(
        "SELECT * FROM _syncline_dropped",
        row ->
            metadata.addToCounter(
                "dropped_value_count",
                database.execute(
                    INSERT,
                    IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toArray())));
  }
}
