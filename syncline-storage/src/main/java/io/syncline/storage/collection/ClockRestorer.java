package io.syncline.storage.collection;

import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes a row's clock before collection, from its state here and on a source that has merged
 * every edit whose clock this site has collected. The result changes no visible value.
 *
 * <p>A write of the source is <em>pending</em> if this site has not merged it. It is not taken,
 * because its transaction must show whole. It hides the timestamp that it replaced, which gets a
 * lower bound with site id 0 instead. The pending write beats that bound when it arrives.
 */
final class ClockRestorer {
  private final GarbageCollectionHorizon horizon;
  private final Map<Integer, Long> appliedClocks;
  private final Predicate<Delete> isHeldDelete;
  private final int maxCollectedVersion;

  /** One DELETE of one row. */
  record Delete(int tableId, RowKey key, Timestamp time) {}

  /**
   * Takes the greatest applied clock of each site.
   *
   * @param isHeldDelete tests for the DELETEs of the batches that await the clocks
   * @param maxCollectedVersion the greatest schema version that a collected write can have
   */
  ClockRestorer(
      GarbageCollectionHorizon horizon,
      Map<Integer, Long> appliedClocks,
      Predicate<Delete> isHeldDelete,
      int maxCollectedVersion) {
    this.horizon = horizon;
    this.appliedClocks = appliedClocks;
    this.isHeldDelete = isHeldDelete;
    this.maxCollectedVersion = maxCollectedVersion;
  }

  /** The cells of {@code local} have values. Those of {@code source} can have digests instead. */
  RowState restoreClock(Table table, RowState local, RowState source) {
    RowState times = restoreRowTimes(table, local, source);
    Map<Integer, Cell> cells = new TreeMap<>();
    local.cells().forEach(cell -> cells.put(cell.columnId(), cell));
    for (Cell sourceCell : source.cells()) {
      Cell localCell = cells.get(sourceCell.columnId());
      Cell restored =
          localCell != null && isWrite(localCell.timestamp())
              ? null
              : restoreCell(table, localCell, sourceCell, times, cells.values());
      if (restored != null
          && (localCell == null || restored.timestamp().isAfter(localCell.timestamp()))) {
        cells.put(restored.columnId(), restored);
      }
    }
    return times.withCells(
        cells.values().stream()
            .filter(cell -> cell.timestamp().isAfter(times.deleteTime()))
            .toList());
  }

  /**
   * Returns the writes of {@code source} that, while pending, hide a timestamp that {@code local}
   * may have collected, of the row or of one of the columns.
   */
  static List<Timestamp> listHidingWrites(
      Table table, RowState local, RowState source, IntPredicate isColumnNeeded) {
    // Nothing after a known DELETE was collected, unless a restoration has left a lower bound.
    boolean hasDelete = isWrite(local.deleteTime());
    Predicate<@Nullable Timestamp> isUnknown =
        time -> !isWrite(time) && (!hasDelete || (time != null && time.clock() > 0));
    List<Timestamp> times = new ArrayList<>();
    for (Cell cell : source.cells()) {
      Cell localCell = local.findCell(cell.columnId());
      Timestamp localTime = localCell == null ? null : localCell.timestamp();
      // A write of a hidden column also hides the values of the columns that replace it.
      if (isColumnNeeded.test(cell.columnId())
          && (isUnknown.test(localTime)
              || (!hasDelete
                  && table.getLineage().isSource(cell.columnId())
                  && cell.timestamp().isAfter(localTime)))) {
        times.add(cell.timestamp());
      }
    }
    if (source.deleteTime() != null && !hasDelete) {
      times.add(source.deleteTime());
    }
    if (source.insertTime() != null && isUnknown.test(local.insertTime())) {
      times.add(source.insertTime());
    }
    times.removeIf(time -> !isWrite(time));
    return times;
  }

