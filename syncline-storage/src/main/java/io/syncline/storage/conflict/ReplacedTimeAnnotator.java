package io.syncline.storage.conflict;

import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.DeletedRow.ColumnTime;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.SeenInsert;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.UnsealedEdit;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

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

  /**
   * Like {@link #MAX_REMEMBERED_ROW_COUNT}, for the size of their clocks and keys. It is
   * independent of the heap size, so that every process encodes the same batches.
   */
  private static final long MAX_REMEMBERED_BYTES = 64 << 20;

  private final Database database;
  private final SeenRows seenRows;
  private final long horizonClock;
  private final List<EditHorizons.EditRange> ranges;

  /** For each of {@link #ranges}, the greatest clock of the recorded edits up to its end. */
  private final long[] maxRangeClocks;

  /**
   * The replica's clocks, and above them the rows that this seal has annotated; for a shadowed row,
   * only its edits. Never flushed.
   */
  private RowClocks clocks;

  private long rememberedRowCount;
  private final Map<Integer, Boolean> hasShadowedRowsByTableId = new HashMap<>();

  /** The edits that are not annotated yet, of the tables that have shadowed rows. */
  private final Map<RowId, List<UnsealedEdit>> pendingEdits = new HashMap<>();

  private final Set<Timestamp> hiddenTimes = new HashSet<>();

  private boolean recordsSeenDeletes;

  public ReplacedTimeAnnotator(Database database) {
    this.database = database;
    seenRows = new SeenRows(database);
    horizonClock = GarbageCollectionHorizon.readHorizon(database).clock();
    ranges = EditHorizons.listRanges(database);
    maxRangeClocks = new long[ranges.size() - 1];
    clocks = new RowClocks(database);
  }

  /** Gives each UPDATE its {@link SeenInsert#deleteTime}. */
  public void enableSeenDeletes() {
    recordsSeenDeletes = true;
  }

  /**
   * Returns whether {@code edit} follows a recorded write of its row that the table had stopped
   * showing. Folding the two would hide that loss, so the caller must end the chunk first.
   */
  public boolean followsHiddenWrite(Table table, UnsealedEdit edit) {
    RowKey key = edit.change().key();
    List<UnsealedEdit> edits =
        pendingEdits.isEmpty() ? null : pendingEdits.get(new RowId(table.getId(), key));
    if (edits == null) {
      return false;
    }

    long previousSequence = edits.get(edits.size() - 1).sequence();
    List<SeenRows.Version> versions = seenRows.listVersions(table, key);
    versions.removeIf(
        version -> version.sequence() < previousSequence || version.sequence() >= edit.sequence());
    if (versions.isEmpty()) {
      return false;
    }

    RowState folded =
        edits.stream().map(UnsealedEdit::change).reduce(SeenRows::joinTimestamps).orElseThrow();
    RowState shown = SeenRows.joinTimestamps(versions.get(versions.size() - 1).row(), folded);

    return folded.cells().stream()
        .anyMatch(cell -> !shown.isVisible() || !SeenRows.hasTimestamp(shown, cell));
  }

  /** Call for each edit in commit order, before adding it to the {@link BatchBuilder}. */
  public void recordEdit(UnsealedEdit edit) {
    for (int index = 0; index < maxRangeClocks.length; index++) {
      if (edit.sequence() <= ranges.get(index).lastSequence()) {
        maxRangeClocks[index] = Math.max(maxRangeClocks[index], edit.change().getMaxClock());
      }
    }
    if (hasShadowedRowsByTableId.computeIfAbsent(edit.tableId(), seenRows::hasRows)) {
      pendingEdits
          .computeIfAbsent(new RowId(edit.tableId(), edit.change().key()), id -> new ArrayList<>())
          .add(edit);
    }
  }

  @Override
  public void annotateRows(Table table, List<RowState> rows) {
    if (rememberedRowCount > MAX_REMEMBERED_ROW_COUNT
        || clocks.getRetainedByteCount() > MAX_REMEMBERED_BYTES) {
      clocks = new RowClocks(database);
      rememberedRowCount = 0;
    }
    rememberedRowCount += rows.size();
    long[] insertClocks =
        rows.stream().anyMatch(row -> row.deleteTime() != null)
            ? listInsertClocks(table, rows)
            : new long[0];
    RowClocks.Cursor storedClocks = new RowClocks(database).openCursor(table);
    RowClocks.Cursor cursor = clocks.openCursor(table, database);
    for (int index = 0; index < rows.size(); index++) {
      RowState row = rows.get(index);
      RowState clock = cursor.findClock(row.key());
      List<UnsealedEdit> edits = takePendingEdits(table, row);
      List<SeenRows.Version> versions =
          edits.isEmpty() ? List.of() : seenRows.listVersions(table, row.key());
      if (!versions.isEmpty() && Objects.equals(clock, storedClocks.findClock(row.key()))) {
        clock = null;
      }
      RowState seen;
      Function<Timestamp, RowState> seenByEditTime;
      if (versions.isEmpty()) {
        seen = SeenRows.selectShownState(table, row.key(), clock, null);
        seenByEditTime = time -> seen;
      } else {
        seen = clock != null ? clock : RowState.ofUpdate(row.key(), List.of());
        Map<Long, RowState> seenByEditClock = replayEdits(table, edits, versions, seen);
        seenByEditTime = time -> Objects.requireNonNull(seenByEditClock.get(time.clock()));
      }
      rows.set(index, annotateRow(table, row, edits, seenByEditTime, insertClocks));
      cursor.putClock(SeenRows.addEdits(seen, row), false);
    }
    cursor.finish();
  }

  @Override
  public boolean isHidden(Timestamp writeTime) {
    return hiddenTimes.contains(writeTime);
  }

  /** Returns the sorted clocks of the INSERTs, except those of rows that certainly existed. */
  private long[] listInsertClocks(Table table, List<RowState> rows) {
    RowClocks.Cursor cursor = new RowClocks(database).openCursor(table);
    return rows.stream()
        .filter(RowState::isVisible)
        .filter(
            row -> {
              RowState clock = cursor.findClock(row.key());
              if (hasShadowedRowsByTableId.computeIfAbsent(table.getId(), seenRows::hasRows)) {
                // A merge after the INSERT can have changed the clock.
                clock = seenRows.listVersions(table, row.key(), clock).get(0).row();
              }
              return clock == null || !clock.isVisible() || row.deleteTime() != null;
            })
        .mapToLong(row -> Objects.requireNonNull(row.insertTime()).clock())
        .sorted()
        .toArray();
  }

  /** Removes the edits that {@code row} is folded from. A later one belongs to the next chunk. */
  private List<UnsealedEdit> takePendingEdits(Table table, RowState row) {
    RowId id = new RowId(table.getId(), row.key());
    List<UnsealedEdit> edits = pendingEdits.isEmpty() ? null : pendingEdits.remove(id);
    if (edits == null) {
      return List.of();
    } else if (edits.get(edits.size() - 1).change().getMaxClock() > row.getMaxClock()) {
      recordEdit(edits.remove(edits.size() - 1));
    }
    return edits;
  }

  /**
   * Returns, by the clock of each edit of a shadowed row, the writes that the table showed to it or
   * that the edits folded with it had replaced.
   *
   * @param earlierEdits the join of the row's edits in earlier chunks of this seal
   */
  private Map<Long, RowState> replayEdits(
      Table table,
      List<UnsealedEdit> edits,
      List<SeenRows.Version> versions,
      RowState earlierEdits) {
    Map<Long, RowState> seenByEditClock = new HashMap<>();
    RowState replaced = RowState.ofUpdate(earlierEdits.key(), List.of());
    RowState foldedEdits = replaced;
    int versionIndex = 0;
    for (UnsealedEdit edit : edits) {
      while (versionIndex + 1 < versions.size()
          && versions.get(versionIndex + 1).sequence() < edit.sequence()) {
        versionIndex++;
      }
      RowState change = edit.change();
      RowState earlier = omitRewrittenCells(earlierEdits, foldedEdits);
      if (versionIndex > 0 && Timestamp.ZERO.equals(earlier.insertTime())) {
        // An UPDATE implies an adopted row, but a merge has recorded whether the row exists.
        earlier = earlier.withInsertTime(null);
      }
      RowState shown = SeenRows.joinTimestamps(versions.get(versionIndex).row(), earlier);

      if (!SeenRows.joinTimestamps(shown, foldedEdits).isVisible()) {
        shown = SeenRows.selectShownState(table, shown.key(), shown, foldedEdits);
      }
      for (Cell cell : earlier.cells()) {
        if (!SeenRows.hasTimestamp(shown, cell)) {
          hiddenTimes.add(cell.timestamp());
        }
      }
      RowState seen = SeenRows.joinTimestamps(shown, replaced);
      seenByEditClock.put(change.getMaxClock(), seen);
      replaced = SeenRows.joinTimestamps(replaced, selectReplacedState(table, seen, change));
      foldedEdits = SeenRows.joinTimestamps(foldedEdits, change);
    }
    return seenByEditClock;
  }

  private static RowState omitRewrittenCells(RowState row, RowState laterEdits) {
    return row.withCells(
        row.cells().stream().filter(cell -> laterEdits.findCell(cell.columnId()) == null).toList());
  }

  private static RowState selectReplacedState(Table table, RowState seen, RowState edit) {
    if (edit.insertTime() != null || edit.deleteTime() != null) {
      return seen;
    }
    List<Cell> cells =
        edit.cells().stream()
            .flatMap(cell -> ConflictRules.listColumnCells(table, seen, cell.columnId()).stream())
            .distinct()
            .sorted(Comparator.comparingInt(Cell::columnId))
            .toList();
    return RowState.ofUpdate(seen.key(), cells);
  }

  private RowState annotateRow(
      Table table,
      RowState row,
      List<UnsealedEdit> edits,
      Function<Timestamp, RowState> seenByEditTime,
      long[] insertClocks) {
    List<Cell> cells = new ArrayList<>(row.cells().size());
    for (Cell cell : row.cells()) {
      RowState seen = seenByEditTime.apply(cell.timestamp());
      Timestamp time = findShownTime(table, seen, cell.columnId());
      Timestamp replacedTime =
          time.clock() == 0 && isNewRow(row, seen) ? ReplacedTime.NO_ROW : time;
      cells.add(cell.withReplacedTime(addHorizon(replacedTime, cell.timestamp(), seen)));
    }
    Timestamp insertTime = row.insertTime();
    Timestamp deleteTime = row.deleteTime();
    DeletedRow deletedRow = DeletedRow.UNKNOWN;
    if (deleteTime != null) {
      RowState seen = seenByEditTime.apply(deleteTime);
      Timestamp rowTime = findRowTime(row, seen);
      deletedRow =
          new DeletedRow(
              addHorizon(rowTime, deleteTime, seen),
              listColumnTimes(table, seen, edits, rowTime, deleteTime),
              !isNewRow(row, seen) && hasNearbyInsert(deleteTime, insertClocks),
              row.deletedRow().targetPartitionId());
    }
    Timestamp insertReplacedTime = ReplacedTime.UNKNOWN;
    if (insertTime != null) {
      RowState seen = seenByEditTime.apply(insertTime);
      insertReplacedTime = addHorizon(findRowTime(row, seen), insertTime, seen);
    } else if (deleteTime == null && !cells.isEmpty()) {
      RowState seen = seenByEditTime.apply(cells.get(0).timestamp());
      insertReplacedTime = findSeenInsert(cells, seen);
      if (recordsSeenDeletes && insertReplacedTime.equals(seen.insertTime())) {
        deletedRow =
            DeletedRow.ofSeenDelete(Objects.requireNonNullElse(seen.deleteTime(), Timestamp.ZERO));
      }
    }
    return new RowState(row.key(), insertTime, deleteTime, cells, insertReplacedTime, deletedRow);
  }

  /**
   * Returns the time of the INSERT of an updated row, or the horizon if that time is collected. See
   * {@link SeenInsert}.
   */
  private Timestamp findSeenInsert(List<Cell> cells, RowState seen) {
    Timestamp time = seen.insertTime();
    Timestamp editTime = cells.get(0).timestamp();
    if (time != null && time.siteId() != 0) {
      return time;
    }
    return horizonClock == 0
        ? ReplacedTime.UNKNOWN
        : ReplacedTime.addHorizon(
            Timestamp.ZERO, editTime, Timestamp.toEpochMillis(horizonClock) + 1);
  }

  /**
   * A row that has a DELETE has lost no clock since, except those that a restoration has bounded.
   */
  private Timestamp addHorizon(Timestamp replacedTime, Timestamp editTime, RowState seen) {
    boolean isCollected = SeenRows.isMarkedCollected(replacedTime);
    if (!isCollected && (replacedTime.clock() != 0 || seen.deleteTime() != null)) {
      return replacedTime;
    }
    int index = 0;
    while (index < maxRangeClocks.length && editTime.clock() > maxRangeClocks[index]) {
      index++;
    }
    EditHorizons.EditRange range = ranges.get(index);
    if (range.horizonClock() == 0) {
      return replacedTime;
    }
    Timestamp time =
        ReplacedTime.addHorizon(
            isCollected ? Timestamp.ZERO : replacedTime,
            editTime,
            Timestamp.toEpochMillis(range.horizonClock()) + 1);
    return range.completeMillis() < 0
        ? time
        : ReplacedTime.addCompleteness(time, editTime, range.completeMillis());
  }

  /** A row without a clock existed if its first edit is not an INSERT. */
  private static boolean isNewRow(RowState row, RowState seen) {
    return row.insertTime() != null
        && !seen.isVisible()
        && (row.deleteTime() == null || !row.isVisible() || seen.deleteTime() != null);
  }

  /**
   * The time of a DELETE that the author had received shows that it may have seen earlier writes.
   */
  private static Timestamp findRowTime(RowState row, RowState seen) {
    return Objects.requireNonNullElse(
        seen.isVisible() ? seen.insertTime() : seen.deleteTime(),
        isNewRow(row, seen) ? ReplacedTime.NO_ROW : Timestamp.ZERO);
  }

  private static Timestamp findShownTime(Table table, RowState seen, int columnId) {
    Timestamp time = Timestamp.ZERO;
    for (Cell cell : ConflictRules.listColumnCells(table, seen, columnId)) {
      if (cell.timestamp().isAfter(time)) {
        time = cell.timestamp();
      }
    }
    return time;
  }

  /**
   * A column that {@code seen} lacks would count as seen at {@code rowTime}, although one of {@code
   * edits} hid that value.
   */
  private List<ColumnTime> listColumnTimes(
      Table table,
      RowState seen,
      List<UnsealedEdit> edits,
      Timestamp rowTime,
      Timestamp deleteTime) {
    boolean hasSeenInsert = seen.isVisible() && rowTime.clock() != 0;
    return Stream.concat(
            seen.cells().stream(), edits.stream().flatMap(edit -> edit.change().cells().stream()))
        .map(Cell::columnId)
        .distinct()
        .map(
            columnId ->
                new ColumnTime(
                    columnId, addHorizon(findShownTime(table, seen, columnId), deleteTime, seen)))
        .filter(
            column ->
                (hasSeenInsert || column.time().clock() != 0) && !column.time().equals(rowTime))
        .toList();
  }

  private static boolean hasNearbyInsert(Timestamp deleteTime, long[] insertClocks) {
    int result = Arrays.binarySearch(insertClocks, deleteTime.clock() - MAX_TRANSACTION_CLOCKS);
    int index = result >= 0 ? result : -result - 1;
    return index < insertClocks.length
        && insertClocks[index] <= deleteTime.clock() + MAX_TRANSACTION_CLOCKS;
  }
}
