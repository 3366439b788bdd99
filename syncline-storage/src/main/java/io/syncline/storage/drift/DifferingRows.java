package io.syncline.storage.drift;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.TableRows;
import java.util.Objects;
import java.util.function.Consumer;

/** The keys whose rows differ between a replica and its reference, in a temporary table. */
final class DifferingRows {
  private final Database database;
  private final ReferenceReplica reference;

  DifferingRows(Database database, ReferenceReplica reference) {
    this.database = database;
    this.reference = reference;
    database.executeScript(
        """
        CREATE TEMP TABLE IF NOT EXISTS _syncline_differing(table_id INTEGER, row_key BLOB,
          PRIMARY KEY(table_id, row_key)) WITHOUT ROWID;
        DELETE FROM temp._syncline_differing""");
  }

  /** Compares {@code table}, if the reference has it, and returns whether a row differs. */
  boolean collectRows(Table table) {
    Table referenceTable = reference.findTable(table.getId());
    return referenceTable != null
        && !referenceTable.isDropped()
        && database.callInSnapshot(() -> compareRows(table, referenceTable));
  }

  void forEachKey(Table table, Consumer<RowKey> consumer) {
    database.forEachRow(
        "SELECT row_key FROM temp._syncline_differing WHERE table_id = ?",
        row -> consumer.accept(RowKey.fromBytes(row.getBytes(0))),
        table.getId());
  }

  private boolean compareRows(Table table, Table referenceTable) {
    TableRows referenceRows = reference.getRows(referenceTable);
    boolean hasSameColumns = table.getCellColumns().equals(referenceTable.getCellColumns());
    try (TableRows rows = new TableRows(database, table)) {
      RowRecovery.forEachKey(
          database,
          table,
          "1",
          key ->
              addKeyIf(
                  !hasSameColumns
                      || !Objects.equals(rows.findValues(key), referenceRows.findValues(key)),
                  table,
                  key));
      reference.forEachKey(table, key -> addKeyIf(!rows.containsRow(key), table, key));
    }
    return database.queryLong(
            "SELECT 1 FROM temp._syncline_differing WHERE table_id = ?", table.getId())
        != 0;
  }

  private void addKeyIf(boolean isDifferent, Table table, RowKey key) {
    if (isDifferent) {
      database.execute(
          "INSERT INTO temp._syncline_differing VALUES (?, ?)", table.getId(), key.getBytes());
    }
  }
}
