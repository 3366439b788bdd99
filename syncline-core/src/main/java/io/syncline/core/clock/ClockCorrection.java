package io.syncline.core.clock;

/**
 * The clock's error during a range of edits, which starts after the previous range.
 *
 * @param errorMillis positive if the clock was fast
 * @param isMeasured whether anchors and a clock check determine the error, or else it is estimated
 */
public record ClockCorrection(long lastSequence, long errorMillis, boolean isMeasured) {
  /** Creates an estimate. */
  public ClockCorrection(long lastSequence, long errorMillis) {
    this(lastSequence, errorMillis, false);
  }

  public long correctWallTime(long wallMillis) {
    return wallMillis - errorMillis;
  }
}
