package io.syncline.storage.salvage;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.JulianDay;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The ranges of an outbox whose writes were unreadable. The writes that are recorded again from the
 * tables move back into these ranges, with the wall time at which the range began. So each gets its
 * earliest possible timestamp, and overwrites no write that was made after it.
 */
final class ClearedRanges {
  private final Database database;
  private final Catalog catalog;
  private final List<Range> ranges = new ArrayList<>();

  /** Writes that were cleared because an unreadable record may have continued them. */
  private final List<OutboxEditor.Write> clearedWrites = new ArrayList<>();

  /** Placeholders, of which those after {@code usedSequence} are unused. */
  private static final class Range {
    final long afterSequence;
    final long lastSequence;
    final long wallMillis;
    long usedSequence;

    Range(long afterSequence, long lastSequence, long wallMillis) {
      this.afterSequence = afterSequence;
      this.lastSequence = lastSequence;
      this.wallMillis = wallMillis;
      usedSequence = afterSequence;
    }
  }

  private record RowId(int tableId, RowKey key) {
    RowId(OutboxEditor.Write write) {
      this(write.table().getId(), write.key());
    }
  }

  /** A write that was recorded again, and must stay after {@code minSequence}. */
  private static final class RecoveredWrite {
    final RowId row;
    final boolean isUpdate;
    final Set<Integer> columnIds;
    final long afterSequence;
    final long lastSequence;
    long minSequence;

    RecoveredWrite(OutboxEditor.Write write) {
      row = new RowId(write);
      isUpdate = write.operation() == OutboxEditor.Operation.UPDATE;
      columnIds = Set.copyOf(write.values().keySet());
      afterSequence = write.afterSequence();
      lastSequence = write.lastSequence();
    }

    boolean overlapsWrite(OutboxEditor.Write write) {
      return !isUpdate
          || write.operation() != OutboxEditor.Operation.UPDATE
          || !Collections.disjoint(columnIds, write.values().keySet());
    }
  }

  ClearedRanges(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
  }

  /**
   * Call it in sequence order, before the records are cleared.
   *
   * @param readableSequence the records of the range up to this one can be decoded
   * @param lastSequence {@code Long.MAX_VALUE} for the last range
   */
  void addRange(long afterSequence, long readableSequence, long lastSequence) {
    SalvageReport.tryStep(
        () ->
            new OutboxEditor(database, catalog)
                .forEachWrite(afterSequence, readableSequence, clearedWrites::add));
    if (!ranges.isEmpty() && ranges.get(ranges.size() - 1).lastSequence > afterSequence) {
      Range previous = ranges.remove(ranges.size() - 1);
      if (previous.afterSequence <= afterSequence) {
        ranges.add(new Range(previous.afterSequence, lastSequence, previous.wallMillis));
      } else {
        addRange(afterSequence, afterSequence, lastSequence);
      }
      return;
    }
    long wallMillis =
        database.queryLong(
            Text.format(
                """
                SELECT * FROM (SELECT %s, sequence, 0 AS id FROM _syncline_outbox
                  WHERE sequence <= ?1 + 1 AND %s ORDER BY sequence DESC LIMIT 1)
                UNION ALL SELECT wall_millis, sequence, id FROM _syncline_clock_event WHERE sequence <= ?1
                ORDER BY 2 DESC, 3 DESC LIMIT 1""",
                OutboxSql.WALL_MILLIS, OutboxRecordKind.IS_START_SQL),
            afterSequence);
    ranges.add(new Range(afterSequence, lastSequence, wallMillis));
  }

  /** Marks the last range as used up to {@code sequence}, after records were appended to it. */
  void reserveThrough(long sequence) {
    ranges.get(ranges.size() - 1).usedSequence = sequence;
  }

