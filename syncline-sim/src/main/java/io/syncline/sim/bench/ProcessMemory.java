package io.syncline.sim.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Samples the private memory of a process, which is its resident memory without mapped files. The
 * kernel's own peak, VmHWM, includes the mapped database.
 */
public final class ProcessMemory implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 10;

  private final AtomicLong peakBytes = new AtomicLong();
  private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();

  /** Samples {@code process} until {@link #close}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
  ProcessMemory(ProcessHandle process) {
    sampler.scheduleWithFixedDelay(
        () -> peakBytes.accumulateAndGet(readPrivateBytes(process), Math::max),
        0,
        SAMPLE_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Returns the kernel's peak of resident memory, mapped files included. */
  static long readPeakResidentBytes(ProcessHandle process) {
    return readStatusBytes(process, "VmHWM:");
  }

  public static long readPrivateBytes(ProcessHandle process) {
    return readStatusBytes(process, "RssAnon:");
  }

  /** Returns 0 if the process has exited or the system is not Linux. */
  private static long readStatusBytes(ProcessHandle process, String fieldName) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith(fieldName))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns the largest sample, or 0 if the system is not Linux. */
  long getPeakBytes() {
    return peakBytes.get();
  }

  @Override
  public void close() {
    sampler.shutdown();
  }
}
