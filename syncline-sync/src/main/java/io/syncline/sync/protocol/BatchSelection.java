package io.syncline.sync.protocol;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.ByteSource;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogReader;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.RecordArena;
import io.syncline.storage.row.SpillBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The logged batches of one merge. Their bodies move to a temporary file if they are large. Used by
 * one thread at a time.
 */
final class BatchSelection implements AutoCloseable {
  /** The log itself reads the body of a larger batch on demand. */
  private static final long MAX_COPIED_BATCH_BYTES = 16 << 20;

  private static final long MAX_HEAP_BYTES = 12 << 20;
  private static final int MAX_BATCH_COUNT = 250_000;
  private static final long MAX_BYTES = 128 << 20;

  private final SpillBuffer buffer;
  private final RecordArena bodies;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<Long, Long> startOffsets = new HashMap<>();
  private final VersionVector endOffsets = new VersionVector();
  private long editCount;
  private long byteCount;

  BatchSelection(Path spillDirectory) {
    buffer = new SpillBuffer(spillDirectory, MAX_HEAP_BYTES);
    bodies = new RecordArena(buffer);
  }

  private record CopiedBody(RecordArena bodies, int recordIndex, int size) implements ByteSource {
    @Override
    public long getSize() {
      return size;
    }

    @Override
    public byte[] read(long offset, int length) {
      Objects.checkFromIndexSize(offset, length, size);
      return bodies.openRange(recordIndex, (int) offset, length).readBytes(length);
    }
  }

  /** Returns a cursor over the batches in {@code intervals}. Any earlier cursor has ended. */
  BatchCursor openCursor(LogReader reader, List<Interval> intervals) {
    intervals.forEach(interval -> startOffsets.put(interval.streamId(), interval.startOffset()));
    return reader.openBatchCursor(intervals);
  }

  List<Batch> getBatches() {
    return batches;
  }

  /** Returns, per stream, the offset after the last selected batch. */
  VersionVector getEndOffsets() {
    return endOffsets;
  }

  long getByteCount() {
    return byteCount;
  }

  /**
   * Takes the next batch of the cursor. Returns false, without adding it, if the batch is not the
   * first and exceeds a limit.
   */
  boolean addBatch(LoggedBatch logged, long maxEditCount) {
    long size = logged.encoded().getSize();
    boolean isFull =
        byteCount + size > MAX_BYTES
            || size > MAX_COPIED_BATCH_BYTES
            || batches.size() == MAX_BATCH_COUNT;
    if (isFull && !batches.isEmpty()) {
      return false;
    }
    Batch batch = Batch.decode(logged.encoded());
    if (editCount + batch.header().editCount() > maxEditCount && !batches.isEmpty()) {
      return false;
    }
    batches.add(size > MAX_COPIED_BATCH_BYTES ? batch : copyBody(batch));
    startOffsets.put(logged.streamId(), logged.endOffset());
    endOffsets.setHead(
        new StreamHead(batch.header().getPartitionId(), logged.streamId(), logged.endOffset()));
    editCount += batch.header().editCount();
    byteCount += size;
    return true;
  }

  /** Returns the offsets from the stream's last selected batch to the end of {@code logged}. */
  Interval getInterval(LoggedBatch logged) {
    return new Interval(
        logged.streamId(), startOffsets.getOrDefault(logged.streamId(), 0L), logged.endOffset());
  }

  private Batch copyBody(Batch batch) {
    byte[] body = batch.body().readAll();
    bodies.startRecord().writeBytes(body);
    return new Batch(
        batch.header(),
        batch.hash(),
        new CopiedBody(bodies, bodies.getRecordCount() - 1, body.length));
  }

  @Override
  public void close() {
    buffer.close();
  }
}
