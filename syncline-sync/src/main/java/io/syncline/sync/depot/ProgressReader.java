package io.syncline.sync.depot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.depot.DepotProgress.Work;
import io.syncline.sync.protocol.Applier;
import io.syncline.sync.protocol.NodeServices;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one {@link DepotProgress}, on the event loop. It starts no merge, seal or correction, so a
 * depot that fails to start one itself never appears idle.
 */
final class ProgressReader {
  private final Depot depot;
  private final NodeServices services;
  private final CorrectionTask correctionTask;
  private final VersionVector initialHeads;
  private final Set<Work> pendingWork = EnumSet.noneOf(Work.class);

  ProgressReader(Depot depot, NodeServices services, CorrectionTask correctionTask) {
    this.depot = depot;
    this.services = services;
    this.correctionTask = correctionTask;
    initialHeads = services.getLog().getHeads().createCopy();
  }

  /** Checks each kind of work before those that it can cause, so that none is missed in between. */
  CompletableFuture<DepotProgress> readProgress() {
    if (depot.getProblem() != null) {
      return completedFuture(createProgress()); // The replica's worker can be blocked.
    }
    return recordWork(Work.CONTROL, hasUnadoptedRecords())
        .thenCompose(unused -> recordWork(Work.MERGE, hasUnmergedBatches()))
        .thenCompose(unused -> recordWork(Work.CORRECTION, hasPendingCorrection()))
        .thenCompose(unused -> recordWork(Work.SEAL, depot.getLocalWriter().hasUnsentEdits()))
        .thenApply(unused -> createProgress());
  }

  private CompletableFuture<Boolean> recordWork(Work work, CompletableFuture<Boolean> isPending) {
    return isPending.thenApply(result -> result && pendingWork.add(work));
  }

  private CompletableFuture<Boolean> hasUnadoptedRecords() {
    return services
        .getEnvironment()
        .createWorker("progress")
        .submit(services.getSite().getControlStore()::refreshView)
        .thenApply(
            stored -> !stored.getPosition().equals(services.getControl().getView().getPosition()));
  }

  /** Once the log is merged, also waits for the due migrations and replays. */
  private CompletableFuture<Boolean> hasUnmergedBatches() {
    Applier applier = services.getApplier();
    return services
        .getLog()
        .submitRead(StreamLog::getBatchHeads)
        .thenCompose(
            heads ->
                applier.getApplied().covers(heads)
                    ? applier.awaitApplied(heads).thenApply(unused -> false)
                    : completedFuture(true));
  }

  private CompletableFuture<Boolean> hasPendingCorrection() {
    return depot.getReadiness().getUnavailableReason() == null
        ? correctionTask.isPending(depot.getClockMonitor().allowsRetention())
        : completedFuture(false);
  }

  private DepotProgress createProgress() {
    if (!depot.getGossip().isCaughtUp()) {
      pendingWork.add(Work.LINK);
    }
    if (!initialHeads.equals(services.getLog().getHeads())) {
      pendingWork.add(Work.MERGE);
    }
    FleetView view = services.getControl().getView();
    return new DepotProgress(
        services.getSiteId(),
        initialHeads,
        services.getApplier().getApplied(),
        view.getChainHash() + "/" + Long.toHexString(view.getPosition().setDigest()),
        depot.getGossip().getSessions().stream().map(GossipSession::getDepotId).toList(),
        List.copyOf(pendingWork),
        depot.getProblem());
  }
}
