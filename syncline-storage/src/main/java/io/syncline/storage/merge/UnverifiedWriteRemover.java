package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.BatchReconstruction;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.row.RowClockRecords;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the writes of {@link UnverifiedBatches} from a site that cannot be rebuilt from a
 * snapshot. Each row that shows one becomes the snapshot's row, in the site's columns, joined with
 * its other writes. The snapshot can have a later schema version. Use an instance once, in a
 * transaction with an empty outbox.
 */
final class UnverifiedWriteRemover {
  private final MergeStores stores;
  private final Database snapshot;
  private final Catalog catalog;
  private final Catalog snapshotCatalog;
  private final MergeResult result = new MergeResult();

  UnverifiedWriteRemover(MergeStores stores, Database snapshot) {
    this.stores = stores;
    this.snapshot = snapshot;
    catalog = stores.schema.getCatalog();
    snapshotCatalog = new ReplicaSchema(snapshot, stores.siteId, stores.clock).getCatalog();
  }

  /**
   * Fails if the snapshot has dropped the table or the transformed column of a replaced value, or
   * replaced it by an edit that the site has not applied.
   */
  MergeResult removeWrites() {
    if (snapshotCatalog.getVersion() < catalog.getVersion()) {
      throw new StaleSnapshotException(snapshotCatalog.getVersion(), catalog.getVersion());
    }
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.prepareMerge();
    }
    SealedBatches sealed = new SealedBatches(stores.database);
    UnverifiedBatches unverified = new UnverifiedBatches(stores.database);
    List<Batch> ownBatches =
        new ArrayList<>(
            new AppliedBatches(snapshot).selectUnapplied(sealed.listBatches(0, Integer.MAX_VALUE)));
    Map<RowReference, Set<Timestamp>> removedTimes = new TreeMap<>();
    for (Batch batch : unverified.listBatches()) {
      if (batch.header().siteId() == stores.siteId && sealed.canContain(batch.toChainHead())) {
        ownBatches.add(batch); // The site may have sealed and deleted it.
      } else if (!new UnverifiedBatches(snapshot).isApplied(batch, snapshotCatalog)) {
        collectTimes(batch, removedTimes);
        unverified.forgetReception(batch);
      }
    }
    removedTimes.entrySet().removeIf(entry -> !resetRow(entry.getKey(), entry.getValue()));
    if (!removedTimes.isEmpty()) {
      checkHeldBatches();
    }
    for (Batch batch : ownBatches) {
      batch.forEachRow(
          (tableId, edit) -> {
            if (removedTimes.containsKey(new RowReference(tableId, edit.key()))) {
              mergeRow(catalog.getTable(tableId), edit);
            }
          });
    }
    return result;
  }

  private static void collectTimes(Batch batch, Map<RowReference, Set<Timestamp>> timesByRow) {
    batch.forEachRow(
        (tableId, edit) -> {
          Set<Timestamp> times =
              timesByRow.computeIfAbsent(
                  new RowReference(tableId, edit.key()), unused -> new HashSet<>());
          times.addAll(BatchReconstruction.listWriteTimes(edit));
          Timestamp insertTime = edit.insertTime();
          if (insertTime != null && UnverifiedBatches.isReconstructed(batch)) {
            // A reconstructed INSERT can be one tick early.
            times.add(new Timestamp(insertTime.clock() + 1, insertTime.siteId()));
          }
        });
  }

  /** Returns false, changing nothing, if the row has no write at one of {@code removedTimes}. */
  private boolean resetRow(RowReference row, Set<Timestamp> removedTimes) {
    Table table = catalog.findTable(row.tableId());
    if (table == null || table.isDropped()) {
      return false;
    }
    RowState clock = new RowClocks(stores.database).findClock(table, row.key());
    if (clock == null
        || Collections.disjoint(BatchReconstruction.listWriteTimes(clock), removedTimes)) {
      return false;
    }
    RowVersion current = RowVersion.readVersion(stores.database, table, row.key());
    RowState state = RowValues.completeClock(table, row.key(), clock, current.values());
    RowState retained =
        new RowState(
            row.key(),
            removedTimes.contains(state.insertTime()) ? null : state.insertTime(),
            removedTimes.contains(state.deleteTime()) ? null : state.deleteTime(),
            state.cells().stream()
                .filter(cell -> !removedTimes.contains(cell.timestamp()))
                .toList(),
            state.insertReplacedTime(),
            state.deletedRow());
    RowState source = readSnapshotRow(table, row.key());
    boolean isWholeRow =
        table.getLineage().hasDerivedColumns()
            || removedTimes.contains(state.insertTime())
            || removedTimes.contains(state.deleteTime());
    List<Cell> cells = new ArrayList<>(retained.cells());
    for (Column column : table.getColumns()) {
      Cell cell = state.findCell(column.id());
      if (isWholeRow || (cell != null && removedTimes.contains(cell.timestamp()))) {
        findPreviousCell(table, column, source).ifPresent(cells::add);
      }
    }
    cells.sort(Comparator.comparingInt(Cell::columnId));
    new RowRepairer(stores)
        .replaceRow(current, toVersion(table, isWholeRow ? source : retained.withCells(cells)));
    RowState writes = Horizon.NONE.selectRecentWrites(retained);
    if (isWholeRow && writes.getMaxClock() > 0) {
      mergeRow(table, writes);
    }
    result.addChangedKeys(table, Stream.of(row.key()));
    return true;
  }

  /** Returns the snapshot's row, with those cells that {@code table} has. */
  private RowState readSnapshotRow(Table table, RowKey key) {
    Table snapshotTable = snapshotCatalog.getTable(table.getId());
    checkRecoverable(!snapshotTable.isDropped(), table, key);
    RowVersion stored = RowVersion.readVersion(snapshot, snapshotTable, key);
    RowState state = RowValues.completeClock(snapshotTable, key, stored.clock(), stored.values());
    checkRecoverable(isApplied(state.insertTime()) && isApplied(state.deleteTime()), table, key);
    return RowClockRecords.decodeClock(
        table, key, RowClockRecords.encodeClock(snapshotTable, state));
  }

  private Optional<Cell> findPreviousCell(Table table, Column column, RowState source) {
    Cell cell = source.findCell(column.id());
    Table snapshotTable = snapshotCatalog.getTable(table.getId());
    boolean isValueDropped =
        source.isVisible()
            && !column.isDropped()
            && snapshotTable.getColumn(column.id()).isDropped()
            && (cell == null || column.derivation() != null);
    if (isValueDropped && column.derivation() == null) {
      // No site that has migrated has a value, and the migration will drop this one too.
      return Optional.of(
          new Cell(
              column.id(), Objects.requireNonNull(source.insertTime()), column.getFallbackValue()));
    }
    checkRecoverable(
        !isValueDropped && (cell == null || isApplied(cell.timestamp())), table, source.key());
    return Optional.ofNullable(cell);
  }

  private boolean isApplied(@Nullable Timestamp time) {
    return time == null
        || time.siteId() == 0
        || time.clock() <= stores.applied.getMaxClock(time.siteId());
  }

  private static void checkRecoverable(boolean isRecoverable, Table table, RowKey key) {
    if (!isRecoverable) {
      throw new SynclineException(
          Text.format(
              "the snapshot no longer has the previous values of key=%s in table %s; raise or remove the pin",
              key, table.getName()));
    }
  }

  /** Fails if a value without a timestamp in the snapshot can be that of a held edit. */
  private void checkHeldBatches() {
    long horizonClock = Horizon.readHorizon(snapshot).clock();
    if (stores.held.listFirstBatches().stream()
        .anyMatch(batch -> batch.header().minClock() < horizonClock)) {
      throw new SynclineException(
          "the snapshot has collected the clocks of edits that this site holds; raise or remove the pin");
    }
  }

  private static RowVersion toVersion(Table table, RowState state) {
    List<Value> values = new ArrayList<>();
    for (Column column : table.getCellColumns()) {
      Cell cell = state.findCell(column.id());
      values.add(cell == null ? column.defaultValue() : cell.requireValue());
    }
    boolean hasClock =
        state.getMaxClock() > 0 || (state.isVisible() && table.getLineage().hasDerivedColumns());
    return new RowVersion(
        table, state.key(), hasClock ? state : null, state.isVisible() ? values : null);
  }

  private void mergeRow(Table table, RowState row) {
    TableChanges changes = new TableChanges(table);
    changes.addChange(row);
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.enableSnapshotMode();
      writer.writeReceivedRows(changes);
      writer.flushWrites();
    }
  }
}
