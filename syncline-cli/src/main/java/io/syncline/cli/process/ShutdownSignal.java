package io.syncline.cli.process;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Lets a long-running command release its resources after SIGTERM or Ctrl-C: the JVM's shutdown
 * waits until {@link #close}, or until a timeout.
 */
public final class ShutdownSignal implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final CompletableFuture<Boolean> request = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  public ShutdownSignal() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::delayShutdown, "shutdown"));
  }

  /** Blocks until the process is asked to stop. */
  public void awaitRequest() throws InterruptedException {
    awaitRequestOrEvent(request);
  }

  /** Like {@link #awaitRequest()}, and throws the result of {@code failure} if that comes first. */
  public void awaitRequest(CompletableFuture<RuntimeException> failure)
      throws InterruptedException {
    awaitRequestOrEvent(failure);
    if (failure.isDone()) {
      throw failure.join();
    }
  }

  /** Like {@link #awaitRequest()}, but also returns once {@code event} has completed. */
  public void awaitRequestOrEvent(CompletableFuture<?> event) throws InterruptedException {
    try {
      CompletableFuture.anyOf(request, event).get();
    } catch (ExecutionException e) {
      throw new IllegalArgumentException("the event has failed", e);
    }
  }

  public boolean isRequested() {
    return request.isDone();
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  private void delayShutdown() {
    request.complete(true);
    closed.completeOnTimeout(false, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
