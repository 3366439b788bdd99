package io.syncline.sync.client;

import io.syncline.storage.feed.CatchUpState;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.report.SyncProblem;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.Pruner;
import io.syncline.sync.protocol.StatusSchedule;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Report;
import io.syncline.sync.protocol.wire.ReportReply;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.wire.ClockStepDetector;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a device's status to its depot. The reply confirms that the depot has stored everything
 * sent before, and says what enough depots hold, so that the device can delete its copy.
 */
final class StatusReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusReporter.class);

  /** Replicated ranges stay this long, within the size limit, in case their depots lose them. */
  private static final long RANGE_GRACE_MILLIS = Duration.ofDays(7).toMillis();

  private static final long MAX_GRACE_BYTES = 64 << 20;

  private final NodeServices services;
  private final Link link;
  private final ClockStepDetector clockSteps;
  private final BooleanSupplier isDepotIsolated;

  /** Whether the site has applied or holds all that its depot has of the site's partitions. */
  private final BooleanSupplier isPullMerged;

  private final UnaryOperator<Status> completion;
  private final StatusSchedule schedule;
  private final Deque<CompletableFuture<ReportReply>> pendingReplies = new ArrayDeque<>();
  private long durationMillis;

  /** The latest {@code complete_millis} of a reply whose ranges the site has merged. */
  private long completeMillis;

  private boolean isSnapshotUnusable;

  StatusReporter(
      NodeServices services,
      Link link,
      ClockStepDetector clockSteps,
      BooleanSupplier isDepotIsolated,
      BooleanSupplier isPullMerged,
      UnaryOperator<Status> completion) {
    this.isPullMerged = isPullMerged;
    this.completion = completion;
    this.isDepotIsolated = isDepotIsolated;
    this.services = services;
    this.link = link;
    this.clockSteps = clockSteps;
    schedule = new StatusSchedule(services, completion);
  }

  /** Completes with the reported status once the depot has confirmed it. */
  CompletableFuture<Status> reportRound(long roundMillis, @Nullable String problem) {
    durationMillis = roundMillis;
    return services
        .readStatus()
        .thenApply(completion)
        .thenCompose(
            status -> {
              schedule.recordReport(status);
              return sendReport(
                  problem == null ? status : status.toBuilder().setProblem(problem).build(), true);
            });
  }

  /** Call once per heartbeat while watching. */
  void reportIfDue() {
    link.continueWith(
        schedule.pollStatus(),
        due -> due.ifPresent(status -> link.continueWith(sendReport(status, false), unused -> {})));
  }

  void recordUnusableSnapshot() {
    isSnapshotUnusable = true;
  }

  void invalidateReport() {
    schedule.invalidateReport();
  }

  boolean isAwaitingReply() {
    return !pendingReplies.isEmpty();
  }

  void receiveReply(ReportReply reply) {
    CompletableFuture<ReportReply> pending = pendingReplies.poll();
    if (pending == null) {
      throw new ProtocolException("a reply matches no report");
    }
    pending.complete(reply);
  }

  private CompletableFuture<Status> sendReport(Status status, boolean isRoundEnd) {
    CompletableFuture<ReportReply> reply = new CompletableFuture<>();
    pendingReplies.add(reply);
    Report.Builder report =
        Report.newBuilder()
            .setStatus(status.toBuilder().setDurationMillis(durationMillis))
            .setIsRoundEnd(isRoundEnd);
    link.send(Message.newBuilder().setReport(report));
    return reply
        .thenApply(
            received -> {
              VersionVector heads = services.getLog().getHeads();
              if (isRoundEnd
                  || (!link.hasPendingInput()
                      && services.getApplier().getApplied().covers(heads))) {
                completeMillis = received.getCompleteMillis();
              }
              return VectorCodec.expandLowerBound(received.getReplicated(), heads);
            })
        .thenCompose(
            replicated ->
                CompletableFuture.allOf(
                    status.getProblem().isEmpty() ? storeLastSync() : reply,
                    storeProblem(status, isRoundEnd),
                    finishCatchUp(),
                    deleteReplicatedData(replicated, !status.getProblem().isEmpty())))
        .thenApply(unused -> status);
  }

  /** A round reports its own problem; one that arises later under a live connection is logged. */
  private CompletableFuture<Boolean> storeProblem(Status status, boolean isRoundEnd) {
    SyncProblem problem = new SyncProblem(status.getProblem(), isSnapshotUnusable);
    return services
        .getReplica()
        .execute(
            replica -> {
              if (problem.storeProblem(replica.getDatabase())
                  && !isRoundEnd
                  && !status.getProblem().isEmpty()) {
                LOGGER.warn("{}", status.getProblem());
              }
            });
  }

  private CompletableFuture<Boolean> finishCatchUp() {
    return isDepotIsolated.getAsBoolean() || !isPullMerged.getAsBoolean()
        ? CompletableFuture.completedFuture(false)
        : services
            .getReplica()
            .execute(replica -> CatchUpState.finishCatchUp(replica.getDatabase()));
  }

  private CompletableFuture<Boolean> storeLastSync() {
    LastSync lastSync = new LastSync(services.getClock().getEpochMillis(), link.getPeer().name());
    return services.getReplica().execute(lastSync::storeMetadata);
  }

  private CompletableFuture<Boolean> deleteReplicatedData(
      VersionVector replicated, boolean hasProblem) {
    if (services.getSite().getIdentity().role().isDepot()) {
      return CompletableFuture.completedFuture(false); // Its server applies a depot's retention.
    }
    if (clockSteps.hasStepped()) {
      return CompletableFuture.completedFuture(false); // A fast clock would make everything old.
    }
    Pruner pruner = new Pruner(services);
    return pruner
        .pruneReplica(replicated)
        .thenCompose(
            unused -> {
              if (isDepotIsolated.getAsBoolean() || (hasProblem && !isPullMerged.getAsBoolean())) {
                return CompletableFuture.completedFuture(false);
              }
              return hasProblem
                  ? pruner.expireWaits(completeMillis)
                  : pruner.advanceHorizon(completeMillis);
            })
        .thenCombine(services.getLog().submitRead(this::chooseRangeAge), (unused, age) -> age)
        .thenCompose(
            age ->
                age.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : pruner.truncateLog(replicated, age.getAsLong()))
        .exceptionally(
            failure -> {
              if (link.isOpen()) {
                LOGGER.warn(
                    "cannot delete replicated data: {}",
                    Futures.unwrapFailure(failure).getMessage());
              }
              return false;
            });
  }

  /** Returns the age from which replicated ranges are deleted; empty if nothing is due. */
  private OptionalLong chooseRangeAge(StreamLog log) {
    if (log.countRetainedBytes() > MAX_GRACE_BYTES) {
      return OptionalLong.of(0);
    }
    // A partition's only holder has no peer from which to regain ranges after a restore.
    return services.getControl().getView().listCoveringDepots().size() > 1
            && log.getTruncator().hasRecordOlderThan(2 * RANGE_GRACE_MILLIS)
        ? OptionalLong.of(RANGE_GRACE_MILLIS)
        : OptionalLong.empty();
  }
}
