package io.syncline.sync.protocol;

import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamIds;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The order in which one peer gets the streams: oldest first until the sender's own streams have
 * their turn, and from then on those and the oldest stream with equal shares of the bytes. Used by
 * one read at a time.
 */
final class SendOrder {
  private final int siteId;

  /** For each stream, when the first unsent record arrived. */
  private final Map<Long, Long> arrivalIndexes = new HashMap<>();

  private boolean hasOwnTurn;
  private boolean isOwnPreempting;

  /** The own bytes that went ahead of older entries, minus the bytes sent in order since. */
  private long ownLeadByteCount;

  SendOrder(int siteId) {
    this.siteId = siteId;
  }

  /**
   * Sorts {@code intervals}, which is not empty.
   *
   * @param isOwnDue whether the own streams' turn has come even if another stream is older
   */
  void sortIntervals(
      List<Interval> intervals, ToLongFunction<Interval> arrivalIndex, boolean isOwnDue) {
    for (Interval interval : intervals) {
      arrivalIndexes.computeIfAbsent(interval.streamId(), id -> arrivalIndex.applyAsLong(interval));
    }
    intervals.sort(Comparator.comparing(item -> arrivalIndexes.getOrDefault(item.streamId(), 0L)));
    hasOwnTurn |= isOwnDue || isOwn(intervals.get(0));
    isOwnPreempting = hasOwnTurn && ownLeadByteCount == 0 && !isOwn(intervals.get(0));
    if (isOwnPreempting) {
      intervals.sort(Comparator.comparing(item -> !isOwn(item)));
    }
  }

  /** Counts {@code byteCount} bytes that were sent from {@code interval} since the last sort. */
  void recordBytes(Interval interval, long byteCount) {
    ownLeadByteCount =
        Math.max(
            0, ownLeadByteCount + (isOwnPreempting && isOwn(interval) ? byteCount : -byteCount));
  }

  /** Call when the start of a stream's unsent interval moves. */
  void invalidateStream(long streamId) {
    arrivalIndexes.remove(streamId);
  }

  private boolean isOwn(Interval interval) {
    return StreamIds.getDepotId(interval.streamId()) == siteId;
  }
}
