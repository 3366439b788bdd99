package io.syncline.cli.admin;

import io.syncline.core.time.Clock;
import io.syncline.storage.capture.Violations;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the result of the latest violation scan. A scan reads whole tables, so it runs in the
 * background, only while the page or the metrics are read, and for at most a tenth of the time.
 * Thread-safe.
 */
final class ViolationMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViolationMonitor.class);
  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int PAUSE_PER_SCAN_TIME = 9;
  private static final long FIRST_RESULT_TIMEOUT_MILLIS = 500;

  private final Supplier<List<Violations.ConstraintCount>> scanner;
  private final Clock clock;
  private CompletableFuture<Void> scan = CompletableFuture.completedFuture(null);
  private volatile long nextScanNanos;
  private volatile @Nullable Result result;
  private volatile boolean isPending = true;

  /**
   * Holds no key or value of a row, because the admin server speaks plain HTTP.
   *
   * @param failure why the scan found no constraints; null if it succeeded
   */
  record Result(
      Instant time, List<Violations.ConstraintCount> constraints, @Nullable String failure) {
    long countRows() {
      return constraints.stream().mapToLong(Violations.ConstraintCount::rowCount).sum();
    }
  }

  ViolationMonitor(Supplier<List<Violations.ConstraintCount>> scanner, Clock clock) {
    this.scanner = scanner;
    this.clock = clock;
    this.nextScanNanos = clock.getMonotonicNanos();
  }

  /** Returns the latest result, or null before the first one, and starts a scan if one is due. */
  synchronized @Nullable Result pollResult() {
    if (scan.isDone() && clock.getMonotonicNanos() - nextScanNanos >= 0) {
      isPending |= clock.getMonotonicNanos() - nextScanNanos > MIN_PAUSE_NANOS;
      scan = CompletableFuture.runAsync(this::scanViolations);
      scan.copy()
          .completeOnTimeout(null, FIRST_RESULT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
    return result;
  }

  /** Returns whether the first scan, or the first after a time without readers, is running. */
  boolean isPending() {
    return isPending;
  }

  private void scanViolations() {
    long startNanos = clock.getMonotonicNanos();
    Instant time = Instant.ofEpochMilli(clock.getEpochMillis());
    try {
      result = new Result(time, scanner.get(), null);
    } catch (RuntimeException exception) {
      LOGGER.warn("the violation scan failed", exception);
      result = new Result(time, List.of(), "the violation scan failed");
    }
    isPending = false;
    long endNanos = clock.getMonotonicNanos();
    nextScanNanos =
        endNanos + Math.max(MIN_PAUSE_NANOS, PAUSE_PER_SCAN_TIME * (endNanos - startNanos));
  }
}
