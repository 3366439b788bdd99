package io.syncline.sync.depot;

import io.syncline.core.partition.Partitions;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.PartitionHolders;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses a depot's neighbors. Each ring orders all depots by a different hash, and a depot
 * connects to its first reachable successor on each. One ring keeps any set of depots that can
 * reach each other connected; several give paths of logarithmic length. A new depot changes one
 * link per ring.
 */
final class GossipRings {
  private GossipRings() {}

  /**
   * Returns lists of peers, in order of preference, from each of which one should be connected. In
   * a small fleet each peer is a list of its own, which gives a full mesh.
   */
  static List<List<Integer>> listSuccessors(int depotId, List<Integer> peerIds, int ringCount) {
    if (peerIds.size() <= 2 * ringCount) {
      return peerIds.stream().map(List::of).toList();
    }
    List<List<Integer>> rings = new ArrayList<>();
    for (int ringIndex = 0; ringIndex < ringCount; ringIndex++) {
      rings.add(sortByDistance(depotId, peerIds, ringIndex));
    }
    return rings;
  }

  /**
   * Returns the further lists by which the holders of each partition of {@code depotId} stay
   * connected among themselves, and a regional depot with headquarters. The other depots do not
   * relay that partition.
   */
  static Set<List<Integer>> listHolderSuccessors(int depotId, FleetView view, int ringCount) {
    PartitionHolders holders = view.getHolders();
    PartitionIdSet partitions = view.getDepotPartitions(depotId);
    Set<List<Integer>> rings = new LinkedHashSet<>();
    for (int partitionId : holders.selectRepresentativeIds(partitions)) {
      if (partitionId != Partitions.SHARED_ID) {
        List<Integer> peerIds =
            holders.listServedHolderIds(partitionId).stream().filter(id -> id != depotId).toList();
        rings.addAll(listSuccessors(depotId, peerIds, ringCount));
      }
    }
    if (!partitions.isAll() && view.findAddress(SiteIdentity.HEADQUARTERS_SITE_ID) != null) {
      rings.add(List.of(SiteIdentity.HEADQUARTERS_SITE_ID));
    }
    return rings;
  }

  private static List<Integer> sortByDistance(int depotId, List<Integer> peerIds, int ringIndex) {
    long origin = computePosition(depotId, ringIndex);
    Map<Long, Integer> peersByDistance = new TreeMap<>(Long::compareUnsigned);
    peerIds.forEach(id -> peersByDistance.put(computePosition(id, ringIndex) - origin, id));
    return List.copyOf(peersByDistance.values());
  }

  /** The SplitMix64 finalizer, a bijection, so no two depots share a position. */
  private static long computePosition(int depotId, int ringIndex) {
    long bits = (long) ringIndex << Integer.SIZE | depotId;
    bits = (bits ^ bits >>> 30) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ bits >>> 27) * 0x94D049BB133111EBL;
    return bits ^ bits >>> 31;
  }
}
