package io.syncline.planner.correction;

import io.syncline.core.batch.Batch;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The log of headquarters, from which it queues the late edits that it has not merged itself. */
public interface BatchLog {
  /** How much of the requested intervals a log has. */
  enum Coverage {
    COMPLETE,
    /** The log has yet to receive their end. */
    PENDING,
    /** The log no longer has their start. */
    TRUNCATED
  }

  /** Passes the batches of {@code intervals} to {@code consumer} if the log has them all. */
  Coverage readBatches(List<Interval> intervals, Consumer<Batch> consumer);

  /** Passes the batches up to {@code endOffsets} that the log still has. */
  default void readRetainedBatches(VersionVector endOffsets, Consumer<Batch> consumer) {
    readBatches(new VersionVector().listMissing(endOffsets), consumer);
  }

  static BatchLog of(Supplier<StreamLog> logOpener) {
    return new BatchLog() {
      @Override
      public Coverage readBatches(List<Interval> intervals, Consumer<Batch> consumer) {
        try (StreamLog log = logOpener.get()) {
          if (intervals.stream()
              .anyMatch(
                  interval ->
                      log.getLogStartOffset(interval.streamId()) > interval.startOffset())) {
            return Coverage.TRUNCATED;
          } else if (!intervals.stream().allMatch(log::containsInterval)) {
            return Coverage.PENDING;
          }
          BatchCursor cursor = log.getReader().openBatchCursor(intervals);
          for (LoggedBatch logged = cursor.readNextBatch();
              logged != null;
              logged = cursor.readNextBatch()) {
            consumer.accept(Batch.decode(logged.encoded()));
          }
          return Coverage.COMPLETE;
        }
      }

      @Override
      public void readRetainedBatches(VersionVector endOffsets, Consumer<Batch> consumer) {
        try (StreamLog log = logOpener.get()) {
          log.forEachBatch(endOffsets.intersectWith(log.getHeads()), consumer);
        }
      }
    };
  }
}
