package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockCorrection;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxSql;
import java.util.List;
import java.util.OptionalLong;

/** The most recent restampings, kept for status reports and as {@link RestampedRanges}. */
final class RestampLog {
  private static final int MAX_ENTRY_COUNT = 100;

  private final Database database;
  private final RestampedRanges ranges;

  RestampLog(Database database, RestampedRanges ranges) {
    this.database = database;
    this.ranges = ranges;
  }

  static void createTable(Database database) {
    createVersion3Table(database);
    new RestampingUpgrade().upgradeDatabase(database);
    new SynchronizationUpgrade().upgradeDatabase(database);
  }

  static void createVersion3Table(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_restamping(
          id INTEGER PRIMARY KEY, seal_millis INTEGER NOT NULL, edit_count INTEGER NOT NULL,
          error_millis INTEGER)""");
  }

  /** Logs the corrected edits up to {@code sealedSequence}, which are still in the outbox. */
  void recordSeal(List<ClockCorrection> corrections, long sealedSequence, long sealMillis) {
    long editCount = 0;
    long maxErrorMillis = 0;
    long afterSequence = 0;
    boolean isMeasured = true;
    for (ClockCorrection correction : corrections) {
      long lastSequence = Math.min(sealedSequence, correction.lastSequence());
      long errorMillis = correction.errorMillis();
      long rangeEditCount =
          errorMillis == 0
              ? 0
              : database.queryLong(OutboxSql.COUNT_EDITS_IN_RANGE, afterSequence, lastSequence);
      if (rangeEditCount > 0) {
        editCount += rangeEditCount;
        isMeasured &= correction.isMeasured();
        maxErrorMillis =
            Math.abs(errorMillis) > Math.abs(maxErrorMillis) ? errorMillis : maxErrorMillis;
        ranges.recordSeal(afterSequence, lastSequence, errorMillis, corrections.size());
      }
      afterSequence = lastSequence;
    }
    if (editCount > 0) {
      addEntry(new Restamping(sealMillis, editCount, OptionalLong.of(maxErrorMillis), isMeasured));
    }
  }

  void addEntry(Restamping entry) {
    database.execute(
        "INSERT INTO _syncline_restamping VALUES(NULL, ?, ?, ?, ?)",
        entry.sealMillis(),
        entry.editCount(),
        entry.errorMillis().orElseThrow(),
        entry.isMeasured() ? 1 : 0);
    database.execute(
        "DELETE FROM _syncline_restamping WHERE id <= last_insert_rowid() - ?", MAX_ENTRY_COUNT);
  }

  List<Restamping> listEntries() {
    return database.queryList(
        "SELECT seal_millis, edit_count, error_millis, is_measured FROM _syncline_restamping ORDER BY id DESC",
        row ->
            new Restamping(
                row.getLong(0),
                row.getLong(1),
                row.isNull(2) ? OptionalLong.empty() : OptionalLong.of(row.getLong(2)),
                row.getLong(3) != 0));
  }

  void clear() {
    database.execute("DELETE FROM _syncline_restamping");
    ranges.clear();
  }
}
