package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.ClockReading;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a depot serves.
 *
 * <p>After a start, a step of its clock or a repair of its log, the depot is catching up: it
 * gossips but lets devices wait, until it has what its neighbors had or knows that it reaches none.
 * It also does not serve while other depots contradict its clock, or while it may have lost
 * revocations.
 */
final class Readiness {
  private static final Logger LOGGER = LoggerFactory.getLogger(Readiness.class);
  private static final long AGREEMENT_RECORD_MILLIS = 60_000;

  static final String UNTRUSTED_CLOCK_PROBLEM =
      "the depot's clock is unconfirmed since its last reboot or clock step; correct it if it is wrong, and otherwise connect headquarters or another depot, or run 'syncline confirm-clock' on the depot";

  private final Depot depot;
  private final NodeServices services;
  private final ClockMonitor clockMonitor;
  private final Gossip gossip;
  private final GapRecovery gapRecovery;
  private final CatchUpRecorder catchUpRecorder;
  private final List<CompletableFuture<Boolean>> readyWaiters = new ArrayList<>();
  private final List<CompletableFuture<Boolean>> clockCheckWaiters = new ArrayList<>();
  private @Nullable ClockSkewException recordedContradiction;

  /** The step detector under which the clock's confirmation was last published. */
  private @Nullable ClockStepDetector publishedStepDetector;

  private long recordedAgreementMillis;
  private boolean isCaughtUp;

  /** Closing a link asks for an update, which must not run inside another one. */
  private boolean isUpdating;

  Readiness(
      Depot depot,
      NodeServices services,
      ClockMonitor clockMonitor,
      Gossip gossip,
      GapRecovery gapRecovery) {
    this.depot = depot;
    this.services = services;
    this.clockMonitor = clockMonitor;
    this.gossip = gossip;
    this.gapRecovery = gapRecovery;
    catchUpRecorder = new CatchUpRecorder(services);
  }

  /** Returns why the depot does not serve devices, or null if it does. */
  @Nullable String getUnavailableReason() {
    ClockSkewException contradiction = clockMonitor.getContradiction();
    if (contradiction != null) {
      return Text.format(
          "the depot's clock is %s that of other depots; correct it",
          ClockComparison.describeOffset(contradiction.getOffsetMillis()));
    }
    if (services.getControl().mayLackRevocations()) {
      return services.getSite().getIdentity().role() == Role.HEADQUARTERS
          ? "headquarters may lack revocations, and serves once it has reached a depot that was not restored, or every depot; revoke the depots that are lost"
          : "the depot may lack revocations, and serves once it has reached headquarters or a depot that was not restored";
    }
    return isCatchingUp() ? "the depot is catching up with its peers" : null;
  }

  boolean isCatchingUp() {
    return !isCaughtUp
        || services.getControl().mayLackRevocations()
        || gapRecovery.awaitsNeighbors();
  }

  /** Completes {@code waiter} with whether the depot serves, once that is decided. */
  void notifyWhenReady(CompletableFuture<Boolean> waiter) {
    readyWaiters.add(waiter);
    depot.updateState();
  }

  /**
   * Completes once the clock has been compared with the peers. Fails if it is contradicted, or if
   * the depot may lack revocations.
   */
  CompletableFuture<Void> awaitClockCheck() {
    CompletableFuture<Boolean> verdict = new CompletableFuture<>();
    clockCheckWaiters.add(verdict);
    depot.updateState();
    return verdict.thenAccept(
        unused -> {
          if (clockMonitor.getContradiction() != null
              || services.getControl().mayLackRevocations()) {
            throw new SynclineException(Objects.requireNonNull(getUnavailableReason()));
          }
        });
  }

  /**
   * Judges the depot again, and acts on a change.
   *
   * @param hasRewound whether a head of the log has moved back
   */
  void updateState(boolean hasRewound) {
    if (isUpdating) {
      return;
    }
    isUpdating = true;
    try {
      if (resetClockIfStepped() || hasRewound) {
        restartCatchUp();
      }
      evaluateClock();
      gapRecovery.fillGaps();
      // A depot that cannot load the snapshot that it needs serves as an isolated one.
      isCaughtUp |= gossip.isCaughtUp() || gapRecovery.getProblem() != null;
    } finally {
      isUpdating = false;
    }
    if (isCaughtUp) {
      services.getControl().enableVoting();
    }
    // A neighbor that connects late can know of edits that an earlier copy of this depot
    // restamped.
    boolean hasNeighborsRecords = gossip.isCaughtUp() || gapRecovery.getProblem() != null;
    if (isCaughtUp && hasNeighborsRecords && clockMonitor.isChecked()) {
      depot.getLocalWriter().start(clockMonitor);
      if (hasEveryNeighborEntry()) {
        depot.getLocalWriter().recordCatchUp();
      }
    }
    if (gossip.isCaughtUp() && hasEveryNeighborEntry() && !isCatchingUp()) {
      catchUpRecorder.recordCompleteLog();
    }
    releaseDecidedWaiters();
  }

