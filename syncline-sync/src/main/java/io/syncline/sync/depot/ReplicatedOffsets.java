package io.syncline.sync.depot;

import static io.syncline.sync.control.PartitionHolders.REPLICATION_FACTOR;

import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionHolders;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Decides which entries of a depot's log have enough copies. Only a partition's holders count. */
final class ReplicatedOffsets {
  private ReplicatedOffsets() {}

  /** A rule for a fleet in which every depot holds all streams of {@code heads}. */
  interface CopyRule {
    /** {@code offsetsByPeer} has some or all of the {@code peerCount} other depots. */
    VersionVector selectEntries(
        VersionVector heads, Map<Integer, VersionVector> offsetsByPeer, int peerCount);
  }

  /**
   * Applies {@code rule} to each partition of {@code heads}, with its holders among {@code
   * peerIds}.
   */
  static VersionVector applyPerPartition(
      PartitionHolders holders,
      VersionVector heads,
      Set<Integer> peerIds,
      Map<Integer, VersionVector> offsetsByPeer,
      CopyRule rule) {
    if (!holders.hasRegionalDepot()) {
      return rule.selectEntries(heads, offsetsByPeer, peerIds.size());
    }
    VersionVector selected = new VersionVector();
    for (int partitionId : heads.getPartitionIds()) {
      Set<Integer> partition = Set.of(partitionId);
      List<Integer> holderIds =
          holders.listServedHolderIds(partitionId).stream().filter(peerIds::contains).toList();
      Map<Integer, VersionVector> offsetsByHolder = new TreeMap<>();
      for (int holderId : holderIds) {
        VersionVector offsets = offsetsByPeer.get(holderId);
        if (offsets != null) {
          offsetsByHolder.put(holderId, offsets.restrictTo(partition));
        }
      }
      selected.replacePartitions(
          rule.selectEntries(heads.restrictTo(partition), offsetsByHolder, holderIds.size()));
    }
    return selected;
  }

  /**
   * Returns the part of {@code heads} that three depots hold, or all {@code depotCount} if those
   * are fewer.
   */
  static VersionVector computeReplicatedVector(
      VersionVector heads, Collection<VersionVector> peerOffsets, int depotCount) {
    List<VersionVector> storedOffsets = new ArrayList<>(List.of(heads));
    storedOffsets.addAll(peerOffsets);
    int copyCount = Math.min(REPLICATION_FACTOR, depotCount);
    if (storedOffsets.size() < copyCount) {
      return new VersionVector();
    }
    VersionVector replicated = heads.createCopy();
    storedOffsets.stream()
        .flatMap(vector -> heads.listChanges(vector).stream())
        .map(StreamHead::streamId)
        .distinct()
        .filter(heads::containsKey)
        .forEach(
            streamId -> {
              long[] offsets =
                  storedOffsets.stream()
                      .mapToLong(vector -> vector.getOffset(streamId))
                      .sorted()
                      .toArray();
              replicated.setOffset(streamId, offsets[offsets.length - copyCount]);
            });
    return replicated;
  }

  /**
   * Returns the part of {@code heads} that three depots hold, or all but one in a smaller fleet.
   * Headquarters must be among them, because it finds the late edits of migrations only in batches.
   *
   * @param offsetsByPeer what each other depot holds, by site id
   */
  static VersionVector computeTruncationLimit(
      VersionVector heads, Map<Integer, VersionVector> offsetsByPeer) {
    // The vector at index i has the entries that this depot and at least i peers hold.
    List<VersionVector> held = new ArrayList<>(List.of(heads));
    while (held.size() < Math.min(REPLICATION_FACTOR, offsetsByPeer.size())) {
      held.add(new VersionVector());
    }
    for (VersionVector offsets : offsetsByPeer.values()) {
      for (int index = held.size() - 1; index > 0; index--) {
        held.get(index).advanceTo(held.get(index - 1).intersectWith(offsets));
      }
    }
    return held.get(held.size() - 1)
        .intersectWith(offsetsByPeer.getOrDefault(SiteIdentity.HEADQUARTERS_SITE_ID, heads));
  }
}
