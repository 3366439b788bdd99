package io.syncline.storage.outbox;

import io.syncline.core.schema.Table;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import io.syncline.storage.outbox.ExpectedRow.Fingerprint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds, in the records of one row, the statement that made each part of its stored state. That is
 * the last record which wrote the part, attempted its stored value, or found another value.
 */
final class WriteTimes {
  /** The position and the wall time of a record. */
  record WriteTime(long sequence, long wallMillis) {
    private static final WriteTime NONE = new WriteTime(Long.MIN_VALUE, 0);

    boolean isInStatementAfter(WriteTime other) {
      return sequence > other.sequence && wallMillis != other.wallMillis;
    }

    WriteTime selectLater(WriteTime other) {
      return other.sequence > sequence ? other : this;
    }
  }

  private record CellValue(int columnId, Fingerprint value) {
    static CellValue of(ColumnValue cell) {
      return new CellValue(cell.columnId(), Fingerprint.of(cell));
    }
  }

  private final Map<Integer, WriteTime> editTimesByColumnId = new HashMap<>();
  private final Map<CellValue, WriteTime> attemptTimes = new HashMap<>();
  private final Map<CellValue, WriteTime> priorValueTimes = new HashMap<>();
  private WriteTime insertTime = WriteTime.NONE;
  private WriteTime deleteTime = WriteTime.NONE;

  /** Takes the row's starts and ends in sequence order. */
  void applyWrite(CapturedWrite write) {
    WriteTime time = new WriteTime(write.sequence(), write.wallMillis());
    boolean isKeyFree =
        write.kind() == OutboxRecordKind.INSERT_START && write.priorValues() == null;
    if (isKeyFree || (write.kind().isEnd() && write.kind() != OutboxRecordKind.UPDATE_END)) {
      insertTime = time;
    } else if (write.kind() == OutboxRecordKind.UPDATE_END) {
      write.values().forEach(cell -> editTimesByColumnId.put(cell.columnId(), time));
    } else {
      write.values().forEach(cell -> attemptTimes.put(CellValue.of(cell), time));
    }
    if (!isKeyFree) {
      deleteTime = time;
    }
    if (write.priorValues() != null) {
      write.priorValues().forEach(cell -> priorValueTimes.put(CellValue.of(cell), time));
    }
  }

  /**
   * Returns the time at which the row with the {@code stored} values was inserted, or its key
   * respelled.
   */
  WriteTime findInsertTime(Table table, List<ColumnValue> stored) {
    return stored.stream()
        .filter(value -> table.getKeyColumns().contains(table.getColumn(value.columnId())))
        .map(this::findCellTime)
        .reduce(insertTime, WriteTime::selectLater);
  }

  /** Returns the time at which an absent row was deleted. */
  WriteTime getDeleteTime() {
    return deleteTime;
  }

  /** Returns the time at which the row got the value {@code stored}. */
  WriteTime findCellTime(ColumnValue stored) {
    CellValue value = CellValue.of(stored);
    List<Fingerprint> priorForms = Fingerprint.listPriorForms(stored);
    return priorValueTimes.entrySet().stream()
        .filter(
            prior ->
                prior.getKey().columnId == value.columnId
                    && !priorForms.contains(prior.getKey().value))
        .map(Map.Entry::getValue)
        .reduce(insertTime, WriteTime::selectLater)
        .selectLater(editTimesByColumnId.getOrDefault(value.columnId, WriteTime.NONE))
        .selectLater(attemptTimes.getOrDefault(value, WriteTime.NONE));
  }
}
