package io.syncline.sync.depot;

import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.Push;
import java.util.concurrent.CompletableFuture;

/** The way into a depot's own stream, for devices' pushes and the depot's own edits. */
final class BatchIngestor {
  private final LogService log;
  private final Gossip gossip;

  private final OwnStreams ownStreams;
  private final BatchChecker checker;
  private long acceptedBatchCount;
  private long acceptedEditCount;
  private long rejectedBatchCount;

  /** Takes the clock by which timestamps are judged. */
  BatchIngestor(NodeServices services, Clock clock, Gossip gossip) {
    this.gossip = gossip;
    log = services.getLog();

    ownStreams =
        new OwnStreams(
            services.getSite().getCredentials(),
            services.getEnvironment().getRandom(),
            services.getSettings());
    checker = new BatchChecker(services.getSite().getControlStore(), clock);
  }

  /** Returns the state of one connection's pushes. */
  PushReceiver createReceiver(int authorId, Subscription writablePartitions) {
    return new PushReceiver(log, authorId, writablePartitions, ownStreams, checker);
  }

  /** Passes {@code push} to {@code receiver} and counts the outcome. */
  CompletableFuture<PushReceiver.Outcome> receivePush(PushReceiver receiver, Push push) {
    if (push.hasRestampedRanges()) { // Queued before the batches, so it is durable no later.
      Depot.runInBackground(
          gossip.publishRestampedRanges(receiver.getAuthorId(), push.getRestampedRanges()));
    }
    return receiver
        .receivePush(push)
        .thenApply(
            outcome -> {
              acceptedBatchCount +=
                  outcome.receipt() == null ? 0 : outcome.receipt().getBatchCount();
              acceptedEditCount += outcome.editCount();
              rejectedBatchCount += outcome.rejection() == null ? 0 : 1;
              return outcome;
            });
  }

  /** A clock step can mean a machine resumed from an image, whose stream has since continued. */
  CompletableFuture<Boolean> closeStream() {
    return log.submitUpdate(streamLog -> ownStreams.closeStreams());
  }

  long getAcceptedBatchCount() {
    return acceptedBatchCount;
  }

  long getAcceptedEditCount() {
    return acceptedEditCount;
  }

  long getRejectedBatchCount() {
    return rejectedBatchCount;
  }
}
