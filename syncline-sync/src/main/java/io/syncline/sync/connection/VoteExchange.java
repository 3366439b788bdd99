package io.syncline.sync.connection;

import io.syncline.sync.consensus.Ballot;
import io.syncline.sync.consensus.Voter;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.security.Role;
import java.util.concurrent.CompletableFuture;

/** Both ends of the ballots on one connection. */
final class VoteExchange {
  private final ControlService service;
  private final ControlChannel channel;
  private final ReplyQueue<Vote> replies = new ReplyQueue<>();

  VoteExchange(ControlService service, ControlChannel channel) {
    this.service = service;
    this.channel = channel;
  }

  CompletableFuture<Vote> requestVote(Ballot ballot) {
    channel.sendControlFrame(ControlFrame.newBuilder().setBallot(ballot.signed()));
    return replies.expectReply();
  }

  void onBallot(Signed ballot) {
    if (channel.getPeer().role() != Role.HEADQUARTERS) {
      throw new TransportException(
          Reason.UNAUTHORIZED, channel.getPeer() + " cannot publish; only headquarters can");
    }
    Voter voter = new Voter(service.getStore());
    channel.awaitTask(
        service
            .awaitVotingEnabled()
            .thenCompose(unused -> service.submitTask(() -> voter.castVote(ballot))),
        vote -> channel.sendControlFrame(ControlFrame.newBuilder().setVote(vote)));
  }

  void onVote(Vote vote) {
    replies.deliverReply(vote);
  }

  void failWaiters(RuntimeException cause) {
    replies.failWaiters(cause);
  }
}
