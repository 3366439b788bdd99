package io.syncline.storage.row;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.BiConsumer;

/**
 * Copies the row clocks of one table, except those that are collected. It omits a whole clock, so
 * the row then reads as adopted or as never inserted. A clock with {@link DroppedInputs} can also
 * lose only its old writes, as if it had been collected before the recent ones arrived. Every edit
 * that the {@link GarbageCollectionHorizon} does not exclude has the same effect on that row as on
 * the original.
 */
final class CollectionFilter implements BiConsumer<ClockBlock.Reader, ClockRunWriter> {

  /** The site's own tombstone outlasts the horizon by the default history of a depot. */
  private static final long OWN_TOMBSTONE_CLOCKS =
      Timestamp.toClock(Duration.ofDays(400).toMillis());

  private final Table table;
  private final GarbageCollectionHorizon horizon;
  private final int siteId;
  private final boolean shortensRecords;
  private final BitSet droppedInputIds;

  private final ProtectedKeys protectedKeys;

  /** The sources and targets of the transforms that a batch inside the horizon can precede. */
  private final BitSet transformedIds = new BitSet();

  static BiConsumer<ClockBlock.Reader, ClockRunWriter> createFilter(
      Database database, Table table, GarbageCollectionHorizon horizon, boolean shortensRecords) {
    return horizon.clock() == 0
        ? ClockBlock.Reader::copyEntry
        : new CollectionFilter(database, table, horizon, shortensRecords);
  }

  private CollectionFilter(
      Database database, Table table, GarbageCollectionHorizon horizon, boolean shortensRecords) {
    this.table = table;
    this.horizon = horizon;
    droppedInputIds = DroppedInputs.findColumnIds(table);
    siteId = (int) new Metadata(database).getLong("site_id");
    this.shortensRecords = shortensRecords;
    protectedKeys = new ProtectedKeys(database, table.getId());

    for (Column target : table.getColumns()) {
      if (target.derivation() != null && target.addedVersion() > horizon.schemaVersion()) {
        transformedIds.set(target.id());
        table.getColumns().stream()
            .filter(source -> table.getLineage().dependsOn(target.id(), source.id()))
            .forEach(source -> transformedIds.set(source.id()));
      }
    }
  }

  @Override
  public void accept(ClockBlock.Reader entry, ClockRunWriter writer) {
    RowState clock = entry.readClock(table, RowKey.MINIMUM);
    boolean isCollected = isCollected(clock);
    boolean losesOldWrites = !isCollected && hasCollectableInput(clock);
    if (!(isCollected || losesOldWrites || isShortened(entry, clock))
        || protectedKeys.containsKey(entry.copyKey())) {
      entry.copyEntry(writer);
    } else if (losesOldWrites) {
      writer.appendEntry(
          entry.copyKey().getBytes(),
          RowClockCodec.encodeRecord(table, removeOldWrites(clock), true));
    } else if (!isCollected) {
      writer.appendEntry(entry.copyKey().getBytes(), RowClockCodec.encodeShortRecord(table, clock));
    }
  }

  /** A transform needs all its inputs or none, so every one must precede the horizon. */
  private boolean hasCollectableInput(RowState clock) {
    if (droppedInputIds.isEmpty()
        || clock.cells().stream().noneMatch(cell -> droppedInputIds.get(cell.columnId()))) {
      return false;
    }
    return clock.cells().stream()
        .allMatch(
            cell ->
                cell.timestamp().clock() < horizon.clock()
                    ? cell.timestamp().siteId() != siteId && !transformedIds.get(cell.columnId())
                    : !table.getLineage().isSource(cell.columnId()));
  }

  private RowState removeOldWrites(RowState clock) {
    if (!clock.isVisible()) {
      return clock.withCells(
          clock.cells().stream()
              .filter(cell -> !table.getLineage().isSource(cell.columnId()))
              .toList());
    }
    RowState recent = horizon.selectRecentWrites(clock);
    return recent.insertTime() == null ? recent.withInsertTime(Timestamp.ZERO) : recent;
  }

  /** The replaced times of other sites' merged writes serve only a site that loads a snapshot. */
  private boolean isShortened(ClockBlock.Reader entry, RowState clock) {
    return shortensRecords
        && !RowClockCodec.isShortRecord(entry)
        && !clock.hasAuthor(siteId)
        && (clock.isVisible() || clock.cells().isEmpty());
  }

  /**
   * Such a write or DELETE can lose to an edit of a site that was offline, and must then be listed.
   */
  private boolean showsOwnWrite(RowState clock) {
    Timestamp deleteTime = clock.deleteTime();
    return clock.isVisible()
        ? clock.hasAuthor(siteId)
        : deleteTime != null
            && deleteTime.siteId() == siteId
            && deleteTime.clock() >= horizon.clock() - OWN_TOMBSTONE_CLOCKS;
  }

  private boolean isCollected(RowState clock) {
    if (clock.getMaxClock() >= horizon.clock() || showsOwnWrite(clock)) {
      return false;
    }
    for (Cell cell : clock.cells()) {
      // An INSERT that lacks an added column reveals the column's invisible value.
      Column column = table.getColumn(cell.columnId());
      if (transformedIds.get(cell.columnId())
          || (!clock.isVisible()
              && (column.addedVersion() > horizon.schemaVersion()
                  || (!column.isDropped() && table.canInsertOmit(column))))) {
        return false;
      }
    }
    return true;
  }
}
