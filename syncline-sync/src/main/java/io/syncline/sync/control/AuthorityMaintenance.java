package io.syncline.sync.control;

import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import java.util.concurrent.TimeUnit;

/** The background work of a serving headquarters: it renews certificates and adds voters. */
final class AuthorityMaintenance {
  private static final long RENEWAL_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(6);
  private static final long ADVANCED_RENEWAL_DELAY_MILLIS = 10_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 1000;
  private static final long MAX_RETRY_DELAY_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final ControlService service;
  private final EventLoop eventLoop;
  private final Authority authority;
  private Timer renewalTimer = () -> {};
  private Timer retryTimer = () -> {};
  private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
  private boolean isRenewalAdvanced;
  private boolean isAddingVoters;
  private boolean isClosed;

  AuthorityMaintenance(ControlService service) {
    Environment environment = service.getEnvironment();
    this.service = service;
    this.eventLoop = environment.getEventLoop();
    this.authority =
        new Authority(service.getStore(), environment.getClock(), environment.getRandom());
  }

  void start() {
    renewCertificates();
    service.addListener(this::advanceRenewal);
    service.addListener(this::addVoters);
    addVoters();
  }

  void close() {
    isClosed = true;
    renewalTimer.cancel();
    retryTimer.cancel();
  }

  /** A peer can return an enrollment that a restore had lost, and it can be due already. */
  private void advanceRenewal() {
    if (!isRenewalAdvanced) {
      isRenewalAdvanced = true;
      renewalTimer.cancel();
      renewalTimer = eventLoop.schedule(ADVANCED_RENEWAL_DELAY_MILLIS, this::renewCertificates);
    }
  }

  private void renewCertificates() {
    isRenewalAdvanced = false;
    renewalTimer = eventLoop.schedule(RENEWAL_INTERVAL_MILLIS, this::renewCertificates);
    Futures.handleOutcome(
        service.submitTask(authority::renewCertificates),
        renewedCount -> {},
        failure -> service.logFailure("renew certificates", failure));
  }

  /** Voters are added as soon as depots serve, so that the next backup already lists them. */
  private void addVoters() {
    if (isClosed || isAddingVoters || !needsMoreVoters()) {
      return;
    }
    isAddingVoters = true;
    retryTimer.cancel();
    Futures.handleOutcome(
        service
            .submitTask(authority::beginOperation)
            .thenCompose(
                incarnation ->
                    new ChainPublisher(service, authority, incarnation)
                        .publishChange(
                            (entry, view) -> entry.getVoterIdsCount() > view.getVoterIds().size())),
        unused -> scheduleRetry(),
        failure -> {
          service.logFailure("add voters", failure);
          scheduleRetry();
        });
  }

  private void scheduleRetry() {
    isAddingVoters = false;
    if (isClosed || !needsMoreVoters()) {
      retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
      return;
    }
    retryTimer = eventLoop.schedule(retryDelayMillis, this::addVoters);
    retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
  }

  private boolean needsMoreVoters() {
    FleetView view = service.getView();
    long candidateCount =
        view.getDepots().stream()
            .filter(depot -> depot.identity().role() == Role.DEPOT && depot.address() != null)
            .count();
    return view.getVoterIds().size() < candidateCount;
  }
}
