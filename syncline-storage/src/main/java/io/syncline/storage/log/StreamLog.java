package io.syncline.storage.log;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Envelope;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection to {@code log.db}. Every write is fsynced when its transaction commits. The file
 * is the only state, so several connections and processes can use it at once. Not thread-safe.
 */
public final class StreamLog implements AutoCloseable {
  /** More than a usual backlog, so that no checkpoint delays its merge. */
  private static final int CHECKPOINT_PAGE_COUNT = 4_000;

  private final Database database;
  private final Clock clock;
  private final Set<Long> changedStreamIds = new TreeSet<>();
  private final LogVectors vectors;

  private long lastDataVersion = -1;
  private boolean hasNewStream;
  private boolean isCheckpointDeferred;

  private StreamLog(Database database, Clock clock) {
    this.database = database;
    this.clock = clock;
    vectors = new LogVectors(database);
  }

  /** Opens {@code file}, creating it if it is missing. */
  public static StreamLog open(Path file, Clock clock) {
    Database database = Database.create(file, clock);
    try {
      database.executeScript("PRAGMA wal_autocheckpoint = " + CHECKPOINT_PAGE_COUNT);
      LogSchema.prepareTables(database);
      return new StreamLog(database, clock);
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Runs {@code work} in one transaction, so that its writes share one fsync. */
  public <T> T callInTransaction(Supplier<T> work) {
    return database.callInTransaction(work);
  }

  public LogReader getReader() {
    return new LogReader(database);
  }

  public LogTruncator getTruncator() {
    return new LogTruncator(database, clock);
  }

  public LogPacker getPacker() {
    return new LogPacker(database);
  }

  public UploadStore getUploads() {
    return new UploadStore(database, clock);
  }

  public SiteRecordStore getSiteRecords() {
    return new SiteRecordStore(database, clock);
  }

  /** Returns the offset up to which this site has, or has had, each stream. */
  public VersionVector getHeads() {
    return vectors.readHeads();
  }

  /**
   * The heads that may have changed.
   *
   * @param allHeads null unless another connection has written
   */
  public record HeadChanges(@Nullable VersionVector allHeads, List<StreamHead> ownChanges) {}

  /**
   * Returns the changes since the last call. Call it after a commit; it also stores due
   * checkpoints.
   */
  public HeadChanges readChangedHeads() {
    long dataVersion = database.queryLong("PRAGMA data_version");
    // A download of many streams ends before the checkpoints are rewritten.
    if (!hasNewStream && (isCheckpointDeferred || dataVersion != lastDataVersion)) {
      vectors.storeCheckpointsIfDue();
    }
    isCheckpointDeferred = hasNewStream;
    hasNewStream = false;

    List<StreamHead> ownChanges = new ArrayList<>();
    for (long streamId : changedStreamIds) {
      database.forEachRow(
          "SELECT partition_id, head_offset FROM stream WHERE stream_id = ?",
          row -> ownChanges.add(new StreamHead(row.getInt(0), streamId, row.getLong(1))),
          streamId);
    }
    HeadChanges changes =
        new HeadChanges(dataVersion != lastDataVersion ? getHeads() : null, ownChanges);
    changedStreamIds.clear();
    lastDataVersion = dataVersion;
    return changes;
  }

  /** Returns the heads without the trailing fragments of incomplete batches. */
  public VersionVector getBatchHeads() {
    return vectors.readBatchHeads();
  }

  /** Returns the oldest offset of each stream that can still be read. */
  public VersionVector getLogStartOffsets() {
    return vectors.readStartOffsets();
  }

  public long getHeadOffset(long streamId) {
    return database.queryLong("SELECT head_offset FROM stream WHERE stream_id = ?", streamId);
  }

  public long getLogStartOffset(long streamId) {
    return database.queryLong("SELECT floor_offset FROM stream WHERE stream_id = ?", streamId);
  }

  /** Returns whether every entry of {@code interval} can be read. */
  public boolean containsInterval(Interval interval) {
    return getLogStartOffset(interval.streamId()) <= interval.startOffset()
        && getHeadOffset(interval.streamId()) >= interval.endOffset();
  }

  /** Passes each retained batch within {@code endOffsets}, a released one without its envelope. */
  public void forEachBatch(VersionVector endOffsets, Consumer<Batch> consumer) {
    forEachLoggedBatch(endOffsets, (batch, position) -> consumer.accept(batch));
  }

  /** Like {@link #forEachBatch}, and also passes each batch's position. */
  public void forEachLoggedBatch(
      VersionVector endOffsets, BiConsumer<Batch, LoggedBatch> consumer) {
    BatchCursor cursor = getReader().openBatchCursor(getLogStartOffsets().listMissing(endOffsets));
    for (LoggedBatch batch = cursor.readNextBatch();
        batch != null;
        batch = cursor.readNextBatch()) {
      consumer.accept(Envelope.unwrapRelease(Batch.decode(batch.encoded())), batch);
    }
  }

  /** Returns the approximate size of the ranges that can be read. */
  public long countRetainedBytes() {
    return vectors.countRetainedBytes();
  }

  /**
   * Appends the part of {@code range} that is new. The caller has verified the signature.
   *
   * @return the number of new entries
   * @throws RangeConflictException if the range starts after the head or forks the hash chain
   */
  public int appendRange(Range range) {
    return database.callInTransaction(
        () -> {
          Head head = readHead(range.streamId());
          if (range.getEndOffset() <= head.offset()) {
            return 0;
          }
          Range suffix = selectContinuation(range, head);
          hasNewStream |= head.offset() == 0;
          insertRange(suffix, head.byteCount());
          linkLaterRecords(range.streamId());
          return suffix.entries().size();
        });
  }

  /**
   * Moves a stream's floor and head to {@code head}, for a site whose {@code data.db} has the
   * entries before it. Records after it are kept, and count again once they adjoin.
   */
  public void restartStream(StreamHead head) {
    hasNewStream = true;
    database.runInTransaction(
        () -> {
          database.execute(
              """
              INSERT INTO stream(stream_id, floor_offset, head_offset, batch_end_offset, partition_id)
              VALUES(?1, ?2, ?2, ?2, ?3) ON CONFLICT DO UPDATE
              SET floor_offset = ?2, head_offset = ?2, batch_end_offset = ?2, head_hash = NULL""",
              head.streamId(),
              head.offset(),
              head.partitionId());
          linkLaterRecords(head.streamId());
        });
  }

  /** Like {@link #restartStream(StreamHead)}, for a stream of this log or of partition 0. */
  public void restartStream(long streamId, long offset) {
    restartStream(new StreamHead(0, streamId, offset));
  }

  /**
   * Moves a damaged record to the table {@code damaged_range} and the stream's head to before it,
   * so that it is fetched again. The later records are kept, and count again once the gap is
   * filled.
   */
  public void isolateDamage(CorruptRangeException damage) {
    long streamId = damage.getStreamId();
    long offset = damage.getOffset();
    changedStreamIds.add(streamId);
    database.runInTransaction(
        () -> {
          if (getReader().isReadable(streamId, offset)) {
            return; // Another connection has repaired it.
          }
          String damaged =
              " FROM stream_range WHERE stream_id = ?1 AND end_offset > ?2 AND start_offset <= ?2";
          database.execute(
              "INSERT INTO damaged_range SELECT stream_id, start_offset, end_offset, record"
                  + damaged,
              streamId,
              offset);
          database.execute("DELETE" + damaged, streamId, offset);
          long intactOffset =
              database.queryLong(
                  "SELECT max(end_offset) FROM stream_range WHERE stream_id = ? AND end_offset <= ?",
                  streamId,
                  offset);
          database.execute(
              """
              UPDATE stream SET head_offset = max(floor_offset, ?2), head_hash = NULL,
                batch_end_offset = max(floor_offset, ?2)
              WHERE stream_id = ?1 AND head_offset > ?2""",
              streamId,
              intactOffset);
        });
  }

  /**
   * Moves a stream's head to at least {@code target}, for a site whose {@code data.db} has the
   * entries before it. The floor rises only as far as records are missing.
   */
  public void skipStream(StreamHead target) {
    long streamId = target.streamId();
    database.runInTransaction(
        () -> {
          long headOffset = getHeadOffset(streamId);
          long logStartOffset = target.offset();
          while (logStartOffset > headOffset) {
            long startOffset = getReader().findRecordStart(streamId, logStartOffset - 1);
            if (startOffset >= logStartOffset) {
              restartStream(target.withOffset(logStartOffset));
              return;
            }
            logStartOffset = startOffset;
          }
        });
  }

  /**
   * Empties every stream that has a damaged range or one that {@code isTrusted} rejects, and
   * deletes the records outside each stream's floor and head, which it does not see.
   */
  public void retainStreams(Predicate<Range> isTrusted) {
    database.runInTransaction(
        () -> {
          database.execute(
              """
              DELETE FROM stream_range WHERE NOT EXISTS (SELECT 1 FROM stream
                WHERE stream.stream_id = stream_range.stream_id
                  AND end_offset > floor_offset AND end_offset <= head_offset)""");
          for (Interval retained : getLogStartOffsets().listMissing(getHeads())) {
            if (!getReader().matchesAllRanges(retained, isTrusted)) {
              database.execute("DELETE FROM stream_range WHERE stream_id = ?", retained.streamId());
              restartStream(retained.streamId(), 0);
            }
          }
        });
  }

  /** Deletes the streams outside {@code subscription}, with their records. */
  public void retainPartitions(Subscription subscription) {
    if (subscription.isAll()) {
      return;
    }
    for (int partitionId : getHeads().getPartitions().keySet()) {
      if (!subscription.contains(partitionId)) {
        database.runInTransaction(
            () ->
                database.executeScript(
                    Text.format(
                        """
            DELETE FROM stream_range WHERE stream_id IN (SELECT stream_id FROM stream WHERE partition_id = %1$d);
            DELETE FROM stream WHERE partition_id = %1$d;
            DELETE FROM partition_checkpoint WHERE partition_id = %1$d""",
                        partitionId)));
        lastDataVersion = -1; // The next readChangedHeads returns all heads.
      }
    }
  }

  /** Stores a range that need not adjoin the head. It counts once it does. */
  void addDetachedRange(Range range) {
    long streamId = range.streamId();
    if (range.getEndOffset() > getHeadOffset(streamId)) {
      long startByte =
          database.queryLong(
              "SELECT end_byte FROM stream_range WHERE stream_id = ? ORDER BY end_offset DESC LIMIT 1",
              streamId);
      insertRecord(range, startByte);
      database.execute(
          "INSERT OR IGNORE INTO stream(stream_id, head_offset, batch_end_offset, partition_id) VALUES(?, 0, 0, ?)",
          streamId,
          range.partitionId());
      hasNewStream = true;
      linkLaterRecords(streamId);
    }
  }

  /** Returns when this depot's clock last agreed with its peers, or 0. */
  public long getClockAgreementMillis() {
    return database.queryLong("SELECT epoch_millis FROM clock_agreement");
  }

  /**
   * Returns the chain hash of {@code streamId}, if it is known and the stream ends at {@code
   * offset}.
   */
  public Optional<Hash> findHeadHash(long streamId, long offset) {
    Head head = readHead(streamId);
    return Optional.ofNullable(head.offset() == offset ? head.hash() : null);
  }

  /** Returns the wall time of the last refused device's clock, with this depot's uptime. */
  public Optional<ClockSample> findRefusedClock() {
    return database.queryFirst(
        "SELECT wall_millis, origin_id, uptime_millis FROM refused_clock",
        row -> new ClockSample(row.getLong(0), new Uptime(row.getLong(1), row.getLong(2))));
  }

  public void recordRefusedClock(ClockSample sample) {
    database.execute(
        "REPLACE INTO refused_clock VALUES(1, ?, ?, ?)",
        sample.wallMillis(),
        sample.uptime().originId(),
        sample.uptime().millis());
  }

  public List<RefusedDevice> listRefusedDevices() {
    return database.queryList(
        "SELECT site_id, wall_millis, offset_millis FROM refused_device",
        row -> new RefusedDevice(row.getInt(0), row.getLong(1), row.getLong(2)));
  }

  public void recordRefusedDevice(RefusedDevice device) {
    database.execute(
        "REPLACE INTO refused_device VALUES(?, ?, ?)",
        device.siteId(),
        device.wallMillis(),
        device.offsetMillis());
  }

  public void clearRefusedDevices() {
    database.execute("DELETE FROM refused_device");
  }

  public void recordClockAgreement(long epochMillis) {
    database.execute("INSERT OR REPLACE INTO clock_agreement VALUES(1, ?)", epochMillis);
  }

  @Override
  public void close() {
    database.close();
  }

  private static Range selectContinuation(Range range, Head head) {
    if (range.startOffset() > head.offset()) {
      throw RangeConflictException.forGap(range, head.offset());
    }
    Range suffix = range.skipTo(head.offset());
    if (head.hash() != null && !head.hash().equals(suffix.previousHash())) {
      throw RangeConflictException.forFork(range);
    }
    return suffix;
  }

  /**
   * Records may overlap, since a signed record cannot be cut at its end. None lies within a record
   * that starts earlier, so the first record that ends after an offset contains it.
   */
  private void insertRecord(Range range, long startByte) {
    long streamId = range.streamId();
    if (getReader().findRecordStart(streamId, range.getEndOffset() - 1) < range.startOffset()) {
      return;
    }
    database.execute(
        """
        DELETE FROM stream_range
        WHERE stream_id = ?1 AND end_offset > ?2 AND end_offset <= ?3 AND start_offset >= ?2""",
        streamId,
        range.startOffset(),
        range.getEndOffset());
    database.execute(
        "INSERT INTO stream_range VALUES(NULL, ?, ?, ?, ?, ?, ?, ?)",
        streamId,
        range.startOffset(),
        range.getEndOffset(),
        startByte,
        startByte + range.countBytes(),
        clock.getEpochMillis(),
        RangeRecord.encodeRange(range));
  }

  private void insertRange(Range range, long startByte) {
    insertRecord(range, startByte);
    database.execute(
        """
        INSERT INTO stream VALUES(?1, 0, ?2, ?3, ?4, ?5, ?6, NULL) ON CONFLICT DO UPDATE SET head_offset = ?2,
          batch_end_offset = max(batch_end_offset, ?3), head_hash = ?4, head_byte = ?5""",
        range.streamId(),
        range.getEndOffset(),
        range.findLastBatchEnd(),
        range.endHash(),
        startByte + range.countBytes(),
        range.partitionId());
  }

  /** Moves the head over the adjoining records that a repair has left beyond it. */
  private void linkLaterRecords(long streamId) {
    changedStreamIds.add(streamId);
    long changedCount;
    do {
      changedCount =
          database.execute(
              """
              UPDATE stream SET head_offset = next.end_offset, batch_end_offset = next.end_offset,
                head_hash = NULL, head_byte = next.end_byte
              FROM (SELECT start_offset, end_offset, end_byte FROM stream_range WHERE stream_id = ?1
                AND end_offset > (SELECT head_offset FROM stream WHERE stream_id = ?1)
                ORDER BY end_offset LIMIT 1) AS next
              WHERE stream_id = ?1 AND next.start_offset <= head_offset""",
              streamId);
    } while (changedCount > 0);
  }

  private Head readHead(long streamId) {
    return database
        .queryFirst(
            "SELECT head_offset, head_hash, head_byte FROM stream WHERE stream_id = ?",
            row -> new Head(row.getLong(0), row.isNull(1) ? null : row.getHash(1), row.getLong(2)),
            streamId)
        .orElse(new Head(0, Hash.ZERO, 0));
  }

  /** The end of a stream. The hash is unknown after a snapshot or a repair. */
  private record Head(long offset, @Nullable Hash hash, long byteCount) {}
}
