package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Measures and waits in real time. */
public final class Timer {
  private Timer() {}

  /** A step of a benchmark. */
  public interface Operation {
    void run() throws Exception;
  }

  public static double measureSeconds(Operation operation) throws Exception {
    long startNanos = System.nanoTime();
    operation.run();
    return getSecondsSince(startNanos);
  }

  public static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Sleeps until {@link System#nanoTime} reaches {@code deadlineNanos}. */
  public static void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  public static void sleepMillis(long millis) {
    sleepUntil(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  /** Polls the condition, and fails with its description after the timeout. */
  public static void waitUntil(
      String description, Duration timeout, Duration pollInterval, Callable<Boolean> condition)
      throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw new SynclineException("timeout=" + timeout + " expired before " + description);
      }
      sleepUntil(System.nanoTime() + pollInterval.toNanos());
    }
  }
}
