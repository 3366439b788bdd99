package io.syncline.sync.protocol;

import io.syncline.core.clock.ClockSample;
import io.syncline.core.util.Text;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.protocol.wire.Welcome;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The dialing side of a handshake, for devices and depots alike: Hello, the clock check, and the
 * wait for the peer's control records. Nothing else moves before it has succeeded.
 */
public final class OutboundHandshake implements Link.Listener {
  /** Large enough that a download continues during a group commit. */
  private static final long MAX_PENDING_BYTES = 4 << 20;

  private static final long MAX_EVIDENCE_ROUND_TRIP_MILLIS = 10_000;

  private final NodeServices services;
  private final CompletableFuture<Hello.Builder> helloTemplate;
  private final Link link;
  private final Address address;
  private final CompletableFuture<Agreement> result = new CompletableFuture<>();
  private final CompletableFuture<Boolean> opening = new CompletableFuture<>();
  private VersionVector sentVector = new VersionVector();
  private ClockStepDetector clockSteps;
  private long sentMillis;
  private boolean isFullVector;

  /**
   * A successful handshake.
   *
   * @param sentVector this site's heads as the peer knows them
   * @param offsetMillis this site's time minus the peer's
   * @param clockSteps measures steps of this site's clock since the check
   */
  public record Agreement(
      Link link,
      Address address,
      Welcome welcome,
      VersionVector sentVector,
      VersionVector peerVector,
      long offsetMillis,
      ClockStepDetector clockSteps) {}

  /** Starts connecting. {@code helloTemplate} completes when the log's heads are current. */
  public OutboundHandshake(
      NodeServices services, Address address, CompletableFuture<Hello.Builder> helloTemplate) {
    this.services = services;
    this.address = address;
    this.helloTemplate = helloTemplate;
    clockSteps = new ClockStepDetector(services.getClock());
    link = new Link(services.getClock(), services.getCounters(), MAX_PENDING_BYTES, this);
    link.setConnection(services.getControl().connect(address, link));
  }

  public Link getLink() {
    return link;
  }

  /** Completes when the peer has authenticated, before the Hello is sent. */
  public CompletableFuture<Boolean> getOpening() {
    return opening;
  }

  /** On success, a dependent action must replace the link's listener before it returns. */
  public CompletableFuture<Agreement> getResult() {
    return result;
  }

  @Override
  public void onOpen() {
    opening.complete(true);
    if (!link.getPeer().role().isDepot()) {
      throw new ProtocolException(Text.format("%s is not a depot", link.getPeer()));
    }
    link.suspendUntil(helloTemplate, this::sendHello);
  }

  @Override
  public void onMessage(Message message) {
    switch (message.getBodyCase()) {
      case WELCOME -> receiveWelcome(message.getWelcome());
      case REFUSAL -> receiveRefusal(message.getRefusal());
      default -> throw ProtocolException.forUnexpectedMessage(message);
    }
  }

  @Override
  public void onHeartbeat() {
    link.checkHandshakeProgress();
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    opening.completeExceptionally(Link.describeClose(failure));
    result.completeExceptionally(Link.describeClose(failure));
  }

  private void sendHello(Hello.Builder template) {
    clockSteps = new ClockStepDetector(services.getClock());
    sentMillis = services.getClock().getEpochMillis();
    PartitionIdSet partitions =
        template.getMode() == Hello.Mode.GOSSIP
            ? services.getCommonPartitions(link.getPeer())
            : PartitionIdSet.ALL;
    sentVector = partitions.restrictVector(services.getLog().getHeads()).createCopy();
    CompactVector vector =
        isFullVector ? VectorCodec.encodeFull(sentVector) : VectorCodec.encodeCompact(sentVector);
    template
        .setProtocolVersion(Handshakes.PROTOCOL_VERSION)
        .setEpochMillis(sentMillis)
        .setVector(vector);
    link.send(Message.newBuilder().setHello(template));
  }

  private void receiveWelcome(Welcome welcome) {
    long offsetMillis =
        checkClock(
            welcome.getEpochMillis(),
            welcome.getIsClockVerified(),
            false,
            welcome.getClockContinuity(),
            welcome.hasClockReading()
                ? ClockComparison.decodeReading(welcome.getClockReading())
                : null);
    VersionVector peerVector =
        VectorCodec.applyDifference(sentVector, welcome.getVectorDifference());
    Agreement agreement =
        new Agreement(link, address, welcome, sentVector, peerVector, offsetMillis, clockSteps);
    link.suspendUntil(
        services.getControl().awaitExchange(link.getConnection()),
        unused -> result.complete(agreement));
  }

  private void receiveRefusal(Refusal refusal) {
    if (refusal.getReason() == Refusal.Reason.FULL_VECTOR_NEEDED && !isFullVector) {
      isFullVector = true;
      link.continueWith(helloTemplate, this::sendHello);
      return;
    }
    if (refusal.getReason() == Refusal.Reason.CLOCK_SKEW) {
      checkClock(
          refusal.getEpochMillis(),
          refusal.getIsClockVerified(),
          refusal.getIsClockUndisputed(),
          refusal.getClockContinuity(),
          refusal.hasClockReading()
              ? ClockComparison.decodeReading(refusal.getClockReading())
              : null);
    }
    throw Handshakes.toFailure(refusal);
  }

  /** Returns this site's offset. A comparison across a step of its own clock proves nothing. */
  private long checkClock(
      long peerMillis,
      boolean isPeerVerified,
      boolean isPeerUndisputed,
      ClockContinuity continuity,
      @Nullable ClockSample peerSample) {
    ClockComparison comparison =
        new ClockComparison(sentMillis, peerMillis, services.getClock().getEpochMillis());
    clockSteps.checkNoStep();
    if (comparison.isSkewed()) {
      if (comparison.receivedMillis() - sentMillis > MAX_EVIDENCE_ROUND_TRIP_MILLIS) {
        throw Link.createUnreachableError(
            "the clocks differ, and the answer was too late to measure by how much");
      }
      // The upper bound: restamped edits may lose a round trip, and never gain one.
      long offsetMillis = comparison.receivedMillis() - peerMillis;
      throw new ClockSkewException(
          Text.format(
              "refused for clock skew: this site's clock is %s the clock of %s, and the limit is 5"
                  + " minutes; correct %s and sync again; local edits are saved",
              ClockComparison.describeOffset(offsetMillis),
              link.getPeer().name(),
              isPeerVerified ? "this site's clock" : "the clock that is wrong"),
          offsetMillis,
          isPeerVerified,
          isPeerUndisputed,
          continuity,
          peerSample);
    }
    return comparison.getOffsetMillis();
  }
}
