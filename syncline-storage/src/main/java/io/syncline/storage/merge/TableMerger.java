package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.core.Text;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.InsertBuffer;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Joins changes into one table and its row clocks. Keys must ascend.
 *
 * <p>A row is in one of three forms. Visible: the table holds the values and the clock only their
 * timestamps. Invisible: the clock holds the values that a later INSERT could reveal. Shadowed: a
 * merge met the row while it had unsealed edits, whose timestamps can still move back. The clock
 * then holds the whole merged row without those edits, and the table shows its join with them.
 */
final class TableMerger implements AutoCloseable {
  private final Database database;
  private final Table table;
  private final TableRows rows;
  private final RowClocks.Cursor clocks;
  private final boolean hadShadowedRows;
  private final InsertBuffer inserts;

  TableMerger(Database database, Table table, RowClocks.Cursor clocks, Clock clock) {
    this.database = database;
    this.table = table;
    this.rows = new TableRows(database, table);
    this.clocks = clocks;
    inserts = new InsertBuffer(rows, clock, this::upsertRow);
    hadShadowedRows =
        database.queryLong(
                "SELECT 1 FROM _syncline_shadowed WHERE table_id = ? LIMIT 1", table.getId())
            != 0;
  }

  static void createTables(Database database) {
    database.executeScript(
        "CREATE TABLE _syncline_shadowed(table_id INTEGER, row_key BLOB, PRIMARY KEY(table_id, row_key)) WITHOUT ROWID");
  }

  boolean canContinueWith(Table nextTable, RowKey nextKey) {
    return nextTable.getId() == table.getId() && clocks.isBefore(nextKey);
  }

  /** Merges a change that the table does not show yet. */
  void mergeReceivedRow(RowState change, UnsealedRows unsealedRows) {
    RowState clock = clocks.findClock(change.key());
    RowState unsealedEdits = unsealedRows.findEdits(table, change.key());
    if (unsealedEdits != null) {
      RowState merged = rows.loadValues(change.key(), clock).join(change);
      database.execute(
          "INSERT OR IGNORE INTO _syncline_shadowed VALUES (?, ?)",
          table.getId(),
          change.key().getBytes());
      clocks.putClock(merged, true);
      showRow(merged.join(unsealedEdits));
    } else {
      RowState merged = clock == null ? mergeIntoUnedited(change) : mergeIntoEdited(clock, change);
      clocks.putClock(merged, !merged.isVisible());
    }
  }

  /** Records the site's own edits, which the table already shows, as they are sealed. */
  void mergeSealedRow(RowState change) {
    RowState clock = clocks.findClock(change.key());
    RowState merged = clock != null ? clock.join(change) : adoptIfUpdate(change);
    clocks.putClock(merged, !merged.isVisible() || (hadShadowedRows && isShadowed(change.key())));
  }

  /** Shows a shadowed row under its edits' current timestamps, and returns whether it has any. */
  boolean refreshShadowedRow(RowKey key, UnsealedRows unsealedRows) {
    RowState clock = Objects.requireNonNull(clocks.findClock(key));
    RowState unsealedEdits = unsealedRows.findEdits(table, key);
    showRow(unsealedEdits != null ? clock.join(unsealedEdits) : clock);
    clocks.putClock(clock, unsealedEdits != null || !clock.isVisible());
    return unsealedEdits != null;
  }

  /** Call after the last row. */
  void finishTable() {
    inserts.flushRows();
    clocks.finish();
  }

  /** Without a clock, the row is either adopted or was never inserted; the write tells which. */
  private RowState mergeIntoUnedited(RowState change) {
    if (change.isVisible()) {
      inserts.addRow(change);
    } else if (change.deleteTime() != null) {
      deleteRow(change.key());
    } else if (rows.updateRow(change.key(), change.cells())) {
      return change.withInsertTime(Timestamp.ZERO);
    } else {
      checkWritten(!rows.containsRow(change.key()), change.key());
    }
    return change;
  }

  private void upsertRow(RowState change) {
    if (!rows.insertRow(change)) {
      updateExistingRow(
          change.key(), change.deleteTime() != null ? rows.addDefaults(change) : change.cells());
    }
  }

  private RowState mergeIntoEdited(RowState clock, RowState change) {
    if (!clock.isVisible()) {
      RowState merged = clock.join(change);
      if (merged.isVisible()) {
        showRow(merged);
      }
      return merged;
    }
    if (!hasEqualTimestamp(clock, change)) {
      RowState merged = clock.join(change);
      if (Objects.equals(merged.deleteTime(), clock.deleteTime())) {
        updateExistingRow(change.key(), merged.cells());
        return merged;
      } else if (!merged.isVisible() && merged.cells().isEmpty()) {
        deleteRow(change.key());
        return merged;
      }
    }
    // A tie is decided by value, and a write that outlives a DELETE needs its value kept.
    RowState merged = rows.loadValues(change.key(), clock).join(change);
    showRow(merged);
    return merged;
  }

  /** Makes the table show {@code row}, whose cells all have values, writing only what differs. */
  private void showRow(RowState row) {
    List<Value> storedValues = rows.findValues(row.key());
    if (storedValues == null) {
      checkWritten(!row.isVisible() || rows.insertRow(row), row.key());
    } else if (!row.isVisible()) {
      deleteRow(row.key());
    } else {
      List<Cell> cells = rows.addDefaults(row);
      updateExistingRow(
          row.key(),
          IntStream.range(0, cells.size())
              .filter(index -> !storedValues.get(index).equals(cells.get(index).value()))
              .mapToObj(cells::get)
              .toList());
    }
  }

  private void updateExistingRow(RowKey key, List<Cell> cells) {
    for (Cell cell : cells) {
      if (cell.value() != null) {
        checkWritten(rows.updateRow(key, cells), key);
        return;
      }
    }
  }

  private void deleteRow(RowKey key) {
    checkWritten(rows.deleteRow(key) || !rows.containsRow(key), key);
  }

  private void checkWritten(boolean isWritten, RowKey key) {
    if (!isWritten) {
      throw new ApplyException(
          Text.format(
              "cannot write key=%s of table %s: a local_* trigger or unique index rejected the write,"
                  + " or the row was removed while capture was disabled; remove the cause and retry the quarantine",
              key, table.getName()));
    }
  }

  private boolean isShadowed(RowKey key) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_shadowed WHERE table_id = ? AND row_key = ?",
            table.getId(),
            key.getBytes())
        != 0;
  }

  /** A local UPDATE proves that the row existed. */
  private static RowState adoptIfUpdate(RowState change) {
    return change.insertTime() == null ? change.withInsertTime(Timestamp.ZERO) : change;
  }

  private static boolean hasEqualTimestamp(RowState clock, RowState change) {
    for (Cell cell : change.cells()) {
      Cell storedCell = clock.findCell(cell.columnId());
      if (storedCell != null && storedCell.timestamp().equals(cell.timestamp())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    rows.close();
  }
}
