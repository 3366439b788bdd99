package io.syncline.sim.simulation.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time and the queue of future events. Events run one at a time on the calling thread, in
 * time order and then in scheduling order, so a run is a function of its seed. Not thread-safe.
 */
public final class Scheduler {
  private static final ThreadLocal<List<Runnable>> DEFERRED_EVENTS = new ThreadLocal<>();

  private record Event(long timeMicros, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final Trace trace;
  private @Nullable WorkerPool workerPool;
  private long timeMicros;
  private long nextSequence;
  private boolean hasStalls = true;
  private long executedEventCount;

  public Scheduler(long seed, long startEpochMillis) {
    random = new SplittableRandom(seed);
    timeMicros = startEpochMillis * 1000;
    trace = new Trace(this::getEpochMillis);
  }

  /** Returns the true time, which no clock fault affects. */
  public long getEpochMillis() {
    return timeMicros / 1000;
  }

  public Trace getTrace() {
    return trace;
  }

  public long getExecutedEventCount() {
    return executedEventCount;
  }

  /** Moves the workers of processes that start later to {@code pool}. They must not pause. */
  public void setWorkerPool(WorkerPool pool) {
    workerPool = pool;
  }

  /** Returns a new generator that is derived from the seed. */
  public SplittableRandom createRandom() {
    return random.split();
  }

  public void scheduleAfterMillis(long delayMillis, Runnable task) {
    scheduleAfterMicros(delayMillis * 1000, task);
  }

  /** Runs every event of the next {@code durationMillis}. */
  public void runFor(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }

  /** Runs events until {@code condition} holds. Returns false after {@code timeoutMillis}. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMicros = timeMicros + timeoutMillis * 1000;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeMicros() > deadlineMicros) {
        timeMicros = deadlineMicros;
        return false;
      }
      events.remove();
      timeMicros = event.timeMicros();
      executedEventCount++;
      event.task().run();
    }
    return true;
  }

  long getTimeMicros() {
    return timeMicros;
  }

  /** Ends the random stalls of worker tasks. Their short delays remain. */
  public void disableStalls() {
    hasStalls = false;
  }

  boolean hasStalls() {
    return hasStalls;
  }

  void scheduleAfterMicros(long delayMicros, Runnable task) {
    List<Runnable> deferred = DEFERRED_EVENTS.get();
    if (deferred != null) {
      deferred.add(() -> scheduleAfterMicros(delayMicros, task));
    } else {
      events.add(new Event(timeMicros + Math.max(0, delayMicros), nextSequence++, task));
    }
  }

  @Nullable WorkerPool getWorkerPool() {
    return workerPool;
  }

  /**
   * Runs {@code task} on another thread while the scheduler's waits. Returns an action that adds
   * the events that the task has scheduled.
   */
  Runnable deferEvents(Runnable task) {
    List<Runnable> deferred = new ArrayList<>();
    DEFERRED_EVENTS.set(deferred);
    try {
      task.run();
      return () -> deferred.forEach(Runnable::run);
    } finally {
      DEFERRED_EVENTS.remove();
    }
  }
}
