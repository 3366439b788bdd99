package io.syncline.sync.control;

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
 * @param voterIds the unrevoked depot voters
 */
record Quorum(List<Integer> voterIds, boolean isOwnVoteCounted) {

  int getRequiredDepotCount() {
    if (voterIds.isEmpty()) {
      return 0;
    }
    return isOwnVoteCounted ? (voterIds.size() + 1) / 2 : voterIds.size() / 2 + 1;
  }

  boolean isReachedBy(Collection<Integer> siteIds) {
    return voterIds.stream().filter(siteIds::contains).count() >= getRequiredDepotCount();
  }

  /** Adds the reachable depots to the voters. A depot that never answered is never a voter. */
  List<Integer> selectNextVoters(Collection<Integer> reachableDepotIds) {
    return Stream.concat(voterIds.stream(), reachableDepotIds.stream())
        .distinct()
        .sorted()
        .toList();
  }
}
