package io.syncline.sync.depot;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.protocol.wire.Welcome;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockComparison;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The depot's side of a handshake. It checks version, clock and capacity, waits for the peer's
 * control records, and hands the link to the session that the Hello asks for.
 */
final class InboundHandshake implements Link.Listener {

  private static final Logger LOGGER = LoggerFactory.getLogger(InboundHandshake.class);

  /** A device waits this long for a depot that is catching up, and then tries another one. */
  private static final int MAX_READY_HEARTBEAT_COUNT = 8;

  /** It waits this long for the depot's own edits, and then goes on without them. */
  private static final int MAX_FLUSH_HEARTBEAT_COUNT = 30;

  private final Depot depot;
  private final NodeServices services;
  private final Link link;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private final CompletableFuture<Boolean> flushed = new CompletableFuture<>();
  private boolean isWaiting;
  private int heartbeatCount;

  InboundHandshake(Depot depot, NodeServices services) {
    this.depot = depot;
    this.services = services;
    link =
        new Link(
            services.getClock(),
            services.getCounters(),
            services.getSettings().maxRangeBytes(),
            this);
  }

  Link getLink() {
    return link;
  }

  @Override
  public void onMessage(Message message) {
    if (!message.hasHello()) {
      throw message.hasRefusal()
          ? Handshakes.toFailure(message.getRefusal())
          : ProtocolException.forUnexpectedMessage(message);
    }
    Hello hello = message.getHello();
    Handshakes.checkProtocolVersion(hello);
    if (hello.getMode() == Hello.Mode.UNRECOGNIZED
        || (isGossip(hello) && !link.getPeer().role().isDepot())) {
      throw new ProtocolException(
          Text.format("%s may not connect in mode %d", link.getPeer(), hello.getModeValue()));
    }
    depot.updateState();
    if (!link.isOpen() || !checkClock(hello)) {
      return;
    }
    if (hello.getMode() == Hello.Mode.CLOCK_PROBE) {
      depot.updateState();
      link.close();
    } else {
      isWaiting = true;
      heartbeatCount = 0;
      CompletableFuture<Void> exchange = services.getControl().awaitExchange(link.getConnection());
      link.suspendUntil(
          exchange.thenCompose(
              unused ->
                  isGossip(hello)
                      ? refuseDuplicate(hello)
                      : isComparison(hello)
                          ? CompletableFuture.completedFuture(null)
                          : prepareForDevice()),
          unused -> startSession(hello));
    }
  }

  @Override
  public void onHeartbeat() {
    heartbeatCount++;
    link.checkHandshakeProgress();
    if (isWaiting && heartbeatCount > MAX_READY_HEARTBEAT_COUNT) {
      ready.complete(false);
    }
    if (isWaiting && heartbeatCount > MAX_FLUSH_HEARTBEAT_COUNT) {
      flushed.complete(false);
    }
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    ready.complete(false);
    depot.logSessionEnd(link, failure);
  }

  private static boolean isComparison(Hello hello) {
    return hello.getMode() == Hello.Mode.COMPARE;
  }

  private static boolean isGossip(Hello hello) {
    return hello.getMode() == Hello.Mode.GOSSIP;
  }

  /** The peer judges the result itself, since it knows how long the exchange took. */
  private boolean checkClock(Hello hello) {
    link.setClock(selectClock(hello));
    long nowMillis = selectClock(hello).getEpochMillis();
    long offsetMillis = ClockComparison.checkEpochMillis(hello.getEpochMillis()) - nowMillis;
    if (Math.abs(offsetMillis) <= Clock.MAX_SKEW_MILLIS) {
      link.setPeerLeadMillis(offsetMillis);
      if (!isGossip(hello)) {
        recordConfirmingPeer(hello);
      }
      return true;
    }
    if (!isGossip(hello)) {
      depot
          .getClockMonitor()
          .recordRefusedDevice(
              link.getPeer().siteId(),
              -offsetMillis,
              hello.getClockContinuity(),
              hello.getSleepMillis());
      depot.updateState();
      depot
          .getClockDisputes()
          .recordRefusal(link.getPeer().siteId(), offsetMillis, hello.getClockContinuity());
    }
    if (!isGossip(hello) && depot.getClockMonitor().getContradiction() != null) {
      refuseDevice();
      return false;
    }
    recordClockRefusal(offsetMillis);
    link.refusePeer(
        Refusal.newBuilder()
            .setReason(Refusal.Reason.CLOCK_SKEW)
            .setDescription(
                Text.format(
                    "the Hello is dated %s the depot's clock",
                    ClockComparison.describeOffset(offsetMillis)))
            .setEpochMillis(nowMillis)
            .setIsClockUndisputed(!depot.getClockMonitor().isDisputed())
            .setClockContinuity(depot.getClockMonitor().getContinuity())
            .setClockReading(ClockComparison.encodeReading(services.getClock()))
            .setIsClockVerified(depot.getClockMonitor().isVerified()));
    return false;
  }

  private CompletableFuture<Void> refuseDuplicate(Hello hello) {
    return depot
        .getGossip()
        .getInstances()
        .isDuplicate(link.getPeer().siteId(), hello.getInstanceId())
        .thenAccept(
            isDuplicate -> {
              if (isDuplicate) {
                LOGGER.warn("refused a second running copy of {}", link.getPeer());
                link.refusePeer(
                    Refusal.newBuilder()
                        .setReason(Refusal.Reason.DUPLICATE_SERVER)
                        .setDescription(
                            "it is connected to " + services.getSite().getIdentity().name()));
              }
            });
  }

