package io.syncline.cli.process;

import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import java.time.Duration;

/** The system clock with a constant wall-time error, for the demo and for tests. */
public record OffsetClock(Duration offset) implements Clock {
  /** The system property that holds the offset as an ISO 8601 duration, such as {@code PT2H}. */
  public static final String PROPERTY = "syncline.clock.offset";

  static Clock createFromSystemProperty() {
    String offset = System.getProperty(PROPERTY);
    return offset == null ? Clock.SYSTEM : new OffsetClock(Duration.parse(offset));
  }

  /** Returns the JVM option that gives a child process this clock. */
  public String toJvmOption() {
    return "-D" + PROPERTY + "=" + offset;
  }

  @Override
  public long getEpochMillis() {
    return Clock.SYSTEM.getEpochMillis() + offset.toMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return Clock.SYSTEM.getMonotonicNanos();
  }

  @Override
  public Uptime getUptime() {
    return Clock.SYSTEM.getUptime();
  }

  @Override
  public long getSleepMillis() {
    return Clock.SYSTEM.getSleepMillis();
  }
}
