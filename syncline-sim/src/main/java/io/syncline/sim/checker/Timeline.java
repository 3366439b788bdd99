package io.syncline.sim.checker;

import java.time.Duration;

/**
 * True time and the phases of a run. True time is the wall clock at construction plus monotonic
 * time, so the machine's clock must be right when a recorder starts. Thread-safe.
 */
final class Timeline {
  private final long originMillis = System.currentTimeMillis();
  private final long originNanos = System.nanoTime();
  private final CheckPlan plan;
  private volatile long startMillis = Long.MAX_VALUE / 2;

  Timeline(CheckPlan plan) {
    this.plan = plan;
  }

  void setStartMillis(long startMillis) {
    this.startMillis = startMillis;
  }

  long getTimeMillis() {
    return originMillis + (System.nanoTime() - originNanos) / 1_000_000;
  }

  /** Returns how far the machine's clock has been set ahead. A process pause never adds to it. */
  long measureClockOffsetMillis() {
    return System.currentTimeMillis() - getTimeMillis();
  }

  /** Whether {@code fraction} of the load phase has passed. */
  boolean hasReached(double fraction) {
    return getTimeMillis() >= startMillis + (long) (fraction * plan.loadSeconds() * 1000);
  }

  boolean isLoadRunning() {
    return hasReached(0) && !hasReached(1);
  }

  boolean hasDrainedFor(Duration duration) {
    return hasReached(1 + (double) duration.toSeconds() / plan.loadSeconds());
  }

  boolean hasTimedOut() {
    return hasDrainedFor(Duration.ofSeconds(plan.drainTimeoutSeconds()));
  }

  void waitUntil(double fraction) throws InterruptedException {
    while (!hasReached(fraction)) {
      Thread.sleep(100);
    }
  }
}
