package io.syncline.storage;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.row.RowValues;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the export of a batch that can have been delivered from reverting other sites' edits. */
final class SupersededWriteFilter {
  private SupersededWriteFilter() {}

  /**
   * Removes from {@code changes} the writes that another site has superseded in {@code replica}.
   *
   * @param uniqueColumnIds the columns in which an INSERT keeps its original value, because another
   *     row can have the winner's value at that time
   * @return the winners of those columns, by row
   */
  static Map<RowKey, List<Cell>> removeWrites(
      Replica replica, Table table, List<RowState> changes, Set<Integer> uniqueColumnIds) {
    Map<RowKey, List<Cell>> winnersByKey = new LinkedHashMap<>();
    if (!table.isDropped()) {
      changes.replaceAll(
          change ->
              selectCurrentWrites(
                  change,
                  RowVersion.readVersion(replica.getDatabase(), table, change.key()),
                  replica.getSiteId(),
                  uniqueColumnIds,
                  winnersByKey));
      changes.removeIf(change -> change.getMaxClock() == 0);
    }
    return winnersByKey;
  }

  /** An INSERT needs every column, so it takes the stored value instead of a superseded one. */
  private static RowState selectCurrentWrites(
      RowState change,
      RowVersion stored,
      int siteId,
      Set<Integer> uniqueColumnIds,
      Map<RowKey, List<Cell>> winnersByKey) {
    RowState current =
        RowValues.completeClock(stored.table(), change.key(), stored.clock(), stored.values());
    boolean isDelete = change.deleteTime() != null && !change.isVisible();
    if (isLaterRemoteWrite(current.deleteTime(), change.getMaxClock(), siteId)
        || (isDelete && isLaterRemoteWrite(current.insertTime(), change.getMaxClock(), siteId))) {
      return RowState.ofUpdate(change.key(), List.of());
    }

    List<Cell> cells = new ArrayList<>();
    for (Cell cell : change.cells()) {
      Cell winner =
          current.cells().stream()
              .filter(
                  other ->
                      other.columnId() == cell.columnId()
                          || stored
                              .table()
                              .getLineage()
                              .replaces(other.columnId(), cell.columnId()))
              .filter(
                  other -> isLaterRemoteWrite(other.timestamp(), cell.timestamp().clock(), siteId))
              .findFirst()
              .orElse(null);
      if (winner == null) {
        cells.add(cell);
      } else if (change.isVisible() && winner.columnId() == cell.columnId()) {
        if (uniqueColumnIds.contains(cell.columnId())) {
          cells.add(cell);
          winnersByKey.computeIfAbsent(change.key(), key -> new ArrayList<>()).add(winner);
        } else {
          cells.add(cell.withValue(winner.value()));
        }
      }
    }
    return change.withCells(cells);
  }

  private static boolean isLaterRemoteWrite(@Nullable Timestamp time, long clock, int siteId) {
    return time != null
        && time.siteId() != 0
        && time.siteId() != siteId
        && time.siteId() != Migration.RESIDUAL_SITE_ID
        && time.clock() > clock;
  }
}
