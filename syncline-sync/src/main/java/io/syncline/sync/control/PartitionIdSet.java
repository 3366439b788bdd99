package io.syncline.sync.control;

import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.storage.log.VersionVector;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The partitions that a depot holds, by id, so that a device can choose a depot without learning
 * the name of another partition. Immutable.
 *
 * @param ids includes the shared partition; empty for every present and future partition
 */
public record PartitionIdSet(Set<Integer> ids) {
  public static final PartitionIdSet ALL = new PartitionIdSet(Set.of());
  public static final PartitionIdSet SHARED = new PartitionIdSet(Set.of(Partitions.SHARED_ID));

  public PartitionIdSet {
    ids = Collections.unmodifiableSet(new TreeSet<>(ids));
  }

  public static PartitionIdSet of(Subscription subscription) {
    return subscription.isAll() ? ALL : new PartitionIdSet(subscription.getPartitionIds());
  }

  public boolean isAll() {
    return ids.isEmpty();
  }

  public boolean contains(int partitionId) {
    return isAll() || ids.contains(partitionId);
  }

  public boolean containsAll(Collection<Integer> partitionIds) {
    return isAll() || ids.containsAll(partitionIds);
  }

  public boolean covers(Subscription subscription) {
    return isAll() || (!subscription.isAll() && ids.containsAll(subscription.getPartitionIds()));
  }

  public PartitionIdSet intersectWith(PartitionIdSet other) {
    return isAll()
        ? other
        : new PartitionIdSet(ids.stream().filter(other::contains).collect(Collectors.toSet()));
  }

  /** Returns the streams of these partitions. For {@link #ALL} that is {@code vector} itself. */
  public VersionVector restrictVector(VersionVector vector) {
    return isAll() ? vector : vector.restrictTo(ids);
  }
}
