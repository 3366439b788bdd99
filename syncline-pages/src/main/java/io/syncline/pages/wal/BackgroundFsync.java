package io.syncline.pages.wal;

import io.syncline.core.SynclineException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fsyncs a file repeatedly while long work writes it. An application's commit would otherwise wait
 * behind one fsync of everything written. Nothing relies on it for durability.
 */
final class BackgroundFsync implements AutoCloseable {
  /** Shorter work writes too little to delay a commit. */
  private static final long INITIAL_DELAY_MILLIS = 60;

  private static final long INTERVAL_MILLIS = 10;
  private static final long IDLE_THREAD_SECONDS = 10;
  private static final ScheduledThreadPoolExecutor EXECUTOR = createExecutor();

  private final Runnable sync;
  private final Future<?> task;
  private volatile boolean isClosed;
  private @Nullable SynclineException failure;

  BackgroundFsync(Runnable sync) {
    this.sync = sync;
    task =
        EXECUTOR.scheduleWithFixedDelay(
            this::runSync, INITIAL_DELAY_MILLIS, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private synchronized void runSync() {
    try {
      if (!isClosed && failure == null) {
        sync.run();
      }
    } catch (SynclineException e) {
      failure = e;
    }
  }

  /** Has a thread each for a WAL and a database file. */
  private static ScheduledThreadPoolExecutor createExecutor() {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            2,
            work -> {
              Thread thread = new Thread(work, "syncline-fsync");
              thread.setDaemon(true);
              return thread;
            });
    executor.setRemoveOnCancelPolicy(true);
    executor.setKeepAliveTime(IDLE_THREAD_SECONDS, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /** Throws if an fsync has failed, because the operating system may not report that again. */
  @Override
  public void close() {
    isClosed = true;
    task.cancel(false);
    synchronized (this) {
      if (failure != null) {
        throw failure;
      }
    }
  }
}
