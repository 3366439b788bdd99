package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.row.RowClocks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that batches need because they update a row which the table lacks. Without them
 * only a part of a transaction would show. Use an instance once, on a read snapshot.
 */
final class RowDependencies {
  /** From this size on, indexing the inserts costs less than looking up every updated row. */
  private static final long MIN_INDEXED_EDIT_COUNT = 4_000;

  private final MergeStores stores;
  private final List<Batch> batches;
  private final Catalog catalog;
  private final Map<Integer, Long> appliedClocks = new HashMap<>();
  private final RowClocks clocks;
  private @Nullable PendingInserts pendingInserts;

  RowDependencies(MergeStores stores, List<Batch> batches) {
    this.stores = stores;
    // Site id 0 carries changed rows, which are complete states.
    this.batches =
        stores.applied.selectUnapplied(batches).stream()
            .filter(batch -> batch.header().siteId() != 0)
            .toList();
    catalog = stores.schema.getCatalog();
    clocks = new RowClocks(stores.database);
  }

  /**
   * Returns, per batch hash and per other site id, the clock up to which that site's batches must
   * apply first.
   */
  Map<Hash, Map<Integer, Long>> findRequiredClocks() {
    Map<Hash, Map<Integer, Long>> requiredClocks = new HashMap<>();
    if (Merger.countEdits(batches)
        >= Math.max(MIN_INDEXED_EDIT_COUNT, stores.metadata.getLong("held_edit_count") / 10)) {
      getPendingInserts();
    }
    try (RowStateReader rows = new RowStateReader(stores.database)) {
      for (Batch batch : batches) {
        if (batch.header().requiredVersion() <= catalog.getVersion()) {
          PendingInserts.forEachReadableRow(
              batch,
              (tableId, row) -> {
                Timestamp time = findRequiredWrite(batch, tableId, row, rows);
                if (time != null) {
                  requiredClocks
                      .computeIfAbsent(batch.hash(), hash -> new TreeMap<>())
                      .merge(time.siteId(), time.clock(), Math::max);
                }
              });
        }
      }
    }
    return requiredClocks;
  }

  private @Nullable Timestamp findRequiredWrite(
      Batch batch, int tableId, RowState row, RowStateReader rows) {
    Table table = catalog.findTable(tableId);
    if (row.insertTime() != null
        || row.deleteTime() != null
        || table == null
        || table.isDropped()) {
      return null;
    }
    int authorId = batch.header().siteId();
    Timestamp replacedTime = findUnappliedReplacedTime(authorId, row);
    if ((replacedTime == null
            && pendingInserts != null
            && pendingInserts.findInsert(tableId, row, authorId) == null)
        || rows.containsRow(table, row.key())) {
      return null;
    }
    RowState clock = clocks.findClock(table, row.key());
    Timestamp deleteTime = clock == null ? null : clock.deleteTime();
    if (replacedTime != null && replacedTime.isAfter(deleteTime)) {
      return replacedTime;
    }
    // A default, and a value whose clock the author has collected, do not identify their INSERT.
    Timestamp insertTime =
        row.cells().stream().anyMatch(cell -> cell.replacedTime().clock() != 0)
            ? null
            : getPendingInserts().findInsert(tableId, row, authorId);
    return insertTime != null && insertTime.isAfter(deleteTime) ? insertTime : null;
  }

  private @Nullable Timestamp findUnappliedReplacedTime(int authorId, RowState row) {
    Timestamp latestTime = null;
    for (Cell cell : row.cells()) {
      Timestamp time = cell.replacedTime();
      if (time.clock() != 0
          && time.siteId() != 0
          && time.siteId() != authorId
          && time.isAfter(latestTime)
          && time.clock()
              > appliedClocks.computeIfAbsent(time.siteId(), stores.applied::getMaxClock)) {
        latestTime = time;
      }
    }
    return latestTime;
  }

  private PendingInserts getPendingInserts() {
    if (pendingInserts == null) {
      pendingInserts =
          new PendingInserts(
              Stream.concat(
                      batches.stream().filter(batch -> !stores.held.contains(batch.hash())),
                      stores.held.listBatches().stream())
                  .toList());
    }
    return pendingInserts;
  }
}
