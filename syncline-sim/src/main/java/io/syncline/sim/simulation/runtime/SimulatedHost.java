package io.syncline.sim.simulation.runtime;

import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One machine: a network name, a wall clock that can step, and a monotonic clock. It outlives the
 * processes that run on it.
 */
public final class SimulatedHost implements Clock {
  private final String name;
  private final Scheduler scheduler;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private long wallOffsetMillis;
  private long monotonicOriginMicros;
  private long bootId;
  private long bootNanos;
  private long pauseStartMicros;
  private boolean isPaused;
  private boolean isSynchronized;

  public SimulatedHost(String name, Scheduler scheduler) {
    this.name = name;
    this.scheduler = scheduler;
    monotonicOriginMicros = scheduler.getTimeMicros();
    bootId = name.hashCode() + monotonicOriginMicros;
  }

  public String getName() {
    return name;
  }

  @Override
  public long getEpochMillis() {
    return scheduler.getEpochMillis() + wallOffsetMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return (scheduler.getTimeMicros() - monotonicOriginMicros) * 1000;
  }

  /** Stands still during a suspend, as in a paused virtual machine. */
  @Override
  public Uptime getUptime() {
    return new Uptime(bootId, (getMonotonicNanos() - bootNanos) / 1_000_000);
  }

  @Override
  public boolean isSynchronized() {
    return isSynchronized;
  }

  /** Sets what the operating system reports, whether or not the wall time is right. */
  public void setSynchronized(boolean isReported) {
    isSynchronized = isReported;
  }

  /** Restarts the uptime. Call it while no process runs. */
  public void reboot() {
    bootId++;
    bootNanos = getMonotonicNanos();
  }

  /** Returns how far the wall clock is ahead of the true time. */
  public long getWallOffsetMillis() {
    return wallOffsetMillis;
  }

  public void setWallOffsetMillis(long offsetMillis) {
    wallOffsetMillis = offsetMillis;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Stops every process on this host. Their connections stay open. */
  public void pause() {
    if (!isPaused) {
      isPaused = true;
      pauseStartMicros = scheduler.getTimeMicros();
    }
  }

  /** Ends a pause during which both clocks ran, as with SIGSTOP. */
  public void resume() {
    isPaused = false;
    while (!isPaused && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  /** Ends a pause during which the monotonic clock stood still, as in a suspend to RAM. */
  public void resumeFromSuspend() {
    if (isPaused) {
      monotonicOriginMicros += scheduler.getTimeMicros() - pauseStartMicros;
    }
    resume();
  }

  /** Runs {@code task} now or, during a pause, in submission order when the pause ends. */
  void runWhenResumed(Runnable task) {
    if (isPaused) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }
}
