package io.syncline.sync.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The single thread on which a node's state machines run. Tasks run in submission order and must
 * not block. All methods are callable from any thread.
 */
public interface EventLoop extends Executor {
  /** Runs {@code task} once, after {@code delayMillis} of monotonic time. */
  Timer schedule(long delayMillis, Runnable task);

  /** Starts {@code operation} on the event loop and returns its eventual result. */
  default <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, this);
  }

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Has no effect once it has started. */
    void cancel();
  }
}