  /**
   * Returns false if a partition is isolated, or if a merge of the log omits entries of a staged
   * snapshot.
   */
  private boolean hasEveryNeighborEntry() {
    return !gossip.isIsolated() && !gapRecovery.hasStagedSnapshot();
  }

  /** While the depot lacks trusted time, looks for a confirmation that a command has stored. */
  void pollClockConfirmation() {
    if (!clockMonitor.isTrusted()) {
      Depot.runInBackground(
          services
              .getLog()
              .submitRead(
                  log -> ConfirmedClockRecords.findLastConfirmation(log, services.getSiteId()))
              .thenAccept(check -> check.ifPresent(clockMonitor::recordTrustedCheck)));
    }
  }

  private boolean resetClockIfStepped() {
    boolean hasStepped = clockMonitor.resetIfStepped();
    if (hasStepped) {
      LOGGER.warn("this depot's clock has stepped; it compares it with its peers again");
      Depot.runInBackground(depot.getIngestor().closeStream());
      depot.getClockRefusals().discardRefusals();
    }
    return hasStepped;
  }

  /** New handshakes replace everything that the peers believed about this depot. */
  private void restartCatchUp() {
    isCaughtUp = false;
    gapRecovery.expectGaps();
    depot.getLocalWriter().stop();
    depot.closeLinks();
    gossip.getDialer().resetBackoff();
    gossip.getDialer().dialNeighbors();
  }

  private void evaluateClock() {
    clockMonitor.updateClockState(gossip.describeNeighbors());
    ClockSkewException contradiction = clockMonitor.getContradiction();
    if (contradiction != null
        && (recordedContradiction == null
            || (contradiction.getEventKind().isUndisputed()
                && !recordedContradiction.getEventKind().isUndisputed()))) {
      stopServing(contradiction);
    }
    recordedContradiction = contradiction;
    if (contradiction != null) {
      depot.getClockRefusals().discardRefusals();
    }
    if (clockMonitor.isTrusted() && clockMonitor.getContinuity() == ClockContinuity.STEADY) {
      List.copyOf(gossip.getSessions()).forEach(GossipSession::announceTrustedTime);
    }
    publishClockConfirmation();
    depot.getClockDisputes().publishDisputes();
    long agreementMillis = clockMonitor.getAgreementMillis();
    if (Math.abs(agreementMillis - recordedAgreementMillis) >= AGREEMENT_RECORD_MILLIS) {
      recordedAgreementMillis = agreementMillis;
      Depot.runInBackground(
          services.getLog().submitUpdate(log -> log.recordClockAgreement(agreementMillis)));
    }
  }

  private void publishClockConfirmation() {
    ClockStepDetector steps = clockMonitor.getStepDetector();
    if (!steps.equals(publishedStepDetector) && clockMonitor.isConfirmed()) {
      ClockReading reading = ClockComparison.encodeReading(services.getClock());
      if (!steps.hasStepped()) {
        publishedStepDetector = steps;
        Depot.runInBackground(gossip.publishConfirmedClock(reading));
      }
    }
  }

  private void stopServing(ClockSkewException contradiction) {
    LOGGER.error("not serving: {}", getUnavailableReason());
    depot.getLocalWriter().stop();
    List.copyOf(depot.getDevices()).forEach(device -> device.getLink().close());
    Depot.runInBackground(services.getClockRecorder().recordRefusal(contradiction));
  }

  private void releaseDecidedWaiters() {
    readyWaiters.removeIf(CompletableFuture::isDone);
    if (!isCatchingUp() || clockMonitor.getContradiction() != null) {
      releaseWaiters(readyWaiters);
    }
    if (!gossip.isConnecting()) {
      releaseWaiters(clockCheckWaiters);
    }
  }

  private void releaseWaiters(List<CompletableFuture<Boolean>> waiters) {
    List<CompletableFuture<Boolean>> released = List.copyOf(waiters);
    waiters.clear();
    released.forEach(waiter -> waiter.complete(getUnavailableReason() == null));
  }
}
