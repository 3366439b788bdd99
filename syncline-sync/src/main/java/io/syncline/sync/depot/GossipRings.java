package io.syncline.sync.depot;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
