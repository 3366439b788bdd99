package io.syncline.storage.log;

import io.syncline.core.batch.Batch;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries signed ranges inside a snapshot file. A site can hand only ranges back to a depot that
 * has lost them, never rows; so a snapshot includes the ranges that too few depots hold.
 */
public final class SnapshotRanges {
  private static final String TABLE = "_syncline_snapshot_range";
  private static final int RANGE_BYTES = 256 << 10;

  /** The newest ranges are included even if replicated, in case a sole depot is restored. */
  private static final long RECENT_BYTES = 8 << 20;

  private SnapshotRanges() {}

  /**
   * Adds to a finished snapshot the ranges that it reflects and that are recent or not replicated.
   *
   * @param isOmitted each stream starts after its last such batch; null to omit none
   */
  public static void addRanges(
      Path snapshotFile,
      StreamLog log,
      VersionVector replicated,
      @Nullable Predicate<Batch> isOmitted,
      Clock clock) {
    VersionVector start =
        replicated.intersectWith(log.getReader().findRecentStart(RECENT_BYTES, log.getHeads()));
    start.advanceTo(log.getLogStartOffsets());
    try (Database snapshot = Database.open(snapshotFile, clock)) {
      snapshot.executeScript("PRAGMA synchronous = OFF"); // No snapshot is served after a restart.
      VersionVector applied = new AppliedVectorStore(snapshot).readVector();
      if (isOmitted != null) {
        skipOmittedBatches(log, start, applied, isOmitted);
      }
      snapshot.runInTransaction(
          () ->
              start
                  .listMissing(applied)
                  .forEach(interval -> copyInterval(log.getReader(), interval, snapshot)));
      snapshot.executeScript("PRAGMA journal_mode = DELETE");
    }
  }

  public static boolean hasRanges(Database database) {
    return database.queryLong("SELECT count(*) FROM sqlite_schema WHERE name = ?", TABLE) > 0;
  }

  /** Stores the ranges in {@code file}, a snapshot or a replica made from one. Moves no floor. */
  public static void importRanges(Path file, StreamLog log) {
    try (Database source = Database.openReadOnly(file)) {
      source.callInSnapshot(
          () -> {
            if (hasRanges(source)) {
              source.forEachRow(
                  "SELECT record, stream_id, start_offset FROM " + TABLE + " ORDER BY rowid",
                  row ->
                      log.addDetachedRange(
                          RangeRecord.decodeRange(
                              row.getBytes(0), row.getLong(1), row.getLong(2))));
            }
            return true;
          });
    }
  }

  /** Call once the import is durable. */
  public static void deleteRanges(Database database) {
    database.runInTransaction(() -> database.executeScript("DROP TABLE IF EXISTS " + TABLE));
  }

  /**
   * A signature covers the end of a record, so a range can lose its start but not its end. A stream
   * is therefore omitted if its last record goes on after {@code applied} with such a batch.
   */
  private static void skipOmittedBatches(
      StreamLog log, VersionVector start, VersionVector applied, Predicate<Batch> isOmitted) {
    for (Interval interval : start.listMissing(applied)) {
      long streamId = interval.streamId();
      long endOffset =
          log.getReader()
              .readRange(interval.skipTo(interval.endOffset() - 1), 0)
              .map(Range::getEndOffset)
              .orElse(interval.endOffset());
      BatchCursor cursor =
          log.getReader()
              .openBatchCursor(
                  List.of(
                      new Interval(streamId, interval.startOffset(), log.getHeadOffset(streamId))));
      // The cursor skips the fragments of a batch that starts earlier.
      boolean isUnexamined =
          log.getReader()
              .readRange(interval, 0)
              .filter(range -> !range.entries().get(0).isFirst())
              .isPresent();
      long offset = interval.startOffset();
      while (offset < endOffset) {
        LoggedBatch batch = cursor.readNextBatch();
        offset = batch == null ? endOffset : batch.endOffset();
        if (batch == null || isUnexamined || isOmitted.test(Batch.decode(batch.encoded()))) {
          start.setHead(applied.getHead(streamId).withOffset(offset));
        }
        isUnexamined = false;
      }
    }
  }

  private static void copyInterval(LogReader reader, Interval interval, Database snapshot) {
    snapshot.executeScript(
        "CREATE TABLE IF NOT EXISTS " + TABLE + "(stream_id, start_offset, record)");
    Optional<Range> next = reader.readRange(interval, RANGE_BYTES);
    while (next.isPresent()) {
      Range range = next.get();
      snapshot.execute(
          "INSERT INTO " + TABLE + " VALUES(?, ?, ?)",
          range.streamId(),
          range.startOffset(),
          RangeRecord.encodeRange(range));
      next = reader.readRange(interval.skipTo(range.getEndOffset()), RANGE_BYTES);
    }
  }
}
