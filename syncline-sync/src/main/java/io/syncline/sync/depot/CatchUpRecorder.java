package io.syncline.sync.depot;

import io.syncline.storage.feed.CatchUpState;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.Applier;
import io.syncline.sync.protocol.NodeServices;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Ends the {@link CatchUpState} of a depot once it has merged the log that its neighbors had. */
final class CatchUpRecorder {
  private final NodeServices services;
  private long nextCheckNanos;
  private boolean isChecking;

  CatchUpRecorder(NodeServices services) {
    this.services = services;
    nextCheckNanos = services.getClock().getMonotonicNanos();
  }

  /**
   * Call it while the log has what the neighbors had. It reads the state once per heartbeat,
   * because a running depot can find that its file is a restored copy.
   */
  void recordCompleteLog() {
    long nowNanos = services.getClock().getMonotonicNanos();
    if (isChecking || nowNanos - nextCheckNanos < 0) {
      return;
    }
    isChecking = true;
    nextCheckNanos =
        nowNanos + TimeUnit.MILLISECONDS.toNanos(services.getSettings().heartbeatMillis());
    Depot.runInBackground(
        services
            .getReplica()
            .submit(replica -> CatchUpState.isCaughtUp(replica.getDatabase()))
            .thenCompose(
                isCaughtUp ->
                    isCaughtUp ? CompletableFuture.completedFuture(true) : finishAfterMerge())
            .whenComplete((result, failure) -> isChecking = false));
  }

  private CompletableFuture<Boolean> finishAfterMerge() {
    VersionVector heads = services.getLog().getHeads().createCopy();
    Applier applier = services.getApplier();
    return applier
        .awaitApplied(heads)
        .thenCompose(
            unused ->
                applier.getApplied().covers(heads)
                    ? services
                        .getReplica()
                        .execute(replica -> CatchUpState.finishCatchUp(replica.getDatabase()))
                    : CompletableFuture.completedFuture(false));
  }
}
