package io.syncline.storage.conflict;

import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.DeletedRow.ColumnTime;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.capture.UnsealedEdit;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the edits of one seal their {@link ReplacedTime}s. It only reads the replica, in the
 * snapshot that has the edits.
 */
public final class ReplacedTimeAnnotator implements BatchBuilder.RowAnnotator {
  /**
   * A plain SQLite client leaves no record of its commits, so a DELETE and an INSERT this close
   * count as one transaction.
   */
  private static final long MAX_TRANSACTION_CLOCKS = Timestamp.toClock(60_000);

  /** Beyond this, a seal forgets its earlier chunks, and edits of their rows count as folded. */
  private static final long MAX_REMEMBERED_ROW_COUNT = 500_000;

  private final Database database;
  private final SeenRows seenRows;

  /** The replica's clocks, and above them the rows that this seal has annotated. Never flushed. */
  private RowClocks clocks;

  private long rememberedRowCount;

  /** Has an entry for each edit at which the {@code seenClock} rises. */
  private final NavigableMap<Long, Long> seenClocksByEditClock = new TreeMap<>();

  public ReplacedTimeAnnotator(Database database) {
    this.database = database;
    seenRows = new SeenRows(database);
    clocks = new RowClocks(database);
  }

  /** Call for each edit in commit order, before adding it to the {@link BatchBuilder}. */
  public void recordEdit(UnsealedEdit edit) {
    recordEdit(edit.change().getMaxClock(), edit.seenClock());
  }

  /** Call for each edit in commit order, with the greatest clock that the site had before it. */
  public void recordEdit(long editClock, long seenClock) {
    if (seenClock > getSeenClock(editClock)) {
      seenClocksByEditClock.put(editClock, seenClock);
    }
  }

  private long getSeenClock(long editClock) {
    Map.Entry<Long, Long> entry = seenClocksByEditClock.floorEntry(editClock);
    return entry == null ? 0 : entry.getValue();
  }

  /**
   * A value that arrived after the edit and won against it is in the seen row, and a clock
   * correction can then move the edit past it. The edit must not name that value as replaced.
   */
  private Timestamp limitReplacedTime(Timestamp replacedTime, @Nullable Timestamp editTime) {
    if (editTime == null || replacedTime.siteId() == editTime.siteId()) {
      return replacedTime;
    }
    long seenClock = getSeenClock(editTime.clock());
    return replacedTime.clock() > seenClock ? new Timestamp(seenClock + 1, 0) : replacedTime;
  }

  @Override
  public void annotateRows(Table table, List<RowState> rows) {
    if (rememberedRowCount > MAX_REMEMBERED_ROW_COUNT) {
      clocks = new RowClocks(database);
      rememberedRowCount = 0;
    }
    rememberedRowCount += rows.size();
    long[] insertClocks =
        rows.stream()
            .filter(RowState::isVisible)
            .mapToLong(row -> Objects.requireNonNull(row.insertTime()).clock())
            .sorted()
            .toArray();
    boolean hasShadowedRows = seenRows.hasRows(table);
    RowClocks.Cursor storedClocks = new RowClocks(database).openCursor(table);
    RowClocks.Cursor cursor = clocks.openCursor(table, database);
    for (int index = 0; index < rows.size(); index++) {
      RowState row = rows.get(index);
      RowState clock = cursor.findClock(row.key());
      RowState seen = hasShadowedRows ? seenRows.findRow(table, row.key()) : null;
      if (seen == null || !Objects.equals(clock, storedClocks.findClock(row.key()))) {
        seen = SeenRows.selectShownState(row.key(), clock);
      }
      rows.set(index, annotateRow(table, row, seen, insertClocks));
      RowState edited = SeenRows.joinTimestamps(seen, row);
      // An UPDATE proves that a row without a clock was adopted.
      cursor.putClock(
          edited.insertTime() == null ? edited.withInsertTime(Timestamp.ZERO) : edited, false);
    }
    cursor.finish();
  }

  private RowState annotateRow(Table table, RowState row, RowState seen, long[] insertClocks) {
    Timestamp deleteTime = row.deleteTime();
    // A row without a clock existed if its first edit is not an INSERT.
    boolean startsWithInsert = row.insertTime() != null && (deleteTime == null || !row.isVisible());
    Timestamp seenTime = seen.isVisible() ? seen.insertTime() : null;
    Timestamp rowTime =
        seenTime != null
            ? seenTime
            : startsWithInsert || seen.deleteTime() != null ? ReplacedTime.NO_ROW : Timestamp.ZERO;
    boolean isNewRow = row.insertTime() != null && rowTime.equals(ReplacedTime.NO_ROW);
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(
        cell ->
            cell.withReplacedTime(
                isNewRow
                    ? ReplacedTime.NO_ROW
                    : limitReplacedTime(
                        findShownTime(table, seen, cell.columnId()), cell.timestamp())));
    // The time of a DELETE that the author had received shows that earlier writes may have been
    // seen.
    Timestamp replacedRowTime =
        isNewRow ? Objects.requireNonNullElse(seen.deleteTime(), rowTime) : rowTime;
    DeletedRow deletedRow =
        deleteTime == null
            ? DeletedRow.UNKNOWN
            : new DeletedRow(
                limitReplacedTime(replacedRowTime, deleteTime),
                listColumnTimes(table, seen, rowTime, deleteTime),
                !isNewRow && hasNearbyInsert(deleteTime, insertClocks));
    return new RowState(
        row.key(),
        row.insertTime(),
        deleteTime,
        cells,
        limitReplacedTime(replacedRowTime, row.insertTime()),
        deletedRow);
  }

  private static Timestamp findShownTime(Table table, RowState seen, int columnId) {
    if (!table.getLineage().hasDerivedColumns()) {
      Cell cell = seen.findCell(columnId);
      return cell == null ? Timestamp.ZERO : cell.timestamp();
    }
    Timestamp time = Timestamp.ZERO;
    for (Cell cell : seen.cells()) {
      if (ConflictRules.isSameColumn(table, columnId, cell.columnId())
          && cell.timestamp().isAfter(time)) {
        time = cell.timestamp();
      }
    }
    return time;
  }

  private List<ColumnTime> listColumnTimes(
      Table table, RowState seen, Timestamp rowTime, Timestamp deleteTime) {
    return seen.cells().stream()
        .map(cell -> new ColumnTime(cell.columnId(), findShownTime(table, seen, cell.columnId())))
        .filter(column -> column.time().clock() != 0 && !column.time().equals(rowTime))
        .map(
            column ->
                new ColumnTime(column.columnId(), limitReplacedTime(column.time(), deleteTime)))
        .toList();
  }

  private static boolean hasNearbyInsert(Timestamp deleteTime, long[] insertClocks) {
    int result = Arrays.binarySearch(insertClocks, deleteTime.clock() - MAX_TRANSACTION_CLOCKS);
    int index = result >= 0 ? result : -result - 1;
    return index < insertClocks.length
        && insertClocks[index] <= deleteTime.clock() + MAX_TRANSACTION_CLOCKS;
  }
}
