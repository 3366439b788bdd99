package io.syncline.sync.depot;

import io.syncline.core.time.Clock;
import io.syncline.storage.log.Interval;
import io.syncline.sync.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Decides when watching devices and the depot's tables get new entries: at once while the fleet is
 * quiet, and together every 1.5 s while it is busy. Each delivery costs a device an fsync and a
 * merge transaction.
 */
final class LiveForwarder {
  private static final long BATCH_MILLIS = 1_500;

  /** The fleet is busy once its advances exceed this rate by {@link #MAX_BURST_COUNT}. */
  private static final int MAX_QUIET_ADVANCES_PER_SECOND = 20;

  private static final int MAX_BURST_COUNT = 200;

  private final EventLoop eventLoop;
  private final Clock clock;
  private final Consumer<List<Interval>> sink;
  private final Map<Long, Interval> delayedAdvances = new TreeMap<>();
  private double excessCount;
  private long lastAdvanceNanos;
  private long delayedCount;
  private boolean isBusy;

  LiveForwarder(EventLoop eventLoop, Clock clock, Consumer<List<Interval>> sink) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.sink = sink;
    lastAdvanceNanos = clock.getMonotonicNanos();
  }

  void forwardAdvances(List<Interval> advances) {
    if (isBusy) {
      delayedCount += advances.size();
      advances.forEach(
          advance -> delayedAdvances.merge(advance.streamId(), advance, Interval::extendBy));
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    excessCount =
        Math.max(
                0,
                excessCount - (nowNanos - lastAdvanceNanos) / 1e9 * MAX_QUIET_ADVANCES_PER_SECOND)
            + advances.size();
    lastAdvanceNanos = nowNanos;
    startPeriod(excessCount > MAX_BURST_COUNT);
    sink.accept(advances);
  }

  private void startPeriod(boolean isPeriodBusy) {
    isBusy = isPeriodBusy;
    if (isBusy) {
      excessCount = 0;
      delayedCount = 0;
      eventLoop.schedule(BATCH_MILLIS, this::endBusyPeriod);
    }
  }

  private void endBusyPeriod() {
    List<Interval> advances = List.copyOf(delayedAdvances.values());
    delayedAdvances.clear();
    startPeriod(delayedCount * 1000 > MAX_QUIET_ADVANCES_PER_SECOND * BATCH_MILLIS);
    sink.accept(advances);
  }
}
