package io.syncline.core.time;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The operating system's clocks. Thread-safe. */
final class SystemClock implements Clock {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final long originId = readOriginId();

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

  /**
   * On Linux this is CLOCK_BOOTTIME. Elsewhere it is the machine-wide counter that HotSpot returns
   * from {@link System#nanoTime}, which includes sleep on Windows.
   */
  @Override
  public Uptime getUptime() {
    long offsetNanos = uptimeOffsetNanos.accumulateAndGet(measureUptimeOffset(), Math::max);
    long uptimeNanos = getMonotonicNanos() + (offsetNanos == NO_OFFSET ? 0 : offsetNanos);
    return new Uptime(originId, TimeUnit.NANOSECONDS.toMillis(uptimeNanos));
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

  /** Only Linux identifies a boot. Elsewhere each process has its own id. */
  private static long readOriginId() {
    try {
      String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      return UUID.fromString(bootId.strip()).getLeastSignificantBits();
    } catch (IOException | IllegalArgumentException e) {
      return ThreadLocalRandom.current().nextLong();
    }
  }
}
