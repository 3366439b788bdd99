package io.syncline.core.row;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a set of edits says about one row: its latest INSERT, its latest DELETE and the latest write
 * to each column after that DELETE. One edit, a folded batch row and a row clock all have this
 * form. Immutable.
 *
 * @param cells in ascending column id order, each later than {@code deleteTime}
 * @param insertReplacedTime the {@link ReplacedTime} of the row that the INSERT replaced
 * @param deletedRow the row that the author of the DELETE saw
 */
public record RowState(
    RowKey key,
    @Nullable Timestamp insertTime,
    @Nullable Timestamp deleteTime,
    List<Cell> cells,
    Timestamp insertReplacedTime,
    DeletedRow deletedRow) {
  /** SQLite's limit on the columns of a table. */
  public static final int MAX_CELL_COUNT = 2_000;

  private static final int HEAP_BYTES_PER_ROW = 150;
  private static final int HEAP_BYTES_PER_CELL = 50;

  /** Creates a row whose INSERT and DELETE have unknown replaced times. */
  public RowState(
      RowKey key,
      @Nullable Timestamp insertTime,
      @Nullable Timestamp deleteTime,
      List<Cell> cells) {
    this(key, insertTime, deleteTime, cells, ReplacedTime.UNKNOWN, DeletedRow.UNKNOWN);
  }

  /** Creates an INSERT. {@code cells} are in ascending column id order. */
  public static RowState ofInsert(RowKey key, Timestamp timestamp, List<Cell> cells) {
    return new RowState(key, timestamp, null, cells);
  }

  /** Creates an UPDATE. {@code cells} are in ascending column id order. */
  public static RowState ofUpdate(RowKey key, List<Cell> cells) {
    return new RowState(key, null, null, cells);
  }

  public static RowState ofDelete(RowKey key, Timestamp timestamp) {
    return new RowState(key, null, timestamp, List.of());
  }

  /** Sorts {@code rows} by key and joins those with equal keys, in place. */
  public static void sortAndFold(List<RowState> rows) {
    rows.sort((left, right) -> left.key.compareTo(right.key));
    int foldedCount = 0;
    for (int index = 0; index < rows.size(); ) {
      RowState row = rows.get(index++);
      while (index < rows.size() && rows.get(index).key.equals(row.key)) {
        row = row.join(rows.get(index++));
      }
      rows.set(foldedCount++, row);
    }
    rows.subList(foldedCount, rows.size()).clear();
  }

  public boolean isVisible() {
    return insertTime != null && insertTime.isAfter(deleteTime);
  }

  public RowState withInsertTime(@Nullable Timestamp time) {
    return new RowState(key, time, deleteTime, cells, insertReplacedTime, deletedRow);
  }

  public RowState withCells(List<Cell> newCells) {
    return new RowState(key, insertTime, deleteTime, newCells, insertReplacedTime, deletedRow);
  }

  public RowState withDeletedRow(DeletedRow row) {
    return new RowState(key, insertTime, deleteTime, cells, insertReplacedTime, row);
  }

  public @Nullable Cell findCell(int columnId) {
    int low = 0;
    for (int high = cells.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (cells.get(middle).columnId() < columnId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < cells.size() && cells.get(low).columnId() == columnId ? cells.get(low) : null;
  }

  /** Returns whether {@code siteId} wrote the INSERT, the DELETE or one of the cells. */
  public boolean hasAuthor(int siteId) {
    return hasAuthorBetween(siteId, siteId);
  }

  /** Like {@link #hasAuthor}, for an inclusive range of site ids. */
  public boolean hasAuthorBetween(int minSiteId, int maxSiteId) {
    for (int index = 0; index < cells.size(); index++) {
      if (isAuthorBetween(cells.get(index).timestamp(), minSiteId, maxSiteId)) {
        return true;
      }
    }
    return isAuthorBetween(insertTime, minSiteId, maxSiteId)
        || isAuthorBetween(deleteTime, minSiteId, maxSiteId);
  }

  private static boolean isAuthorBetween(@Nullable Timestamp time, int minSiteId, int maxSiteId) {
    return time != null && time.siteId() >= minSiteId && time.siteId() <= maxSiteId;
  }

  /** Returns an estimate of the heap that this row and its values take. */
  public long estimateHeapBytes() {
    long byteCount = (long) HEAP_BYTES_PER_ROW + key.getBytes().length;
    for (Cell cell : cells) {
      byteCount += HEAP_BYTES_PER_CELL + (cell.value() == null ? 0 : cell.value().getByteCount());
    }
    return byteCount;
  }

  /** Returns the least clock in this row, or {@link Long#MAX_VALUE}. */
  public long getMinClock() {
    long minClock =
        Math.min(
            insertTime == null ? Long.MAX_VALUE : insertTime.clock(),
            deleteTime == null ? Long.MAX_VALUE : deleteTime.clock());
    for (Cell cell : cells) {
      minClock = Math.min(minClock, cell.timestamp().clock());
    }
    return minClock;
  }

  /** Returns the greatest clock in this row, or 0. */
  public long getMaxClock() {
    long maxClock =
        Math.max(
            insertTime == null ? 0 : insertTime.clock(),
            deleteTime == null ? 0 : deleteTime.clock());
    for (Cell cell : cells) {
      maxClock = Math.max(maxClock, cell.timestamp().clock());
    }
    return maxClock;
  }

  /**
   * Returns the state after both sets of edits: commutative, associative and idempotent. Cells with
   * equal timestamps must have values, and the greater value wins.
   */
  public RowState join(RowState other) {
    Timestamp joinedDeleteTime = chooseLater(deleteTime, other.deleteTime);
    List<Cell> joinedCells = new ArrayList<>(cells.size() + other.cells.size());
    int index = 0;
    int otherIndex = 0;
    while (index < cells.size() || otherIndex < other.cells.size()) {
      int order = Integer.compare(getColumnId(index), other.getColumnId(otherIndex));
      Cell cell =
          order < 0
              ? cells.get(index++)
              : order > 0
                  ? other.cells.get(otherIndex++)
                  : chooseWinner(cells.get(index++), other.cells.get(otherIndex++));
      if (cell.timestamp().isAfter(joinedDeleteTime)) {
        joinedCells.add(cell);
      }
    }
    RowState inserted = hasLaterInsert(other) ? this : other;
    return new RowState(
        key,
        inserted.insertTime,
        joinedDeleteTime,
        joinedCells,
        inserted.insertReplacedTime,
        chooseDeletedRow(other));
  }

  private boolean hasLaterInsert(RowState other) {
    return insertTime != null
        && (insertTime.equals(other.insertTime)
            ? insertReplacedTime.isAfter(other.insertReplacedTime)
            : insertTime.isAfter(other.insertTime));
  }

  private DeletedRow chooseDeletedRow(RowState other) {
    if (deleteTime != null && deleteTime.equals(other.deleteTime)) {
      return DeletedRow.chooseCopy(deletedRow, other.deletedRow);
    }
    return deleteTime != null && deleteTime.isAfter(other.deleteTime)
        ? deletedRow
        : other.deletedRow;
  }

  private int getColumnId(int index) {
    return index < cells.size() ? cells.get(index).columnId() : Integer.MAX_VALUE;
  }

  private static Cell chooseWinner(Cell left, Cell right) {
    int order = left.timestamp().compareTo(right.timestamp());
    if (order == 0) {
      order = left.requireValue().compareTo(right.requireValue());
    }
    if (order == 0) {
      order = left.replacedTime().compareTo(right.replacedTime());
    }
    return order >= 0 ? left : right;
  }

  private static @Nullable Timestamp chooseLater(
      @Nullable Timestamp left, @Nullable Timestamp right) {
    return left != null && left.isAfter(right) ? left : right;
  }
}
