package io.syncline.sync.transport;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs tasks one at a time, in submission order, on threads borrowed from a pool. */
final class SerialExecutor implements Executor {
  private final String name;
  private final Executor pool;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isRunning;

  SerialExecutor(String name, Executor pool) {
    this.name = name;
    this.pool = pool;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (!isRunning) {
      pool.execute(this::runTasks);
      isRunning = true;
    }
    tasks.add(task);
  }

  private void runTasks() {
    Thread.currentThread().setName("syncline-" + name);
    for (Runnable task = pollTask(); task != null; task = pollTask()) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        LoggerFactory.getLogger(SerialExecutor.class).error("a task of worker {} failed", name, e);
      }
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    isRunning = !tasks.isEmpty();
    return tasks.poll();
  }
}
