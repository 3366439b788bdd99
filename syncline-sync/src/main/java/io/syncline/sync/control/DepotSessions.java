package io.syncline.sync.control;

import io.syncline.sync.control.ControlProto.Vote;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.security.SiteIdentity;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The connections of one operation of headquarters: to the voters, a few other depots, and its own
 * server if one runs. Each has exchanged records in both directions before it is used.
 */
final class DepotSessions {
  private static final int MAX_OTHER_DEPOT_COUNT = 6;
  private static final long GRACE_MILLIS = 1500;

  private final ControlService service;
  private final EventLoop eventLoop;
  private final Set<Integer> requiredDepotIds;
  private final Map<Address, ControlChannel> channels = new LinkedHashMap<>();
  private final SortedMap<Integer, ControlChannel> readyChannels = new TreeMap<>();

  DepotSessions(ControlService service) {
    this(service, Set.of());
  }

  /** Also connects to {@code requiredDepotIds}. */
  DepotSessions(ControlService service, Set<Integer> requiredDepotIds) {
    this.requiredDepotIds = requiredDepotIds;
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
            eventLoop, replies -> isSufficient.getAsBoolean(), GRACE_MILLIS)
        .collectReplies(attempts)
        .thenCompose(replies -> connectDepots(isSufficient));
  }

  /** Completes with the depots that have stored everything that this site has. */
  CompletableFuture<Set<Integer>> flushRecords(Predicate<Set<Integer>> isSufficient) {
    Map<Integer, CompletableFuture<Boolean>> requests = new LinkedHashMap<>();
    readyChannels.forEach(
        (siteId, channel) -> requests.put(siteId, channel.getExchange().flushRecords()));
    return new ReplyCollector<Integer, Boolean>(
            eventLoop, replies -> isSufficient.test(replies.keySet()), GRACE_MILLIS)
        .collectReplies(requests)
        .thenApply(Map::keySet);
  }

  /** Sends a ballot to the reachable voters, each after it has stored this site's chain. */
  CompletableFuture<Map<Integer, Vote>> requestVotes(Ballot ballot, Quorum quorum) {
    Map<Integer, CompletableFuture<Vote>> requests = new LinkedHashMap<>();
    for (int voterId : quorum.voterIds()) {
      ControlChannel channel = readyChannels.get(voterId);
      if (channel != null) {
        requests.put(
            voterId,
            channel
                .getExchange()
                .flushRecords()
                .thenCompose(isStored -> channel.getVotes().requestVote(ballot)));
      }
    }
    return new ReplyCollector<Integer, Vote>(
            eventLoop, votes -> quorum.isReachedBy(votes.keySet()), 0)
        .collectReplies(requests);
  }

  void closeSessions() {
    channels.values().forEach(ControlChannel::close);
  }

  private CompletableFuture<Boolean> openSession(Address address) {
    ControlChannel channel = service.openChannel(address, null);
    channels.put(address, channel);
    return channel
        .getExchange()
        .getCompletion()
        .thenCompose(unused -> service.recordExchange(channel))
        .thenApply(
            unused -> readyChannels.putIfAbsent(channel.getPeer().siteId(), channel) == null);
  }

  private Set<Address> selectAddresses() {
    FleetView view = service.getView();
    List<Integer> voterIds = view.getVoterIds();
    Set<Address> addresses = new LinkedHashSet<>();
    int otherCount = 0;
    for (DepotInfo depot : view.getDepots()) {
      if (depot.address() != null
          && (voterIds.contains(depot.identity().siteId())
              || requiredDepotIds.contains(depot.identity().siteId())
              || otherCount++ < MAX_OTHER_DEPOT_COUNT)) {
        addresses.add(depot.address());
      }
    }
    return addresses;
  }
}
