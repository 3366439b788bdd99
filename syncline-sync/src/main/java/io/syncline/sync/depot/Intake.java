package io.syncline.sync.depot;

import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.Push;
import java.util.concurrent.CompletableFuture;

/** The way into a depot's own stream, for devices' pushes and the depot's own edits. */
final class Intake {
  private final LogService log;
  private final OwnStream ownStream;
  private final BatchChecker checker;
  private long acceptedBatchCount;
  private long acceptedEditCount;
  private long rejectedBatchCount;

  Intake(NodeServices services) {
    log = services.getLog();
    ownStream =
        new OwnStream(
            services.getSite().getCredentials(),
            services.getEnvironment().getRandom(),
            services.getSettings());
    checker = new BatchChecker(services.getSite().getControlStore(), services.getClock());
  }

  /** Returns the state of one connection's pushes. */
  PushReceiver createReceiver(int authorId) {
    return new PushReceiver(log, authorId, ownStream, checker);
  }

  /** Passes {@code push} to {@code receiver} and counts the outcome. */
  CompletableFuture<PushReceiver.Outcome> receivePush(PushReceiver receiver, Push push) {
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
    return log.submitUpdate(streamLog -> ownStream.closeStream());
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
