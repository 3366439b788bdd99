package io.syncline.sync.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.syncline.core.time.Clock;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.FileWatch;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.security.VerifyingKey;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * The threads and sockets of one process, shared by any number of nodes. All its threads are
 * daemons. Thread-safe.
 */
public final class NettyRuntime implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 30;

  private static final AtomicBoolean IS_PRELOADING = new AtomicBoolean();

  private final EventLoopGroup group;
  private final ExecutorService workerPool =
      Executors.newCachedThreadPool(new DefaultThreadFactory("syncline-worker", true));
  private final SecureRandom random = new SecureRandom();

  /** Creates a runtime whose nodes are spread over {@code threadCount} event loop threads. */
  public NettyRuntime(int threadCount) {
    startPreloading();
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("syncline-io", true), NioIoHandler.newFactory());
  }

  /**
   * Starts loading the TLS library and the signature tables on other threads. A short-lived process
   * calls it first, so that they overlap with opening the site.
   */
  public static void startPreloading() {
    if (!IS_PRELOADING.getAndSet(true)) {
      startDaemon(TlsContexts::loadProvider);
      startDaemon(VerifyingKey::precomputeTables);
    }
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task, "syncline-preload");
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns the environment of one node. Its connections run on its event loop. */
  public Environment createEnvironment(Clock clock) {
    return createEnvironment(clock, ConnectionLimits.DEFAULT);
  }

  Environment createEnvironment(Clock clock, ConnectionLimits limits) {
    io.netty.channel.EventLoop nettyLoop = group.next();
    EventLoop eventLoop = new NettyEventLoop(nettyLoop);
    Transport transport = new NettyTransport(nettyLoop, workerPool, limits);
    return new Environment() {
      @Override
      public Clock getClock() {
        return clock;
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
        return new SerialExecutor(name, workerPool);
      }

      @Override
      public Optional<FileWatch> watchFiles(Path directory, Runnable listener) {
        return NativeFileWatch.openWatch(directory, () -> eventLoop.execute(listener));
      }
    };
  }

  /** Closes every socket, then waits for the worker tasks that were already submitted. */
  @Override
  public void close() {
    group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    workerPool.shutdown();
    try {
      workerPool.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
