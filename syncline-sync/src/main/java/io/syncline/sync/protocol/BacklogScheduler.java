package io.syncline.sync.protocol;

import io.syncline.core.batch.Batch;
import io.syncline.storage.Replica;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStart;
import io.syncline.storage.merge.PassOptions;
import io.syncline.storage.merge.PhaseRunner;
import io.syncline.sync.site.DeferredBacklog;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps a site responsive while its backlogs are merged in passes: it defers a growing backlog,
 * lets the replica's other tasks run during a long pass, and merges small transactions early in
 * both cases. Confined to the replica's worker, except for {@link #isInterleaving}.
 */
final class BacklogScheduler implements AutoCloseable {
  /** The typical size of a logged edit. */
  private static final long BYTES_PER_EDIT = 16;

  private final MergePacer pacer;
  private final EarlyMergeLoop earlyMerges;
  private final DeferredBacklog deferredBacklog;
  private PhaseRunner.Interleaver interleaver = phase -> true;
  private boolean wasDeferred;
  private boolean isPassSelected;
  private volatile boolean isInterleaving;

  BacklogScheduler(Site site, Supplier<StreamLog> logOpener) {
    pacer = new MergePacer(site.getClock());
    earlyMerges = new EarlyMergeLoop(site.getClock(), logOpener);
    deferredBacklog = new DeferredBacklog(site);
  }

  /** Call it before the first step. */
  void setInterleaver(PhaseRunner.Interleaver newInterleaver) {
    interleaver = newInterleaver;
  }

  /** Returns whether the worker's tasks run inside a merge at present. */
  boolean isInterleaving() {
    return isInterleaving;
  }

  /** Call it in each step. {@code backlogSize} returns the bytes of the unmerged log. */
  boolean tryDefer(boolean canDefer, LongSupplier backlogSize) {
    boolean isDeferred = canDefer && !pacer.isMergeDue(backlogSize) && deferredBacklog.tryDefer();
    if (!isDeferred && !wasDeferred) { // A command also awaits the merge after a deferral.
      deferredBacklog.close();
    }
    wasDeferred = isDeferred;
    return isDeferred;
  }

  /** Does nothing unless the backlog is deferred or its pass is running. */
  EarlyMergeLoop.Step runEarlyStep(Replica replica) {
    return wasDeferred || isPassSelected
        ? earlyMerges.runStep(replica)
        : new EarlyMergeLoop.Step(new MergeResult(), 0);
  }

  /** Runs {@code step}, which selects and merges the backlog. */
  <T> T callMergeStep(Supplier<T> step) {
    try {
      return pacer.callMerge(step);
    } finally {
      earlyMerges.startBacklog();
    }
  }

  /** Runs {@code reading}, which uses only the log, for a backlog of {@code byteCount}. */
  void readBacklog(Replica replica, long byteCount, Runnable reading) {
    if (isLong(replica, byteCount / BYTES_PER_EDIT)) {
      replica
          .createPhaseRunner(
              phase -> {
                runTasksUntil(phase);
                return true; // After a stop, the merge ends at its first phase.
              })
          .runPhase(reading);
    } else {
      reading.run();
    }
  }

  MergeResult mergeSelection(Replica replica, BatchSelection selection, MergeStart start) {
    List<Batch> batches = selection.getBatches();
    if (!isLong(replica, Batch.countEdits(batches))) {
      return replica.mergeBatches(batches, start, selection.getEndOffsets());
    }
    deferredBacklog.tryDefer(); // A command that changed the schema now would repeat the pass.
    earlyMerges.startPass(selection);
    isPassSelected = true;
    try {
      return replica.mergeBatches(batches, start, selection.getEndOffsets(), this::runTasksUntil);
    } finally {
      isPassSelected = false;
    }
  }

  private static boolean isLong(Replica replica, long editCount) {
    PassOptions options = replica.getPassOptions();
    return options.isEnabled() && editCount >= options.minLongEditCount();
  }

  private boolean runTasksUntil(CompletableFuture<?> phase) {
    isInterleaving = true;
    try {
      return interleaver.runTasksUntil(phase);
    } finally {
      isInterleaving = false;
    }
  }

  @Override
  public void close() {
    try (deferredBacklog) {
      earlyMerges.close();
    }
  }
}
