package io.syncline.storage.outbox;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.JulianDay;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** Appends edits that no trigger saw to the outbox, as the triggers would have recorded them. */
final class EditAppender {
  /**
   * The id of a continuation record that precedes the end of a repair. Its value is the wall time
   * of the repaired statement, in milliseconds.
   */
  static final int REPAIR_MARKER_ID = 1;

  private final Database database;
  private final Value julianDay;

  /** Every appended edit gets the wall time {@code wallMillis}. */
  EditAppender(Database database, long wallMillis) {
    this.database = database;
    julianDay = Value.ofReal(JulianDay.fromEpochMillis(wallMillis));
  }

  void appendEdit(Table table, RowState change) {
    OutboxRecordKind endKind =
        change.insertTime() != null
            ? OutboxRecordKind.INSERT_END
            : change.deleteTime() != null
                ? OutboxRecordKind.DELETE_END
                : OutboxRecordKind.UPDATE_END;
    appendRecords(
        endKind,
        table,
        KeyVersions.toStoredValues(table, change.key()),
        change.cells().stream()
            .map(cell -> new ColumnValue(cell.columnId(), cell.requireValue()))
            .toList(),
        OptionalLong.empty());
  }

  /** Appends an edit that completes the statement with the wall time {@code statementMillis}. */
  void appendRepair(
      OutboxRecordKind endKind,
      Table table,
      List<Value> key,
      List<ColumnValue> cells,
      long statementMillis) {
    appendRecords(endKind, table, key, cells, OptionalLong.of(statementMillis));
  }

  private void appendRecords(
      OutboxRecordKind endKind,
      Table table,
      List<Value> key,
      List<ColumnValue> cells,
      OptionalLong statementMillis) {
    List<Value> startValues = new ArrayList<>(key);
    startValues.add(0, julianDay);
    appendRecord(endKind.getStartKind(), table.getId(), startValues);
    List<Value> endValues = new ArrayList<>(key);
    for (ColumnValue cell : cells) {
      if (endKind == OutboxRecordKind.UPDATE_END) {
        appendRecord(OutboxRecordKind.CELL, cell.columnId(), List.of(cell.value()));
      } else {
        endValues.add(cell.value());
      }
    }
    statementMillis.ifPresent(
        millis ->
            appendRecord(
                OutboxRecordKind.CONTINUATION, REPAIR_MARKER_ID, List.of(Value.ofInteger(millis))));
    appendRecord(endKind, table.getId(), endValues);
  }

  /** Makes the update whose start ends at {@code startSequence} write {@code cell}. */
  void replacePriorCell(long startSequence, ColumnValue cell) {
    long sequence =
        database.queryLong(
            "SELECT sequence FROM "
                + OutboxSql.TABLE
                + " WHERE sequence <= ? AND operation = ? ORDER BY sequence DESC",
            startSequence,
            OutboxRecordKind.PRIOR_CELL.toOperation(cell.columnId()));
    database.execute(
        "UPDATE "
            + OutboxSql.TABLE
            + " SET operation = ?, v0 = ? WHERE sequence = ? AND operation <> 0",
        OutboxRecordKind.CELL.toOperation(cell.columnId()),
        cell.value(),
        sequence);
    new OutboxBackup(database).refreshRecords(sequence - 1, sequence);
  }

  private void appendRecord(OutboxRecordKind kind, int id, List<Value> values) {
    int start = 0;
    for (String sql :
        OutboxSql.createAppends(kind, id, Collections.nCopies(values.size(), "?"), "")) {
      int end = Math.min(values.size(), start + OutboxRecordKind.SLOT_COUNT);
      database.execute(sql, values.subList(start, end).toArray());
      start = end;
    }
  }
}
