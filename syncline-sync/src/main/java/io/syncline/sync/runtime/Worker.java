package io.syncline.sync.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs blocking tasks one at a time, in order, and delivers their outcomes on the event loop. */
public final class Worker implements Executor {
  private final Executor serialExecutor;
  private final EventLoop eventLoop;

  public Worker(Executor serialExecutor, EventLoop eventLoop) {
    this.serialExecutor = serialExecutor;
    this.eventLoop = eventLoop;
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Runs a task whose outcome nobody awaits. */
  @Override
  public void execute(Runnable task) {
    serialExecutor.execute(task);
  }

  /** Runs {@code task}, then exactly one of the two callbacks on the event loop. */
  public <T> void submit(Supplier<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    Outcome<T> outcome = new Outcome<>();
    // Allocated beforehand, because the task can fail by exhausting the heap.
    Runnable callback = () -> outcome.runCallback(onSuccess, onFailure);
    serialExecutor.execute(
        () -> {
          outcome.runTask(task);
          try {
            eventLoop.execute(callback);
          } catch (OutOfMemoryError e) {
            // The collector's overhead limit can fail one more allocation after the task has ended.
            eventLoop.execute(callback);
          }
        });
  }

  private static final class Outcome<T> {
    @SuppressWarnings("NullAway.Init") // Set unless failure is.
    private T result;

    private @Nullable Throwable failure;

    void runTask(Supplier<T> task) {
      try {
        result = task.get();
      } catch (Throwable e) { // JNI code can throw an undeclared checked exception.
        failure = e;
      }
    }

    void runCallback(Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
      if (failure == null) {
        onSuccess.accept(result);
      } else {
        onFailure.accept(failure);
      }
    }
  }

  /** Runs {@code task} and returns a future that completes on the event loop. */
  public <T> CompletableFuture<T> submit(Supplier<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    submit(task, future::complete, future::completeExceptionally);
    return future;
  }

  /** Like {@link #submit(Supplier)} for a task without a result. */
  public CompletableFuture<Void> submitAction(Runnable task) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    submit(
        () -> {
          task.run();
          return true;
        },
        unused -> future.complete(null),
        future::completeExceptionally);
    return future;
  }
}
