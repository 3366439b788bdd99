package io.syncline.core.partition;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The partitions that a site holds. It always includes the shared one. Immutable. */
public final class Subscription {
  /** Every present and future partition. */
  public static final Subscription ALL = new Subscription(true, List.of());

  private final boolean isAll;
  private final List<String> names;
  private final Set<Integer> partitionIds = new TreeSet<>(Set.of(Partitions.SHARED_ID));

  private Subscription(boolean isAll, Collection<String> names) {
    this.isAll = isAll;
    this.names = List.copyOf(new TreeSet<>(names));
    names.forEach(name -> partitionIds.add(Partitions.computeId(name)));
  }

  public static Subscription of(Collection<String> names) {
    return new Subscription(false, names);
  }

  public boolean isAll() {
    return isAll;
  }

  /** Returns the sorted names, of which {@link #ALL} has none. */
  public List<String> getNames() {
    return names;
  }

  /** Returns {@link Partitions#SHARED_ID} and the ids of {@link #getNames}, in ascending order. */
  public Set<Integer> getPartitionIds() {
    return Collections.unmodifiableSet(partitionIds);
  }

  public boolean contains(int partitionId) {
    return isAll || partitionIds.contains(partitionId);
  }

  public boolean containsRow(Table table, RowKey key) {
    return isAll || partitionIds.contains(Partitions.computeId(table, key));
  }

  public Subscription intersectWith(Subscription other) {
    return isAll
        ? other
        : of(names.stream().filter(name -> other.contains(Partitions.computeId(name))).toList());
  }

  public Subscription unionWith(Subscription other) {
    return isAll || other.isAll
        ? ALL
        : of(Stream.concat(names.stream(), other.names.stream()).toList());
  }

  public boolean covers(Subscription other) {
    return isAll || (!other.isAll && partitionIds.containsAll(other.partitionIds));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Subscription subscription
        && isAll == subscription.isAll
        && names.equals(subscription.names);
  }

  @Override
  public int hashCode() {
    return isAll ? 0 : names.hashCode();
  }

  @Override
  public String toString() {
    return isAll ? "all partitions" : names.toString();
  }
}