  /** Depots compare their own clocks, and judge devices by the time that results. */
  private Clock selectClock(Hello hello) {
    return isGossip(hello) ? services.getClock() : depot.getClockMonitor().getAgreedClock();
  }

  /** A round on a depot's directory can come from this depot's own machine. */
  private void recordConfirmingPeer(Hello hello) {
    Role role = link.getPeer().role();
    if (!role.isDepot() || (!isGossip(hello) && hello.getMode() != Hello.Mode.CLOCK_PROBE)) {
      depot.getClockMonitor().recordAgreeingClient();
    }
    int siteId = link.getPeer().siteId();
    if (siteId != services.getSiteId()) {
      depot.getClockMonitor().recordAgreeingSite(siteId, role, hello.getClockContinuity());
      depot.getClockDisputes().upholdRefusals();
    }
  }

  private CompletableFuture<Void> prepareForDevice() {

    depot.getReadiness().notifyWhenReady(ready);
    return ready.thenCompose(
        isReady ->
            isReady
                ? depot.getLocalWriter().flushEdits().acceptEither(flushed, unused -> {})
                : CompletableFuture.completedFuture(null));
  }

  private void startSession(Hello hello) {
    isWaiting = false;
    heartbeatCount = 0;
    if (isGossip(hello)) {
      VersionVector heads =
          services
              .getCommonPartitions(link.getPeer())
              .restrictVector(services.getLog().getHeads())
              .createCopy();
      expandPeerVector(hello, heads).ifPresent(peerVector -> startGossip(hello, heads, peerVector));
      return;
    }
    ServedPartitions partitions = new ServedPartitions(services, link.getPeer(), hello);
    if (depot.getReadiness().getUnavailableReason() != null || isFull()) {
      refuseDevice();
      return;
    }
    VersionVector heads = partitions.restrictVector(services.getLog().getHeads());
    expandPeerVector(hello, heads)
        .ifPresent(peerVector -> startClientSession(hello, partitions, heads, peerVector));
  }

  /** Asks for the full vector if the result is empty. */
  private Optional<VersionVector> expandPeerVector(Hello hello, VersionVector heads) {
    Optional<VersionVector> peerVector = VectorCodec.expandCompact(hello.getVector(), heads);
    if (peerVector.isEmpty()) {
      link.send(
          Message.newBuilder()
              .setRefusal(Refusal.newBuilder().setReason(Refusal.Reason.FULL_VECTOR_NEEDED)));
    }
    return peerVector;
  }

  private Welcome.Builder createWelcome(
      Hello hello, VersionVector heads, VersionVector peerVector) {
    return Welcome.newBuilder()
        .setEpochMillis(selectClock(hello).getEpochMillis())
        .setClockContinuity(depot.getClockMonitor().getContinuity())
        .setClockReading(ClockComparison.encodeReading(services.getClock()))
        .setIsClockVerified(depot.getClockMonitor().isVerified())
        .setVectorDifference(VectorCodec.encodeDifference(peerVector, heads));
  }

  private void startGossip(Hello hello, VersionVector heads, VersionVector peerVector) {
    Welcome.Builder welcome =
        createWelcome(hello, heads, peerVector).setIsIsolated(depot.getGossip().isIsolated());
    ServerInstances instances = depot.getGossip().getInstances();
    instances.recordLink(link, hello.getInstanceId());
    welcome.setInstanceId(instances.getInstanceId());
    link.send(Message.newBuilder().setWelcome(welcome));
    recordConfirmingPeer(hello);
    depot.getGossip().addSession(link, heads, peerVector, false);
  }

  private void startClientSession(
      Hello hello, ServedPartitions partitions, VersionVector heads, VersionVector peerVector) {
    if (!partitions.isAll()) {
      partitions.addRemovedStreams(peerVector);
    }
    Welcome.Builder welcome =
        createWelcome(hello, heads, peerVector)
            .setIsIsolated(partitions.isIsolated(depot.getGossip()));
    if (isComparison(hello)) {
      link.send(Message.newBuilder().setWelcome(welcome));
      depot.getComparisons().getServer().addSession(link, peerVector);
    } else {
      new ServerSession(depot, services, link, partitions)
          .start(hello, welcome, partitions.restrictPeerVector(peerVector));
    }
  }

  /** Counts only rounds, so that watching devices cannot keep the others out. */
  private boolean isFull() {
    return depot.getDevices().stream().filter(ServerSession::isInRound).count()
        >= services.getSettings().maxDeviceCount();
  }

  /** Takes the peer's time minus the depot's. */
  private void recordClockRefusal(long offsetMillis) {
    depot.getStatistics().recordClockRefusal();
    LOGGER.warn(
        "refused {}: its clock is {} this depot's",
        link.getPeer(),
        ClockComparison.describeOffset(offsetMillis));
    depot.getClockRefusals().addRefusal(link.getPeer().siteId(), offsetMillis);
  }

  /** Waiting helps unless the depot's clock is wrong, or no peer has returned its revocations. */
  private void refuseDevice() {
    String reason = depot.getReadiness().getUnavailableReason();
    if (reason == null) {
      depot.getStatistics().recordOverload();
    }
    boolean isTemporary =
        depot.getClockMonitor().getContradiction() == null
            && !services.getControl().mayLackRevocations();
    link.refusePeer(
        Refusal.newBuilder()
            .setDescription(
                reason != null
                    ? reason
                    : Text.format(
                        "the depot already serves %d devices",
                        services.getSettings().maxDeviceCount()))
            .setRetryMillis(
                isTemporary
                    ? (int)
                        Math.min(Integer.MAX_VALUE, 2 * services.getSettings().heartbeatMillis())
                    : 0));
  }
}
