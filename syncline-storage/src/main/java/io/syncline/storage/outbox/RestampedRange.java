package io.syncline.storage.outbox;

/**
 * Consecutive outbox records that were sealed with one correction. The sequence and the wall time
 * of the first record identify the range in a copy of the outbox.
 */
public record RestampedRange(
    long firstSequence,
    long lastSequence,
    long firstWallMillis,
    long lastWallMillis,
    long errorMillis) {
  /** How many ranges a site, and a depot for each site, keeps. */
  public static final int MAX_RETAINED_COUNT = 256;
}
