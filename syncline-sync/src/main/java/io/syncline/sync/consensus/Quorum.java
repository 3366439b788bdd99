package io.syncline.sync.consensus;

import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.control.FleetView;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which sets of votes decide a chain position.
 *
 * <p>A majority of the depot voters always does. Headquarters' own vote completes a majority only
 * if this very copy proposed the previous entry, which {@link RollbackGuard} knows. One copy at
 * most can claim that, so any two quorums share a depot or that copy, however many times
 * headquarters was restored or cloned.
 *
 * <p>A revoked voter counts as absent until a chain entry has replaced it, because a restored
 * headquarters can lack the revocation. Only if too few voters are unrevoked do all of those
 * suffice: that is how an operator recovers from the loss of a majority.
 *
 * @param voterIds the unrevoked depot voters
 * @param appointedCount the number of voters in the chain entry, revoked ones included
 */
public record Quorum(List<Integer> voterIds, int appointedCount, boolean isOwnVoteCounted) {
  /** A publication survives the simultaneous loss of three of them. */
  public static final int MAX_VOTER_COUNT = 7;

  /** Returns the quorum for the position after {@code entry}. */
  public static Quorum fromEntry(ChainEntry entry, FleetView view, boolean isOwnVoteCounted) {
    return new Quorum(
        entry.getVoterIdsList().stream().filter(siteId -> !view.isRevoked(siteId)).toList(),
        entry.getVoterIdsCount(),
        isOwnVoteCounted);
  }

  public static Quorum fromChainHead(FleetView view, boolean isOwnVoteCounted) {
    return fromEntry(view.getChainHead(), view, isOwnVoteCounted);
  }

  int getRequiredDepotCount() {
    return Math.min(
        voterIds.size(), isOwnVoteCounted ? (appointedCount + 1) / 2 : appointedCount / 2 + 1);
  }

  public boolean isReachedBy(Collection<Integer> siteIds) {
    return voterIds.stream().filter(siteIds::contains).count() >= getRequiredDepotCount();
  }

  /**
   * Keeps the reachable voters, and adds reachable depots. An unreachable voter stays only while no
   * depot can replace it.
   */
  public List<Integer> selectNextVoters(Collection<Integer> reachableDepotIds) {
    return Stream.of(
            voterIds.stream().filter(reachableDepotIds::contains),
            reachableDepotIds.stream(),
            voterIds.stream())
        .flatMap(siteIds -> siteIds)
        .distinct()
        .limit(MAX_VOTER_COUNT)
        .sorted()
        .toList();
  }
}
