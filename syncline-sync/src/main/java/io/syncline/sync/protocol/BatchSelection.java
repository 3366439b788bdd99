package io.syncline.sync.protocol;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.ByteSource;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogReader;
import io.syncline.storage.log.LoggedBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The logged batches of one merge transaction. The first ones stay on the heap, and later large
 * ones are read from the log again when the merge needs them. Used by one thread at a time.
 */
final class BatchSelection {
  private static final int MAX_BATCH_COUNT = 150_000;
  private static final long MAX_RETAINED_BYTES = 64 << 20;
  private static final long RELOAD_THRESHOLD_BYTES = 16 << 20;

  /** A smaller batch shares its log record with others, so reading it alone costs too much. */
  private static final long MIN_RELOADED_BATCH_BYTES = 32 << 10;

  /** Large values make a transaction slower than its edit count predicts. */
  private static final long MAX_BYTES_PER_EDIT = 24;

  private final List<Batch> batches = new ArrayList<>();
  private final Map<Long, Long> startOffsets = new HashMap<>();
  private final Map<Long, Long> endOffsets = new TreeMap<>();
  private long editCount;
  private long byteCount;
  private long retainedByteCount;
  private @Nullable LoggedBatch reloadedBatch;

  /** Returns a cursor over the batches in {@code intervals} that follow the selected ones. */
  BatchCursor openCursor(LogReader reader, List<Interval> intervals) {
    List<Interval> remaining = new ArrayList<>();
    for (Interval interval : intervals) {
      remaining.add(
          interval.skipTo(endOffsets.getOrDefault(interval.streamId(), interval.startOffset())));
    }
    remaining.forEach(interval -> startOffsets.put(interval.streamId(), interval.startOffset()));
    return reader.openBatchCursor(remaining);
  }

  long getEditCount() {
    return editCount;
  }

  /** Returns whether {@link #addBatch} would keep all of {@code logged} on the heap. */
  boolean canRetain(LoggedBatch logged) {
    long size = logged.encoded().getSize();
    return size < MIN_RELOADED_BATCH_BYTES || retainedByteCount + size <= RELOAD_THRESHOLD_BYTES;
  }

  List<Batch> getBatches() {
    return batches;
  }

  /** Returns, per stream, the offset after the last selected batch. */
  Map<Long, Long> getEndOffsets() {
    return endOffsets;
  }

  long getByteCount() {
    return byteCount;
  }

  /**
   * Takes the next batch of the cursor on {@code reader}. Returns false, without adding it, if the
   * batch is not the first and exceeds a limit.
   */
  boolean addBatch(LoggedBatch logged, LogReader reader, long maxEditCount) {
    long size = logged.encoded().getSize();
    boolean isFull =
        (byteCount + size > MAX_RETAINED_BYTES
                && (byteCount + size) / MAX_BYTES_PER_EDIT > maxEditCount)
            || retainedByteCount >= MAX_RETAINED_BYTES
            || batches.size() == MAX_BATCH_COUNT;
    if (isFull && !batches.isEmpty()) {
      return false;
    }
    Batch batch = Batch.decode(logged.encoded());
    if (editCount + batch.header().editCount() > maxEditCount && !batches.isEmpty()) {
      return false;
    }
    if (!canRetain(logged)) {
      batch = releaseBody(batch, logged, reader);
    } else {
      retainedByteCount += size;
    }
    batches.add(batch);
    startOffsets.put(logged.streamId(), logged.endOffset());
    endOffsets.put(logged.streamId(), logged.endOffset());
    editCount += batch.header().editCount();
    byteCount += size;
    return true;
  }

  /** Returns the offsets from the stream's last selected batch to the end of {@code logged}. */
  Interval getInterval(LoggedBatch logged) {
    return new Interval(
        logged.streamId(), startOffsets.getOrDefault(logged.streamId(), 0L), logged.endOffset());
  }

  private Batch releaseBody(Batch batch, LoggedBatch logged, LogReader reader) {
    Interval interval = getInterval(logged);
    long size = logged.encoded().getSize();
    ByteSource encoded =
        ByteSource.of(size, (offset, length) -> reloadBatch(interval, reader).read(offset, length));
    return new Batch(batch.header(), batch.hash(), encoded.skip(size - batch.body().getSize()));
  }

  /** Returns the only whole batch in {@code interval}. */
  private ByteSource reloadBatch(Interval interval, LogReader reader) {
    LoggedBatch batch = reloadedBatch;
    if (batch == null
        || batch.streamId() != interval.streamId()
        || batch.endOffset() != interval.endOffset()) {
      batch = reader.openBatchCursor(List.of(interval)).readNextBatch();
      if (batch == null || batch.endOffset() != interval.endOffset()) {
        throw new SynclineException("log.db lost " + interval + " during a merge; retry");
      }
      reloadedBatch = batch;
    }
    return batch.encoded();
  }
}
