package io.syncline.storage.log;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the whole batches in some intervals. Each stream is read in order, and the streams are
 * interleaved by arrival, which keeps most batches after their predecessors. Fragments of a batch
 * that starts before its interval or ends after it are skipped.
 */
public final class BatchCursor {
  private static final int READ_BYTES = 256 << 10;

  /**
   * For the incomplete batches of all streams together. Further fragments are read again when
   * needed.
   */
  private static final long MAX_BUFFERED_BYTES = 16 << 20;

  private final LogReader reader;
  private final Queue<StreamPosition> streams =
      new PriorityQueue<>(
          Comparator.<StreamPosition>comparingLong(stream -> stream.arrivalIndex)
              .thenComparingLong(stream -> stream.remaining.streamId()));
  private final Deque<LoggedBatch> readyBatches = new ArrayDeque<>();
  private long bufferedByteCount;

  BatchCursor(LogReader reader, List<Interval> intervals) {
    this.reader = reader;
    intervals.forEach(interval -> enqueueStream(new StreamPosition(interval)));
  }

  /**
   * Returns the next batch, or null after the last one.
   *
   * @throws CorruptRangeException if a record is damaged
   */
  public @Nullable LoggedBatch readNextBatch() {
    while (readyBatches.isEmpty() && !streams.isEmpty()) {
      StreamPosition stream = streams.remove();
      reader
          .readRange(stream.remaining, READ_BYTES)
          .ifPresent(range -> consumeRange(stream, range));
    }
    return readyBatches.poll();
  }

  /** Returns no further batch of one stream. */
  public void skipStream(long streamId) {
    streams.removeIf(stream -> stream.remaining.streamId() == streamId);
    readyBatches.removeIf(batch -> batch.streamId() == streamId);
  }

  private void enqueueStream(StreamPosition stream) {
    if (!stream.remaining.isEmpty()) {
      stream.arrivalIndex = reader.getArrivalIndex(stream.remaining);
      streams.add(stream);
    }
  }

  private void consumeRange(StreamPosition stream, Range range) {
    long streamId = range.streamId();
    long endOffset = Math.min(range.getEndOffset(), stream.remaining.endOffset());
    for (long offset = range.startOffset(); offset < endOffset; offset++) {
      Entry entry = range.entries().get((int) (offset - range.startOffset()));
      if (entry.isWholeBatch()) {
        readyBatches.add(new LoggedBatch(streamId, offset + 1, ByteSource.of(entry.getData())));
        releasePartialBatch(stream);
      } else {
        consumeFragment(stream, offset, entry);
      }
    }
    stream.remaining = stream.remaining.skipTo(endOffset);
    enqueueStream(stream);
  }

  private void consumeFragment(StreamPosition stream, long offset, Entry entry) {
    long streamId = stream.remaining.streamId();
    if (entry.isFirst()) {
      releasePartialBatch(stream);
      stream.partialBatch = new PartialBatch(streamId, offset);
    }
    PartialBatch batch = stream.partialBatch;
    if (batch != null) {
      batch.addFragment(entry.getData());
      if (entry.isLast()) {
        releasePartialBatch(stream);
        ByteSource encoded = new FragmentedBytes(batch.endPositions, batch::loadFragment);
        readyBatches.add(new LoggedBatch(streamId, offset + 1, encoded));
      }
    }
  }

  private void releasePartialBatch(StreamPosition stream) {
    if (stream.partialBatch != null) {
      stream.partialBatch.bufferedFragments.forEach(data -> bufferedByteCount -= data.length);
      stream.partialBatch = null;
    }
  }

  private static final class StreamPosition {
    Interval remaining;
    long arrivalIndex;
    @Nullable PartialBatch partialBatch;

    StreamPosition(Interval remaining) {
      this.remaining = remaining;
    }
  }

  private final class PartialBatch {
    final long streamId;
    final long startOffset;
    final List<Long> endPositions = new ArrayList<>();
    final List<byte[]> bufferedFragments = new ArrayList<>();
    long byteCount;

    PartialBatch(long streamId, long startOffset) {
      this.streamId = streamId;
      this.startOffset = startOffset;
    }

    void addFragment(byte[] data) {
      byteCount += data.length;
      endPositions.add(byteCount);
      if (bufferedFragments.size() == endPositions.size() - 1
          && bufferedByteCount + data.length <= MAX_BUFFERED_BYTES) {
        bufferedByteCount += data.length;
        bufferedFragments.add(data);
      }
    }

    byte[] loadFragment(int index) {
      if (index < bufferedFragments.size()) {
        return bufferedFragments.get(index);
      }
      long offset = startOffset + index;
      return reader
          .readRange(new Interval(streamId, offset, offset + 1), 0)
          .map(range -> range.entries().get(0).getData())
          .orElseThrow(() -> new SynclineException("log.db was truncated during a read; retry"));
    }
  }
}
