package io.syncline.sim.bench;

import io.syncline.core.time.Clock;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Report;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.PeerBusyException;
import io.syncline.sync.wire.ProtocolException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A device without a replica. It pulls a depot's whole log, checks that no entry is missing or
 * repeated, discards the entries and goes on watching. Confined to its event loop.
 */
final class BacklogPuller implements Link.Listener {
  private static final int MAX_SILENT_HEARTBEAT_COUNT = 60;

  private final NodeServices services;
  private final Address depot;
  private final Consumer<Interval> listener;
  private final Map<Long, Long> receivedOffsets = new HashMap<>();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private @Nullable Link link;
  private long missingEntryCount;

  private BacklogPuller(NodeServices services, Address depot, Consumer<Interval> listener) {
    this.services = services;
    this.depot = depot;
    this.listener = listener;
  }

  /** Connects, and calls {@code listener} with the entries of each range. Thread-safe. */
  static BacklogPuller startPuller(
      NettyRuntime runtime, Site site, Address depot, Consumer<Interval> listener) {
    Environment environment = runtime.createEnvironment(Clock.SYSTEM);
    BacklogPuller puller =
        new BacklogPuller(
            new NodeServices(environment, site, SyncSettings.DEFAULT), depot, listener);
    environment
        .getEventLoop()
        .execute(
            () -> {
              puller.connectDepot();
              new PeriodicTask(
                  environment.getEventLoop(),
                  SyncSettings.DEFAULT.heartbeatMillis(),
                  () ->
                      Objects.requireNonNull(puller.link).runHeartbeat(MAX_SILENT_HEARTBEAT_COUNT));
            });
    return puller;
  }

  /** Completes with the number of received bytes, once the backlog is complete. */
  CompletableFuture<Long> getResult() {
    return result;
  }

  /** Throws why the connection has ended, if it has. Thread-safe. */
  void checkConnected() {
    if (closure.isDone()) {
      Futures.awaitResult(closure);
    }
  }

  @Override
  public void onMessage(Message message) {
    if (message.hasReportReply() || message.hasIsIsolated()) {
      return;
    }
    CompressedRange range = message.getRange();
    if (!message.hasRange()
        || range.getStartOffset() != receivedOffsets.getOrDefault(range.getStreamId(), 0L)) {
      throw ProtocolException.forUnexpectedMessage(message);
    }
    int entryCount = RangeCodec.decodeEntries(range.getEntries()).size();
    long endOffset = range.getStartOffset() + entryCount;
    receivedOffsets.put(range.getStreamId(), endOffset);
    listener.accept(new Interval(range.getStreamId(), range.getStartOffset(), endOffset));
    missingEntryCount -= entryCount;
    endRoundIfComplete();
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    if (failure instanceof PeerBusyException busy) {
      Environment environment = services.getEnvironment();
      environment
          .getEventLoop()
          .schedule(
              environment
                  .getRandom()
                  .nextLong(busy.getRetryMillis() / 2, busy.getRetryMillis() + 1),
              this::connectDepot);
    } else {
      closure.completeExceptionally(Link.describeClose(failure));
      result.completeExceptionally(Link.describeClose(failure));
    }
  }

  private void connectDepot() {
    OutboundHandshake handshake =
        new OutboundHandshake(
            services,
            depot,
            CompletableFuture.completedFuture(Hello.newBuilder().setMode(Hello.Mode.WATCH)));
    link = handshake.getLink();
    Futures.handleOutcome(handshake.getResult(), this::startPull, this::onClose);
  }

  private void startPull(OutboundHandshake.Agreement agreement) {
    missingEntryCount = new VersionVector().countMissing(agreement.peerVector());
    agreement.link().setListener(this);
    endRoundIfComplete();
  }

  private void endRoundIfComplete() {
    if (missingEntryCount == 0) {
      Objects.requireNonNull(link)
          .send(Message.newBuilder().setReport(Report.newBuilder().setIsRoundEnd(true)));
      result.complete(link.getConnection().getReceivedByteCount());
    }
  }
}
