package io.syncline.sync.client;

import io.syncline.storage.Replica;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Report;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a depot that a lock on {@code data.db} blocks this site's sync. It has its own connections
 * to the depot and the replica, because the round's worker is the one that waits.
 */
final class LockReportSession implements Failover.Exchange<Boolean> {
  private final NodeServices services;

  LockReportSession(NodeServices services) {
    this.services = services;
  }

  @Override
  public CompletableFuture<Hello.Builder> prepareHello() {
    // The smallest pull that the protocol allows. The session ignores it.
    return services
        .getLog()
        .awaitWrites()
        .thenApply(unused -> Hello.newBuilder().setMode(Hello.Mode.ROUND).setFirstPartEditCount(1));
  }

  /** Completes with false if the wait has ended meanwhile. */
  @Override
  public CompletableFuture<Boolean> startSession(OutboundHandshake.Agreement agreement) {
    Link link = agreement.link();
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    link.setListener(new ReplyListener(reply));
    StorageWorker<Replica> reader = services.createReplicaWorker("lock-report");
    return services
        .readStatus(reader)
        .whenComplete(
            (status, failure) ->
                Futures.handleOutcome(reader.close(), unused -> {}, reply::completeExceptionally))
        .thenCompose(
            status -> {
              Optional<String> problem = services.findLockProblem();
              if (problem.isEmpty()) {
                return CompletableFuture.completedFuture(false);
              }
              link.send(
                  Message.newBuilder()
                      .setReport(
                          Report.newBuilder()
                              .setStatus(status.toBuilder().setProblem(problem.get()))));
              return reply;
            })
        .whenComplete((result, failure) -> link.close());
  }

  private record ReplyListener(CompletableFuture<Boolean> reply) implements Link.Listener {
    @Override
    public void onMessage(Message message) {
      if (message.hasRefusal()) {
        throw Handshakes.toFailure(message.getRefusal());
      } else if (message.hasReportReply()) {
        reply.complete(true);
      }
    }

    @Override
    public void onClose(@Nullable RuntimeException failure) {
      reply.completeExceptionally(Link.describeClose(failure));
    }
  }
}
