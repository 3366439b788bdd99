package io.syncline.sync.integrity;

import com.google.protobuf.ByteString;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.wire.ComparisonReply;
import io.syncline.sync.protocol.wire.ComparisonRequest;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A site's connection to one depot for a comparison. One request is in flight at a time. */
final class ComparisonConnection implements Link.Listener {
  private static final int MAX_SILENT_HEARTBEAT_COUNT = 4;
  private static final int MAX_SILENT_MERGE_HEARTBEAT_COUNT = 15;
  private static final int MAX_WAITING_HEARTBEAT_COUNT = 120;
  private static final int MAX_RETRY_COUNT = 10;

  private final NodeServices services;
  private final Link link;
  private final PeriodicTask heartbeats;

  /** Completes with the vector to which those of requests are relative. */
  private final CompletableFuture<VersionVector> handshake;

  private CompletableFuture<ComparisonReply> reply = new CompletableFuture<>();
  private ByteString history = ByteString.EMPTY;
  private ByteString fragments = ByteString.EMPTY;
  private long collectedClock;
  private boolean awaitsMerge;
  private boolean isUrgent;
  private int waitingHeartbeatCount;

  ComparisonConnection(NodeServices services, Address address) {
    this.services = services;
    OutboundHandshake outbound =
        new OutboundHandshake(
            services,
            address,
            CompletableFuture.completedFuture(Hello.newBuilder().setMode(Hello.Mode.COMPARE)));
    link = outbound.getLink();
    heartbeats =
        new PeriodicTask(
            services.getEnvironment().getEventLoop(),
            services.getSettings().heartbeatMillis(),
            () ->
                link.runHeartbeat(
                    awaitsMerge ? MAX_SILENT_MERGE_HEARTBEAT_COUNT : MAX_SILENT_HEARTBEAT_COUNT));
    handshake =
        outbound
            .getResult()
            .thenApply(
                agreement -> {
                  link.setListener(this);
                  return agreement.sentVector();
                });
  }

  /** Sets whether the depot merges the edits that this site has applied before it answers. */
  void setAwaitsMerge(boolean value) {
    awaitsMerge = value;
  }

  /** Sets whether the depot answers also while it serves many rounds. */
  void setUrgent(boolean value) {
    isUrgent = value;
  }

  /** Returns the depot, once it has replied. */
  SiteIdentity getDepot() {
    return link.getPeer();
  }

  /**
   * Sends the request that {@code reader} creates for the depot's collected clock, and completes
   * with it and its reply. Fails with {@link PostponedException} if the depot does not answer it.
   */
  <T> CompletableFuture<Map.Entry<T, ComparisonReply>> exchangeContents(
      LongFunction<CompletableFuture<T>> reader, Function<T, VersionedRequest> encoder) {
    long assumedClock = collectedClock;
    return reader
        .apply(assumedClock)
        .thenCompose(
            contents ->
                sendRequest(encoder.apply(contents))
                    .thenApply(received -> Map.entry(contents, received))
                    .exceptionallyCompose(
                        failure ->
                            collectedClock > assumedClock
                                ? exchangeContents(reader, encoder)
                                : CompletableFuture.failedFuture(failure)));
  }

  /** Fails with {@link PostponedException} if the depot does not answer {@code request}. */
  CompletableFuture<ComparisonReply> sendRequest(ComparisonRequest request) {
    return sendAfterHandshake(base -> request);
  }

  CompletableFuture<ComparisonReply> sendRequest(VersionedRequest request) {
    return sendAfterHandshake(request::encodeRequest);
  }

  private CompletableFuture<ComparisonReply> sendAfterHandshake(
      Function<VersionVector, ComparisonRequest> encoder) {
    return handshake
        .thenCompose(base -> sendRequest(encoder.apply(base), MAX_RETRY_COUNT))
        .exceptionally(
            failure -> {
              throw new PostponedException(
                  String.valueOf(Futures.unwrapFailure(failure).getMessage()));
            });
  }

  private CompletableFuture<ComparisonReply> sendRequest(
      ComparisonRequest request, int retryCount) {
    if (link.isClosed()) {
      throw Link.describeClose(null);
    }
    reply = new CompletableFuture<>();
    history = ByteString.EMPTY;
    waitingHeartbeatCount = 0;
    fragments = ByteString.EMPTY;
    sendFrames(request);
    return reply.thenCompose(
        received -> {
          collectedClock = Math.max(collectedClock, received.getCollectedClock());
          if (received.getPostponement().isEmpty()) {
            return CompletableFuture.completedFuture(received);
          } else if (!received.getIsRetryUseful() || retryCount == 0) {
            throw new PostponedException(PeerText.sanitizeText(received.getPostponement()));
          }
          CompletableFuture<Boolean> delay = new CompletableFuture<>();
          services
              .getEnvironment()
              .getEventLoop()
              .schedule(services.getSettings().heartbeatMillis() / 4, () -> delay.complete(true));
          return delay.thenCompose(unused -> sendRequest(request, retryCount - 1));
        });
  }

  private void sendFrames(ComparisonRequest request) {

    ComparisonRequest sent =
        request.toBuilder().setAwaitsMerge(awaitsMerge).setIsUrgent(isUrgent).build();
    if (!ComparisonMessages.exceedsFrame(sent)) {
      sendFrame(sent);
    } else {
      ComparisonMessages.forEachFragment(
          sent,
          (fragment, isContinued) ->
              sendFrame(
                  ComparisonRequest.newBuilder()
                      .setFragment(fragment)
                      .setIsContinued(isContinued)
                      .build()));
    }
  }

  private void sendFrame(ComparisonRequest request) {
    link.sendBulkFrame(Message.newBuilder().setComparisonRequest(request).build().toByteArray());
  }

  void close() {
    heartbeats.cancel();
    link.close();
  }

  @Override
  public void onMessage(Message message) {
    switch (message.getBodyCase()) {
      case COMPARISON_REPLY -> receiveReply(message.getComparisonReply());
      case REFUSAL -> throw Handshakes.toFailure(message.getRefusal());
      default -> throw ProtocolException.forUnexpectedMessage(message);
    }
  }

  private void receiveReply(ComparisonReply part) {
    waitingHeartbeatCount = 0;
    history = history.concat(part.getHistory());
    fragments = fragments.concat(part.getFragment());
    if (!part.getIsContinued()) {
      reply.complete(
          fragments.isEmpty()
              ? part.toBuilder().setHistory(history).build()
              : ComparisonMessages.parseFragments(ComparisonReply.parser(), fragments));
    }
  }

  @Override
  public void onHeartbeat() {
    if (!reply.isDone() && ++waitingHeartbeatCount > MAX_WAITING_HEARTBEAT_COUNT) {
      throw Link.createUnreachableError("the depot does not answer a comparison request");
    }
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    reply.completeExceptionally(Link.describeClose(failure));
  }
}
