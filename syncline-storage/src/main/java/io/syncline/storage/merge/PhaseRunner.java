package io.syncline.storage.merge;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Runs the long phases of a merge, which need neither the write lock nor the replica's thread. With
 * an {@link Interleaver}, that thread runs the replica's other tasks meanwhile.
 */
public final class PhaseRunner {
  /** Runs each phase on the calling thread. */
  public static final PhaseRunner DIRECT = new PhaseRunner(Runnable::run, phase -> true);

  private final Executor executor;
  private final Interleaver interleaver;
  private volatile boolean isCancelled;

  /** Uses the replica's thread during a phase. */
  public interface Interleaver {
    /**
     * Runs other tasks until {@code phase} is done. Returns false, at any time, to end the merge.
     */
    boolean runTasksUntil(CompletableFuture<?> phase);
  }

  public PhaseRunner(Executor executor, Interleaver interleaver) {
    this.executor = executor;
    this.interleaver = interleaver;
  }

  /** Returns or throws only when {@code work} has ended. */
  public void runPhase(Runnable work) {
    CompletableFuture<Void> phase = CompletableFuture.runAsync(work, executor);
    boolean continues = false;
    try {
      continues = interleaver.runTasksUntil(phase);
    } finally {
      if (!continues) {
        isCancelled = true;
      }
      StorageExecutors.awaitResult(phase);
    }
    checkNotCancelled();
  }

  /** Call it often during a phase, on any thread. */
  public void checkNotCancelled() {
    if (isCancelled) {
      throw new MergeStart.OutdatedException();
    }
  }
}
