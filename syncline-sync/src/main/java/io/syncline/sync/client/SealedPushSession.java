package io.syncline.sync.client;

import io.syncline.storage.Replica;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.PushSender;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Pushes the sealed batches to another depot while a merge or a migration keeps the round from
 * reconnecting. It writes nothing to {@code data.db}, so the round repeats the push for its
 * receipts.
 */
final class SealedPushSession implements Failover.Exchange<Boolean> {
  private final NodeServices services;
  private final StorageWorker<Replica> reader;

  SealedPushSession(NodeServices services, StorageWorker<Replica> reader) {
    this.services = services;
    this.reader = reader;
  }

  @Override
  public CompletableFuture<Hello.Builder> prepareHello() {
    // The smallest pull that the protocol allows. The session ignores it.
    return reader
        .submit(SyncRound::describeSubscription)
        .thenApply(hello -> hello.setMode(Hello.Mode.ROUND).setFirstPartEditCount(1));
  }

  @Override
  public CompletableFuture<Boolean> startSession(OutboundHandshake.Agreement agreement) {
    if (!agreement.welcome().getPushRefusal().isEmpty()) {
      throw Link.createUnreachableError(
          PeerText.sanitizeText(agreement.welcome().getPushRefusal()));
    }
    Session session = new Session(agreement);
    agreement.link().setListener(session);
    session.sender.pushSealedBatches();
    return session.end.whenComplete((result, failure) -> agreement.link().close());
  }

  private final class Session implements Link.Listener, PushSender.Target {
    final CompletableFuture<Boolean> end = new CompletableFuture<>();
    final Link link;
    final PushSender sender;

    Session(OutboundHandshake.Agreement agreement) {
      link = agreement.link();
      sender = PushSender.createForDepot(services, reader, agreement, this);
    }

    @Override
    public void onMessage(Message message) {
      if (message.hasRefusal()) {
        throw Handshakes.toFailure(message.getRefusal());
      } else if (message.hasReceipt()) {
        sender.receiveReceipt(message.getReceipt());
      } else if (message.hasRejection()) {
        end.complete(false); // The round reports it.
      }
    }

    @Override
    public void onClose(@Nullable RuntimeException failure) {
      end.completeExceptionally(Link.describeClose(failure));
    }

    @Override
    public void sendPush(Push push) {
      link.sendBulkFrame(Message.newBuilder().setPush(push).build().toByteArray());
    }

    @Override
    public void onPushProgress() {
      if (sender.isIdle()) {
        end.complete(true);
      }
    }

    @Override
    public boolean defersReceipts() {
      return true;
    }

    @Override
    public void onPushFailure(RuntimeException failure) {
      end.completeExceptionally(failure);
    }
  }
}
