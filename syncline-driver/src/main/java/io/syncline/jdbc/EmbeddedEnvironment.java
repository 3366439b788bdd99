package io.syncline.jdbc;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.LockWaitLimit;
import io.syncline.storage.Replica;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.FileWatch;
import io.syncline.sync.runtime.Transport;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Reports a node's changed rows, and lets it stop while another connection, possibly the stopping
 * thread's, has the write lock.
 */
final class EmbeddedEnvironment implements Environment {
  /** Outlasts an ordinary save, so that a stopping node can usually store its receipts. */
  private static final long STOPPING_WAIT_LIMIT_MILLIS = 250;

  private final Environment delegate;
  private final Consumer<Replica> changeTracking;
  private volatile long waitLimitMillis = Long.MAX_VALUE;

  EmbeddedEnvironment(Environment delegate, Consumer<Replica> changeTracking) {
    this.changeTracking = changeTracking;
    this.delegate = delegate;
  }

  void limitLockWaits() {
    waitLimitMillis = STOPPING_WAIT_LIMIT_MILLIS;
  }

  @Override
  public Executor createSerialExecutor(String name) {
    Executor executor = delegate.createSerialExecutor(name);
    return task -> executor.execute(() -> LockWaitLimit.runWithLimit(() -> waitLimitMillis, task));
  }

  @Override
  public Clock getClock() {
    return delegate.getClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  @Override
  public EventLoop getEventLoop() {
    return delegate.getEventLoop();
  }

  @Override
  public Transport getTransport() {
    return delegate.getTransport();
  }

  @Override
  public Optional<FileWatch> watchFiles(Path directory, Runnable listener) {
    return delegate.watchFiles(directory, listener);
  }

  @Override
  public Replica configureReplica(Replica replica) {
    changeTracking.accept(replica);
    return Environment.super.configureReplica(replica);
  }
}
