package io.syncline.sync.protocol;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.salvage.DeferredClockCheck;
import io.syncline.storage.salvage.DeferredEditMarker;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.ConfirmedClocks;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.RestampedRanges;
import io.syncline.sync.protocol.wire.Welcome;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import io.syncline.sync.wire.RestampCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the outbox the evidence from which it restamps unsealed edits. A comparison is dropped if
 * the clock steps before it is stored, because it would then describe another clock.
 */
public final class ClockRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockRecorder.class);

  private final Clock clock;
  private final Site site;
  private final StorageWorker<Replica> replica;
  private boolean isSampling;

  ClockRecorder(Clock clock, Site site, StorageWorker<Replica> replica) {
    this.site = site;
    this.clock = clock;
    this.replica = replica;
  }

  /** Fails if the clock has stepped since the handshake. */
  public CompletableFuture<Boolean> recordAcceptance(OutboundHandshake.Agreement agreement) {
    Welcome welcome = agreement.welcome();
    ConfirmedClocks.Builder evidence = welcome.getConfirmedClocks().toBuilder();
    if (welcome.hasClockReading()) {
      evidence.addReadings(welcome.getClockReading());
    }
    return recordAcceptance(
        agreement.offsetMillis(),
        agreement.clockSteps(),
        welcome.getRestampedRanges(),
        evidence.build(),
        new FleetStep(
            ClockComparison.checkEpochMillis(welcome.getFleetStepMillis()),
            ClockComparison.checkEpochMillis(welcome.getFleetStepEndMillis())));
  }

  /**
   * Records a passed check, such as a depot's of its own clock. Fails if the clock has stepped.
   *
   * @param offsetMillis this site's time minus the peer's
   * @param ranges what the depots know of this site's earlier restampings
   * @param evidence the readings and disputes of the depots that have refused this site
   */
  public CompletableFuture<Boolean> recordAcceptance(
      long offsetMillis,
      ClockStepDetector steps,
      RestampedRanges ranges,
      ConfirmedClocks evidence,
      FleetStep fleetStep) {
    List<ClockSample> depotSamples =
        evidence.getReadingsList().stream().map(ClockComparison::decodeReading).toList();
    return replica.execute(
        opened ->
            opened
                .getDatabase()
                .runInTransaction(
                    () -> {
                      evidence
                          .getDisputedOriginIdsList()
                          .forEach(opened.getOutbox()::disputeRefusals);
                      depotSamples.forEach(opened.getOutbox()::resolveProvisionalRefusals);
                      recordPassedCheck(opened.getOutbox(), offsetMillis, fleetStep, steps);
                      opened
                          .getOutbox()
                          .getRestampedRanges()
                          .addRanges(RestampCodec.decodeRanges(ranges));
                    }));
  }

  /** The check removes the evidence before it, so deferred edits get a copy of both. */
  private void recordPassedCheck(
      Outbox outbox, long offsetMillis, FleetStep fleetStep, ClockStepDetector steps) {
    List<Path> files = listMissingCheckFiles();
    List<ClockEvent> events = new ArrayList<>();
    if (!files.isEmpty()) {
      outbox.recordClockSample();
      events.addAll(outbox.listClockEvents());
    }
    outbox.recordClockAccepted(offsetMillis, fleetStep);
    steps.checkNoStep();
    if (!files.isEmpty()) {
      events.add(outbox.findLastClockCheck().orElseThrow());
      DeferredClockCheck check = new DeferredClockCheck(events, fleetStep);
      files.forEach(file -> DurableFiles.writePrivateFile(file, check::writeContent));
    }
  }

  private List<Path> listMissingCheckFiles() {
    try {
      return DeferredEditMarker.listMarked(site.getDirectory()).stream()
          .map(DeferredEditMarker::getClockCheckFile)
          .filter(Files::notExists)
          .toList();
    } catch (IOException e) {
      // DeferredEditPoller reports the same failure, and takes over no edits.
      LOGGER.debug("cannot list the deferred edits of {}", site.getDirectory(), e);
      return List.of();
    }
  }

  /** Returns a Hello with only the fields that describe the stored clock evidence. */
  public CompletableFuture<Hello> readHelloFields() {
    return replica.submit(
        opened ->
            Hello.newBuilder()
                .setClockContinuity(
                    opened
                        .getOutbox()
                        .findLastClockCheck()
                        .map(check -> ClockComparison.classifyContinuity(check, clock))
                        .orElse(ClockContinuity.UNMEASURED))
                .setSleepMillis(opened.getOutbox().measureSleepSinceCheck())
                .addAllRefusingOriginIds(opened.getOutbox().listRefusingOriginIds())
                .build());
  }

  /** A later sample of the depot's clock can still confirm the refusal, or make it void. */
  public CompletableFuture<Boolean> recordRefusal(ClockSkewException skew) {
    long offsetMillis = skew.getOffsetMillis();
    ClockStepDetector steps = new ClockStepDetector(clock);
    return replica.execute(
        opened -> {
          if (steps.hasStepped()) {
            opened.getOutbox().recordClockRefusal(offsetMillis, false);
          } else {
            opened
                .getOutbox()
                .recordProvisionalRefusal(offsetMillis, skew.getEventKind(), skew.getPeerSample());
          }
        });
  }

  /** Compares the wall clock with the uptime. Call once per heartbeat. */
  public void recordSample() {
    if (!isSampling) {
      isSampling = true;
      Futures.handleOutcome(
          replica
              .execute(
                  opened -> {
                    opened.getOutbox().recordClockSample();
                    opened.getOutbox().refreshClockReading();
                    opened.getOutbox().getBackup().copyDueRecords(clock);
                  })
              .whenComplete((result, failure) -> isSampling = false),
          unused -> {},
          failure -> LOGGER.debug("cannot record a clock sample", failure));
    }
  }
}
