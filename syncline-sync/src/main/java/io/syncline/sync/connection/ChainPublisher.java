package io.syncline.sync.connection;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.Publication;
import io.syncline.sync.consensus.Ballot;
import io.syncline.sync.consensus.NoQuorumException;
import io.syncline.sync.consensus.Quorum;
import io.syncline.sync.consensus.RollbackGuard;
import io.syncline.sync.consensus.Voter;
import io.syncline.sync.consensus.WithdrawnBallots;
import io.syncline.sync.control.ControlProto.BallotBody;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.control.ControlRecord;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.enrollment.Authority;
import io.syncline.sync.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Appends to the chain by single-decree Paxos on each position. An entry that an earlier or a
 * concurrent proposer may have had accepted is completed first, and the change is then drafted
 * again on top of it. The exception is an entry of {@link WithdrawnBallots}. Confined to the event
 * loop; used for one operation.
 */
final class ChainPublisher {
  private static final int MAX_ATTEMPT_COUNT = 12;
  private static final int MAX_BACKOFF_MILLIS = 200;

  /** The low bits of a ballot number are random, so that copies of headquarters never share one. */
  private static final int RANDOM_BIT_COUNT = 40;

  private final ControlService service;
  private final ControlStore store;
  private final Authority authority;
  private final RollbackGuard guard;
  private final long incarnation;
  private final DepotSessions sessions;

  /** The ballots of this operation for an entry that no other operation can have decided. */
  private final Set<Long> ownBallotNumbers = new HashSet<>();

  private long highestBallotNumber;
  private int attemptCount;

  /** Edits the next entry. Runs on the worker. */
  interface Change {
    /** Returns false if the chain already has what the caller needs. */
    boolean applyChange(ChainEntry.Builder entry, FleetView view);

    /** Stores one more record that the entry needs, or returns false if none is left. */
    default boolean storeNextDependency(Authority authority) {
      return false;
    }
  }

  ChainPublisher(ControlService service, Authority authority, long incarnation) {
    this.service = service;
    this.store = service.getStore();
    this.authority = authority;
    this.guard = service.createGuard();
    this.incarnation = incarnation;
    this.sessions = new DepotSessions(service);
  }

  /**
   * Fails unless headquarters is known to have the whole chain, after asking the depots that can
   * confirm that. It uses connections of its own, so that later ones announce the confirmation.
   */
  static CompletableFuture<Void> confirmChain(ControlService service) {
    RollbackGuard guard = service.createGuard();
    return service
        .submitTask(guard::isConfirmed)
        .thenCompose(
            isConfirmed ->
                isConfirmed ? CompletableFuture.completedFuture(null) : askDepots(service, guard));
  }

  private static CompletableFuture<Void> askDepots(ControlService service, RollbackGuard guard) {
    DepotSessions confirmingPeers = new DepotSessions(service);
    return confirmingPeers
        .connectAllDepots(confirmingPeers::hasVoterMajority)
        .thenApply(unused -> confirmingPeers.getFailures())
        .whenComplete((result, failure) -> confirmingPeers.closeSessions())
        .thenCompose(
            depotFailures ->
                service.submitTask(
                    () -> {
                      guard.checkConfirmed(depotFailures);
                      return true;
                    }))
        .thenAccept(unused -> {});
  }

  /** Completes when the chain has the change and the reachable depots have stored it. */
  CompletableFuture<Void> publishChange(Change change) {
    return confirmChain(service)
        .thenCompose(unused -> attemptChange(change))
        .exceptionallyCompose(this::withdrawBallots)
        .thenCompose(unused -> sessions.flushRecords(siteIds -> hasQuorum(siteIds, true)))
        .<Void>thenApply(siteIds -> null)
        .whenComplete((result, failure) -> sessions.closeSessions());
  }

