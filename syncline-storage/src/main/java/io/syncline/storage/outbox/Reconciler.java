package io.syncline.storage.outbox;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.capture.CapturedNames;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the outbox from the tables. A write whose end record directly follows its start record is
 * exact. Any other write was ignored, lost its AFTER trigger, or had other writes nested in it, so
 * its row is compared with what the outbox predicts, and the difference is appended as an edit.
 */
final class Reconciler {
  /** Bounds memory: the writes of more rows are grouped in {@link SpilledWrites}. */
  private static final int MAX_CANDIDATE_ROW_COUNT = 50_000;

  private static final long MAX_CANDIDATE_KEY_BYTES = 16 << 20;

  private static final int SCAN_ROW_COUNT = 1_000_000;

  private record RowId(int tableId, RowKey key) {}

  private final Database database;
  private final Catalog catalog;
  private final long afterSequence;
  private final @Nullable EditAppender appender;
  private final Map<Integer, Optional<String>> selectSqlByTableId = new HashMap<>();
  private boolean hasChangedRecord;
  private boolean hasReplaceDelete;
  private int repairCount;

  /** If not null, only the statements with these wall times get a repair. */
  private @Nullable Set<Long> inexactStatementMillis;

  /** Without an {@code appender}, repairs are only counted. */
  Reconciler(
      Database database, Catalog catalog, long afterSequence, @Nullable EditAppender appender) {
    this.database = database;
    this.catalog = catalog;
    this.afterSequence = afterSequence;
    this.appender = appender;
  }

  /** Like {@link #repairRows}, but ignores each difference that no inexact write explains. */
  int repairInexactStatements() {
    inexactStatementMillis = new HashSet<>();
    return repairRows();
  }

  /** Returns the number of appended or completed edits. */
  int repairRows() {
    if (areAllWritesExact()) {
      return 0;
    }
    Map<RowId, ExpectedRow> candidateRows = new LinkedHashMap<>();
    if (tryCollectCandidateRows(candidateRows)) {
      replayWrites(candidateRows);
      candidateRows.forEach(this::repairCandidate);
    } else {
      candidateRows.clear();
      repairSpilledRows();
    }

    if (hasChangedRecord) {
      new OutboxEditor(database, catalog).removeWrites(0, 0); // Invalidates every read position.
    }
    return repairCount;
  }

  /** Returns whether {@link #repairRows} would leave the outbox as it is. It needs no appender. */
  boolean isOutboxFinal() {
    return repairRows() == 0 && !hasReplaceDelete;
  }

  private void repairSpilledRows() {
    try (SpilledWrites writes = new SpilledWrites()) {
      classifyWrites(
          (write, isInexact) -> {
            writes.addWrite(write, isInexact);
            return true;
          });
      writes.forEachInexactRow(
          catalog,
          (write, expected) ->
              repairCandidate(new RowId(write.table().getId(), write.key()), expected));
    }
  }

  private void repairCandidate(RowId rowId, ExpectedRow expected) {
    removeReplaceDeletes(expected);
    repairCount += repairRow(rowId, expected) ? 1 : 0;
  }

