package io.syncline.sync.protocol;

import io.syncline.core.SynclineException;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A resource that is opened on first use and touched only by its own serial worker. */
public final class StorageWorker<R> {
  private final Worker worker;

  /** Runs the tasks on {@link #worker} through {@link #pendingTasks}. */
  private final Worker queueingWorker;

  /** The tasks that have not started. Guarded by itself. */
  private final Queue<Runnable> pendingTasks = new ArrayDeque<>();

  private final Supplier<R> opener;
  private final Consumer<R> closer;
  private Consumer<RuntimeException> failureListener = failure -> {};
  private int queuedTaskCount;
  private volatile boolean isClosed;

  /** Confined to the worker. */
  private @Nullable R resource;

  public StorageWorker(Worker worker, Supplier<R> opener, Consumer<R> closer) {
    this.worker = worker;
    queueingWorker = new Worker(this::queueTask, worker.getEventLoop());
    this.opener = opener;
    this.closer = closer;
  }

  /** Runs {@code task} on the worker. The future completes on the event loop. */
  public <T> CompletableFuture<T> submit(Function<R, T> task) {
    queuedTaskCount++;
    return queueingWorker
        .submit(() -> task.apply(getResource()))
        .whenComplete(
            (result, failure) -> {
              queuedTaskCount--;
              if (failure != null) {
                failureListener.accept(Futures.unwrapFailure(failure));
              }
            });
  }

  private void queueTask(Runnable task) {
    synchronized (pendingTasks) {
      pendingTasks.add(task);
      pendingTasks.notifyAll();
    }
    worker.execute(this::runPendingTask);
  }

  private void runPendingTask() {
    Runnable task;
    synchronized (pendingTasks) {
      task = pendingTasks.poll();
    }
    if (task != null) {
      task.run();
    }
  }

  /**
   * Lets the running task wait for {@code future} while later tasks run, in their order. Returns
   * false once the worker is closed or interrupted.
   */
  boolean runTasksUntil(CompletableFuture<?> future) {
    var unused = future.whenComplete((result, failure) -> notifyWaitingTask());
    while (true) {
      synchronized (pendingTasks) {
        try {
          while (pendingTasks.isEmpty() && !future.isDone() && !isClosed) {
            pendingTasks.wait();
          }
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          return false;
        }
      }
      if (isClosed || future.isDone()) {
        return !isClosed;
      }
      runPendingTask();
    }
  }

  private void notifyWaitingTask() {
    synchronized (pendingTasks) {
      pendingTasks.notifyAll();
    }
  }

  /** Passes the failure of each task to {@code listener}, before the task's future completes. */
  void setFailureListener(Consumer<RuntimeException> listener) {
    failureListener = listener;
  }

  /** Like {@link #submit}, for a task without a result. */
  public CompletableFuture<Boolean> execute(Consumer<R> task) {
    return submit(
        opened -> {
          task.accept(opened);
          return true;
        });
  }

  /**
   * Runs a task that only saves time: a later task repeats it if it fails, and reports the cause.
   */
  public void executeAhead(Consumer<R> task) {
    Futures.handleOutcome(execute(task), unused -> {}, failure -> {});
  }

  EventLoop getEventLoop() {
    return worker.getEventLoop();
  }

  int getQueuedTaskCount() {
    return queuedTaskCount;
  }

  /** Fails the tasks that have not started, and closes the resource after the running one. */
  public CompletableFuture<Boolean> close() {
    return close(() -> {});
  }

  /** Also runs {@code cleanup} on the worker, first. */
  CompletableFuture<Boolean> close(Runnable cleanup) {
    isClosed = true;
    notifyWaitingTask();
    return worker.submit(
        () -> {
          cleanup.run();
          R opened = resource;
          resource = null;
          if (opened != null) {
            closer.accept(opened);
          }
          return true;
        });
  }

  /** Returns the failure of work that a stop has cancelled. */
  public static SynclineException createStoppedError() {
    return new SynclineException("the sync was stopped");
  }

  private R getResource() {
    if (isClosed) {
      throw createStoppedError();
    }
    if (resource == null) {
      resource = opener.get();
    }
    return resource;
  }
}