  /** Moves the writes after {@code afterSequence}. Needs a transaction. */
  void moveRecoveredWrites(long afterSequence) {
    OutboxEditor editor = new OutboxEditor(database, catalog);
    List<RecoveredWrite> writes = new ArrayList<>();
    Map<RowId, List<RecoveredWrite>> writesByRow = new HashMap<>();
    editor.forEachWrite(
        afterSequence, Long.MAX_VALUE, write -> writes.add(new RecoveredWrite(write)));
    writes.forEach(
        write -> writesByRow.computeIfAbsent(write.row, row -> new ArrayList<>()).add(write));
    editor.forEachWrite(
        0, afterSequence, write -> raiseMinSequences(writesByRow, write, write.lastSequence()));
    clearedWrites.forEach(write -> raiseMinSequences(writesByRow, write, write.afterSequence()));

    RowClocks rowClocks = new RowClocks(database);
    Map<RowId, Long> lastSequencesByRow = new HashMap<>();
    for (RecoveredWrite write : writes) {
      long minSequence =
          Math.max(
              Math.max(write.minSequence, lastSequencesByRow.getOrDefault(write.row, 0L)),
              findFirstValidPoint(write, rowClocks));
      lastSequencesByRow.put(write.row, moveWrite(write, minSequence, afterSequence));
    }
    ranges.forEach(this::dateRange);
    editor.removeWrites(afterSequence, afterSequence); // Invalidates the cached wall times.
  }

  private static void raiseMinSequences(
      Map<RowId, List<RecoveredWrite>> writesByRow, OutboxEditor.Write earlier, long sequence) {
    for (RecoveredWrite write : writesByRow.getOrDefault(new RowId(earlier), List.of())) {
      if (write.overlapsWrite(earlier)) {
        write.minSequence = Math.max(write.minSequence, sequence);
      }
    }
  }

  /**
   * Returns the first commit point that has the write's schema version and covers its row's clock.
   */
  private long findFirstValidPoint(RecoveredWrite write, RowClocks rowClocks) {
    RowState clock = rowClocks.findClock(catalog.getTable(write.row.tableId), write.row.key);
    return database.queryLong(
        """
        SELECT coalesce(min(sequence), ?1) FROM _syncline_commit_point WHERE clock >= ?2 AND schema_version = (
          SELECT schema_version FROM _syncline_commit_point WHERE sequence < ?1 ORDER BY sequence DESC)""",
        write.lastSequence,
        clock == null ? 0 : clock.getMaxClock());
  }

  /** Uses the first range with enough placeholders, and returns the write's new last sequence. */
  private long moveWrite(RecoveredWrite write, long minSequence, long maxSequence) {
    for (Range range : ranges) {
      long afterSequence = Math.max(range.usedSequence, minSequence);
      long lastSequence = afterSequence + write.lastSequence - write.afterSequence;
      if (lastSequence <= Math.min(range.lastSequence, maxSequence)) {
        database.execute(
            Text.format(
                "REPLACE INTO _syncline_outbox SELECT sequence + ?, %s FROM _syncline_outbox WHERE sequence > ? AND sequence <= ?",
                OutboxTransfer.RECORD_COLUMNS),
            afterSequence - write.afterSequence,
            write.afterSequence,
            write.lastSequence);
        database.execute(
            "UPDATE _syncline_outbox SET operation = 0 WHERE sequence > ? AND sequence <= ?",
            write.afterSequence,
            write.lastSequence);
        range.usedSequence = lastSequence;
        return lastSequence;
      }
    }
    return write.lastSequence;
  }

  /** A later reading of the clock before one of the writes would be evidence of a backward step. */
  private void dateRange(Range range) {
    database.execute(
        "UPDATE _syncline_outbox SET v0 = ? WHERE sequence > ? AND sequence <= ? AND "
            + OutboxRecordKind.IS_START_SQL,
        Value.ofReal(JulianDay.fromEpochMillis(range.wallMillis)),
        range.afterSequence,
        range.lastSequence);
    database.execute(
        "UPDATE _syncline_clock_event SET sequence = min(?2, "
            + OutboxSql.LAST_SEQUENCE
            + ") WHERE sequence > ?1 AND sequence <= ?2",
        range.afterSequence,
        range.lastSequence);
  }
}
