package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.function.BiConsumer;

/**
 * Lists the rows that a merge met while they had unsealed edits. Their clocks exclude those edits.
 */
public final class ShadowedRows {
  private final Database database;

  public ShadowedRows(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    database.executeScript(
        "CREATE TABLE _syncline_shadowed(table_id INTEGER, row_key BLOB, PRIMARY KEY(table_id, row_key)) WITHOUT ROWID");
  }

  public static void addRow(int tableId, RowKey key, InternalRowWriter writer) {
    writer.putRow("_syncline_shadowed", tableId, key.getBytes());
  }

  public void removeRow(int tableId, RowKey key) {
    database.execute(
        "DELETE FROM main._syncline_shadowed WHERE table_id = ? AND row_key = ?",
        tableId,
        key.getBytes());
  }

  public void removeTable(int tableId) {
    database.execute("DELETE FROM main._syncline_shadowed WHERE table_id = ?", tableId);
  }

  public boolean isEmpty() {
    return database.queryLong("SELECT 1 FROM main._syncline_shadowed") == 0;
  }

  public boolean containsTable(int tableId) {
    return database.queryLong("SELECT 1 FROM main._syncline_shadowed WHERE table_id = ?", tableId)
        != 0;
  }

  public boolean containsRow(int tableId, RowKey key) {
    return database.queryLong(
            "SELECT 1 FROM main._syncline_shadowed WHERE table_id = ? AND row_key = ?",
            tableId,
            key.getBytes())
        != 0;
  }

  /** Passes each table id and key, in that order. {@code consumer} may remove the row. */
  public void forEachRow(BiConsumer<Integer, RowKey> consumer) {
    database.forEachRow(
        "SELECT table_id, row_key FROM main._syncline_shadowed ORDER BY table_id, row_key",
        row -> consumer.accept(row.getInt(0), RowKey.fromBytes(row.getBytes(1))));
  }
}
