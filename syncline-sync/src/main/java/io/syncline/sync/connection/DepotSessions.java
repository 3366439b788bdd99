package io.syncline.sync.connection;

import io.syncline.core.util.Release;
import io.syncline.sync.consensus.Ballot;
import io.syncline.sync.consensus.Quorum;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The connections of one operation of headquarters: to depots, and to its own server if one runs.
 * Each has exchanged records in both directions before it is used.
 */
final class DepotSessions {

  private static final long GRACE_MILLIS = 1500;

  /** These can replace absent voters. Gossip takes the records to the other depots. */
  private static final int SAMPLED_DEPOT_COUNT = 16;

  private final ControlService service;
  private final EventLoop eventLoop;
  private final Map<Address, String> failures = new HashMap<>();
  private final Map<Address, ControlChannel> channels = new LinkedHashMap<>();
  private final SortedMap<Integer, ControlChannel> readyChannels = new TreeMap<>();

  DepotSessions(ControlService service) {

    this.service = service;
    this.eventLoop = service.getEnvironment().getEventLoop();
  }

  /** Returns the sites that answered, other than headquarters. */
  Set<Integer> getReachableDepotIds() {
    Set<Integer> siteIds = new TreeSet<>(readyChannels.keySet());
    siteIds.removeIf(
        siteId ->
            siteId == SiteIdentity.HEADQUARTERS_SITE_ID || service.getView().isRevoked(siteId));
    return siteIds;
  }

  /** Returns the depots that answered and support the fleet's feature level. */
  Set<Integer> getVotingDepotIds() {
    Set<Integer> siteIds = getReachableDepotIds();
    siteIds.removeIf(siteId -> !canVote(Objects.requireNonNull(readyChannels.get(siteId))));
    return siteIds;
  }

  /** Returns, by address, why depots do not vote, as far as that is known. */
  Map<Address, String> getFailures() {
    Map<Address, String> causes = new HashMap<>(failures);
    readyChannels.values().stream()
        .filter(channel -> !canVote(channel))
        .forEach(
            channel ->
                causes.put(
                    channel.getRemoteAddress(),
                    "it must be upgraded to release " + Release.NUMBER));
    return causes;
  }

  private boolean canVote(ControlChannel channel) {
    return channel
        .getExchange()
        .getPeerVersion()
        .supportsLevel(service.getView().getFeatureLevel());
  }

  boolean hasVoterMajority() {
    Quorum majority = Quorum.fromChainHead(service.getView(), false);
    return !majority.voterIds().isEmpty() && majority.isReachedBy(getReachableDepotIds());
  }

  /** Connects to the voters and a random sample of depots, and to all if those do not suffice. */
  CompletableFuture<Void> connectDepots(BooleanSupplier isSufficient) {
    List<Integer> sampledIds = channels.isEmpty() ? sampleDepotIds() : List.of();
    return connectDepots(
            siteId ->
                siteId == SiteIdentity.HEADQUARTERS_SITE_ID
                    || isVoter(siteId)
                    || sampledIds.contains(siteId),
            isSufficient)
        .thenCompose(
            unused ->
                isSufficient.getAsBoolean()
                    ? CompletableFuture.completedFuture(null)
                    : connectAllDepots(isSufficient));
  }

  CompletableFuture<Void> connectAllDepots(BooleanSupplier isSufficient) {
    return connectDepots(siteId -> true, isSufficient);
  }

  /** Completes with the voters that do not answer within {@link #GRACE_MILLIS}, or cannot vote. */
  CompletableFuture<Set<Integer>> findAbsentVoterIds() {
    return connectDepots(this::isVoter, () -> true)
        .thenApply(
            unused -> {
              Set<Integer> absentIds = new TreeSet<>(service.getView().getVoterIds());
              absentIds.removeAll(getVotingDepotIds());
              return absentIds;
            });
  }

  private boolean isVoter(int siteId) {
    return service.getView().getVoterIds().contains(siteId);
  }

