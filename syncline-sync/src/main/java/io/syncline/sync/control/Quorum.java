package io.syncline.sync.control;

import io.syncline.sync.security.Role;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which sets of votes decide a chain position.
 *
 * <p>A majority of the depot voters always does. Headquarters' own vote completes a majority only
 * if this very copy proposed the previous entry. One copy at most can claim that, so any two
 * quorums share a depot or that copy, however many times headquarters was restored or cloned.
 *
 * @param voterIds the unrevoked depot voters
 */
record Quorum(List<Integer> voterIds, boolean isOwnVoteCounted) {
  static final int MAX_VOTER_COUNT = 4;
  private static final int MAX_WITNESS_COUNT = 3;

  static Quorum createQuorum(FleetView view, long incarnation) {
    return new Quorum(view.getVoterIds(), view.getChainHead().getIncarnation() == incarnation);
  }

  /**
   * Returns how many depots must have answered before the first voters are appointed. A restored
   * copy cannot know whether it had appointed some, and one depot is no witness: it may be restored
   * too.
   */
  static long countRequiredWitnesses(FleetView view, long incarnation) {
    boolean isRestoredWithoutVoters =
        view.getVoterIds().isEmpty() && view.getChainHead().getIncarnation() != incarnation;
    return isRestoredWithoutVoters
        ? Math.min(
            MAX_WITNESS_COUNT,
            view.getDepots().stream()
                .filter(depot -> depot.identity().role() == Role.DEPOT)
                .count())
        : 0;
  }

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
