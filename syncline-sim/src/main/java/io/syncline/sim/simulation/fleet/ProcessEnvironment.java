package io.syncline.sim.simulation.fleet;

import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import io.syncline.pages.sqlite.CommitObserver;
import io.syncline.sim.simulation.runtime.SimulatedEnvironment;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Transport;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A simulated environment as one site's process receives it: the clock also observes commits. */
record ProcessEnvironment(SimulatedEnvironment delegate, CommitObserver observer)
    implements Environment, Clock, CommitObserver {
  @Override
  public Clock getClock() {
    return this;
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
  public Executor createSerialExecutor(String name) {
    return delegate.createSerialExecutor(name);
  }

  @Override
  public long getEpochMillis() {
    return delegate.getClock().getEpochMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getClock().getMonotonicNanos();
  }

  @Override
  public boolean isSynchronized() {
    return delegate.getClock().isSynchronized();
  }

  @Override
  public Uptime getUptime() {
    return delegate.getClock().getUptime();
  }

  @Override
  public void onCommit(Path file, boolean isDurable) {
    observer.onCommit(file, isDurable);
  }

  @Override
  public boolean supportsWritePause() {
    return false;
  }

  @Override
  public StorageExecutors createStorageExecutors() {
    return StorageExecutors.DIRECT.withCheckpointExecutor(createSerialExecutor("checkpoint"));
  }
}
