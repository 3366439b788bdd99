package io.syncline.sync.protocol;

import io.syncline.core.time.Clock;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Decides when a node's background scans may use the cores. Each yields while the node has a
 * backlog to merge, but only for a bounded time, so that it keeps its documented period under any
 * load. Confined to the event loop. See journal/background-work.md.
 */
public final class BackgroundScheduler {
  /** Bridges the gaps between the merges of one backlog. */
  private static final int QUIET_HEARTBEAT_COUNT = 10;

  private final Clock clock;
  private final long heartbeatMillis;
  private final BooleanSupplier hasBacklog;
  private final Map<Job, Long> firstYieldUptimeMillis = new EnumMap<>(Job.class);
  private long quietUptimeMillis = Long.MIN_VALUE;

  /** The kinds of background work. Each runs on a worker of its own name. */
  public enum Job {
    /** The content comparison and the structure check, whose pass takes four days. */
    COMPARISON(3_600),
    /** The check of the site's own rows for violations. */
    VIOLATIONS(1_800);

    private final int maxDelayHeartbeatCount;

    Job(int maxDelayHeartbeatCount) {
      this.maxDelayHeartbeatCount = maxDelayHeartbeatCount;
    }
  }

  BackgroundScheduler(Clock clock, long heartbeatMillis, BooleanSupplier hasBacklog) {
    this.clock = clock;
    this.heartbeatMillis = heartbeatMillis;
    this.hasBacklog = hasBacklog;
  }

  /** Notes that the node had a backlog until now. */
  void recordBacklog() {
    quietUptimeMillis = clock.getUptime().millis() + QUIET_HEARTBEAT_COUNT * heartbeatMillis;
  }

  /**
   * Returns whether {@code job} should stop and ask again later. Once its delay has expired, this
   * is false until {@link #recordCompletion}.
   */
  public boolean shouldYield(Job job) {
    if (hasBacklog.getAsBoolean()) {
      recordBacklog();
    }
    long nowMillis = clock.getUptime().millis();
    return nowMillis < quietUptimeMillis
        && nowMillis - firstYieldUptimeMillis.computeIfAbsent(job, unused -> nowMillis)
            < job.maxDelayHeartbeatCount * heartbeatMillis;
  }

  /** Notes that {@code job} has done all that was due. */
  public void recordCompletion(Job job) {
    firstYieldUptimeMillis.remove(job);
  }
}
