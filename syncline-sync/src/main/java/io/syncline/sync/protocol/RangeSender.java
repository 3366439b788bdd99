package io.syncline.sync.protocol;

import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogReader;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/**
 * Sends intervals of the log over one link: the site's own streams first, then the oldest ranges.
 * It reads one step ahead, and only while the link is writable, so a stalled peer costs one step of
 * memory and no read snapshot.
 */
public final class RangeSender {
  private final Link link;
  private final LogService log;
  private final int siteId;

  private final Map<Long, Interval> unsentIntervals = new TreeMap<>();
  private final Listener listener;
  private IntSupplier rangeByteCount;
  private boolean isReading;
  private boolean isBehind;

  /** Observes the sender. */
  public interface Listener {
    /** Called after each step, with the streams that the peer was told are unavailable. */
    void onStep(Set<Long> unavailableStreamIds);
  }

  public RangeSender(Link link, NodeServices services, Listener listener) {
    this.link = link;
    this.listener = listener;
    log = services.getLog();
    siteId = services.getSiteId();
    rangeByteCount = services.getSettings()::maxRangeBytes;
  }

  /** Sets the size of a step, up to which stored records are joined. It is read for each step. */
  public void setRangeByteCount(IntSupplier byteCount) {
    rangeByteCount = byteCount;
  }

  /** Sends {@code intervals} in place of what is unsent of their streams. */
  public void sendIntervals(List<Interval> intervals) {
    intervals.forEach(interval -> unsentIntervals.put(interval.streamId(), interval));
    resumeSending();
  }

  /** Sends {@code intervals} after what is unsent of their streams. */
  public void appendIntervals(List<Interval> intervals) {
    for (Interval interval : intervals) {
      unsentIntervals.merge(
          interval.streamId(),
          interval,
          (unsent, added) ->
              new Interval(unsent.streamId(), unsent.startOffset(), added.endOffset()));
    }
    resumeSending();
  }

  public boolean isDrained() {
    return unsentIntervals.isEmpty();
  }

  /** Call when the link becomes writable. */
  public void resumeSending() {
    if (!isReading && !unsentIntervals.isEmpty() && link.isWritable()) {
      isReading = true;
      Step step = new Step(new ArrayList<>(unsentIntervals.values()), rangeByteCount.getAsInt());
      link.continueWith(
          isBehind ? log.readBacklog(step::readRanges) : log.read(step::readRanges),
          this::sendStep);
    }
  }

  private void sendStep(Step step) {
    isReading = false;
    step.frames.forEach(link::sendBulkFrame);
    step.sentOffsets.forEach(this::markSent);
    if (!step.unavailableFloors.isEmpty()) {
      unsentIntervals.keySet().removeAll(step.unavailableFloors.keySet());
      link.send(
          Message.newBuilder().setUnavailable(VectorCodec.encodeOffsets(step.unavailableFloors)));
    }
    isBehind = !isDrained() && step.isFull();
    listener.onStep(step.unavailableFloors.keySet());
    resumeSending();
  }

  private void markSent(long streamId, long endOffset) {
    Interval unsent = unsentIntervals.remove(streamId);
    if (unsent != null && endOffset < unsent.endOffset()) {
      unsentIntervals.put(streamId, unsent.skipTo(endOffset));
    }
  }

  /** One bounded read, filled in on a reader's thread. */
  private final class Step {
    final List<Interval> intervals;
    final int maxRangeByteCount;
    final List<byte[]> frames = new ArrayList<>();
    final Map<Long, Long> sentOffsets = new TreeMap<>();
    final Map<Long, Long> unavailableFloors = new TreeMap<>();
    long byteCount;

    Step(List<Interval> intervals, int maxRangeByteCount) {
      this.intervals = intervals;
      this.maxRangeByteCount = maxRangeByteCount;
    }

    Step readRanges(StreamLog streamLog) {
      LogReader reader = streamLog.getReader();
      Map<Long, Long> arrivalIndexes = new HashMap<>();
      intervals.forEach(item -> arrivalIndexes.put(item.streamId(), reader.getArrivalIndex(item)));
      intervals.sort(
          Comparator.<Interval, Boolean>comparing(
                  item -> StreamIds.getDepotId(item.streamId()) != siteId)
              .thenComparingLong(item -> arrivalIndexes.getOrDefault(item.streamId(), 0L)));
      intervals.forEach(interval -> readInterval(streamLog, interval));
      return this;
    }

    boolean isFull() {
      return byteCount >= maxRangeByteCount / 2;
    }

    private void readInterval(StreamLog streamLog, Interval interval) {
      long streamId = interval.streamId();
      long offset = interval.startOffset();
      while (offset < interval.endOffset() && !isFull()) {
        Optional<Range> range =
            streamLog.getReader().readRange(interval.skipTo(offset), maxRangeByteCount);
        if (range.isEmpty()) {
          unavailableFloors.put(streamId, streamLog.getFloorOffset(streamId));
          return;
        }
        frames.add(
            Message.newBuilder()
                .setRange(RangeCodec.encodeRange(range.get()))
                .build()
                .toByteArray());
        byteCount += range.get().countBytes();
        offset = range.get().getEndOffset();
      }
      sentOffsets.put(streamId, offset);
    }
  }
}
