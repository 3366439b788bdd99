package io.syncline.sync.protocol;

import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogReader;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.DecodedBatches;
import io.syncline.sync.runtime.Futures;
import java.util.List;
import java.util.Map;

/**
 * Reads, hashes and decompresses the batches of a pull as they arrive, while the replica's worker
 * still migrates and seals. The first merge takes the result. Thread-safe.
 */
public final class BatchPrefetch implements AutoCloseable {
  /** A smaller pull gains nothing. */
  private static final long EDITS_PER_READ = 20_000;

  private final LogService log;
  private final VersionVector startOffsets;
  private final BatchSelection selection;
  private final DecodedBatches decoded;
  private boolean isStopped;
  private boolean hasFailed;

  /** Confined to the event loop. */
  private long unreadEditCount;

  /** Starts at the present end of the log. Call it on the event loop. */
  public BatchPrefetch(NodeServices services) {
    log = services.getLog();
    startOffsets = log.getHeads().createCopy();
    selection = new BatchSelection(services.getSite().getDirectory());
    decoded =
        new DecodedBatches(
            services.getEnvironment().createStorageExecutors().compute(),
            services.getSite().getDirectory());
  }

  /** Call it on the event loop, after the log has stored {@code editCount} more edits. */
  void recordEdits(long editCount) {
    unreadEditCount += editCount;
    if (unreadEditCount >= EDITS_PER_READ) {
      unreadEditCount = 0;
      // The merge repeats a failed read, and reports the cause.
      Futures.handleOutcome(log.submitRead(this::readBatches), unused -> {}, failure -> {});
    }
  }

  private synchronized boolean readBatches(StreamLog streamLog) {
    if (isStopped || hasFailed) {
      return false;
    }
    hasFailed = true;
    LogReader reader = streamLog.getReader();
    BatchCursor cursor =
        selection.openCursor(reader, startOffsets.listMissing(streamLog.getBatchHeads()));
    for (LoggedBatch logged = cursor.readNextBatch();
        logged != null;
        logged = cursor.readNextBatch()) {
      if (logged.encoded().getSize() > BatchSelection.MAX_COPIED_BATCH_BYTES
          || !selection.addBatch(logged, Long.MAX_VALUE)) {
        isStopped = true;
        break;
      }
      decoded.addBatch(selection.getBatches().get(selection.getBatches().size() - 1));
    }
    hasFailed = false;
    return true;
  }

  /** Returns whether the {@code unapplied} batches start with those that were read. */
  synchronized boolean stopReading(List<Interval> unapplied, long maxEditCount) {
    isStopped = true;
    Map<Long, Long> endOffsets = selection.getEndOffsets();
    long continuedCount =
        unapplied.stream()
            .filter(
                interval ->
                    interval.startOffset() == startOffsets.getOffset(interval.streamId())
                        && interval.endOffset()
                            >= endOffsets.getOrDefault(interval.streamId(), Long.MAX_VALUE))
            .count();
    return !hasFailed
        && continuedCount == endOffsets.size()
        && selection.getEditCount() <= maxEditCount;
  }

  /** Call it after {@link #stopReading}. */
  BatchSelection getSelection() {
    return selection;
  }

  /** Call it after {@link #stopReading}. */
  DecodedBatches getDecodedBatches() {
    return decoded;
  }

  @Override
  public synchronized void close() {
    isStopped = true;
    try (selection) {
      decoded.close();
    }
  }
}
