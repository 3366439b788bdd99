package io.syncline.sync.protocol;

import io.syncline.core.SynclineException;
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
import org.jspecify.annotations.Nullable;

/**
 * The logged batches of one merge. Their bodies move to a temporary file if they are large, or stay
 * in the log. Used by one thread at a time.
 */
final class BatchSelection implements AutoCloseable {
  /** The log itself reads the body of a larger batch on demand. */
  private static final long MAX_COPIED_BATCH_BYTES = 16 << 20;

  private static final long MAX_HEAP_BYTES = 12 << 20;
  private static final int MAX_BATCH_COUNT = 250_000;
  private static final long MAX_BYTES = 128 << 20;

  /** A smaller body can share its record of the log with many others, so it is always copied. */
  private static final int MIN_LOGGED_BODY_BYTES = 64 << 10;

  /** The copied part of a body that stays in the log. It usually includes the author's cut. */
  private static final int PREFIX_BYTES = 4 << 10;

  private final SpillBuffer buffer;
  private final boolean leavesBodiesInLog;
  private final RecordArena bodies;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<Long, Long> startOffsets = new HashMap<>();
  private final VersionVector endOffsets = new VersionVector();
  private long editCount;
  private long byteCount;
  private long copiedByteCount;
  private @Nullable LogReader reader;

  /** The body that was last read from the log, and its batch's interval. */
  private Map.@Nullable Entry<Interval, ByteSource> loadedBody;

  /** With {@code leavesBodiesInLog}, only small batches count for the limit of bytes. */
  BatchSelection(Path spillDirectory, boolean leavesBodiesInLog) {
    this.leavesBodiesInLog = leavesBodiesInLog;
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
    this.reader = reader;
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
    boolean staysInLog =
        leavesBodiesInLog && size >= MIN_LOGGED_BODY_BYTES && byteCount + size > MAX_HEAP_BYTES;
    boolean isFull =
        batches.size() == MAX_BATCH_COUNT
            || (!staysInLog
                && (copiedByteCount + size > MAX_BYTES || size > MAX_COPIED_BATCH_BYTES));
    if (isFull && !batches.isEmpty()) {
      return false;
    }
    Batch batch = Batch.decode(logged.encoded());
    if (editCount + batch.header().editCount() > maxEditCount && !batches.isEmpty()) {
      return false;
    }
    ByteSource body = batch.body();
    if (staysInLog) {
      body = referToLog(body, getInterval(logged));
    } else {
      body = size > MAX_COPIED_BATCH_BYTES ? body : copyBytes(body.readAll());
      copiedByteCount += size;
    }
    batches.add(new Batch(batch.header(), batch.hash(), body));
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

  private ByteSource copyBytes(byte[] bytes) {
    bodies.startRecord().writeBytes(bytes);
    return new CopiedBody(bodies, bodies.getRecordCount() - 1, bytes.length);
  }

  private ByteSource referToLog(ByteSource body, Interval interval) {
    long size = body.getSize();
    ByteSource prefix = copyBytes(body.read(0, (int) Math.min(PREFIX_BYTES, size)));
    return ByteSource.of(
        size,
        (offset, length) ->
            (offset + length <= prefix.getSize() ? prefix : loadBody(interval, size))
                .read(offset, length));
  }

  private ByteSource loadBody(Interval interval, long size) {
    if (loadedBody == null || !loadedBody.getKey().equals(interval)) {
      LoggedBatch logged =
          Objects.requireNonNull(reader).openBatchCursor(List.of(interval)).readNextBatch();
      if (logged == null || logged.endOffset() != interval.endOffset()) {
        throw new SynclineException("log.db was truncated during a merge; retry");
      }
      loadedBody = Map.entry(interval, logged.encoded().skip(logged.encoded().getSize() - size));
    }
    return loadedBody.getValue();
  }

  @Override
  public void close() {
    buffer.close();
  }
}
