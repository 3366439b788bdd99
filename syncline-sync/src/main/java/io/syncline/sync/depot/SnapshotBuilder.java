package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.storage.Replica;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.wire.ClockStepDetector;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a depot's snapshots. The depot's own edits enter one only by way of its stream: so their
 * clock was checked, and the snapshot's vector names them.
 */
final class SnapshotBuilder {
  /**
   * An application that never pauses leaves no moment at which all its edits are logged and
   * applied. After this many attempts, edits that are sealed suffice; they are logged before the
   * snapshot is served.
   */
  private static final int MAX_STRICT_ATTEMPT_COUNT = 30;

  private static final int MAX_ATTEMPT_COUNT = 40;

  private final Depot depot;
  private final NodeServices services;
  private final StorageWorker<Replica> worker;

  SnapshotBuilder(Depot depot, NodeServices services, StorageWorker<Replica> worker) {
    this.depot = depot;
    this.services = services;
    this.worker = worker;
  }

  CompletableFuture<Void> writeSnapshot(Path file) {
    depot.getSnapshotServer().serveChangedRows(services.getSite()::openLog);
    return depot
        .getReadiness()
        .awaitClockCheck()
        .thenCompose(unused -> runAttempt(file, 0))
        .thenCompose(unused -> depot.getLocalWriter().flushEdits())
        .thenCompose(unused -> addRanges(file, depot.getGossip().computeReplicatedVector()))
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Boolean> runAttempt(Path file, int attemptIndex) {
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      throw new SynclineException(
          depot.getLocalWriter().isRunning()
              ? "cannot write a snapshot: the depot's local writes do not pause; retry, or use another depot"
              : "cannot write a snapshot: the depot has local edits, and no other site has confirmed its clock; retry once one has connected, or use another depot");
    }
    ClockStepDetector clockSteps = depot.getClockMonitor().getStepDetector();
    boolean seals = attemptIndex >= MAX_STRICT_ATTEMPT_COUNT && depot.getLocalWriter().isRunning();
    return depot
        .getLocalWriter()
        .flushEdits()
        .thenCompose(unused -> services.getApplier().awaitApplied(selectOwnHeads()))
        .thenCompose(
            unused ->
                worker.submit(
                    replica ->
                        seals
                            ? sealAndWrite(replica, file, clockSteps)
                            : isLogged(replica) && tryWriteFile(replica, file)))
        .thenCompose(
            isWritten ->
                isWritten
                    ? CompletableFuture.completedFuture(true)
                    : runAttempt(file, attemptIndex + 1));
  }

  private VersionVector selectOwnHeads() {
    VersionVector ownHeads = new VersionVector();
    services
        .getLog()
        .getHeads()
        .getOffsets()
        .forEach(
            (streamId, offset) ->
                ownHeads.setOffset(
                    streamId, StreamIds.getDepotId(streamId) == services.getSiteId() ? offset : 0));
    return ownHeads;
  }

  private CompletableFuture<Boolean> addRanges(Path file, VersionVector replicated) {
    return services
        .getLog()
        .submitRead(
            log -> {
              SnapshotRanges.addRanges(file, log, replicated, services.getClock());
              return true;
            });
  }

  private static boolean isLogged(Replica replica) {
    return replica.getOutbox().getEditCount() == 0
        && replica.getSealedBatches().listMissing(replica.getAppliedVector(), 0, 1).isEmpty();
  }

  private boolean sealAndWrite(Replica replica, Path file, ClockStepDetector clockSteps) {
    replica.sealEdits(clockSteps::checkNoStep);
    return tryWriteFile(replica, file);
  }

  private boolean tryWriteFile(Replica replica, Path file) {
    return replica.tryWriteSnapshot(
        file,
        (source, target) -> {
          services.getSite().getFileCopier().copyDatabase(source, target);
          DurableFiles.restrictFileMode(target);
        });
  }
}
