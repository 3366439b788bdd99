package io.syncline.storage.upgrade;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowClockRecords;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that this site has moved from a number to its text ({@link ConvertedInserts}). A site
 * that has not received the move still edits the number, so this one repeats those edits on the
 * text.
 *
 * <p>{@code forwarded} is the row under the old key as far as this site has repeated it. {@code
 * pending} has the later received writes, or is NULL. Both are {@link RowClockRecords} with values.
 * {@code is_deleted} records a pending DELETE.
 */
public final class RekeyedRows {
  private final Database database;

  /** A row with writes under its old key that are not yet forwarded. */
  public record PendingRow(
      Table table, RowKey newKey, RowState forwarded, RowState merged, boolean isDeleted) {
    /**
     * Returns the values of the new row after the pending writes, or null after a DELETE. It omits
     * a write whose column, and a DELETE whose row, has been changed under the new key.
     */
    public @Nullable List<Value> applyWrites(List<Value> storedValues) {
      List<Value> values = new ArrayList<>(storedValues);
      boolean isRowChanged = false;
      try (SqliteEvaluator evaluator = new SqliteEvaluator(table)) {
        RowDeriver deriver = new RowDeriver(table, evaluator, (column, row) -> {});
        List<Cell> forwardedCells = deriver.deriveRow(forwarded);
        List<Cell> mergedCells = deriver.deriveRow(merged);
        for (int index = 0; index < values.size(); index++) {
          if (table.getKeyColumns().contains(table.getCellColumns().get(index))) {
            continue;
          }
          if (values.get(index).equals(forwardedCells.get(index).value())) {
            values.set(index, mergedCells.get(index).requireValue());
          } else {
            isRowChanged = true;
          }
        }
      }
      return isDeleted && !isRowChanged ? null : values;
    }
  }

  public RekeyedRows(Database database) {
    this.database = database;
  }

  public static void createTable(Database database) {
    database.executeScript(
        SqlText.joinLines(
            """
            CREATE TABLE IF NOT EXISTS _syncline_rekeyed(table_id INTEGER, old_key BLOB, new_key BLOB NOT NULL,
            forwarded BLOB NOT NULL, pending BLOB, is_deleted INTEGER NOT NULL, PRIMARY KEY(table_id, old_key)) WITHOUT ROWID"""));
  }

  public boolean isEmpty() {
    return database.queryLong("SELECT EXISTS (SELECT 1 FROM _syncline_rekeyed)") == 0;
  }

  /** Deletes everything, for a copy of the file that becomes another site. */
  public void clear() {
    database.execute("DELETE FROM _syncline_rekeyed");
  }

  public void addRow(RowVersion oldRow, RowKey newKey) {
    Table table = oldRow.table();
    database.execute(
        "REPLACE INTO _syncline_rekeyed VALUES (?, ?, ?, ?, NULL, 0)",
        table.getId(),
        oldRow.key().getBytes(),
        newKey.getBytes(),
        RowClockRecords.encodeClock(
            table, RowValues.completeClock(table, oldRow.key(), oldRow.clock(), oldRow.values())));
  }

  /**
   * Records the writes of other sites than {@code siteId} to old keys, in the merge of {@code
   * batches}.
   */
  public void recordWrites(List<Batch> batches, int siteId) {
    if (!isEmpty()) {
      Catalog catalog = ReplicaSchema.readCatalog(database);
      List<Integer> tableIds =
          database.queryList(
              "SELECT DISTINCT table_id FROM _syncline_rekeyed", row -> row.getInt(0));
      for (Batch batch : batches) {
        batch.forEachRow(
            (tableId, row) -> {
              if (tableIds.contains(tableId)) {
                recordRow(catalog.getTable(tableId), row, siteId);
              }
            });
      }
    }
  }

  /** Like {@link #recordWrites}, in the load of {@code snapshot}. */
  public void recordSnapshot(Database snapshot, int siteId) {
    List<RowReference> rows =
        database.queryList(
            "SELECT table_id, old_key FROM _syncline_rekeyed ORDER BY 1, 2",
            row -> new RowReference(row.getInt(0), RowKey.fromBytes(row.getBytes(1))));
    if (rows.isEmpty()) {
      return;
    }
    Catalog catalog = ReplicaSchema.readCatalog(database);
    Catalog snapshotCatalog = ReplicaSchema.readCatalog(snapshot);
    try (RowStateReader states = new RowStateReader(snapshot)) {
      for (RowReference row : rows) {
        Table table = snapshotCatalog.findTable(row.tableId());
        if (table != null && !table.isDropped()) {
          recordRow(catalog.getTable(row.tableId()), states.readState(table, row.key()), siteId);
        }
      }
    }
  }

  public List<PendingRow> listPendingRows(Catalog catalog) {
    return database.queryList(
        "SELECT * FROM _syncline_rekeyed WHERE pending NOT NULL",
        row -> {
          Table table = catalog.getTable(row.getInt(0));
          RowKey oldKey = RowKey.fromBytes(row.getBytes(1));
          RowState forwarded = RowClockRecords.decodeClock(table, oldKey, row.getBytes(3));
          return new PendingRow(
              table,
              RowKey.fromBytes(row.getBytes(2)),
              forwarded,
              forwarded.join(RowClockRecords.decodeClock(table, oldKey, row.getBytes(4))),
              row.getBoolean(5));
        });
  }

  public void markForwarded(PendingRow row) {
    database.execute(
        "UPDATE _syncline_rekeyed SET forwarded = ?, pending = NULL, is_deleted = 0 WHERE table_id = ? AND old_key = ?",
        RowClockRecords.encodeClock(row.table, row.merged),
        row.table.getId(),
        row.merged.key().getBytes());
  }

  public void removeRow(PendingRow row) {
    database.execute(
        "DELETE FROM _syncline_rekeyed WHERE table_id = ? AND old_key = ?",
        row.table.getId(),
        row.merged.key().getBytes());
  }

  private void recordRow(Table table, RowState row, int siteId) {
    Predicate<@Nullable Timestamp> isReceived =
        time -> time != null && time.clock() != 0 && time.siteId() != siteId;
    RowState writes =
        RowState.ofUpdate(
            row.key(),
            row.cells().stream().filter(cell -> isReceived.test(cell.timestamp())).toList());
    database
        .queryFirst(
            "SELECT coalesce(pending, forwarded) FROM _syncline_rekeyed WHERE table_id = ? AND old_key = ?",
            stored -> RowClockRecords.decodeClock(table, row.key(), stored.getBytes(0)),
            table.getId(),
            row.key().getBytes())
        .ifPresent(
            pending ->
                database.execute(
                    "UPDATE _syncline_rekeyed SET pending = ?, is_deleted = is_deleted OR ? WHERE table_id = ? AND old_key = ?",
                    RowClockRecords.encodeClock(table, pending.join(writes)),
                    !row.isVisible() && isReceived.test(row.deleteTime()),
                    table.getId(),
                    row.key().getBytes()));
  }
}
