package io.syncline.sim.simulation.workload;

import io.syncline.core.partition.Subscription;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The workload of a partitioned fleet. The id of an edit or row, modulo {@link #PARTITION_COUNT},
 * is the index of its partition. Each of {@code item} and {@code marker} has the rows of the
 * regions, and the table with the prefix {@code shared_} the others.
 */
public final class WorkloadPartitions {
  /** The name of each region is its index. */
  public static final List<String> REGIONS = List.of("0", "1", "2");

  static final int PARTITION_COUNT = 4;

  private WorkloadPartitions() {}

  /** Returns whether a site with {@code subscription} holds the edit or row with {@code id}. */
  public static boolean containsId(Subscription subscription, long id) {
    return subscription.isAll()
        || isShared(id)
        || subscription.getNames().contains(REGIONS.get(getIndex(id)));
  }

  public static int getIndex(long id) {
    return (int) (id % PARTITION_COUNT);
  }

  public static boolean isShared(long id) {
    return getIndex(id) == REGIONS.size();
  }

  /** Returns the DDL {@code sql} once for the partitioned tables and once for the shared ones. */
  public static String convertDefinitions(String sql) {
    return sql.replaceAll(
                "id INT NOT NULL PRIMARY KEY([^)]*)",
                "id INT, region INT$1, PRIMARY KEY(id, region)")
            .replace("SELECT id,", "SELECT id, region,")
        + sql.replaceAll("item|marker", "shared_$0");
  }

  /** Returns one or two regions, or seldom all partitions. */
  public static Subscription generateSubscription(RandomGenerator random) {
    return random.nextInt(6) == 0
        ? Subscription.ALL
        : Subscription.of(random.ints(2, 0, REGIONS.size()).mapToObj(REGIONS::get).toList());
  }
}
