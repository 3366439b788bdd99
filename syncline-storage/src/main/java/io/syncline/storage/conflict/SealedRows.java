package io.syncline.storage.conflict;

import io.syncline.core.partition.Partitions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.SealedBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Looks up one table's rows in the site's retained batches, decoding each batch at most once. */
final class SealedRows {
  /** Rows beyond this size are not found. */
  private static final long MAX_HEAP_BYTES = 16 << 20;

  private final Database database;
  private final Table table;
  private final Map<Long, Map<RowKey, List<RowState>>> rowsBySequence = new HashMap<>();
  private long heapBytes;

  SealedRows(Database database, Table table) {
    this.database = database;
    this.table = table;
  }

  /** Returns the changes of {@code key} in the batch that has {@code time}. */
  List<RowState> listChanges(RowKey key, Timestamp time) {
    return listChanges(key, findSequence(key, time, false));
  }

  /**
   * Returns whether a retained batch writes {@code key} at {@code time}, or is too large to tell.
   */
  boolean mayContainWrite(RowKey key, Timestamp time) {
    long sequence = findSequence(key, time, false);
    return listChanges(key, sequence).stream()
            .anyMatch(
                row ->
                    time.equals(row.insertTime())
                        || time.equals(row.deleteTime())
                        || row.cells().stream().anyMatch(cell -> cell.timestamp().equals(time)))
        || (sequence != 0 && heapBytes > MAX_HEAP_BYTES);
  }

  /** Returns whether the batch that has {@code time} is held, as after a restore has copied it. */
  boolean isBatchHeld(RowKey key, Timestamp time) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_sealed JOIN _syncline_held USING (hash) WHERE sequence = ?",
            findSequence(key, time, false))
        != 0;
  }

  private List<RowState> listChanges(RowKey key, long sequence) {
    if (sequence == 0 || (heapBytes > MAX_HEAP_BYTES && !rowsBySequence.containsKey(sequence))) {
      return List.of();
    }
    return rowsBySequence.computeIfAbsent(sequence, this::readRows).getOrDefault(key, List.of());
  }

  /**
   * Also reads the first batch after {@code time}, because a batch's clock range omits folded
   * edits.
   */
  List<RowState> listFoldedChanges(RowKey key, Timestamp time) {
    return listChanges(key, findSequence(key, time, true));
  }

  /** With {@code acceptsNextBatch}, a {@code time} outside all batches gives the next one. */
  private long findSequence(RowKey key, Timestamp time, boolean acceptsNextBatch) {
    int partitionId = Partitions.computeId(table, key);
    return DeliveryTimes.findSequence(
        database,
        time,
        header ->
            header.getPartitionId() == partitionId
                && (acceptsNextBatch || header.minClock() <= time.clock()));
  }

  private Map<RowKey, List<RowState>> readRows(long sequence) {
    Map<RowKey, List<RowState>> rows = new HashMap<>();
    new SealedBatches(database)
        .listBatches(sequence - 1, 1)
        .get(0)
        .forEachRow(
            (rowTableId, row) -> {
              if (rowTableId == table.getId() && heapBytes <= MAX_HEAP_BYTES) {
                heapBytes += row.estimateHeapBytes();
                rows.computeIfAbsent(row.key(), key -> new ArrayList<>(1)).add(row);
              }
            });
    return rows;
  }
}
