package io.syncline.sync.integrity;

import io.syncline.core.partition.Partitions;
import io.syncline.core.schema.Catalog;
import io.syncline.storage.integrity.RowReference;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.protocol.wire.ComparedRows;
import io.syncline.sync.runtime.Address;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows that headquarters has repaired, and the depots with which it has yet to compare them. A
 * depot that agreed with headquarters before the repair has the damage. A regional depot does not
 * answer headquarters, so it receives its part of the rows and compares them itself. Confined to
 * the event loop.
 */
public final class RepairedRows {
  static final int MAX_ROW_COUNT = 5_000;
  private static final int MAX_DEPOTS_PER_RUN = 16;

  private final Set<Address> pendingDepots = new LinkedHashSet<>();
  private Map<RowReference, Long> repairTimes = Map.of();
  private Map<RowReference, Integer> partitionIds = Map.of();
  private long changeCount;

  /** Makes all of {@code depots} pending if {@code latestTimes} has a new repair. */
  void updateRows(Map<RowReference, Long> latestTimes, Catalog catalog, List<Address> depots) {
    if (!repairTimes.entrySet().containsAll(latestTimes.entrySet())) {
      pendingDepots.addAll(depots);
      changeCount++;
    }
    pendingDepots.retainAll(latestTimes.isEmpty() ? Set.of() : Set.copyOf(depots));
    repairTimes = latestTimes;
    partitionIds = new LinkedHashMap<>();
    latestTimes
        .keySet()
        .forEach(
            row ->
                partitionIds.put(
                    row, Partitions.computeId(catalog.getTable(row.tableId()), row.key())));
  }

  /** Returns a number that grows with each new repair. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Encodes the rows in {@code partitions} that fit one frame. */
  public ComparedRows encodeRows(PartitionIdSet partitions) {
    ComparedRows.Builder rows = ComparedRows.newBuilder();
    long byteCount = 0;
    for (Map.Entry<RowReference, Integer> entry : partitionIds.entrySet()) {
      int rowByteCount = entry.getKey().key().getBytes().length;
      if (partitions.contains(entry.getValue())
          && byteCount + rowByteCount <= ComparisonMessages.TARGET_LIST_BYTES) {
        byteCount += rowByteCount;
        rows.addRows(ComparisonMessages.encodeReference(entry.getKey()));
      }
    }
    return rows.build();
  }

  /** At a regional depot: takes the result of {@link #encodeRows} at {@code headquarters}. */
  public void receiveRows(ComparedRows rows, Address headquarters) {
    repairTimes = new LinkedHashMap<>();
    rows.getRowsList().forEach(row -> repairTimes.put(ComparisonMessages.decodeReference(row), 0L));
    pendingDepots.clear();
    pendingDepots.add(headquarters);
  }

  Set<RowReference> getRows() {
    return repairTimes.keySet();
  }

  /** Returns the depots for one run, and moves them to the end of the queue. */
  List<Address> selectNextDepots() {
    List<Address> depots = pendingDepots.stream().limit(MAX_DEPOTS_PER_RUN).toList();
    depots.forEach(pendingDepots::remove);
    pendingDepots.addAll(depots);
    return depots;
  }

  void recordComparison(Address depot) {
    pendingDepots.remove(depot);
  }
}
