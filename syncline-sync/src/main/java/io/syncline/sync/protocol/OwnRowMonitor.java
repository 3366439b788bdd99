package io.syncline.sync.protocol;

import io.syncline.storage.Replica;
import io.syncline.storage.report.OwnRowKeys;
import io.syncline.storage.report.ViolationReview;
import io.syncline.sync.protocol.BackgroundScheduler.Job;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.site.SiteWarnings;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Updates the warning about violations in a site's own rows after they or other rows have changed,
 * on a connection of its own. Confined to the event loop.
 */
public final class OwnRowMonitor {
  /** Lets many merges share one check. */
  private static final int DELAY_HEARTBEAT_COUNT = 60;

  private static final int RETRY_HEARTBEAT_COUNT = 5;

  /** A site with very many own rows spends at most a twentieth of its time on checks. */
  private static final int DELAY_PER_CHECK_TIME = 19;

  private final NodeServices services;
  private final EventLoop eventLoop;
  private final long heartbeatMillis;
  private final StorageWorker<Replica> worker;

  /** Confined to the worker. */
  private final OwnRowKeys ownKeys = new OwnRowKeys();

  private EventLoop.@Nullable Timer timer;
  private long lastCheckMillis;
  private boolean isRequested;
  private boolean isRunning;
  private boolean isClosed;
  private volatile boolean isCancelled;

  OwnRowMonitor(NodeServices services) {
    this.services = services;
    eventLoop = services.getEnvironment().getEventLoop();
    heartbeatMillis = services.getSettings().heartbeatMillis();
    worker = services.createReplicaWorker("violations");
  }

  /** Schedules a check, because rows have changed. */
  public void requestCheck() {
    isRequested = true;
    scheduleCheck(
        Math.max(DELAY_HEARTBEAT_COUNT * heartbeatMillis, DELAY_PER_CHECK_TIME * lastCheckMillis));
  }

  CompletableFuture<Boolean> close() {
    isClosed = true;
    isCancelled = true;
    if (timer != null) {
      timer.cancel();
    }
    return worker.close();
  }

  private void scheduleCheck(long delayMillis) {
    if (timer == null && !isRunning && !isClosed) {
      timer = eventLoop.schedule(delayMillis, this::startCheck);
    }
  }

  private boolean shouldYield() {
    return services.getBackgroundScheduler().shouldYield(Job.VIOLATIONS);
  }

  private void startCheck() {
    timer = null;
    if (shouldYield()) {
      scheduleCheck(RETRY_HEARTBEAT_COUNT * heartbeatMillis);
      return;
    }
    isRequested = false;
    isRunning = true;
    isCancelled = false;
    long startMillis = services.getClock().getUptime().millis();
    PeriodicTask poll =
        new PeriodicTask(eventLoop, heartbeatMillis, () -> isCancelled = isClosed || shouldYield());
    Futures.handleOutcome(
        worker.submit(this::checkRows).whenComplete((unused, failure) -> poll.cancel()),
        isComplete -> finishCheck(isComplete, startMillis),
        failure -> {
          LoggerFactory.getLogger(OwnRowMonitor.class)
              .debug("cannot check the constraints of this site's rows", failure);
          finishCheck(true, startMillis);
        });
  }

  /** A depot lists all rows in its review, so it only keeps a warning that it has up to date. */
  private boolean checkRows(Replica replica) {
    ViolationReview review = SiteWarnings.createViolationReview(replica);
    return (services.getSite().getIdentity().role().isDepot() && review.findWarning().isEmpty())
        || !replica.getSchema().findDrift().isEmpty()
        || review.updateWarning(ownKeys, () -> isCancelled);
  }

  private void finishCheck(boolean isComplete, long startMillis) {
    isRunning = false;
    if (isComplete) {
      lastCheckMillis = services.getClock().getUptime().millis() - startMillis;
      services.getBackgroundScheduler().recordCompletion(Job.VIOLATIONS);
    }
    if (isRequested || !isComplete) {
      requestCheck();
    }
  }
}
