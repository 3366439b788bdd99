package io.syncline.sync.depot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GossipRingsTest {
  private static final int RING_COUNT = 3;

  @Test
  void connectsASmallFleetFully() {
    assertThat(GossipRings.listSuccessors(1, List.of(2, 3, 4), RING_COUNT))
        .containsExactly(List.of(2), List.of(3), List.of(4));
  }

  @Test
  void givesShortPathsAndABoundedDegree() {
    Map<Integer, Set<Integer>> links = connectDepots(500, depotId -> true);

    assertThat(links.values()).allMatch(neighbors -> neighbors.size() <= 2 * RING_COUNT);
    assertThat(measureDistances(links, 1).values())
        .hasSize(500)
        .allMatch(distance -> distance <= 6);
  }

  @Test
  void connectsARegionThatIsCutOff() {
    Map<Integer, Set<Integer>> links = connectDepots(500, depotId -> depotId % 50 == 1);

    assertThat(measureDistances(links, 1)).hasSize(10);
  }

  private static Map<Integer, Set<Integer>> connectDepots(
      int depotCount, Predicate<Integer> isReachable) {
    List<Integer> depotIds = IntStream.rangeClosed(1, depotCount).boxed().toList();
    Map<Integer, Set<Integer>> links = new HashMap<>();
    for (int depotId : depotIds.stream().filter(isReachable).toList()) {
      List<Integer> peerIds = depotIds.stream().filter(peerId -> peerId != depotId).toList();
      for (List<Integer> ring : GossipRings.listSuccessors(depotId, peerIds, RING_COUNT)) {
        int successorId = ring.stream().filter(isReachable).findFirst().orElseThrow();
        links.computeIfAbsent(depotId, unused -> new HashSet<>()).add(successorId);
        links.computeIfAbsent(successorId, unused -> new HashSet<>()).add(depotId);
      }
    }
    return links;
  }

  private static Map<Integer, Integer> measureDistances(
      Map<Integer, Set<Integer>> links, int originId) {
    Map<Integer, Integer> distances = new HashMap<>(Map.of(originId, 0));
    Deque<Integer> frontier = new ArrayDeque<>(List.of(originId));
    while (!frontier.isEmpty()) {
      int depotId = frontier.remove();
      for (int neighborId : links.get(depotId)) {
        if (distances.putIfAbsent(neighborId, distances.get(depotId) + 1) == null) {
          frontier.add(neighborId);
        }
      }
    }
    return distances;
  }
}
