package io.syncline.cli.process;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Lets a long-running command release its resources after SIGTERM or Ctrl-C: the JVM's shutdown
 * waits until {@link #close}, or until a timeout.
 */
public final class ShutdownSignal implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 10;

  private final CountDownLatch requested = new CountDownLatch(1);
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  public ShutdownSignal() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::delayShutdown, "shutdown"));
  }

  /** Blocks until the process is asked to stop. */
  public void awaitRequest() throws InterruptedException {
    requested.await();
  }

  /** Like {@link #awaitRequest()}, and throws the result of {@code failure} if that comes first. */
  public void awaitRequest(CompletableFuture<RuntimeException> failure)
      throws InterruptedException {
    var unused = failure.thenRun(requested::countDown);
    requested.await();
    if (failure.isDone()) {
      throw failure.join();
    }
  }

  @Override
  public void close() {
    closed.complete(true);
  }

  private void delayShutdown() {
    requested.countDown();
    closed.completeOnTimeout(false, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }
}
