package io.syncline.sync.connection;

import io.syncline.sync.consensus.Quorum;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the voters reachable while headquarters serves. It appoints depots as soon as they serve,
 * so that the next backup lists them, and replaces absent voters while a quorum remains. Confined
 * to the event loop.
 */
final class VoterAppointer {
  private static final long PROBE_INTERVAL_MILLIS = 2_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 1_000;
  private static final long MAX_RETRY_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final ControlService service;
  private final EventLoop eventLoop;
  private final Authority authority;
  private Timer probeTimer = () -> {};
  private Timer retryTimer = () -> {};
  private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

  /** The voters that have missed the last probe. */
  private Set<Integer> suspectedIds = Set.of();

  /** The voters that have missed the last two probes. */
  private List<Integer> absentIds = List.of();

  private boolean isAppointing;
  private boolean isClosed;

  VoterAppointer(ControlService service, Authority authority) {
    this.service = service;
    this.authority = authority;
    eventLoop = service.getEnvironment().getEventLoop();
  }

  void start() {
    service.addListener(this::appointVoters);
    appointVoters();
    scheduleProbe();
  }

  void close() {
    isClosed = true;
    probeTimer.cancel();
    retryTimer.cancel();
  }

  private void scheduleProbe() {
    if (!isClosed) {
      probeTimer = eventLoop.schedule(PROBE_INTERVAL_MILLIS, this::probeVoters);
    }
  }

  private void probeVoters() {
    if (service.getView().listServedDepotIds().size() <= Quorum.MAX_VOTER_COUNT) {
      recordProbe(Set.of());
      return;
    }
    DepotSessions sessions = new DepotSessions(service);
    Futures.handleOutcome(
        sessions.findAbsentVoterIds().whenComplete((result, failure) -> sessions.closeSessions()),
        this::recordProbe,
        failure -> scheduleProbe());
  }

  private void recordProbe(Set<Integer> silentIds) {
    List<Integer> previousIds = absentIds;
    absentIds = silentIds.stream().filter(suspectedIds::contains).toList();
    suspectedIds = silentIds;
    if (!absentIds.equals(previousIds)) {
      appointVoters();
    }
    scheduleProbe();
  }

  private void appointVoters() {
    if (isClosed || isAppointing || !isAppointmentDue()) {
      return;
    }
    isAppointing = true;
    retryTimer.cancel();
    ChainPublisher.Change change =
        (entry, view) ->
            entry.getVoterIdsCount() > 0
                && !entry.getVoterIdsList().equals(view.getChainHead().getVoterIdsList());
    Futures.handleOutcome(
        service
            .submitTask(authority::beginOperation)
            .thenCompose(
                incarnation ->
                    new ChainPublisher(service, authority, incarnation).publishChange(change)),
        unused -> scheduleRetry(),
        failure -> {
          service.logFailure("appoint voters", failure);
          scheduleRetry();
        });
  }

  private void scheduleRetry() {
    isAppointing = false;
    if (isClosed || !isAppointmentDue()) {
      retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
      return;
    }
    retryTimer = eventLoop.schedule(retryDelayMillis, this::appointVoters);
    retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
  }

  private boolean isAppointmentDue() {
    FleetView view = service.getView();
    int expectedCount = Math.min(Quorum.MAX_VOTER_COUNT, view.listServedDepotIds().size());
    return expectedCount > 0
        && (view.getVoterIds().size() != expectedCount
            || view.getChainHead().getVoterIdsCount() != expectedCount
            || !Collections.disjoint(absentIds, view.getVoterIds()));
  }
}
