package io.syncline.sync.depot;

import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogPacker;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.NodeServices;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Packs the streams that have grown, in the background. It compresses about one full record per
 * heartbeat, which bounds its share of a core at about a tenth.
 */
final class PackScheduler {
  private final LogService log;
  private final long maxRecordBytes;
  private final Set<Long> grownStreamIds = new LinkedHashSet<>();
  private boolean isPacking;

  PackScheduler(NodeServices services) {
    log = services.getLog();
    maxRecordBytes = services.getSettings().maxRangeBytes() * 3L / 2;
    grownStreamIds.addAll(log.getHeads().getStreamIds());
  }

  void recordAdvances(List<Interval> advances) {
    advances.forEach(advance -> grownStreamIds.add(advance.streamId()));
  }

  void runHeartbeat() {
    if (!isPacking) {
      isPacking = true;
      Depot.runInBackground(
          packStreams(maxRecordBytes / 2).whenComplete((unused, failure) -> isPacking = false));
    }
  }

  private CompletableFuture<Boolean> packStreams(long remainingByteCount) {
    if (remainingByteCount <= 0 || grownStreamIds.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    Deque<Long> streamIds = new ArrayDeque<>(grownStreamIds);
    grownStreamIds.clear();
    return log.submitRead(streamLog -> prepareFirstStep(streamLog, streamIds))
        .thenCompose(
            step -> {
              grownStreamIds.addAll(streamIds);
              return step.isEmpty()
                  ? CompletableFuture.completedFuture(true)
                  : storeStep(step.get(), remainingByteCount);
            });
  }

  /** Removes from {@code streamIds} the leading streams that have nothing to pack. */
  private Optional<LogPacker.Step> prepareFirstStep(StreamLog streamLog, Deque<Long> streamIds) {
    for (; !streamIds.isEmpty(); streamIds.removeFirst()) {
      Optional<LogPacker.Step> step =
          streamLog.getPacker().prepareStep(streamIds.getFirst(), maxRecordBytes);
      if (step.isPresent()) {
        return step;
      }
    }
    return Optional.empty();
  }

  private CompletableFuture<Boolean> storeStep(LogPacker.Step step, long remainingByteCount) {
    long byteCount = step.packed() == null ? 0 : step.packed().countBytes();
    return log.submitUpdate(streamLog -> streamLog.getPacker().storeStep(step))
        .thenCompose(unused -> packStreams(remainingByteCount - byteCount));
  }
}