  /** Keeps a later operation from completing the change, and repeats {@code failure}. */
  private CompletableFuture<Void> withdrawBallots(Throwable failure) {
    Set<Long> numbers = Set.copyOf(ownBallotNumbers);
    return numbers.isEmpty()
        ? CompletableFuture.failedFuture(failure)
        : service
            .submitTask(
                () -> {
                  new WithdrawnBallots(store).addNumbers(numbers);
                  return true;
                })
            .thenCompose(unused -> CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> attemptChange(Change change) {
    if (++attemptCount > MAX_ATTEMPT_COUNT) {
      throw new SynclineException(
          "another process or copy of headquarters keeps publishing; stop it and try again");
    }
    return service
        .submitTask(() -> guard.isOwnHead(store.refreshView()))
        .thenCompose(
            isOwnHead ->
                sessions.connectDepots(() -> hasQuorum(sessions.getVotingDepotIds(), isOwnHead)))
        .thenCompose(unused -> draftProposal(change))
        .thenCompose(
            proposal ->
                proposal.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : storeDependencies(change)
                        .thenCompose(unused -> decideProposal(proposal.get()))
                        .thenCompose(this::delayIfPreempted)
                        .thenCompose(unused -> attemptChange(change)));
  }

  private CompletableFuture<Optional<Proposal>> draftProposal(Change change) {
    Set<Integer> reachableIds = sessions.getVotingDepotIds();
    return service.submitTask(
        () -> {
          FleetView view = store.refreshView();
          Quorum quorum = Quorum.fromChainHead(view, guard.isOwnHead(view));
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

  /**
   * Each voter stores this site's records before it gets a ballot, so they are as durable as its
   * vote.
   */
  private CompletableFuture<Void> storeDependencies(Change change) {
    return service
        .submitTask(() -> change.storeNextDependency(authority))
        .thenCompose(
            isStored ->
                isStored ? storeDependencies(change) : CompletableFuture.completedFuture(null));
  }

  /** A vote can be relayed ahead of the records, and no site could apply the entry without them. */
  private Signed checkResidualBlocks(Signed entry) {
    ByteString encoded = ControlRecord.fromSigned(entry).body().getChainEntry().getMigration();
    if (encoded.isEmpty()) {
      return entry;
    }
    for (Migration migration : Publication.decodeMigrations(encoded.toByteArray())) {
      if (!migration.getResidualEffects().listBlockHashes().stream()
          .allMatch(hash -> store.findResidualBlock(hash).isPresent())) {
        throw new SynclineException(
            "an interrupted publication of "
                + migration
                + " must be completed first, and no reachable depot has all its rows; start the other depots and try again");
      }
    }
    return entry;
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
              Optional<Ballot> accepted = findAcceptedBallot(promises);
              return service
                  .submitTask(
                      () ->
                          accepted.filter(
                              ballot ->
                                  !new WithdrawnBallots(store).containsNumber(ballot.getNumber())))
                  .thenCompose(binding -> requestAcceptance(request, binding, proposal));
            });
  }

  /** Proposes the entry of the {@code binding} ballot, or else that of {@code proposal}. */
  private CompletableFuture<Boolean> requestAcceptance(
      BallotBody request, Optional<Ballot> binding, Proposal proposal) {
    Signed entry = binding.map(ballot -> ballot.body().getEntry()).orElse(proposal.entry());
    if (binding.isEmpty() || ownBallotNumbers.contains(binding.get().getNumber())) {
      ownBallotNumbers.add(request.getNumber());
    }
    return service
        .submitTask(() -> checkResidualBlocks(entry))
        .thenCompose(
            checked -> runPhase(request.toBuilder().setEntry(checked).build(), proposal.quorum()))
        .thenCompose(votes -> commitIfAccepted(entry, votes, proposal));
  }

  private CompletableFuture<Boolean> commitIfAccepted(
      Signed entry, List<Vote> votes, Proposal proposal) {
    if (votes.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    ownBallotNumbers.clear(); // The decision can be stored even if the task fails.
    return service.submitTask(() -> storeDecision(entry, proposal));
  }

  private boolean storeDecision(Signed entry, Proposal proposal) {
    store.addRecords(List.of(entry));
    if (entry.equals(proposal.entry())) {
      guard.recordOwnHead(ControlRecord.fromSigned(entry));
    }
    return true;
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

  private Optional<Ballot> findAcceptedBallot(List<Vote> promises) {
    return promises.stream()
        .filter(Vote::hasAccepted)
        .map(vote -> verifyBallot(vote.getAccepted()))
        .max(Comparator.comparingLong(Ballot::getNumber));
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

  /** Only decides when to stop waiting for further depots. */
  private boolean hasQuorum(Set<Integer> siteIds, boolean isOwnVoteCounted) {
    return Quorum.fromChainHead(service.getView(), isOwnVoteCounted).isReachedBy(siteIds);
  }

  private void checkQuorum(Quorum quorum, Set<Integer> answeringIds) {
    if (!quorum.isReachedBy(answeringIds)) {
      throw new NoQuorumException(quorum, answeringIds, service.getView(), sessions.getFailures());
    }
  }

  private record Proposal(int position, Signed entry, Quorum quorum) {}
}
