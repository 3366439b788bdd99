package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The clock ranges of some batches. Those of one author overlap across partitions, but not within
 * one.
 */
public final class BatchClockRanges {
  private final Map<Source, NavigableMap<Long, Long>> minClocksByMaxClock = new HashMap<>();

  private record Source(int siteId, int partitionId) {}

  /** Ignores an envelope. */
  public void addBatch(Batch batch) {
    BatchHeader header = batch.header();
    if (!batch.isEnvelope()) {
      minClocksByMaxClock
          .computeIfAbsent(
              new Source(header.siteId(), header.getPartitionId()), unused -> new TreeMap<>())
          .merge(header.maxClock(), header.minClock(), Math::min);
    }
  }

  /** Returns whether a batch of the partition of {@code key} spans {@code time}. */
  public boolean containsWrite(Table table, RowKey key, Timestamp time) {
    NavigableMap<Long, Long> clocks =
        minClocksByMaxClock.get(new Source(time.siteId(), Partitions.computeId(table, key)));
    Map.Entry<Long, Long> range = clocks == null ? null : clocks.ceilingEntry(time.clock());
    return range != null && range.getValue() <= time.clock();
  }
}