  /** Checks that starts and ends alternate, reading one digit per record and no values. */
  private boolean areAllWritesExact() {
    long lastSequence = database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE);
    OutboxRecordKind openKind = null;
    for (long sequence = afterSequence; sequence < lastSequence; sequence += SCAN_ROW_COUNT) {
      for (byte digit : readKindDigits(sequence)) {
        OutboxRecordKind kind = OutboxRecordKind.fromOperation(digit - '0');
        if (kind == OutboxRecordKind.PRIOR_CELL
            || (kind.isStart() && openKind != null)
            || (kind.isEnd() && kind.getStartKind() != openKind)) {
          return false;
        } else if (kind.isStart() || kind.isEnd()) {
          openKind = kind.isStart() ? kind : null;
        }
      }
    }
    return openKind == null;
  }

  private byte[] readKindDigits(long sequence) {
    return database
        .queryFirst(
            Text.format(
                "SELECT group_concat(%s, '') FROM %s WHERE sequence BETWEEN ? AND ?",
                OutboxRecordKind.KIND_SQL, OutboxSql.TABLE),
            row -> row.getBytes(0),
            sequence + 1,
            sequence + SCAN_ROW_COUNT)
        .orElseThrow();
  }

  /** Returns false if the rows with an inexact write exceed the limits of the heap. */
  private boolean tryCollectCandidateRows(Map<RowId, ExpectedRow> candidateRows) {
    long[] keyByteCount = {0};
    return classifyWrites(
        (write, isInexact) -> {
          if (isInexact
              && candidateRows.putIfAbsent(
                      new RowId(write.table().getId(), write.key()), new ExpectedRow())
                  == null) {
            keyByteCount[0] += write.key().getBytes().length;
          }
          return candidateRows.size() < MAX_CANDIDATE_ROW_COUNT
              && keyByteCount[0] < MAX_CANDIDATE_KEY_BYTES;
        });
  }

  /** Passes each write and whether it is inexact. Returns false as soon as {@code visitor} does. */
  private boolean classifyWrites(BiPredicate<CapturedWrite, Boolean> visitor) {
    try (WriteReader reader = new WriteReader(database, catalog, afterSequence)) {
      CapturedWrite previous = null;
      CapturedWrite write = reader.readWrite();
      while (write != null) {
        CapturedWrite next = reader.readWrite();
        boolean isInexact =
            write.kind().isStart() ? !isExactStart(write, next) : !isPair(previous, write);
        if (isInexact && inexactStatementMillis != null) {
          inexactStatementMillis.add(write.wallMillis());
        }
        if (!visitor.test(write, isInexact)) {
          return false;
        }
        previous = write;
        write = next;
      }
      return true;
    }
  }

  static boolean isExactStart(CapturedWrite start, @Nullable CapturedWrite next) {
    if (next == null) {
      return false;
    }
    boolean hasPriorValues = start.priorValues() != null && !start.priorValues().isEmpty();
    return isPair(start, next)
        && !(start.kind() == OutboxRecordKind.UPDATE_START && hasPriorValues);
  }

  private static boolean isPair(@Nullable CapturedWrite start, CapturedWrite end) {
    return start != null
        && end.kind().isEnd()
        && end.kind().getStartKind() == start.kind()
        && end.hasSameRow(start);
  }

  private void replayWrites(Map<RowId, ExpectedRow> candidateRows) {
    try (WriteReader reader = new WriteReader(database, catalog, afterSequence)) {
      for (CapturedWrite write = reader.readWrite(); write != null; write = reader.readWrite()) {
        ExpectedRow row = candidateRows.get(new RowId(write.table().getId(), write.key()));
        if (row != null) {
          row.applyWrite(write);
        }
      }
    }
  }

  /**
   * With {@code recursive_triggers}, REPLACE also records a DELETE of its own key. That would erase
   * the columns that a later schema version has, which the INSERT alone leaves unchanged.
   */
  private void removeReplaceDeletes(ExpectedRow row) {
    hasReplaceDelete |= !row.getReplaceDeleteSequences().isEmpty();
    if (appender != null) {
      for (long sequence : row.getReplaceDeleteSequences()) {
        new OutboxEditor(database, catalog).removeRecord(sequence);
        hasChangedRecord = true;
      }
    }
  }

  /** Returns whether an edit was appended or completed. */
  private boolean repairRow(RowId rowId, ExpectedRow expected) {
    Table table = catalog.getTable(rowId.tableId);
    List<Value> key = KeyVersions.toStoredValues(table, rowId.key);
    Optional<String> selectSql =
        selectSqlByTableId.computeIfAbsent(
            rowId.tableId, unused -> CapturedNames.createSelectRowSql(database, table));
    if (selectSql.isEmpty()) {
      return false; // A repair compares every row of a table that has lost a capture trigger.
    }
    Optional<List<ColumnValue>> stored;
    try {
      stored = database.queryFirst(selectSql.get(), row -> readCells(table, row), key.toArray());
    } catch (StorageException e) {
      if (e.isStatementError()) {
        return false; // The table was altered outside a migration, which is reported as drift.
      }
      throw e;
    }
    if (stored.isEmpty()) {
      return expected.isExpectedToExist()
          && appendEdit(
              OutboxRecordKind.DELETE_END,
              table,
              key,
              List.of(),
              expected.getTimes().getDeleteTime().wallMillis());
    } else if (expected.isInsertMissing()) {
      return appendInsert(table, key, expected, stored.get());
    }
    List<ColumnValue> unrecordedValues = expected.findUnrecordedValues(stored.get());
    if (unrecordedValues.isEmpty()) {
      return false;
    }
    // Only an insert may write the spelling of an ambiguous key.
    boolean isKeyRespelled =
        table.getKeyColumns().stream()
            .anyMatch(
                column ->
                    unrecordedValues.stream().anyMatch(value -> value.columnId() == column.id()));
    return isKeyRespelled
        ? appendInsert(table, key, expected, stored.get())
        : recordValues(table, key, expected, unrecordedValues);
  }

  /** Writes each value into the records of its update if possible, so that it keeps its time. */
  private boolean recordValues(
      Table table, List<Value> key, ExpectedRow expected, List<ColumnValue> values) {
    List<ColumnValue> remainingValues = new ArrayList<>();
    for (ColumnValue value : values) {
      Optional<Long> startSequence = expected.findWritingUpdate(value);
      if (appender != null && startSequence.isPresent()) {
        appender.replacePriorCell(startSequence.get(), value);
        hasChangedRecord = true;
      } else {
        remainingValues.add(value);
      }
    }
    appendUpdates(table, key, expected, remainingValues);
    return true;
  }

  /** The values that later statements wrote without a record also get an update at their time. */
  private boolean appendInsert(
      Table table, List<Value> key, ExpectedRow expected, List<ColumnValue> values) {
    WriteTimes times = expected.getTimes();
    WriteTimes.WriteTime insertTime = times.findInsertTime(table, values);
    appendEdit(OutboxRecordKind.INSERT_END, table, key, values, insertTime.wallMillis());
    appendUpdates(
        table,
        key,
        expected,
        values.stream()
            .filter(value -> !expected.isKnownValue(value))
            .filter(value -> times.findCellTime(value).isInStatementAfter(insertTime))
            .toList());
    return true;
  }

  /** Appends one update for each statement that wrote some of {@code values}. */
  private void appendUpdates(
      Table table, List<Value> key, ExpectedRow expected, List<ColumnValue> values) {
    Map<Long, List<ColumnValue>> valuesByWallMillis = new TreeMap<>();
    for (ColumnValue value : values) {
      valuesByWallMillis
          .computeIfAbsent(
              expected.getTimes().findCellTime(value).wallMillis(), millis -> new ArrayList<>())
          .add(value);
    }
    valuesByWallMillis.forEach(
        (millis, cells) -> appendEdit(OutboxRecordKind.UPDATE_END, table, key, cells, millis));
  }

  private static List<ColumnValue> readCells(Table table, Statement row) {
    List<ColumnValue> values = new ArrayList<>();
    table
        .getCellColumns()
        .forEach(column -> values.add(new ColumnValue(column.id(), row.getValue(values.size()))));
    return values;
  }

  /** Returns true, as the result of {@link #repairRow}. */
  private boolean appendEdit(
      OutboxRecordKind kind,
      Table table,
      List<Value> key,
      List<ColumnValue> values,
      long statementMillis) {
    if (appender != null) {
      appender.appendRepair(kind, table, key, values, statementMillis);
    }
    return true;
  }
}
