package io.syncline.core.clock;

/**
 * How far the wall times of a range of edits move back. The range starts after the previous one.
 *
 * @param errorMillis never negative; {@link #UNKNOWN_ERROR} if the clock was fast by an amount that
 *     nothing measured
 * @param floorMillis a verified time that precedes every edit in the range
 */
public record ClockCorrection(long lastSequence, long errorMillis, long floorMillis) {
  /** Exceeds every wall time, so it moves an edit to the floor, and leaves room for additions. */
  public static final long UNKNOWN_ERROR = Long.MAX_VALUE / 4;

  /** Returns the corrected time, which is never later than {@code wallMillis}. */
  public long correctWallTime(long wallMillis) {
    return Math.max(wallMillis - errorMillis, Math.min(floorMillis, wallMillis));
  }
}
