package io.syncline.sync.transport;

import io.syncline.sync.runtime.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Adapts a Netty event loop. Tasks that arrive after its shutdown are discarded. */
final class NettyEventLoop implements EventLoop {
  private final io.netty.channel.EventLoop loop;

  NettyEventLoop(io.netty.channel.EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      logRejection(e);
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    try {
      Future<?> future = loop.schedule(() -> runTimer(task), delayMillis, TimeUnit.MILLISECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException e) {
      logRejection(e);
      return () -> {};
    }
  }

  /** Netty would store the failure in the future, where nobody reads it. */
  private static void runTimer(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LoggerFactory.getLogger(NettyEventLoop.class).error("a timer task failed", e);
    }
  }

  private static void logRejection(RejectedExecutionException rejection) {
    LoggerFactory.getLogger(NettyEventLoop.class).trace("task after shutdown", rejection);
  }
}
