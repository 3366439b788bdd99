package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.CorrectionList;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import java.util.List;

/**
 * The corrections with which this site, or a copy of it, has sealed edits. A restored backup holds
 * such edits without the evidence against their wall times. Depots keep the ranges and return them,
 * so that the copy seals each edit with the same timestamp again.
 */
public final class RestampedRanges {
  /**
   * A restored outbox reuses the sequences after its backup. Each part is identified by itself, so
   * at most the rest of one part can be confused with new edits.
   */
  private static final int MAX_PART_COUNT = 32;

  private final Database database;

  RestampedRanges(Database database) {
    this.database = database;
  }

  static void createTable(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_restamped_range(id INTEGER PRIMARY KEY,
          first_sequence INTEGER NOT NULL, last_sequence INTEGER NOT NULL,
          first_wall_millis INTEGER NOT NULL, last_wall_millis INTEGER NOT NULL,
          error_millis INTEGER NOT NULL)""");
  }

  /** Returns the retained ranges, oldest first. */
  public List<RestampedRange> listRanges() {
    return database.queryList(
        """
        SELECT first_sequence, last_sequence, first_wall_millis, last_wall_millis, error_millis
        FROM _syncline_restamped_range ORDER BY id""",
        RestampedRanges::readRange);
  }

  /** Stores those of {@code ranges} that are new. Call it inside a transaction. */
  public void addRanges(List<RestampedRange> ranges) {
    for (RestampedRange range : ranges) {
      database.execute(
          """
          INSERT INTO _syncline_restamped_range SELECT NULL, ?1, ?2, ?3, ?4, ?5 WHERE NOT EXISTS (
            SELECT 1 FROM _syncline_restamped_range
            WHERE first_sequence = ?1 AND first_wall_millis = ?3)""",
          range.firstSequence(),
          range.lastSequence(),
          range.firstWallMillis(),
          range.lastWallMillis(),
          range.errorMillis());
    }
    database.execute(
        """
        DELETE FROM _syncline_restamped_range
        WHERE id <= (SELECT max(id) FROM _syncline_restamped_range) - ?""",
        RestampedRange.MAX_RETAINED_COUNT);
  }

  /** Gives no error to the edits before {@code step} whose {@code inferred} error is that step. */
  void exemptEditsBefore(FleetStep step, List<ClockCorrection> inferred) {
    long afterSequence = 0;
    for (ClockCorrection correction : inferred) {
      if (Math.abs(correction.errorMillis() + step.stepMillis()) <= Clock.MAX_SKEW_MILLIS) {
        addRanges(
            database.queryList(
                Text.format(
                    """
                    SELECT sequence, ?2, wall_millis, ?3, 0 FROM (SELECT sequence, %s AS wall_millis FROM %s
                      WHERE sequence > ?1 AND sequence <= ?2 AND %s ORDER BY sequence LIMIT 1)
                    WHERE wall_millis <= ?3""",
                    OutboxSql.WALL_MILLIS, OutboxSql.TABLE, OutboxRecordKind.IS_START_SQL),
                RestampedRanges::readRange,
                afterSequence,
                correction.lastSequence(),
                step.endMillis()));
      }
      afterSequence = correction.lastSequence();
    }
  }

  /**
   * Stores the correction of the records after {@code afterSequence}, still in the outbox. The
   * parts of all {@code correctionCount} corrections of a seal must be retained together.
   */
  void recordSeal(long afterSequence, long lastSequence, long errorMillis, int correctionCount) {
    addRanges(
        database.queryList(
            Text.format(
                """
                SELECT first, last, (SELECT %1$s FROM %2$s WHERE sequence = first), max_millis, ?3
                FROM (SELECT min(sequence) AS first, max(sequence) AS last, max(%1$s) AS max_millis
                  FROM %2$s WHERE sequence > ?1 AND sequence <= ?2 AND %3$s
                  GROUP BY (sequence - ?1 - 1) * ?4 / (?2 - ?1)) ORDER BY first""",
                OutboxSql.WALL_MILLIS, OutboxSql.TABLE, OutboxRecordKind.IS_START_SQL),
            RestampedRanges::readRange,
            Math.max(afterSequence, database.queryLong("SELECT " + OutboxSql.FIRST_SEQUENCE) - 1),
            lastSequence,
            errorMillis,
            Math.max(
                1, Math.min(MAX_PART_COUNT, RestampedRange.MAX_RETAINED_COUNT / correctionCount))));
  }

  /** Replaces {@code inferred} for the edits of the outbox that were sealed before. */
  List<ClockCorrection> overrideCorrections(List<ClockCorrection> inferred) {
    CorrectionList corrections = new CorrectionList();
    // A match extends to the first start record that is outside the range.
    database.forEachRow(
        Text.format(
            """
            SELECT first_sequence, error_millis, coalesce((SELECT sequence - 1 FROM %2$s
              WHERE sequence > first_sequence AND %3$s AND (sequence > last_sequence
                OR %1$s NOT BETWEEN first_wall_millis AND last_wall_millis)
              ORDER BY sequence LIMIT 1), %4$s)
            FROM _syncline_restamped_range
            WHERE first_wall_millis = (SELECT %1$s FROM %2$s WHERE sequence = first_sequence AND %3$s)
            ORDER BY first_sequence""",
            OutboxSql.WALL_MILLIS,
            OutboxSql.TABLE,
            OutboxRecordKind.IS_START_SQL,
            OutboxSql.LAST_SEQUENCE),
        row -> {
          corrections.addRanges(inferred, row.getLong(0) - 1);
          corrections.addRange(row.getLong(2), row.getLong(1));
        });
    corrections.addRanges(inferred, Long.MAX_VALUE);
    return corrections.toList();
  }

  void clear() {
    database.execute("DELETE FROM _syncline_restamped_range");
  }

  private static RestampedRange readRange(Statement row) {
    return new RestampedRange(
        row.getLong(0), row.getLong(1), row.getLong(2), row.getLong(3), row.getLong(4));
  }
}
