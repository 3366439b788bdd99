package io.syncline.sync.control;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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
  static final int MAX_VOTER_COUNT = 4;

  int getRequiredDepotCount() {
    if (voterIds.isEmpty()) {
      return 0;
    }
    return isOwnVoteCounted ? (voterIds.size() + 1) / 2 : voterIds.size() / 2 + 1;
  }

  boolean isReachedBy(Collection<Integer> siteIds) {
    return voterIds.stream().filter(siteIds::contains).count() >= getRequiredDepotCount();
  }

  /**
   * Chooses the next voters: those that are reachable, then other reachable depots, then the rest
   * of the current ones. A depot that never answered is therefore never a voter.
   */
  List<Integer> selectNextVoters(Collection<Integer> reachableDepotIds) {
    Set<Integer> candidates = new LinkedHashSet<>(voterIds);
    candidates.retainAll(reachableDepotIds);
    candidates.addAll(new TreeSet<>(reachableDepotIds));
    candidates.addAll(voterIds);
    return candidates.stream().limit(MAX_VOTER_COUNT).sorted().toList();
  }
}
