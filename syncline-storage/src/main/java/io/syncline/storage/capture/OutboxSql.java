package io.syncline.storage.capture;

import static io.syncline.storage.capture.OutboxRecordKind.KIND_SQL;
import static io.syncline.storage.capture.OutboxRecordKind.SLOT_COUNT;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.JulianDay;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The SQL that reads and writes the outbox table. */
public final class OutboxSql {
  public static final String TABLE = "_syncline_outbox";

  /** An expression for the sequence of the newest record. */
  public static final String LAST_SEQUENCE =
      "(SELECT coalesce(max(sequence), 0) FROM " + TABLE + ")";

  /** An expression for the sequence of the oldest record, which every removal changes. */
  public static final String FIRST_SEQUENCE = "(SELECT min(sequence) FROM " + TABLE + ")";

  /** An expression for the last sequence that the stored edit count covers, or 0. */
  public static final String COUNTED_SEQUENCE = selectCheckpointValue("outbox_counted_sequence");

  /** Adds the records after the {@code EditCountCheckpoint} to its count. */
  public static final String COUNT_EDITS =
      createCountQuery(selectCheckpointValue("outbox_edit_count"), COUNTED_SEQUENCE);

  /** Counts the edits after the first parameter, up to the second. */
  public static final String COUNT_EDITS_IN_RANGE = createCountQuery("0", "? AND sequence <= ?");

  /** The wall time of a start record. */
  public static final String WALL_MILLIS = JulianDay.toEpochMillisSql("v0");

  static final String FLAG_SLOT = "v" + (SLOT_COUNT - 1);

  /** In the last slot of a placeholder, the result of {@link ReplaceDetector}. */
  static final String REPLACE_FLAG = "'_syncline_replace'";

  /** In the last slot of a DELETE_START, marks a row that the next write's REPLACE would delete. */
  private static final String CONFLICT_FLAG = "'conflict'";

  public static final String IS_CONFLICT_START = FLAG_SLOT + " = " + CONFLICT_FLAG;

  /** Whether the outbox, in which no edit has ended, has a write that can have taken place. */
  public static final String HAS_UNFINISHED_WRITE =
      Text.format(
          """
          EXISTS(SELECT 1 FROM (SELECT sequence AS position, %2$s AS kind,
              (SELECT %2$s FROM %1$s WHERE sequence = record.sequence + 1) AS next_kind
            FROM %1$s AS record WHERE sequence > (SELECT reconciled_sequence FROM _syncline_outbox_state))
          WHERE CASE kind WHEN %3$d THEN next_kind IS NOT %6$d WHEN %4$d THEN next_kind < %6$d WHEN %5$d THEN 1 END
            AND NOT EXISTS(SELECT 1 FROM %1$s WHERE sequence = position AND %7$s)
            AND NOT EXISTS(SELECT 1 FROM %1$s WHERE sequence = position - 1 AND %7$s))
          OR EXISTS(SELECT 1 FROM %1$s
            WHERE sequence > (SELECT reconciled_sequence FROM _syncline_outbox_state) AND %8$s)""",
          TABLE,
          KIND_SQL,
          OutboxRecordKind.INSERT_START.code,
          OutboxRecordKind.UPDATE_START.code,
          OutboxRecordKind.DELETE_START.code,
          OutboxRecordKind.PRIOR_ROW.code,
          IS_CONFLICT_START,
          FLAG_SLOT + " = " + REPLACE_FLAG);

  private OutboxSql() {}

  /** Returns the statements that append the DELETE_START of a row that REPLACE may delete. */
  static List<String> createConflictStart(int tableId, List<String> key) {
    List<String> values = new ArrayList<>(List.of("julianday()"));
    values.addAll(key);
    while (values.size() < SLOT_COUNT) {
      values.add(values.size() == SLOT_COUNT - 1 ? CONFLICT_FLAG : "NULL");
    }
    return createAppends(OutboxRecordKind.DELETE_START, tableId, values, "");
  }

  /**
   * An update that ends directly after its start changed no column, and is not an edit. The
   * preceding record is found by key lookups, because ANALYZE of an empty outbox turns a range
   * search into a scan.
   */
  private static String createCountQuery(String initialCount, String afterSequence) {
    return Text.format(
        """
        SELECT %6$s + count(*) FROM %1$s AS record
        WHERE sequence > %7$s AND %2$s >= %3$d AND (%2$s <> %4$d OR (
          WITH RECURSIVE earlier(position, kind) AS (
            SELECT record.sequence, NULL UNION ALL
            SELECT position - 1, (SELECT %2$s FROM %1$s WHERE sequence = position - 1 AND operation <> 0)
            FROM earlier WHERE kind IS NULL AND position > %8$s)
          SELECT max(kind) FROM earlier) <> %5$d)""",
        TABLE,
        KIND_SQL,
        OutboxRecordKind.INSERT_END.code,
        OutboxRecordKind.UPDATE_END.code,
        OutboxRecordKind.UPDATE_START.code,
        initialCount,
        afterSequence,
        FIRST_SEQUENCE);
  }

  private static String selectCheckpointValue(String name) {
    return Text.format(
        """
        coalesce((SELECT value FROM _syncline_meta WHERE name = '%s' AND %s =
          (SELECT value FROM _syncline_meta WHERE name = 'outbox_first_sequence')), 0)""",
        name, FIRST_SEQUENCE);
  }

  /** Returns the names of the first {@code count} value columns, which have no affinity. */
  public static String listSlots(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "v" + index)
        .collect(Collectors.joining(","));
  }

  /**
   * Returns the statements that append one record.
   *
   * @param clauses the FROM and WHERE clauses of the values, or an empty string
   */
  public static List<String> createAppends(
      OutboxRecordKind kind, int id, List<String> values, String clauses) {
    List<String> statements = new ArrayList<>();
    for (int start = 0; start == 0 || start < values.size(); start += SLOT_COUNT) {
      List<String> slots = values.subList(start, Math.min(values.size(), start + SLOT_COUNT));
      long operation = start == 0 ? kind.toOperation(id) : OutboxRecordKind.CONTINUATION.code;
      statements.add(createInsert(Long.toString(operation), slots, clauses));
    }
    return statements;
  }

  /** Returns the statement that appends one row. All arguments are SQL. */
  static String createInsert(String operation, List<String> slots, String clauses) {
    String separator = slots.isEmpty() ? "" : ",";
    String row = operation + separator + String.join(",", slots);
    return Text.format(
        "INSERT INTO %s(operation%s%s) %s",
        TABLE,
        separator,
        listSlots(slots.size()),
        clauses.isEmpty() ? "VALUES(" + row + ")" : "SELECT " + row + " " + clauses);
  }
}
