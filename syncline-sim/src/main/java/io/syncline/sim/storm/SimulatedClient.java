package io.syncline.sim.storm;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.sim.storm.StormRecords.ClientRecord;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Fragment;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.Receipt;
import io.syncline.sync.protocol.wire.Report;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A laptop without a replica, which speaks the real protocol. It pushes one batch, and watches
 * until its verifier has every offline edit. It pulls the log without pauses, and never a snapshot.
 * Confined to its event loop.
 */
final class SimulatedClient implements Link.Listener {
  private static final int MAX_SILENT_HEARTBEAT_COUNT = 4;
  private static final long RECONNECT_DELAY_MILLIS = 250;

  private final NodeServices services;
  private final EventLoop eventLoop;
  private final List<Address> depots;
  private final int laptopIndex;
  private final Batch batch;
  private final @Nullable PullVerifier verifier;
  private final CompletableFuture<ClientRecord> result = new CompletableFuture<>();
  private @Nullable Link link;
  private @Nullable Receipt receipt;

  /** What the depot had at the handshake; null once the round is reported. */
  private @Nullable VersionVector roundTarget;

  private long receivedByteCount;
  private int failureCount;

  /** Without {@code verifier}, the client disconnects after its push. */
  SimulatedClient(
      NodeServices services,
      StormPlan plan,
      int laptopIndex,
      Batch batch,
      @Nullable PullVerifier verifier) {
    this.services = services;
    this.laptopIndex = laptopIndex;
    this.batch = batch;
    this.verifier = verifier;
    eventLoop = services.getEnvironment().getEventLoop();
    depots =
        plan.listDepotIndexes(laptopIndex).stream()
            .map(plan.depotAddresses()::get)
            .map(Address::parse)
            .toList();
  }

  /** Completes when the client has finished and closed its connection. Thread-safe. */
  CompletableFuture<ClientRecord> startClient() {
    return CompletableFuture.supplyAsync(
            () -> {
              connectDepot();
              return new PeriodicTask(
                  eventLoop, services.getSettings().heartbeatMillis(), this::runHeartbeat);
            },
            eventLoop)
        .thenCompose(
            heartbeat ->
                result.whenCompleteAsync(
                    (record, failure) -> {
                      heartbeat.cancel();
                      services.getControl().close();
                    },
                    eventLoop));
  }

  private void runHeartbeat() {
    if (link != null && !link.isClosed()) {
      link.runHeartbeat(MAX_SILENT_HEARTBEAT_COUNT);
    }
  }

  private void connectDepot() {
    Hello.Builder hello =
        verifier == null
            ? Hello.newBuilder().setMode(Hello.Mode.ROUND).setFirstPartEditCount(1)
            : Hello.newBuilder().setMode(Hello.Mode.WATCH);
    if (verifier != null) {
      services.getLog().getHeads().replaceWith(verifier.getHeads()); // The Hello announces them.
    }
    OutboundHandshake handshake =
        new OutboundHandshake(
            services,
            depots.get(failureCount % depots.size()),
            CompletableFuture.completedFuture(hello));
    link = handshake.getLink();
    Futures.handleOutcome(handshake.getResult(), this::startSession, this::onClose);
  }

  private void startSession(OutboundHandshake.Agreement agreement) {
    agreement.link().setListener(this);
    roundTarget = agreement.peerVector();
    if (!agreement.welcome().getPushRefusal().isEmpty()
        || (verifier != null && agreement.welcome().hasSnapshotVersion())) {
      agreement
          .link()
          .closeWithFailure(
              Link.createUnreachableError("the depot accepts no push or cannot serve its log"));
      return;
    }
    if (receipt == null || roundTarget.getOffset(receipt.getStreamId()) < receipt.getEndOffset()) {
      receipt = null;
      pushBatch(agreement.link());
    }
    finishIfDone();
  }

  private void pushBatch(Link target) {
    ByteString encoded = ByteString.copyFrom(batch.getEncoded().readAll());
    int fragmentByteCount = RangeCodec.chooseFragmentBytes(encoded.size(), services.getSettings());
    for (int position = 0; position < encoded.size(); position += fragmentByteCount) {
      int endPosition = Math.min(encoded.size(), position + fragmentByteCount);
      Fragment.Builder fragment =
          Fragment.newBuilder()
              .setBatchHash(RangeCodec.encodeHash(batch.hash()))
              .setPosition(position)
              .setData(encoded.substring(position, endPosition))
              .setIsLast(endPosition == encoded.size());
      target.sendBulkFrame(
          Message.newBuilder()
              .setPush(Push.newBuilder().setFragment(fragment))
              .build()
              .toByteArray());
    }
  }

  @Override
  public void onMessage(Message message) {
    switch (message.getBodyCase()) {
      case RANGE -> receiveRange(message.getRange());
      case RECEIPT ->
          receipt = message.getReceipt().getBatchCount() > 0 ? message.getReceipt() : null;
      case REPORT_REPLY, IS_ISOLATED -> {}
      case REFUSAL -> throw Handshakes.toFailure(message.getRefusal());
      default ->
          result.completeExceptionally(
              new SynclineException(
                  "unexpected message: "
                      + message.getBodyCase()
                      + " "
                      + message.getRejection().getDescription()));
    }
    finishIfDone();
  }

  private void receiveRange(CompressedRange range) {
    receivedByteCount += range.getSerializedSize();
    try {
      if (verifier != null) {
        verifier.verifyRange(range, services.getControl().getView());
      }
    } catch (RuntimeException e) {
      result.completeExceptionally(e); // A failover would hide the invalid range.
    }
  }

  private void finishIfDone() {
    if (receipt == null) {
      return;
    }
    if (verifier != null && roundTarget != null && verifier.getHeads().covers(roundTarget)) {
      roundTarget = null;
      Status.Builder status =
          Status.newBuilder().setSchemaVersion(services.getControl().getView().getSchemaVersion());
      Objects.requireNonNull(link)
          .send(
              Message.newBuilder()
                  .setReport(Report.newBuilder().setStatus(status).setIsRoundEnd(true)));
    }
    if (verifier == null || verifier.isComplete()) {
      result.complete(
          new ClientRecord(
              laptopIndex, System.currentTimeMillis(), receivedByteCount, failureCount));
    }
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    if (!result.isDone()) {
      LoggerFactory.getLogger(SimulatedClient.class)
          .warn(
              "laptopIndex={} lost depot={}: {}",
              laptopIndex,
              depots.get(failureCount % depots.size()),
              Link.describeClose(failure).getMessage());
      failureCount++;
      eventLoop.schedule(RECONNECT_DELAY_MILLIS, this::connectDepot);
    }
  }
}
