package io.syncline.sim.simulation.runtime;

import io.syncline.core.time.Clock;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Transport;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The environment of one process on a {@link SimulatedHost}. Its event loop and its workers all run
 * on the scheduler's thread; each worker task starts after a random delay, which interleaves the
 * workers. Once the process is terminated none of its tasks runs.
 *
 * <p>An exception that escapes from a task propagates to the caller of the scheduler.
 */
public final class SimulatedEnvironment implements Environment {
  private static final int MAX_TASK_DELAY_MICROS = 2_000;
  private static final int MAX_STALL_MICROS = 400_000;
  private static final int TASKS_PER_STALL = 50;

  private final SimulatedHost host;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RandomGenerator delayRandom;
  private final SimulatedTransport transport;
  private final EventLoop eventLoop = new SimulatedEventLoop();
  private boolean isTerminated;

  public SimulatedEnvironment(SimulatedHost host, SimulatedNetwork network) {
    this.host = host;
    scheduler = network.getScheduler();
    random = scheduler.createRandom();
    delayRandom = scheduler.createRandom();
    transport = new SimulatedTransport(this, network);
  }

  @Override
  public Clock getClock() {
    return host;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public Transport getTransport() {
    return transport;
  }

  @Override
  public Executor createSerialExecutor(String name) {
    WorkerPool pool = scheduler.getWorkerPool();
    return pool == null
        ? new SerialExecutor()
        : task -> scheduleTask(0, () -> pool.submitTask(host, name, () -> runIfAlive(task)));
  }

  /**
   * Closes every socket and fails all later ones. Tasks still run, so that the node can release its
   * files, but nothing that it does reaches a peer.
   *
   * @param resetsPeers true as after SIGKILL; false as after a power loss, which a peer notices
   *     only when it sends or times out
   */
  public void disconnect(boolean resetsPeers) {
    transport.closeSockets(resetsPeers);
  }

  /** Discards every pending and later task. */
  public void terminate() {
    isTerminated = true;
    disconnect(true);
  }

  SimulatedHost getHost() {
    return host;
  }

  private void scheduleTask(long delayMicros, Runnable task) {
    scheduler.scheduleAfterMicros(delayMicros, () -> host.runWhenResumed(() -> runIfAlive(task)));
  }

  private void runIfAlive(Runnable task) {
    if (!isTerminated) {
      task.run();
    }
  }

  private final class SimulatedEventLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      scheduleTask(0, task);
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      long delayMicros = Math.max(0, delayMillis) * 1000;
      MonotonicTimer timer =
          new MonotonicTimer(host.getMonotonicNanos() / 1000 + delayMicros, task);
      scheduleTask(delayMicros, timer::fire);
      return timer;
    }
  }

  private final class MonotonicTimer implements EventLoop.Timer {
    private final long deadlineMicros;
    private @Nullable Runnable task;

    MonotonicTimer(long deadlineMicros, Runnable task) {
      this.deadlineMicros = deadlineMicros;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    /** A suspend stops the monotonic clock, so the deadline can still be ahead. */
    void fire() {
      if (task == null) {
        return;
      }
      long remainingMicros = deadlineMicros - host.getMonotonicNanos() / 1000;
      if (remainingMicros > 0) {
        scheduleTask(remainingMicros, this::fire);
      } else {
        task.run();
      }
    }
  }

  private final class SerialExecutor implements Executor {
    /** The head is scheduled or running. */
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        scheduleHead();
      }
    }

    private void scheduleHead() {
      boolean isStalled = delayRandom.nextInt(TASKS_PER_STALL) == 0 && scheduler.hasStalls();
      scheduleTask(
          delayRandom.nextInt(isStalled ? MAX_STALL_MICROS : MAX_TASK_DELAY_MICROS), this::runHead);
    }

    private void runHead() {
      tasks.element().run();
      tasks.remove();
      if (!tasks.isEmpty()) {
        scheduleHead();
      }
    }
  }
}
