package io.syncline.storage.merge;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The threads that a replica uses besides its caller's.
 *
 * @param compute runs the parallel parts of a merge, for which the caller waits
 * @param parallelism the number of tasks that {@code compute} can run at once
 * @param checkpoint runs checkpoints, at any later time
 * @param checkpointDelayMillis how long a checkpoint blocks its thread until the replica has been
 *     idle
 */
public record StorageExecutors(
    Executor compute, int parallelism, Executor checkpoint, long checkpointDelayMillis) {
  /** Runs everything on the calling thread. */
  public static final StorageExecutors DIRECT =
      new StorageExecutors(Runnable::run, 1, Runnable::run);

  /** Computes on one pool for the whole process, and checkpoints on the calling thread. */
  public static final StorageExecutors PARALLEL = createSharedPool();

  /** Each worker of a merge has its own connection and buffers. */
  private static final int MAX_THREAD_COUNT = 8;

  private static final long CHECKPOINT_DELAY_MILLIS = 500;
  private static final long IDLE_THREAD_SECONDS = 10;

  public StorageExecutors(Executor compute, int parallelism, Executor checkpoint) {
    this(compute, parallelism, checkpoint, 0);
  }

  /**
   * With {@link #PARALLEL}, {@code executor} must not use the replica's thread, because its
   * checkpoints are delayed.
   */
  public StorageExecutors withCheckpointExecutor(Executor executor) {
    return new StorageExecutors(
        compute, parallelism, executor, equals(PARALLEL) ? CHECKPOINT_DELAY_MILLIS : 0);
  }

  /**
   * Runs {@code worker} up to {@code maxCount} times at once, and waits for all, even after a
   * failure.
   */
  public void runWorkers(int maxCount, Runnable worker) {
    awaitResult(
        CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(worker, compute))
                .limit(Math.min(maxCount, parallelism))
                .toArray(CompletableFuture<?>[]::new)));
  }

  /** Waits for {@code future}, and throws the exception of its task. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static StorageExecutors createSharedPool() {
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> {
              Thread thread = new Thread(task, "syncline-merge");
              thread.setDaemon(true);
              return thread;
            });
    pool.allowCoreThreadTimeOut(true);
    return new StorageExecutors(pool, threadCount, Runnable::run);
  }
}
