package io.syncline.sync.control;

import io.syncline.core.util.Release;
import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.SiteIdentity;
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
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The connections of one operation of headquarters: to every depot, and to its own server if one
 * runs. Each has exchanged records in both directions before it is used.
 */
final class DepotSessions {

  private static final long GRACE_MILLIS = 1500;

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

  /** Returns the depots that answered and can read what this release publishes. */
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

  private static boolean canVote(ControlChannel channel) {
    return !channel.getExchange().getPeerVersion().isOlder();
  }

  boolean hasVoterMajority() {
    List<Integer> voterIds = service.getView().getVoterIds();
    return !voterIds.isEmpty() && new Quorum(voterIds, false).isReachedBy(getReachableDepotIds());
  }

  /** Connects, and again while the records that arrive name further depots. */
  CompletableFuture<Void> connectDepots(BooleanSupplier isSufficient) {
    Map<Address, CompletableFuture<Boolean>> attempts = new LinkedHashMap<>();
    for (Address address : selectAddresses()) {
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
        .thenCompose(replies -> connectDepots(isSufficient));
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

  private List<Address> selectAddresses() {
    return service.getView().getDepots().stream()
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
