package io.syncline.storage.outbox;

import io.syncline.core.codec.Hash;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxRecordKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The wall times of the statements that one repair completes. Release 0.3.0 appended one repair for
 * all statements of a row, and stored no time. Since then, each has one statement and its time.
 *
 * @param statementMillis that of the first statement
 * @param laterColumnIdsByMillis the columns that each later statement wrote, in statement order
 */
record RepairTimes(long statementMillis, Map<Long, Set<Integer>> laterColumnIdsByMillis) {
  /** Stands for the wall time in a marker that has none. */
  static final long UNTIMED = Long.MIN_VALUE;

  private record RowId(int tableId, Hash keyHash) {
    static RowId of(CapturedWrite write) {
      return new RowId(write.table().getId(), Hash.compute(write.key().getBytes()));
    }
  }

  /** Derives the times from the records that precede each repair. The keys are their sequences. */
  static Map<Long, RepairTimes> computeForUntimedRepairs(Database database, Catalog catalog) {
    Map<RowId, ExpectedRow> rows = new HashMap<>();
    try (WriteReader reader = new WriteReader(database, catalog, 0)) {
      for (CapturedWrite write = reader.readWrite(); write != null; write = reader.readWrite()) {
        if (isAtUntimedRepair(reader)) {
          rows.put(RowId.of(write), new ExpectedRow());
        }
      }
    }
    Map<Long, RepairTimes> timesBySequence = new HashMap<>();
    try (WriteReader reader = new WriteReader(database, catalog, 0)) {
      CapturedWrite write = reader.readWrite();
      while (write != null) {
        CapturedWrite next = reader.readWrite();
        ExpectedRow row = rows.get(RowId.of(write));
        if (row != null && next != null && isAtUntimedRepair(reader)) {
          timesBySequence.put(next.sequence(), computeTimes(next, row));
          rows.put(RowId.of(write), new ExpectedRow());
          next = reader.readWrite();
        } else if (row != null) {
          row.applyWrite(write);
        }
        write = next;
      }
    }
    return timesBySequence;
  }

  private static boolean isAtUntimedRepair(WriteReader reader) {
    return reader.getRepairedMillis().equals(OptionalLong.of(UNTIMED));
  }

  private static RepairTimes computeTimes(CapturedWrite repair, ExpectedRow row) {
    WriteTimes times = row.getTimes();
    List<CapturedWrite.ColumnValue> values =
        repair.values().stream()
            .sorted(Comparator.comparingLong(value -> times.findCellTime(value).sequence()))
            .toList();
    WriteTimes.WriteTime firstTime =
        repair.kind() == OutboxRecordKind.INSERT_END
            ? times.findInsertTime(repair.table(), values)
            : values.isEmpty() ? times.getDeleteTime() : times.findCellTime(values.get(0));
    Map<Long, Set<Integer>> laterColumnIds = new LinkedHashMap<>();
    for (CapturedWrite.ColumnValue value : values) {
      WriteTimes.WriteTime time = times.findCellTime(value);
      if (!row.isKnownValue(value) && time.isInStatementAfter(firstTime)) {
        laterColumnIds
            .computeIfAbsent(time.wallMillis(), millis -> new HashSet<>())
            .add(value.columnId());
      }
    }
    return new RepairTimes(firstTime.wallMillis(), laterColumnIds);
  }
}
