package io.syncline.sync.connection;

import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import java.util.concurrent.TimeUnit;

/** The background work of a serving headquarters: it renews certificates and appoints voters. */
final class AuthorityMaintenance {
  private static final long RENEWAL_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(6);
  private static final long ADVANCED_RENEWAL_DELAY_MILLIS = 10_000;

  private final ControlService service;
  private final EventLoop eventLoop;
  private final Authority authority;
  private final VoterAppointer appointer;
  private Timer renewalTimer = () -> {};

  private boolean isRenewalAdvanced;

  AuthorityMaintenance(ControlService service) {
    Environment environment = service.getEnvironment();
    this.service = service;
    this.eventLoop = environment.getEventLoop();
    this.authority =
        new Authority(service.getStore(), environment.getClock(), environment.getRandom());
    this.appointer = new VoterAppointer(service, authority);
  }

  void start() {
    renewCertificates();
    service.addListener(this::advanceRenewal);
    appointer.start();
  }

  void close() {
    renewalTimer.cancel();
    appointer.close();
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
}
