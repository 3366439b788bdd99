package io.syncline.sim.storm;

import io.syncline.core.time.Clock;
import io.syncline.sim.bench.workload.Workload;
import java.time.Duration;

/** A constant time, so that every adoption of the base plans the same first migration. */
record AdoptionClock(Workload workload) implements Clock {
  @Override
  public long getEpochMillis() {
    return workload.startMillis() - Duration.ofDays(1).toMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return Clock.SYSTEM.getMonotonicNanos();
  }
}
