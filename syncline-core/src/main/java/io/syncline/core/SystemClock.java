package io.syncline.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** The operating system's clocks. Thread-safe. */
final class SystemClock implements Clock {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  /** The largest observed value of the uptime minus the monotonic time. Only a sleep raises it. */
  private final AtomicLong uptimeOffsetNanos = new AtomicLong(NO_OFFSET);

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  /** On Windows the monotonic clock includes sleep. On Linux only CLOCK_BOOTTIME does. */
  @Override
  public OptionalLong findUptimeNanos() {
    if (System.getProperty("os.name").startsWith("Windows")) {
      return OptionalLong.of(getMonotonicNanos());
    }
    long offsetNanos = uptimeOffsetNanos.accumulateAndGet(measureUptimeOffset(), Math::max);
    return offsetNanos == NO_OFFSET
        ? OptionalLong.empty()
        : OptionalLong.of(getMonotonicNanos() + offsetNanos);
  }

  /** The file is read first and rounds down, so a delay can only make the result too small. */
  private long measureUptimeOffset() {
    try {
      String text = Files.readString(Path.of("/proc/uptime"));
      long monotonicNanos = getMonotonicNanos();
      return (long) (Double.parseDouble(text.split(" ", 2)[0]) * 1e9) - monotonicNanos;
    } catch (IOException | NumberFormatException e) {
      return NO_OFFSET;
    }
  }
}
