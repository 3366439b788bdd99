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
  private static final Duration REAP_TIMEOUT = Duration.ofSeconds(2);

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
    awaitExit();
  }

  void requestStop() {
    findHandle().ifPresent(ProcessHandle::destroy);
  }

  void awaitStop() {
    if (!awaitExit()) {
      killProcess();
    }
  }

  /**
   * An exiting process loses its command before it releases its locks; an orphan may stay a zombie.
   */
  private boolean awaitExit() {
    boolean hasExited = Polling.waitUntil(STOP_TIMEOUT, () -> findHandle().isEmpty());
    Polling.waitUntil(REAP_TIMEOUT, () -> ProcessHandle.of(processId).isEmpty());
    return hasExited;
  }

  private static long readStartMillis(ProcessHandle handle) {
    return handle.info().startInstant().orElse(Instant.EPOCH).toEpochMilli();
  }
}
