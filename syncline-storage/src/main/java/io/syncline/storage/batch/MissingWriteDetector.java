package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that a file has not merged, according to its row clocks. The records of applied
 * batches cannot tell, because they also cover the lost branch of a restored site. Use an instance
 * only while the row clocks do not change.
 */
public final class MissingWriteDetector {
  private static final int MAX_BUFFERED_ROW_COUNT = 100_000;

  private final RowClocks clocks;
  private final GarbageCollectionHorizon horizon;
  private final Map<Integer, Table> tablesById = new HashMap<>();
  private final Map<Integer, RowClocks.Cursor> cursorsByTableId = new HashMap<>();

  /** {@code catalog} is that of the applied schema version of {@code database}. */
  public MissingWriteDetector(Database database, Catalog catalog) {
    clocks = new RowClocks(database);
    horizon = GarbageCollectionHorizon.readHorizon(database);
    catalog.getLiveTables().forEach(table -> tablesById.put(table.getId(), table));
  }

  /** Returns the writes of {@code edit} that follow the horizon and would change the row clock. */
  public RowState selectMissingWrites(int tableId, RowState edit) {
    RowState emptyRow = RowState.ofUpdate(edit.key(), List.of());
    Table table = tablesById.get(tableId);
    if (table == null) {
      return emptyRow;
    }
    RowClocks.Cursor cursor = cursorsByTableId.get(tableId);
    if (cursor == null || !cursor.isBefore(edit.key())) {
      cursor = clocks.openCursor(table);
      cursorsByTableId.put(tableId, cursor);
    }
    RowState clock = cursor.findClock(edit.key());
    List<Cell> cells =
        edit.cells().stream()
            .filter(cell -> isClockRetained(table, cell.columnId()))
            .map(cell -> cell.withValue(null))
            .toList();
    return subtractWrites(
        horizon.selectRecentWrites(edit.withCells(cells)), clock == null ? emptyRow : clock);
  }

  /**
   * Returns whether {@code batch} has a write that neither the file nor {@code mergingBatches} has.
   * Also returns true if the file lacks writes of {@link #MAX_BUFFERED_ROW_COUNT} rows.
   */
  boolean hasMissingWrite(Batch batch, List<Batch> mergingBatches) {
    Map<Map.Entry<Integer, RowKey>, RowState> missingRows = new HashMap<>();
    batch.forEachRow(
        (tableId, row) -> {
          RowState missing = selectMissingWrites(tableId, row);
          if (missing.getMaxClock() != 0 && missingRows.size() < MAX_BUFFERED_ROW_COUNT) {
            RowKey hashedKey = hashKey(row.key());
            missingRows.merge(
                Map.entry(tableId, hashedKey),
                new RowState(
                    hashedKey, missing.insertTime(), missing.deleteTime(), missing.cells()),
                (left, right) -> left.join(subtractWrites(right, left)));
          }
        });
    if (!missingRows.isEmpty() && missingRows.size() < MAX_BUFFERED_ROW_COUNT) {
      for (Batch merging : mergingBatches) {
        if (merging.header().siteId() == batch.header().siteId()) {
          merging.forEachRow(
              (tableId, row) ->
                  missingRows.computeIfPresent(
                      Map.entry(tableId, hashKey(row.key())),
                      (key, missing) -> subtractWrites(missing, row)));
        }
      }
    }
    return missingRows.values().stream().anyMatch(row -> row.getMaxClock() != 0);
  }

  /** Returns a substitute of fixed size for {@code key}, whose values cannot be decoded. */
  private static RowKey hashKey(RowKey key) {
    return RowKey.fromBytes(Hash.compute(key.getBytes()).toBytes());
  }

  private boolean isClockRetained(Table table, int columnId) {
    Column column = table.findColumn(columnId);
    return column != null
        && (!column.isDropped()
            || (table.getLineage().isSource(columnId)
                && column.droppedVersion() > horizon.schemaVersion()));
  }

  /** Returns the writes of {@code edit} that {@code merged} neither has nor supersedes. */
  private static RowState subtractWrites(RowState edit, RowState merged) {
    Timestamp insertTime = selectIfLater(edit.insertTime(), merged.insertTime());
    return new RowState(
        edit.key(),
        selectIfLater(insertTime, merged.deleteTime()),
        selectIfLater(edit.deleteTime(), merged.deleteTime()),
        edit.cells().stream().filter(cell -> isLaterWrite(cell, merged)).toList());
  }

  private static boolean isLaterWrite(Cell cell, RowState merged) {
    Cell mergedCell = merged.findCell(cell.columnId());
    return cell.timestamp().isAfter(merged.deleteTime())
        && cell.timestamp()
            .isAfter(mergedCell == null ? merged.insertTime() : mergedCell.timestamp());
  }

  private static @Nullable Timestamp selectIfLater(
      @Nullable Timestamp time, @Nullable Timestamp mergedTime) {
    return time != null && time.isAfter(mergedTime) ? time : null;
  }
}
