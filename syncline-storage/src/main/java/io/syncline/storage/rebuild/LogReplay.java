package io.syncline.storage.rebuild;

import io.syncline.core.batch.Batch;
import io.syncline.storage.Replica;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Merges a site's log into a replica that no application uses yet. */
public final class LogReplay {
  /** Bounds the heap that the batches of one merge take. */
  private static final long MAX_MERGE_BYTES = 16 << 20;

  private final Supplier<StreamLog> logOpener;
  private final IntPredicate isDistrustedDepot;
  private boolean hasMerged;

  /** Omits the streams of the depots whose site id satisfies {@code isDistrustedDepot}. */
  public LogReplay(Supplier<StreamLog> logOpener, IntPredicate isDistrustedDepot) {
    this.logOpener = logOpener;
    this.isDistrustedDepot = isDistrustedDepot;
  }

  /** Returns whether this instance has merged any batch. */
  public boolean hasMerged() {
    return hasMerged;
  }

  /**
   * Merges every stream that continues the applied vector of {@code target}, and then its
   * quarantine.
   */
  public void mergeLog(Replica target) {
    try (StreamLog log = logOpener.get()) {
      mergeEntries(log, target, log.getBatchHeads());
    }
  }

  /** Like {@link #mergeLog(Replica)}, but stops at {@code endVector}. */
  void mergeLog(Replica target, VersionVector endVector) {
    try (StreamLog log = logOpener.get()) {
      mergeEntries(log, target, log.getBatchHeads().intersectWith(endVector));
    }
  }

  boolean canMergeInterval(Interval interval) {
    try (StreamLog log = logOpener.get()) {
      return canMergeInterval(log, interval);
    }
  }

  private boolean canMergeInterval(StreamLog log, Interval interval) {
    return !isDistrustedDepot.test(StreamIds.getDepotId(interval.streamId()))
        && log.containsInterval(interval);
  }

  private void mergeEntries(StreamLog log, Replica target, VersionVector endVector) {
    BatchCursor cursor =
        log.getReader()
            .openBatchCursor(
                new VersionVector(target.getAppliedVector())
                        .listMissing(
                            endVector.restrictTo(
                                new PartitionStore(target.getDatabase()).getSubscription()))
                        .stream()
                        .filter(interval -> canMergeInterval(log, interval))
                        .toList());
    while (mergeNextBatches(cursor, target)) {
      hasMerged = true;
    }
    while (target.replayBatches().hasProgress()) {
      // Each call is one bounded step.
    }
  }

  private static boolean mergeNextBatches(BatchCursor cursor, Replica target) {
    List<Batch> batches = new ArrayList<>();
    VersionVector endOffsets = new VersionVector();
    for (long byteCount = 0; byteCount < MAX_MERGE_BYTES; ) {
      LoggedBatch logged = cursor.readNextBatch();
      if (logged == null) {
        break;
      }
      Batch batch = Batch.decode(logged.encoded());
      batches.add(batch);
      endOffsets.setHead(
          new StreamHead(batch.header().getPartitionId(), logged.streamId(), logged.endOffset()));
      byteCount += logged.encoded().getSize();
    }
    if (!batches.isEmpty()) {
      target.mergeBatches(batches, endOffsets);
    }
    return !batches.isEmpty();
  }
}
