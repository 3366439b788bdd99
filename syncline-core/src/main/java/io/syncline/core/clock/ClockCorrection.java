package io.syncline.core.clock;

/**
 * The clock's error during a range of edits, which starts after the previous range.
 *
 * @param errorMillis positive if the clock was fast
 */
public record ClockCorrection(long lastSequence, long errorMillis) {
  public long correctWallTime(long wallMillis) {
    return wallMillis - errorMillis;
  }
}
