package io.syncline.storage.outbox;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.capture.RecordKind;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.JulianDay;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Appends edits that no trigger saw to the outbox, as the triggers would have recorded them. */
final class EditAppender {
  /** The id of a continuation record without values that precedes the end of a repair. */
  static final int REPAIR_MARKER_ID = 1;

  private final Database database;
  private final Value julianDay;

  /** Every appended edit gets the wall time {@code wallMillis}. */
  EditAppender(Database database, long wallMillis) {
    this.database = database;
    julianDay = Value.ofReal(JulianDay.fromEpochMillis(wallMillis));
  }

  void appendEdit(Table table, RowState change) {
    RecordKind endKind =
        change.insertTime() != null
            ? RecordKind.INSERT_END
            : change.deleteTime() != null ? RecordKind.DELETE_END : RecordKind.UPDATE_END;
    appendRecords(
        endKind,
        table,
        KeyVersions.toStoredValues(table, change.key()),
        change.cells().stream()
            .map(cell -> new ColumnValue(cell.columnId(), cell.requireValue()))
            .toList(),
        false);
  }

  /** Appends an edit that completes the earlier records of its row, which also date it. */
  void appendRepair(RecordKind endKind, Table table, List<Value> key, List<ColumnValue> cells) {
    appendRecords(endKind, table, key, cells, true);
  }

  private void appendRecords(
      RecordKind endKind, Table table, List<Value> key, List<ColumnValue> cells, boolean isRepair) {
    List<Value> startValues = new ArrayList<>(key);
    startValues.add(0, julianDay);
    appendRecord(endKind.getStartKind(), table.getId(), startValues);
    List<Value> endValues = new ArrayList<>(key);
    for (ColumnValue cell : cells) {
      if (endKind == RecordKind.UPDATE_END) {
        appendRecord(RecordKind.CELL, cell.columnId(), List.of(cell.value()));
      } else {
        endValues.add(cell.value());
      }
    }
    if (isRepair) {
      appendRecord(RecordKind.CONTINUATION, REPAIR_MARKER_ID, List.of());
    }
    appendRecord(endKind, table.getId(), endValues);
  }

  /** Makes the update whose start ends at {@code startSequence} write {@code cell}. */
  void replacePriorCell(long startSequence, ColumnValue cell) {
    database.execute(
        Text.format(
            """
            UPDATE %1$s SET operation = ?, v0 = ? WHERE sequence = (
              SELECT sequence FROM %1$s WHERE sequence <= ? AND operation = ? ORDER BY sequence DESC)""",
            OutboxSql.TABLE),
        RecordKind.CELL.toOperation(cell.columnId()),
        cell.value(),
        startSequence,
        RecordKind.PRIOR_CELL.toOperation(cell.columnId()));
  }

  private void appendRecord(RecordKind kind, int id, List<Value> values) {
    int start = 0;
    for (String sql :
        OutboxSql.createAppends(kind, id, Collections.nCopies(values.size(), "?"), "")) {
      int end = Math.min(values.size(), start + RecordKind.SLOT_COUNT);
      database.execute(sql, values.subList(start, end).toArray());
      start = end;
    }
  }
}
