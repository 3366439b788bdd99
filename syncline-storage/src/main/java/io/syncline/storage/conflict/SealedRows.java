package io.syncline.storage.conflict;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks up one table's rows in the site's retained batches, decoding each batch at most once. */
final class SealedRows {
  /** Rows beyond this size are not found. */
  private static final long MAX_HEAP_BYTES = 16 << 20;

  private final Database database;
  private final int tableId;
  private final Map<Long, Map<RowKey, List<RowState>>> rowsBySequence = new HashMap<>();
  private long heapBytes;
  private @Nullable Set<Hash> sealedHashes;

  SealedRows(Database database, int tableId) {
    this.database = database;
    this.tableId = tableId;
  }

  /** Returns the changes of {@code key} in the batch that has {@code time}. */
  List<RowState> listChanges(RowKey key, Timestamp time) {
    return listChanges(key, DeliveryTimes.findSequence(database, time));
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
    return listChanges(key, DeliveryTimes.findSequence(database, time, true));
  }

  /** Returns whether an applied batch of any copy of this site can have a write at {@code time}. */
  boolean mayBeApplied(Timestamp time) {
    if (DeliveryTimes.findSequence(database, time) != 0) {
      return true;
    } else if (sealedHashes == null) {
      sealedHashes =
          new SealedBatches(database)
              .listBatches(0, Integer.MAX_VALUE).stream()
                  .map(Batch::hash)
                  .collect(Collectors.toSet());
    }
    return new AppliedBatches(database).mayContainWrite(time, sealedHashes);
  }

  private Map<RowKey, List<RowState>> readRows(long sequence) {
    Map<RowKey, List<RowState>> rows = new HashMap<>();
    new SealedBatches(database)
        .listBatches(sequence - 1, 1)
        .get(0)
        .forEachRow(
            (rowTableId, row) -> {
              if (rowTableId == tableId && heapBytes <= MAX_HEAP_BYTES) {
                heapBytes += row.estimateHeapBytes();
                rows.computeIfAbsent(row.key(), key -> new ArrayList<>(1)).add(row);
              }
            });
    return rows;
  }
}
