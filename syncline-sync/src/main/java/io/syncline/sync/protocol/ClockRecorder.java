package io.syncline.sync.protocol;

import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.RestampedRanges;
import io.syncline.sync.protocol.wire.Welcome;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import io.syncline.sync.wire.RestampCodec;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the outbox the evidence from which it restamps unsealed edits. A comparison is dropped if
 * the clock steps before it is stored, because it would then describe another clock.
 */
public final class ClockRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClockRecorder.class);

  private final Clock clock;
  private final StorageWorker<Replica> replica;
  private boolean isSampling;

  ClockRecorder(Clock clock, StorageWorker<Replica> replica) {
    this.clock = clock;
    this.replica = replica;
  }

  /** Fails if the clock has stepped since the handshake. */
  public CompletableFuture<Boolean> recordAcceptance(OutboundHandshake.Agreement agreement) {
    Welcome welcome = agreement.welcome();
    return recordAcceptance(
        agreement.offsetMillis(),
        agreement.clockSteps(),
        welcome.getRestampedRanges(),
        welcome.hasClockReading()
            ? ClockComparison.decodeReading(welcome.getClockReading())
            : null);
  }

  /**
   * Fails if the clock has stepped.
   *
   * @param offsetMillis this site's time minus the peer's
   * @param ranges what the depots know of this site's earlier restampings
   */
  public CompletableFuture<Boolean> recordAcceptance(
      long offsetMillis, ClockStepDetector steps, RestampedRanges ranges) {
    return recordAcceptance(offsetMillis, steps, ranges, null);
  }

  private CompletableFuture<Boolean> recordAcceptance(
      long offsetMillis,
      ClockStepDetector steps,
      RestampedRanges ranges,
      @Nullable ClockSample depotSample) {
    return replica.execute(
        opened ->
            opened
                .getDatabase()
                .runInTransaction(
                    () -> {
                      if (depotSample != null) {
                        opened.getOutbox().resolveProvisionalRefusals(depotSample);
                      }
                      opened.getOutbox().recordClockAccepted(offsetMillis);
                      steps.checkNoStep();
                      opened
                          .getOutbox()
                          .getRestampedRanges()
                          .addRanges(RestampCodec.decodeRanges(ranges));
                    }));
  }

  /** Returns what the uptime says about the clock since its last check. */
  public CompletableFuture<ClockContinuity> readContinuity() {
    return replica.submit(
        opened ->
            opened
                .getOutbox()
                .findLastClockCheck()
                .map(check -> ClockComparison.classifyContinuity(check, clock))
                .orElse(ClockContinuity.UNMEASURED));
  }

  /**
   * A refusal is final if the depot is verified and its uptime continues a confirmed time, and
   * otherwise provisional.
   */
  public CompletableFuture<Boolean> recordRefusal(ClockSkewException skew) {
    boolean isSteady = skew.getPeerContinuity() == ClockContinuity.STEADY;
    ClockSample depotSample = skew.getPeerSample();
    if ((isSteady && skew.isPeerVerified()) || depotSample == null) {
      return recordRefusal(skew.getOffsetMillis(), isSteady || skew.isPeerVerified());
    }
    ClockStepDetector steps = new ClockStepDetector(clock);
    return replica.execute(
        opened -> {
          if (!steps.hasStepped()) {
            opened
                .getOutbox()
                .recordProvisionalRefusal(
                    skew.getOffsetMillis(), isSteady || skew.isPeerVerified(), depotSample);
          }
        });
  }

  /** Only the refusal of a verified depot moves edits; any other is only shown. */
  public CompletableFuture<Boolean> recordRefusal(long offsetMillis, boolean isPeerVerified) {
    ClockStepDetector steps = new ClockStepDetector(clock);
    return replica.execute(
        opened ->
            opened
                .getOutbox()
                .recordClockRefusal(offsetMillis, isPeerVerified && !steps.hasStepped()));
  }

  /** Compares the wall clock with the uptime. Call once per heartbeat. */
  public void recordSample() {
    if (!isSampling) {
      isSampling = true;
      Futures.handleOutcome(
          replica
              .execute(opened -> opened.getOutbox().recordClockSample())
              .whenComplete((result, failure) -> isSampling = false),
          unused -> {},
          failure -> LOGGER.debug("cannot record a clock sample", failure));
    }
  }
}
