package io.syncline.storage.collection;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * The held batches whose clocks are being restored. A batch depends on each held write that hides a
 * collected timestamp of one of its rows, and must not apply before that write does.
 */
final class LateBatches {
  private final Map<Hash, Batch> batches = new LinkedHashMap<>();

  /** Per author of a write, and per dependent batch, the greatest such clock. */
  private final Map<Integer, Map<Hash, Long>> requiredClocks = new HashMap<>();

  void addBatch(Batch batch) {
    batches.put(batch.hash(), batch);
  }

  boolean containsBatch(Batch batch) {
    return containsHash(batch.hash());
  }

  boolean containsHash(Hash hash) {
    return batches.containsKey(hash);
  }

  Collection<Batch> getBatches() {
    return batches.values();
  }

  void addDependency(Batch batch, Timestamp time) {
    requiredClocks
        .computeIfAbsent(time.siteId(), siteId -> new HashMap<>())
        .merge(batch.hash(), time.clock(), Math::max);
  }

  /** Returns, per dependent batch and per author of a write, the greatest clock that it needs. */
  Map<Hash, Map<Integer, Long>> groupClocksByBatch() {
    Map<Hash, Map<Integer, Long>> clocksByHash = new HashMap<>();
    requiredClocks.forEach(
        (siteId, clocks) ->
            clocks.forEach(
                (hash, clock) ->
                    clocksByHash
                        .computeIfAbsent(hash, unused -> new TreeMap<>())
                        .put(siteId, clock)));
    return clocksByHash;
  }

  /** Removes and returns the batches that do not depend, even indirectly, on {@code blocked}. */
  List<Batch> removeIndependentBatches(List<Batch> blocked) {
    Map<Integer, Queue<Map.Entry<Hash, Long>>> dependentsBySiteId = new HashMap<>();
    Set<Hash> blockedHashes = new HashSet<>();
    Deque<Batch> unvisited = new ArrayDeque<>(blocked);
    while (!unvisited.isEmpty()) {
      Batch batch = unvisited.remove();
      blockedHashes.add(batch.hash());
      Queue<Map.Entry<Hash, Long>> dependents =
          dependentsBySiteId.computeIfAbsent(batch.header().siteId(), this::sortDependents);
      while (!dependents.isEmpty()
          && dependents.element().getValue() >= batch.header().minClock()) {
        unvisited.add(Objects.requireNonNull(batches.get(dependents.remove().getKey())));
      }
    }
    List<Batch> independent =
        batches.values().stream().filter(batch -> !blockedHashes.contains(batch.hash())).toList();
    batches.keySet().retainAll(blockedHashes);
    requiredClocks.values().forEach(clocks -> clocks.keySet().retainAll(blockedHashes));
    return independent;
  }

  private Queue<Map.Entry<Hash, Long>> sortDependents(int siteId) {
    Queue<Map.Entry<Hash, Long>> dependents =
        new PriorityQueue<>(Map.Entry.comparingByValue(Comparator.<Long>reverseOrder()));
    dependents.addAll(requiredClocks.getOrDefault(siteId, Map.of()).entrySet());
    return dependents;
  }
}
