package io.syncline.sync.protocol;

import io.syncline.core.util.Text;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogReader;
import io.syncline.storage.log.PackedEntries;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.RangeCache.EncodedRange;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.OwnEntry;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends intervals of the log over one link, in {@link SendOrder} and optionally in parts. It reads
 * the next step while one is encrypted, unless the link has a queue. So a stalled peer costs two
 * steps of memory and no read snapshot.
 */
public final class RangeSender {
  private final Link link;
  private final LogService log;
  private final SendOrder order;

  private final Map<Long, Interval> unsentIntervals = new TreeMap<>();
  private final Listener listener;
  private IntSupplier rangeByteCount;
  private @Nullable OwnEntryEncoder ownEntries;
  private @Nullable Supplier<RangeCache> sharedCache;

  /** The part ends with the range that makes this negative, unless it extends to a pause. */
  private long remainingEditCount = Long.MAX_VALUE;

  /** Null after the first part, and for a pull without parts. */
  private @Nullable FirstPart firstPart;

  private boolean isPaused;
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
    order = new SendOrder(services.getSiteId());
    rangeByteCount = services.getSettings()::maxRangeBytes;
  }

  /** Sets the size of a step, up to which stored records are joined. It is read for each step. */
  public void setRangeByteCount(IntSupplier byteCount) {
    rangeByteCount = byteCount;
  }

  /**
   * Makes the sender pause after {@code part}. Only in this first part can other streams precede
   * the site's own. Call it before anything is sent.
   */
  public void limitFirstPart(FirstPart part) {
    remainingEditCount = part.editCount();
    firstPart = part;
  }

  /** Sends references in place of the batches that the peer wrote. */
  public void omitOwnBatches() {
    ownEntries = new OwnEntryEncoder(link.getPeer().siteId());
  }

  /** Shares the reads with other senders from now on. The cache is requested for each step. */
  public void shareReads(Supplier<RangeCache> cache) {
    sharedCache = cache;
  }

  /** Ends the pause after a part. */
  public void startNextPart(long editCount) {
    if (!isPaused || editCount <= 0) {
      throw new ProtocolException(
          Text.format(
              "a request for a part of editCount=%d is not positive or precedes the end of the last part",
              editCount));
    }
    remainingEditCount = editCount;
    firstPart = null;
    isPaused = false;
    resumeSending();
  }

  /** Sends {@code intervals} in place of what is unsent of their streams. */
  public void sendIntervals(List<Interval> intervals) {
    intervals.forEach(interval -> unsentIntervals.put(interval.streamId(), interval));
    resumeSending();
  }

  /** Sends {@code intervals} after what is unsent of their streams. */
  public void appendIntervals(List<Interval> intervals) {
    for (Interval interval : intervals) {
      unsentIntervals.merge(interval.streamId(), interval, Interval::extendBy);
    }
    resumeSending();
  }

  public boolean isDrained() {
    return unsentIntervals.isEmpty();
  }

  public List<Interval> listUnsentIntervals() {
    return List.copyOf(unsentIntervals.values());
  }

  /** Returns whether nothing remains of {@code interval}, which was unsent earlier. */
  public boolean isSent(Interval interval) {
    Interval unsent = unsentIntervals.get(interval.streamId());
    return unsent == null || unsent.startOffset() >= interval.endOffset();
  }

  /** Call when the link becomes writable. */
  public void resumeSending() {
    if (link.isWritable()) {
      startStep();
    }
  }

  private void startStep() {
    if (!isReading && !isDrained() && !isPaused) {
      isReading = true;
      Step step = new Step(listUnsentIntervals(), rangeByteCount.getAsInt());
      link.continueWith(
          isBehind ? log.readBacklog(step::readRanges) : log.submitRead(step::readRanges),
          this::sendStep);
    }
  }

  private void sendStep(Step step) {
    isReading = false;
    boolean wasWritable = link.isWritable();
    remainingEditCount -= step.editCount;
    isPaused = step.isPartEnd;
    step.frames.forEach(link::sendBulkFrame);
    step.sentOffsets.forEach(this::markSent);
    if (!step.unavailableLogStartOffsets.isEmpty()) {
      unsentIntervals.keySet().removeAll(step.unavailableLogStartOffsets.keySet());
      link.send(
          Message.newBuilder()
              .setUnavailable(VectorCodec.encodeOffsets(step.unavailableLogStartOffsets)));
    }
    isBehind = !isDrained() && step.isFull();
    listener.onStep(step.unavailableLogStartOffsets.keySet());
    if (wasWritable) {
      startStep();
    }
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
    final long maxEditCount;

    /** The edits from which the part ends with {@link #intervals}. */
    final long minFinalEditCount;

    final boolean isOwnDue = firstPart == null;
    final @Nullable RangeCache cache = sharedCache == null ? null : sharedCache.get();

    final List<CompressedRange.Builder> ranges = new ArrayList<>();
    final List<byte[]> frames = new ArrayList<>();
    final Map<Long, Long> sentOffsets = new TreeMap<>();
    final Map<Long, Long> unavailableLogStartOffsets = new TreeMap<>();
    long byteCount;
    long editCount;
    boolean isPartEnd;

    Step(List<Interval> unsent, int maxRangeByteCount) {
      List<Interval> early = firstPart == null ? List.of() : firstPart.selectBeforePause(unsent);
      if (firstPart == null || early.isEmpty()) {
        intervals = new ArrayList<>(unsent);
        maxEditCount = remainingEditCount;
        minFinalEditCount = Long.MAX_VALUE;
      } else {
        long sentEditCount = firstPart.editCount() - remainingEditCount;
        intervals = new ArrayList<>(early);
        maxEditCount = firstPart.editCount() * FirstPart.MAX_PART_FACTOR - sentEditCount;
        minFinalEditCount = firstPart.editCount() / FirstPart.MIN_PART_DIVISOR - sentEditCount;
      }
      this.maxRangeByteCount = maxRangeByteCount;
    }

    Step readRanges(StreamLog streamLog) {
      LogReader reader = streamLog.getReader();
      order.sortIntervals(
          intervals,
          interval ->
              cache == null
                  ? reader.getArrivalIndex(interval)
                  : cache.getArrivalIndex(reader, interval),
          isOwnDue);
      intervals.forEach(interval -> readInterval(streamLog, interval));
      isPartEnd =
          !ranges.isEmpty()
              && (editCount > maxEditCount
                  || (editCount >= minFinalEditCount && intervals.stream().allMatch(this::isRead)));
      for (CompressedRange.Builder range : ranges) {
        range.setIsFollowed(frames.size() < ranges.size() - 1);
        range.setIsPartEnd(isPartEnd && !range.getIsFollowed());
        frames.add(Message.newBuilder().setRange(range).build().toByteArray());
      }
      ranges.clear();
      return this;
    }

    private boolean isRead(Interval interval) {
      return sentOffsets.getOrDefault(interval.streamId(), 0L) >= interval.endOffset();
    }

    boolean isFull() {
      return byteCount >= maxRangeByteCount / 2 || editCount > maxEditCount;
    }

    private void readInterval(StreamLog streamLog, Interval interval) {
      long streamId = interval.streamId();
      long offset = interval.startOffset();
      while (offset < interval.endOffset() && !isFull()) {
        order.invalidateStream(streamId);
        EncodedRange range = readRange(streamLog.getReader(), interval.skipTo(offset));
        if (range == null) {
          unavailableLogStartOffsets.put(streamId, streamLog.getLogStartOffset(streamId));
          return;
        }
        order.recordBytes(interval, range.byteCount());
        byteCount += range.byteCount();
        editCount += range.editCount();
        ranges.add(range.message().toBuilder());
        offset = range.endOffset();
      }
      sentOffsets.put(streamId, offset);
    }

    /** Returns null if the log lacks the start of {@code interval}. */
    private @Nullable EncodedRange readRange(LogReader reader, Interval interval) {
      RangeCache.Request request = new RangeCache.Request(interval, maxRangeByteCount);
      EncodedRange cached = cache == null ? null : cache.findRange(request);
      if (cached != null && (ownEntries == null || !ownEntries.canReferTo(cached))) {
        return cached;
      }
      List<Range> records = reader.listRecords(interval, maxRangeByteCount);
      if (records.isEmpty()) {
        return null;
      }
      EncodedRange range = encodeRecords(records);
      if (cache != null && range.message().getOwnEntriesCount() == 0) {
        cache.addRange(request, range);
      }
      return range;
    }

    private EncodedRange encodeRecords(List<Range> records) {
      List<List<Entry>> parts = new ArrayList<>();
      List<OwnEntry> references = new ArrayList<>();
      for (Range stored : records) {
        parts.add(
            ownEntries == null
                ? stored.entries()
                : ownEntries.removeOwnData(stored, records.get(0).startOffset(), references));
      }
      Range range = Range.concatenate(records, PackedEntries.joinParts(parts));
      return new EncodedRange(
          RangeCodec.encodeRange(range).toBuilder().addAllOwnEntries(references).build(),
          records.get(records.size() - 1).getEndOffset(),
          records.stream().mapToLong(Range::countBytes).sum(),
          records.stream().mapToLong(Range::countEdits).sum(),
          cache == null ? Set.of() : OwnEntryEncoder.listReferableAuthors(records));
    }
  }
}
