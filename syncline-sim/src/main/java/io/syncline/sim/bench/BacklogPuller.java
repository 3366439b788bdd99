package io.syncline.sim.bench;

import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A device without a replica. It pulls a depot's whole log, checks that no entry is missing or
 * repeated, discards the entries and stays connected. Confined to its event loop.
 */
final class BacklogPuller implements Link.Listener {
  private static final int MAX_SILENT_HEARTBEAT_COUNT = 60;

  private final Link link;
  private final AtomicInteger connectionCount;
  private final VersionVector received = new VersionVector();
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private final PeriodicTask heartbeat;
  private VersionVector target = new VersionVector();

  /** Connects, and counts itself in {@code connectionCount} once the depot has admitted it. */
  BacklogPuller(NodeServices services, Address depot, AtomicInteger connectionCount) {
    this.connectionCount = connectionCount;
    OutboundHandshake handshake =
        new OutboundHandshake(
            services,
            depot,
            CompletableFuture.completedFuture(Hello.newBuilder().setMode(Hello.Mode.WATCH)));
    link = handshake.getLink();
    heartbeat =
        new PeriodicTask(
            services.getEnvironment().getEventLoop(),
            services.getSettings().heartbeatMillis(),
            () -> link.runHeartbeat(MAX_SILENT_HEARTBEAT_COUNT));
    Futures.handleOutcome(handshake.getResult(), this::startPull, this::onClose);
  }

  /** Completes with the number of received bytes. */
  CompletableFuture<Long> getResult() {
    return result;
  }

  @Override
  public void onMessage(Message message) {
    CompressedRange range = message.getRange();
    if (!message.hasRange() || range.getStartOffset() != received.getOffset(range.getStreamId())) {
      throw ProtocolException.forUnexpectedMessage(message);
    }
    int entryCount = RangeCodec.decodeEntries(range.getEntries()).size();
    received.setOffset(range.getStreamId(), range.getStartOffset() + entryCount);
    if (received.covers(target)) {
      result.complete(link.getConnection().getReceivedByteCount());
    }
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    heartbeat.cancel();
    result.completeExceptionally(Link.describeClose(failure));
  }

  private void startPull(OutboundHandshake.Agreement agreement) {
    target = agreement.peerVector();
    link.setListener(this);
    connectionCount.incrementAndGet();
  }
}
