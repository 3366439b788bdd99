package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.partition.Subscription;
import io.syncline.storage.Replica;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.ClockRecorder;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.PushSender;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.ConfirmedClocks;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.RestampedRanges;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.wire.ClockStepDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pushes the edits made in the depot's own {@code data.db} to its stream, as a device would. */
final class LocalWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalWriter.class);

  private final NodeServices services;
  private final BatchIngestor ingestor;

  /** Tells whether anything is unsent without waiting for a running merge. */
  private final StorageWorker<Replica> outboxReader;

  /** They wait until the sender is idle, so it gets no other request meanwhile. */
  private final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();

  /** They wait for the push that follows that of {@link #waiters}. */
  private final List<CompletableFuture<Boolean>> nextWaiters = new ArrayList<>();

  private @Nullable Session session;
  private @Nullable String problem;

  LocalWriter(NodeServices services, BatchIngestor ingestor) {
    this.services = services;
    this.ingestor = ingestor;
    outboxReader = services.createReplicaWorker("outbox");
  }

  /** Starts sealing, if it has not started. The depot's clock is checked and it has caught up. */
  void start(ClockMonitor clockMonitor) {
    if (session == null) {
      Session started = new Session(clockMonitor.getStepDetector());
      session = started;
      Futures.handleOutcome(
          recordClockCheck(clockMonitor),
          unused -> {
            started.isClockCheckStored = true;
            pushAllBatches();
          },
          started::onPushFailure);
      outboxReader.executeAhead(replica -> {}); // The first device need not wait for it to open.
    }
  }

  /**
   * Completes with the clock check of a seal that a snapshot needs before the depot has caught up.
   */
  CompletableFuture<Runnable> prepareSeal(ClockMonitor clockMonitor) {
    Runnable stepCheck = clockMonitor.getStepDetector()::checkNoStep;
    return clockMonitor.isChecked()
        ? recordClockCheck(clockMonitor).thenApply(unused -> stepCheck)
        : CompletableFuture.completedFuture(
            () -> {
              throw new SynclineException(
                  "this depot's unsent edits wait until another site has checked its clock");
            });
  }

  /**
   * Takes over the edits that a restore has deferred, once the log that the neighbors sent is
   * merged.
   */
  void recordCatchUp() {
    Session current = session;
    if (current != null && !current.hasCaughtUp) {
      current.hasCaughtUp = true;
      Futures.handleOutcome(
          services.getApplier().awaitApplied(services.getLog().getHeads().createCopy()),
          unused -> {
            if (current.equals(session)) {
              current.sender.pushDeferredEdits();
            }
          },
          current::onPushFailure);
    }
  }

  boolean isRunning() {
    return session != null;
  }

  void stop() {
    if (session != null) {
      session.sender.stop();
      session = null;
    }
    waiters.addAll(nextWaiters);
    nextWaiters.clear();
    releaseWaiters();
  }

  void pushNewEdits() {
    if (session != null && session.isClockCheckStored && waiters.isEmpty()) {
      session.sender.pushNewEdits();
    }
  }

  /** Also finds batches that a snapshot or another process has sealed. */
  void pushAllBatches() {
    if (session != null && session.isClockCheckStored && waiters.isEmpty()) {
      waiters.addAll(nextWaiters);
      nextWaiters.clear();
      session.sender.pushAllBatches();
    }
  }

  /** Completes with whether the running writer has edits that are not in the log. */
  CompletableFuture<Boolean> hasUnsentEdits() {
    return outboxReader
        .submit(
            replica ->
                replica.getOutbox().getEditCount()
                        + replica.getSealedBatches().getUnacknowledgedEditCount()
                    > 0)
        .exceptionally(failure -> false)
        .thenApply(hasEdits -> hasEdits && session != null);
  }

  /** Completes when the edits committed so far are in the log, or cannot be put there now. */
  CompletableFuture<Boolean> flushEdits() {
    return hasUnsentEdits()
        .thenCompose(hasEdits -> hasEdits ? awaitPush() : CompletableFuture.completedFuture(true));
  }

  /** Returns why the last push failed, or null if it did not. */
  @Nullable String getProblem() {
    return problem;
  }

  CompletableFuture<Boolean> close() {
    stop();
    return outboxReader.close();
  }

  private CompletableFuture<Boolean> recordClockCheck(ClockMonitor clockMonitor) {
    ClockStepDetector clockSteps = clockMonitor.getStepDetector();
    long leadMillis = clockMonitor.getAgreedClock().getLeadMillis();
    ClockRecorder recorder = services.getClockRecorder();
    Function<StreamLog, FleetStep> stepQuery =
        clockMonitor.createFleetStepQuery(services.getSiteId());
    return services
        .getReplica()
        .submit(replica -> replica.getOutbox().listRefusingOriginIds())
        .thenCompose(
            originIds ->
                services
                    .getLog()
                    .submitRead(
                        log ->
                            new ClockEvidence(
                                RestampRecords.readRanges(log, services.getSiteId()),
                                ConfirmedClockRecords.readEvidence(log, originIds),
                                stepQuery.apply(log))))
        .thenCompose(
            evidence ->
                recorder.recordAcceptance(
                    leadMillis, clockSteps, evidence.ranges, evidence.clocks, evidence.fleetStep));
  }

  /** What a Welcome would tell this site. */
  private record ClockEvidence(
      RestampedRanges ranges, ConfirmedClocks clocks, FleetStep fleetStep) {}

  private CompletableFuture<Boolean> awaitPush() {
    CompletableFuture<Boolean> waiter = new CompletableFuture<>();
    nextWaiters.add(waiter);
    pushAllBatches();
    return waiter;
  }

  private void releaseWaiters() {
    List<CompletableFuture<Boolean>> released = List.copyOf(waiters);
    waiters.clear();
    released.forEach(waiter -> waiter.complete(true));
  }

  private final class Session implements PushSender.Target {
    final PushSender sender;
    final PushReceiver receiver = ingestor.createReceiver(services.getSiteId(), Subscription.ALL);

    boolean isClockCheckStored;
    boolean hasCaughtUp;

    Session(ClockStepDetector clockSteps) {
      sender = new PushSender(services, services.getLog().getHeads(), List.of(), clockSteps, this);
    }

    @Override
    public void sendPush(Push push) {
      Futures.handleOutcome(
          ingestor.receivePush(receiver, push), this::receiveOutcome, this::onPushFailure);
    }

    @Override
    public void onPushProgress() {
      if (equals(session) && sender.isIdle()) {
        problem = null;
        releaseWaiters();
        if (!nextWaiters.isEmpty()) {
          pushAllBatches();
        }
      }
    }

    /** The next heartbeat starts a new session. */
    @Override
    public void onPushFailure(RuntimeException failure) {
      if (equals(session)) {
        String description = "cannot send this depot's own edits: " + failure.getMessage();
        if (!description.equals(problem)) {
          LOGGER.warn("{}", description);
        }
        problem = description;
        stop();
      }
    }

    private void receiveOutcome(PushReceiver.Outcome outcome) {
      if (equals(session) && outcome.receipt() != null) {
        sender.receiveReceipt(outcome.receipt());
      }
      if (outcome.rejection() != null) {
        onPushFailure(new SynclineException(outcome.rejection().getDescription()));
      }
    }
  }
}