  private List<Integer> sampleDepotIds() {
    List<Integer> siteIds = new ArrayList<>(service.getView().listServedDepotIds());
    siteIds.removeAll(service.getView().getVoterIds());
    return siteIds.size() <= SAMPLED_DEPOT_COUNT
        ? siteIds
        : service
            .getEnvironment()
            .getRandom()
            .ints(0, siteIds.size())
            .distinct()
            .limit(SAMPLED_DEPOT_COUNT)
            .mapToObj(siteIds::get)
            .toList();
  }

  /** Connects, and again while the records that arrive name further depots. */
  private CompletableFuture<Void> connectDepots(
      IntPredicate isSelected, BooleanSupplier isSufficient) {
    Map<Address, CompletableFuture<Boolean>> attempts = new LinkedHashMap<>();
    for (Address address : selectAddresses(isSelected)) {
      if (!channels.containsKey(address)) {
        attempts.put(address, openSession(address));
      }
    }
    if (attempts.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return new ReplyCollector<Address, Boolean>(
            eventLoop, replies -> isSufficient.getAsBoolean(), GRACE_MILLIS, this::sumProgress)
        .collectReplies(attempts)
        .thenCompose(replies -> connectDepots(isSelected, isSufficient));
  }

  /** Completes with the depots that have stored everything that this site has. */
  CompletableFuture<Set<Integer>> flushRecords(Predicate<Set<Integer>> isSufficient) {
    Map<Integer, CompletableFuture<Boolean>> requests = new LinkedHashMap<>();
    readyChannels.forEach(
        (siteId, channel) -> requests.put(siteId, channel.getExchange().flushRecords()));
    return new ReplyCollector<Integer, Boolean>(
            eventLoop,
            replies -> isSufficient.test(replies.keySet()),
            GRACE_MILLIS,
            this::sumProgress)
        .collectReplies(requests)
        .thenApply(Map::keySet);
  }

  /** Sends a ballot to the reachable voters, each after it has stored this site's chain. */
  CompletableFuture<Map<Integer, Vote>> requestVotes(Ballot ballot, Quorum quorum) {
    Map<Integer, CompletableFuture<Vote>> requests = new LinkedHashMap<>();
    for (int voterId : quorum.voterIds()) {
      ControlChannel channel = readyChannels.get(voterId);
      if (channel != null && canVote(channel)) {
        requests.put(
            voterId,
            recordFailure(
                channel,
                channel
                    .getExchange()
                    .flushRecords()
                    .thenCompose(isStored -> channel.getVotes().requestVote(ballot))));
      }
    }
    return new ReplyCollector<Integer, Vote>(
            eventLoop, votes -> quorum.isReachedBy(votes.keySet()), 0, this::sumProgress)
        .collectReplies(requests);
  }

  void closeSessions() {
    channels.values().forEach(ControlChannel::close);
  }

  private CompletableFuture<Boolean> openSession(Address address) {
    ControlChannel channel = service.openChannel(address, null);
    channels.put(address, channel);
    return recordFailure(
        channel,
        channel
            .getExchange()
            .getCompletion()
            .thenCompose(unused -> service.recordExchange(channel))
            .thenApply(
                unused -> readyChannels.putIfAbsent(channel.getPeer().siteId(), channel) == null));
  }

  private long sumProgress() {
    return channels.values().stream()
        .mapToLong(channel -> channel.getExchange().getProgress())
        .sum();
  }

  private List<Address> selectAddresses(IntPredicate isSelected) {
    return service.getView().getDepots().stream()
        .filter(depot -> isSelected.test(depot.identity().siteId()))
        .flatMap(depot -> Stream.ofNullable(depot.address()))
        .toList();
  }

  private <T> CompletableFuture<T> recordFailure(
      ControlChannel channel, CompletableFuture<T> request) {
    return request.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            failures.put(
                channel.getRemoteAddress(),
                String.valueOf(Futures.unwrapFailure(failure).getMessage()));
          }
        });
  }
}
