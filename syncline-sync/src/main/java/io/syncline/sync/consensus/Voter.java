package io.syncline.sync.consensus;

import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.Messages;

/**
 * A site's durable Paxos acceptor for the position that follows its chain.
 *
 * <p>The state is the highest ballot seen and the highest ballot with an entry. Both are signed, so
 * voters relay them and one that lost its disk recovers them. Recording an entry below the promise
 * is safe: the proposer counts a vote only if the promise equals its own ballot.
 */
public final class Voter {
  private static final String STATE_NAME = "vote";

  private final ControlStore store;

  public Voter(ControlStore store) {
    this.store = store;
  }

  public Vote readVote(FleetView view) {
    Vote vote = Messages.parseMessage(Vote.parser(), store.readLocalState(STATE_NAME));
    int position = view.getChainLength() + 1;
    return vote.getPosition() == position ? vote : Vote.newBuilder().setPosition(position).build();
  }

  /** Records a ballot durably, unless it is for another position, and returns the state. */
  public Vote castVote(Signed signed) {
    Ballot ballot = Ballot.verifyBallot(signed, store.getView().getCredentials().authorityKey());
    return store.callInTransaction(
        view -> {
          Vote previous = readVote(view);
          Vote vote = joinBallot(previous, ballot);
          if (!vote.equals(previous)) {
            store.writeLocalState(STATE_NAME, vote.toByteArray());
          }
          return vote;
        });
  }

  public void mergeVote(Vote peerVote) {
    if (peerVote.hasAccepted()) {
      castVote(peerVote.getAccepted());
    }
    if (peerVote.hasPromised()) {
      castVote(peerVote.getPromised());
    }
  }

  private static Vote joinBallot(Vote vote, Ballot ballot) {
    if (ballot.body().getPosition() != vote.getPosition()) {
      return vote;
    }
    Vote.Builder joined = vote.toBuilder();
    if (ballot.getNumber() > Ballot.fromSigned(vote.getPromised()).getNumber()) {
      joined.setPromised(ballot.signed());
    }
    if (ballot.body().hasEntry()
        && ballot.getNumber() > Ballot.fromSigned(vote.getAccepted()).getNumber()) {
      joined.setAccepted(ballot.signed());
    }
    return joined.build();
  }
}
