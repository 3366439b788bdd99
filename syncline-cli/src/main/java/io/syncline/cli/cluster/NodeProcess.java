package io.syncline.cli.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Identifies a node's process across invocations.
 *
 * @param startMillis distinguishes the process from a later one that reuses {@code processId}
 */
public record NodeProcess(long processId, long startMillis) {
  /** The reported start time derives from the boot time, which varies with clock adjustments. */
  private static final long START_TOLERANCE_MILLIS = 2000;

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  static NodeProcess identifyProcess(ProcessHandle handle) {
    return new NodeProcess(handle.pid(), readStartMillis(handle));
  }

  /** Returns the process if it still runs. A zombie has no command, and counts as ended. */
  public Optional<ProcessHandle> findHandle() {
    return ProcessHandle.of(processId)
        .filter(handle -> handle.info().command().isPresent())
        .filter(
            handle -> Math.abs(readStartMillis(handle) - startMillis) <= START_TOLERANCE_MILLIS);
  }

  /** Kills the process without letting it shut down, and waits until it has ended. */
  public void killProcess() {
    findHandle().ifPresent(ProcessHandle::destroyForcibly);
    Polling.waitUntil(STOP_TIMEOUT, () -> findHandle().isEmpty());
  }

  void requestStop() {
    findHandle().ifPresent(ProcessHandle::destroy);
  }

  void awaitStop() {
    if (!Polling.waitUntil(STOP_TIMEOUT, () -> findHandle().isEmpty())) {
      killProcess();
    }
  }

  private static long readStartMillis(ProcessHandle handle) {
    return handle.info().startInstant().orElse(Instant.EPOCH).toEpochMilli();
  }
}
