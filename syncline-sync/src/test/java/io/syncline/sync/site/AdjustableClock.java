package io.syncline.sync.site;

import io.syncline.core.time.Clock;
import java.util.concurrent.TimeUnit;

/** The system clock with a settable error. */
public final class AdjustableClock implements Clock {
  private volatile long offsetMillis;

  public void addDays(long dayCount) {
    setEpochMillis(getEpochMillis() + TimeUnit.DAYS.toMillis(dayCount));
  }

  public void setEpochMillis(long epochMillis) {
    offsetMillis = epochMillis - SYSTEM.getEpochMillis();
  }

  @Override
  public long getEpochMillis() {
    return SYSTEM.getEpochMillis() + offsetMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return SYSTEM.getMonotonicNanos();
  }
}
