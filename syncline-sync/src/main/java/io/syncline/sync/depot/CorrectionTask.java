package io.syncline.sync.depot;

import io.syncline.core.migration.Migration;
import io.syncline.planner.correction.BatchLog;
import io.syncline.planner.correction.Corrector;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.CorrectionLock;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Corrector} of headquarters on a worker of its own, so that sync continues. The
 * late edits that arrive during one run share the next.
 */
final class CorrectionTask {
  private static final long RETRY_DELAY_MILLIS = 30_000;

  /** Limits reviews, which are due after every merge, to a fifth of the worker's time. */
  private static final int REVIEW_DELAY_FACTOR = 4;

  private final NodeServices services;
  private final LocalWriter localWriter;
  private final StorageWorker<Replica> worker;
  private volatile boolean isClosed;
  private boolean isRunning;
  private long retryUptimeMillis;
  private long reviewUptimeMillis;
  private @Nullable String problem;

  CorrectionTask(NodeServices services, LocalWriter localWriter) {
    this.services = services;
    this.localWriter = localWriter;
    worker = services.createReplicaWorker("correction");
  }

  /**
   * Call while the depot serves. Its local writer runs once it has caught up with its neighbors.
   *
   * @param allowsRetention whether the clock is fit to end a correction period
   */
  void runHeartbeat(boolean allowsRetention) {
    if (services.getSiteId() != Migration.AUTHOR_SITE_ID
        || isRunning
        || !localWriter.isRunning()
        || services.getClock().getUptime().millis() < retryUptimeMillis) {
      return;
    }
    isRunning = true;
    long startMillis = services.getClock().getUptime().millis();
    boolean canReview = startMillis >= reviewUptimeMillis;
    Futures.handleOutcome(
        services
            .getReplica()
            .submit(
                replica ->
                    (allowsRetention || !hasExpiredShadow(replica))
                        && (canReview
                            ? new Corrector(replica).isDue()
                            : new Corrector(replica).isRunDue()))
            .thenCompose(
                isDue -> isDue ? correctLateEdits() : CompletableFuture.completedFuture(false)),
        hasRun -> {
          isRunning = false;
          problem = null;
          if (hasRun) {
            long endMillis = services.getClock().getUptime().millis();
            reviewUptimeMillis = endMillis + REVIEW_DELAY_FACTOR * (endMillis - startMillis);
            localWriter.pushAllBatches();
          }
        },
        failure -> {
          isRunning = false;
          problem = "cannot correct late edits: " + failure.getMessage();
          retryUptimeMillis = services.getClock().getUptime().millis() + RETRY_DELAY_MILLIS;
        });
  }

  private static boolean hasExpiredShadow(Replica replica) {
    ReplicaSchema schema = replica.getSchema();
    LateEditQueue queue = new LateEditQueue(replica.getDatabase());
    return queue.listVersions().stream()
        .filter(version -> queue.findGeneration(version).isPresent())
        .map(version -> schema.findMigration(version).orElseThrow())
        .anyMatch(migration -> !migration.isCorrectedAt(schema.getClock().getEpochMillis()));
  }

  /** Returns why the last run failed, or null if it did not. */
  @Nullable String getProblem() {
    return problem;
  }

  CompletableFuture<Boolean> close() {
    isClosed = true;
    return worker.close();
  }

  private CompletableFuture<Boolean> correctLateEdits() {
    boolean isOnlyDepot = services.getControl().getView().getDepots().size() == 1;
    return services
        .getApplier()
        .awaitApplied(new VersionVector(services.getLog().getHeads().getOffsets()))
        .thenCompose(
            unused ->
                worker.submit(
                    replica ->
                        CorrectionLock.runCorrection(
                            services.getSite(),
                            /* waitsForLock= */ false,
                            directory ->
                                new Corrector(replica)
                                    .setOnlyDepot(isOnlyDepot)
                                    .correctLateEdits(
                                        BatchLog.of(services.getSite()::openLog),
                                        directory,
                                        this::checkNotClosed))));
  }

  private void checkNotClosed() {
    if (isClosed) {
      throw StorageWorker.createStoppedError();
    }
  }
}
