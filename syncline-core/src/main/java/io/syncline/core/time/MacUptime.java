package io.syncline.core.time;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The uptime of macOS, with the sleep that its monotonic clock omits. The kernel moves {@code
 * kern.boottime} with each step of the wall clock, so their difference is the uptime. Thread-safe.
 */
final class MacUptime {
  private static final Pattern BOOT_TIME =
      Pattern.compile("sec = (-?\\d{1,15}), usec = (\\d{1,6})");

  /** A larger change of the wall time against the monotonic time is a step or a sleep. */
  private static final long MAX_DRIFT_MILLIS = 200;

  private final Clock clock;
  private final Supplier<String> bootTimeQuery;
  private long queriedOriginMillis = Long.MIN_VALUE / 2;
  private long offsetMillis;

  /** Takes the output of {@code sysctl -n kern.boottime} from {@code bootTimeQuery}. */
  MacUptime(Clock clock, Supplier<String> bootTimeQuery) {
    this.clock = clock;
    this.bootTimeQuery = bootTimeQuery;
  }

  /** Runs the query on first use, and after a step or a sleep. */
  synchronized long getUptimeMillis() {
    while (Math.abs(readOriginMillis() - queriedOriginMillis) > MAX_DRIFT_MILLIS) {
      queriedOriginMillis = readOriginMillis();
      Matcher bootTime = BOOT_TIME.matcher(bootTimeQuery.get());
      if (bootTime.find()) {
        offsetMillis =
            queriedOriginMillis
                - Long.parseLong(bootTime.group(1)) * 1000
                - Long.parseLong(bootTime.group(2)) / 1000;
      }
    }
    return readMonotonicMillis() + offsetMillis;
  }

  private long readOriginMillis() {
    return clock.getEpochMillis() - readMonotonicMillis();
  }

  private long readMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
