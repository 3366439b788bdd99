package io.syncline.sim.simulation.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToLongBiFunction;

/**
 * Runs worker tasks on several cores. A task waits for the next multiple of its worker's period.
 * The tasks that are then due run while virtual time stands still: those of one host in order, and
 * the hosts in parallel. Events are scheduled in a fixed order, so only files that hosts share make
 * a run depend on the threads.
 */
public final class WorkerPool implements AutoCloseable {
  private final Scheduler scheduler;
  private final ExecutorService threads;
  private final Map<Long, Map<SimulatedHost, List<Runnable>>> tasksByDueMicros = new HashMap<>();
  private final ToLongBiFunction<SimulatedHost, String> periodMillis;

  /** {@code periodMillis} takes a host and a worker's name. Its result must never decrease. */
  public WorkerPool(
      Scheduler scheduler, int threadCount, ToLongBiFunction<SimulatedHost, String> periodMillis) {
    this.scheduler = scheduler;
    this.periodMillis = periodMillis;
    threads = Executors.newFixedThreadPool(threadCount);
  }

  /** Runs {@code tasks}, which must be independent, and returns when all have ended. */
  public void runInParallel(List<Runnable> tasks) {
    tasks.stream()
        .map(task -> CompletableFuture.supplyAsync(() -> scheduler.deferEvents(task), threads))
        .toList()
        .forEach(deferredEvents -> deferredEvents.join().run());
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  /** Call on the scheduler's thread. */
  void submitTask(SimulatedHost host, String workerName, Runnable task) {
    long periodMicros = periodMillis.applyAsLong(host, workerName) * 1000;
    long dueMicros = (scheduler.getTimeMicros() / periodMicros + 1) * periodMicros;
    tasksByDueMicros
        .computeIfAbsent(dueMicros, this::scheduleGroup)
        .computeIfAbsent(host, unused -> new ArrayList<>())
        .add(task);
  }

  private Map<SimulatedHost, List<Runnable>> scheduleGroup(long dueMicros) {
    Map<SimulatedHost, List<Runnable>> tasksByHost = new LinkedHashMap<>();
    scheduler.scheduleAfterMicros(
        dueMicros - scheduler.getTimeMicros(),
        () -> {
          tasksByDueMicros.remove(dueMicros);
          runInParallel(
              tasksByHost.values().stream()
                  .<Runnable>map(tasks -> () -> tasks.forEach(Runnable::run))
                  .toList());
        });
    return tasksByHost;
  }
}
