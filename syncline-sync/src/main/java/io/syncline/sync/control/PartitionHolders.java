package io.syncline.sync.control;

import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Which unrevoked depots hold each partition. A regional depot holds those of its enrollment. Every
 * other depot, and headquarters, is a full copy. Immutable.
 */
public final class PartitionHolders {
  /** The number of holders with which a partition survives the loss of two disks. */
  public static final int REPLICATION_FACTOR = 3;

  private final List<DepotInfo> depots;
  private final List<DepotInfo> fullCopies = new ArrayList<>();
  private final Map<Integer, List<DepotInfo>> regionalDepotsByPartitionId = new TreeMap<>();

  PartitionHolders(List<DepotInfo> depots) {
    this.depots = List.copyOf(depots);
    for (DepotInfo depot : depots) {
      if (depot.partitions().isAll()) {
        fullCopies.add(depot);
      }
      for (int partitionId : depot.partitions().ids()) {
        regionalDepotsByPartitionId
            .computeIfAbsent(partitionId, id -> new ArrayList<>())
            .add(depot);
      }
    }
  }

  public boolean hasRegionalDepot() {
    return !regionalDepotsByPartitionId.isEmpty();
  }

  public List<DepotInfo> listHolders(int partitionId) {
    return partitionId == Partitions.SHARED_ID
        ? depots
        : Stream.concat(
                fullCopies.stream(),
                regionalDepotsByPartitionId.getOrDefault(partitionId, List.of()).stream())
            .toList();
  }

  /** Returns the ids of the holders that have announced an address. */
  public List<Integer> listServedHolderIds(int partitionId) {
    return listHolders(partitionId).stream()
        .filter(depot -> depot.address() != null)
        .map(depot -> depot.identity().siteId())
        .toList();
  }

  /** Returns, by site id, the depots that answer a site with {@code subscription}. */
  public List<DepotInfo> listCoveringDepots(Subscription subscription) {
    return depots.stream().filter(depot -> depot.partitions().covers(subscription)).toList();
  }

  /**
   * Returns a finite set of ids that has every distinct set of holders of {@code partitions}.
   * {@link PartitionRecords#FULL_COPY_ID} stands for the partitions of no regional depot.
   */
  public Set<Integer> selectRepresentativeIds(PartitionIdSet partitions) {
    if (!hasRegionalDepot()) {
      return Set.of(Partitions.SHARED_ID);
    } else if (!partitions.isAll()) {
      return partitions.ids();
    }
    Set<Integer> partitionIds = new TreeSet<>(regionalDepotsByPartitionId.keySet());
    partitionIds.add(PartitionRecords.FULL_COPY_ID);
    return partitionIds;
  }
}