  /**
   * Returns whether {@code local} does not show a write of {@code source} that satisfies {@code
   * isCollected}. A cloned site's write can precede its author's greatest applied clock.
   */
  static boolean lacksCollectedWrite(
      Table table, RowState local, RowState source, Predicate<Timestamp> isCollected) {
    if (local.isVisible() != source.isVisible()) {
      Timestamp time = source.isVisible() ? source.insertTime() : source.deleteTime();
      return time != null && time.clock() > local.getMaxClock() && isCollected.test(time);
    }
    for (Cell cell : source.cells()) {
      Cell localCell = local.findCell(cell.columnId());
      Column column = table.getColumn(cell.columnId());
      if (localCell != null
          && !isWrite(localCell.timestamp())
          && !column.isDropped()
          && cell.value() != null
          && isCollected.test(cell.timestamp())
          && !hasSameValue(localCell, cell)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the INSERT and the DELETE. */
  private RowState restoreRowTimes(Table table, RowState local, RowState source) {
    RowState times = local.withCells(List.of());
    RowState joined =
        times.join(
            new RowState(
                local.key(),
                local.isVisible() && !isWrite(local.insertTime()) && isApplied(source.insertTime())
                    ? source.insertTime()
                    : null,
                isCollectedDelete(source.deleteTime(), local) ? source.deleteTime() : null,
                List.of(),
                source.insertReplacedTime(),
                source.deletedRow()));
    Timestamp deleteTime = joined.deleteTime();
    if (!local.isVisible() || deleteTime == null) {
      return joined;
    } else if (isHeldDelete.test(new Delete(table.getId(), local.key(), deleteTime))) {
      // A DELETE that the clock already has would not reset the columns that it precedes.
      return new RowState(
          local.key(),
          joined.insertTime(),
          null,
          List.of(),
          joined.insertReplacedTime(),
          DeletedRow.UNKNOWN);
    } else if (joined.isVisible()) {
      return joined;
    }
    Timestamp pendingTime = source.insertTime();
    return pendingTime == null || !source.isVisible()
        ? times
        : joined.withInsertTime(Collections.min(List.of(pendingTime, getSuccessor(deleteTime))));
  }

  private @Nullable Cell restoreCell(
      Table table, @Nullable Cell local, Cell source, RowState times, Collection<Cell> cells) {
    Column column = table.getColumn(source.columnId());
    boolean isShown = times.isVisible() && !column.isDropped();
    if (isApplied(source.timestamp())
        && source.value() != null
        && (!isShown || hasSameValue(local, source))) {
      return isShown && local != null ? source.withValue(local.value()) : source;
    } else if (!times.isVisible() || (isShown && local == null)) {
      return null;
    } else if (column.derivation() != null
        && column.addedVersion() > maxCollectedVersion
        && source.timestamp().clock() >= horizon.clock()) {
      return null; // The column has no collected write, and a bound would override its derivation.
    }
    // An expression needs some value for a hidden column, and the pending one is the best known.
    return new Cell(
        column.id(),
        chooseLowerBound(table, times, source, cells),
        (local != null ? local : source).value());
  }

  /**
   * A clock is collected whole, so each write that {@code local} still has follows a collected
   * DELETE.
   */
  private boolean isCollectedDelete(@Nullable Timestamp deleteTime, RowState local) {
    return isApplied(deleteTime)
        && !isWrite(local.deleteTime())
        && local.cells().stream()
            .map(Cell::timestamp)
            .allMatch(time -> !isWrite(time) || time.isAfter(deleteTime));
  }

  /**
   * Returns false for time zero and for a lower bound, which are all that a restoration replaces.
   */
  static boolean isWrite(@Nullable Timestamp time) {
    return time != null && time.siteId() != 0;
  }

  /** A restored site can reuse clocks below its greatest, so true is only probable. */
  private boolean isApplied(@Nullable Timestamp time) {
    return time != null
        && time.clock() < horizon.clock()
        && (time.clock() <= appliedClocks.getOrDefault(time.siteId(), -1L)
            || time.isRecoveryTime());
  }

  private static boolean hasSameValue(@Nullable Cell local, Cell source) {
    return local != null
        && local.value() != null
        && HistoryQuery.digestValue(local.requireValue())
            .equals(HistoryQuery.digestValue(source.requireValue()));
  }

  /** The bound keeps the present value from being derived again from the restored {@code cells}. */
  private static Timestamp chooseLowerBound(
      Table table, RowState times, Cell pending, Collection<Cell> cells) {
    Timestamp bound =
        times.deleteTime() == null ? Timestamp.ZERO : getSuccessor(times.deleteTime());
    for (Cell cell : cells) {
      if (cell.timestamp().clock() != 0
          && table.getLineage().dependsOn(pending.columnId(), cell.columnId())) {
        Timestamp inputBound =
            getSuccessor(
                table.getLineage().replaces(pending.columnId(), cell.columnId())
                    ? cell.timestamp()
                    : Timestamp.ZERO);
        if (inputBound.isAfter(bound) && pending.timestamp().isAfter(inputBound)) {
          bound = inputBound;
        }
      }
    }
    return pending.timestamp().isAfter(bound) ? bound : Timestamp.ZERO;
  }

  static Timestamp getSuccessor(Timestamp time) {
    return new Timestamp(time.clock() + 1, 0);
  }
}
