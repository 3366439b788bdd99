package io.syncline.sync.protocol;

import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogReader;
import io.syncline.storage.log.VersionVector;
import java.util.List;

/**
 * The extent of the part of a pull that a device merges alone. What the device missed while it was
 * offline should take one merge, and should not share it with the pushes of the devices that are
 * reconnecting now. So the part ends at the last pause in the log's arrivals. See
 * journal/first-part.md.
 *
 * @param editCount the part's size if too few edits precede the pause
 * @param pauseOffsets the heads at the pause; empty without one
 */
public record FirstPart(long editCount, VersionVector pauseOffsets) {
  /** The largest part, in multiples of {@code editCount}. It fits one commit of the page writer. */
  public static final int MAX_PART_FACTOR = 5;

  /** The smallest part is {@code editCount} divided by this. */
  public static final int MIN_PART_DIVISOR = 4;

  /** Exceeds the stalls of an overloaded depot, and the time in which it replaces a neighbor. */
  private static final int MIN_PAUSE_HEARTBEAT_COUNT = 30;

  /** Runs on a reader of the log. */
  public static FirstPart readPart(
      LogReader reader, NodeServices services, List<Interval> backlog, long editCount) {
    return new FirstPart(
        Math.min(editCount, Integer.MAX_VALUE),
        reader.findLastPause(
            editCount == 0 ? List.of() : backlog,
            MIN_PAUSE_HEARTBEAT_COUNT * services.getSettings().heartbeatMillis(),
            services.getClock().getEpochMillis()));
  }

  /** Returns the portions of {@code intervals} that arrived before the pause. */
  List<Interval> selectBeforePause(List<Interval> intervals) {
    return intervals.stream()
        .map(
            item ->
                new Interval(
                    item.streamId(),
                    item.startOffset(),
                    Math.min(item.endOffset(), pauseOffsets.getOffset(item.streamId()))))
        .filter(item -> !item.isEmpty())
        .toList();
  }
}
