package io.syncline.sync.client;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.ReplicaDigests;
import io.syncline.sync.protocol.wire.DigestReply;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Computes this site's digest while the depot computes its own, and compares the two. */
final class DigestSession implements Failover.Exchange<DigestComparison> {
  private final NodeServices services;

  DigestSession(NodeServices services) {
    this.services = services;
  }

  @Override
  public CompletableFuture<Hello.Builder> prepareHello() {
    return CompletableFuture.completedFuture(Hello.newBuilder().setMode(Hello.Mode.DIGEST));
  }

  @Override
  public CompletableFuture<DigestComparison> startSession(OutboundHandshake.Agreement agreement) {
    Link link = agreement.link();
    CompletableFuture<DigestReply> depotDigest = new CompletableFuture<>();
    link.setListener(new ReplyListener(link, depotDigest));
    String depotName = link.getPeer().name();
    return services
        .getReplica()
        .submit(
            replica -> ReplicaDigests.computeDigest(replica, services.getSite().getSubscription()))
        .thenCombine(
            depotDigest, (own, depot) -> DigestComparison.compareDigests(depotName, own, depot));
  }

  private record ReplyListener(Link link, CompletableFuture<DigestReply> depotDigest)
      implements Link.Listener {
    @Override
    public void onMessage(Message message) {
      switch (message.getBodyCase()) {
        case DIGEST -> depotDigest.complete(message.getDigest());
        case REFUSAL -> throw Handshakes.toFailure(message.getRefusal());
        default -> throw ProtocolException.forUnexpectedMessage(message);
      }
      link.close();
    }

    @Override
    public void onClose(@Nullable RuntimeException failure) {
      depotDigest.completeExceptionally(Link.describeClose(failure));
    }
  }
}
