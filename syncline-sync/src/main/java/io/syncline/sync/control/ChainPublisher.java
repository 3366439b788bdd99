package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.sync.control.ControlProto.BallotBody;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Appends to the chain by single-decree Paxos on each position. An entry that an earlier or a
 * concurrent proposer may have had accepted is completed first, and the change is then drafted
 * again on top of it. Confined to the event loop; used for one operation.
 */
final class ChainPublisher {
  private static final int MAX_ATTEMPT_COUNT = 12;
  private static final int MAX_BACKOFF_MILLIS = 200;

  /** The low bits of a ballot number are random, so that copies of headquarters never share one. */
  private static final int RANDOM_BIT_COUNT = 40;

  private final ControlService service;
  private final ControlStore store;
  private final Authority authority;
  private final long incarnation;
  private final DepotSessions sessions;
  private long highestBallotNumber;
  private int attemptCount;

  /** Edits the next entry. Runs on the worker. */
  interface Change {
    /** Returns false if the chain already has what the caller needs. */
    boolean applyChange(ChainEntry.Builder entry, FleetView view);
  }

  ChainPublisher(ControlService service, Authority authority, long incarnation) {
    this.service = service;
    this.store = service.getStore();
    this.authority = authority;
    this.incarnation = incarnation;
    this.sessions = new DepotSessions(service);
  }

  /** Completes when the chain has the change and the reachable depots have stored it. */
  CompletableFuture<Void> publishChange(Change change) {
    return attemptChange(change)
        .thenCompose(unused -> sessions.flushRecords(siteIds -> getQuorum().isReachedBy(siteIds)))
        .<Void>thenApply(siteIds -> null)
        .whenComplete((result, failure) -> sessions.closeSessions());
  }

  private CompletableFuture<Void> attemptChange(Change change) {
    if (++attemptCount > MAX_ATTEMPT_COUNT) {
      throw new SynclineException(
          "another process or copy of headquarters keeps publishing; stop it and try again");
    }
    return sessions
        .connectDepots(() -> getQuorum().isReachedBy(sessions.getReachableDepotIds()))
        .thenCompose(unused -> draftProposal(change))
        .thenCompose(
            proposal ->
                proposal.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : decideProposal(proposal.get())
                        .thenCompose(this::delayIfPreempted)
                        .thenCompose(unused -> attemptChange(change)));
  }

  private CompletableFuture<Optional<Proposal>> draftProposal(Change change) {
    Set<Integer> reachableIds = sessions.getReachableDepotIds();
    return service.submitTask(
        () -> {
          FleetView view = store.refreshView();
          Quorum quorum = Quorum.createQuorum(view, incarnation);
          ChainEntry.Builder entry =
              Authority.draftNextEntry(view, incarnation)
                  .clearVoterIds()
                  .addAllVoterIds(quorum.selectNextVoters(reachableIds));
          if (!change.applyChange(entry, view)) {
            return Optional.empty();
          }
          checkQuorum(quorum, reachableIds);
          Signed signed = authority.signChainEntry(entry.build());
          return Optional.of(new Proposal(entry.getPosition(), signed, quorum));
        });
  }

  /** Completes with true if the position is decided, and false if a higher ballot intervened. */
  private CompletableFuture<Boolean> decideProposal(Proposal proposal) {
    long round = (highestBallotNumber >>> RANDOM_BIT_COUNT) + 1;
    long randomBits = service.getEnvironment().getRandom().nextLong(1L << RANDOM_BIT_COUNT);
    BallotBody request =
        BallotBody.newBuilder()
            .setPosition(proposal.position())
            .setNumber(round << RANDOM_BIT_COUNT | randomBits)
            .build();
    return runPhase(request, proposal.quorum())
        .thenCompose(
            promises -> {
              if (promises.isEmpty()) {
                return CompletableFuture.completedFuture(false);
              }
              Signed entry = findAcceptedEntry(promises).orElse(proposal.entry());
              return runPhase(request.toBuilder().setEntry(entry).build(), proposal.quorum())
                  .thenCompose(votes -> commitIfAccepted(entry, votes));
            });
  }

  private CompletableFuture<Boolean> commitIfAccepted(Signed entry, List<Vote> votes) {
    return votes.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : service.submitTask(() -> store.addRecords(List.of(entry))).thenApply(sequences -> true);
  }

  /** Completes with this site's vote and those of a quorum, or with none if it was preempted. */
  private CompletableFuture<List<Vote>> runPhase(BallotBody body, Quorum quorum) {
    Ballot ballot = authority.signBallot(body);
    return service
        .submitTask(() -> new Voter(store).castVote(ballot.signed()))
        .thenCompose(
            ownVote ->
                isGranted(ownVote, body)
                    ? sessions
                        .requestVotes(ballot, quorum)
                        .thenApply(depotVotes -> countVotes(ownVote, depotVotes, body, quorum))
                    : CompletableFuture.completedFuture(List.of()));
  }

  private List<Vote> countVotes(
      Vote ownVote, Map<Integer, Vote> depotVotes, BallotBody body, Quorum quorum) {
    checkQuorum(quorum, depotVotes.keySet());
    depotVotes.values().removeIf(vote -> !isGranted(vote, body));
    if (!quorum.isReachedBy(depotVotes.keySet())) {
      return List.of();
    }
    List<Vote> votes = new ArrayList<>(depotVotes.values());
    votes.add(ownVote);
    return votes;
  }

  private boolean isGranted(Vote vote, BallotBody body) {
    if (vote.getPosition() != body.getPosition()) {
      return false;
    }
    long promisedNumber = verifyBallot(vote.getPromised()).getNumber();
    highestBallotNumber = Math.max(highestBallotNumber, promisedNumber);
    return promisedNumber == body.getNumber();
  }

  private Optional<Signed> findAcceptedEntry(List<Vote> promises) {
    return promises.stream()
        .filter(Vote::hasAccepted)
        .map(vote -> verifyBallot(vote.getAccepted()))
        .max(Comparator.comparingLong(Ballot::getNumber))
        .map(ballot -> ballot.body().getEntry());
  }

  private Ballot verifyBallot(Signed signed) {
    return Ballot.verifyBallot(signed, service.getView().getCredentials().authorityKey());
  }

  private CompletableFuture<Void> delayIfPreempted(boolean isDecided) {
    Environment environment = service.getEnvironment();
    long delayMillis = isDecided ? 0 : environment.getRandom().nextInt(MAX_BACKOFF_MILLIS);
    CompletableFuture<Void> delay = new CompletableFuture<>();
    environment.getEventLoop().schedule(delayMillis, () -> delay.complete(null));
    return delay;
  }

  private Quorum getQuorum() {
    return Quorum.createQuorum(service.getView(), incarnation);
  }

  private void checkQuorum(Quorum quorum, Set<Integer> answeringIds) {
    if (!quorum.isReachedBy(answeringIds)) {
      throw new NoQuorumException(quorum, answeringIds, service.getView());
    }
  }

  private record Proposal(int position, Signed entry, Quorum quorum) {}
}
