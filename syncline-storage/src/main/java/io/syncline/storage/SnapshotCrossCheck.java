package io.syncline.storage;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.CommonHistory;
import io.syncline.storage.batch.Delivery;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.integrity.BitErrors;
import io.syncline.storage.integrity.DifferingRowScanner;
import io.syncline.storage.integrity.DisputedValueStore;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.SpooledCells;
import io.syncline.storage.row.ValueSpool;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a snapshot from silently overwriting the last intact copy of a value. Two values with one
 * timestamp show that either the snapshot or this site is damaged, but not which. This site's value
 * becomes one of the {@link DisputedValueStore} before the load, so a crash cannot lose it.
 */
final class SnapshotCrossCheck {
  private static final int ROWS_PER_TRANSACTION = 32;
  private static final long TARGET_TRANSACTION_BYTES = 8 << 20;
  private static final int MAX_ROW_COUNT = 10_000;
  private static final int MAX_RETAINED_KEY_BYTES = 512;

  /** A reference to a spilled value takes about this much heap. */
  private static final int MIN_SPILLED_VALUE_BYTES = 256;

  private final Replica replica;
  private final Database database;
  private Catalog catalog;
  private final Clock clock;
  private final ValueSpool spool;
  private final boolean isRebuild;

  /** False if a collected timestamp can be that of an edit which only one side has. */
  private boolean hasCommonHistory;

  /** False in the transaction of a migration, whose tables no other connection can read. */
  private boolean areRowsCommitted;

  /**
   * The keys in {@link #disputesByRow} and {@link #missingRows} that {@link #abbreviateRow} has
   * replaced.
   */
  private final Map<RowReference, Value> longKeys = new HashMap<>();

  /** The rows that a depot should check against its log. */
  private final Map<RowReference, SpooledDisputes> disputesByRow = new TreeMap<>();

  /** This site's states of the rows that the snapshot lacks without a tombstone. */
  private final Map<RowReference, SpooledRow> missingRows = new TreeMap<>();

  /**
   * This site's value of a cell, and the snapshot's.
   *
   * @param isRestored whether the site shows {@code value} after the load, instead of holding it
   */
  private record Dispute(Value value, Cell replacement, boolean isRestored) {}

  /** The components of one row's disputes. Both cell lists have the same order. */
  private record SpooledDisputes(
      SpooledCells ownCells, SpooledCells replacements, BitSet restoredColumnIds) {}

  private record SpooledRow(RowState stateWithoutCells, SpooledCells cells) {}

  /**
   * Use an instance for one load.
   *
   * @param isRebuild whether a revoked depot can have forged a disputed value. The site then shows
   *     it only if a flipped bit in the snapshot explains it
   */
  SnapshotCrossCheck(Replica replica, Clock clock, boolean isRebuild) {
    this.isRebuild = isRebuild;
    this.replica = replica;
    this.clock = clock;
    database = replica.getDatabase();
    catalog = replica.getSchema().getCatalog();
    spool =
        new ValueSpool(
            database.getFile().toAbsolutePath().resolveSibling(""), MIN_SPILLED_VALUE_BYTES);
  }

  /** Runs {@code load}, and keeps this site's disputed values until a comparison decides. */
  MergeResult checkLoad(Path snapshotFile, Supplier<MergeResult> load) {
    areRowsCommitted = true;
    holdDisputedValues(snapshotFile);
    MergeResult result = load.get();
    restoreDisputedValues();
    return result;
  }

  /** Call it before the load, at the schema version that the load will have. */
  void holdDisputedValues(Path snapshotFile) {
    catalog = replica.getSchema().getCatalog();
    findDisputes(snapshotFile);
    forEachRowGroup(rows -> database.runInTransaction(() -> rows.forEach(this::holdValues)));
  }

  /** Call it after the load has committed. */
  void restoreDisputedValues() {
    forEachRowGroup(this::restoreRows);
  }

  private void findDisputes(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      ReplicaSchema schema = replica.getSchema();
      ReplicaSchema snapshotSchema = new ReplicaSchema(snapshot, replica.getSiteId(), clock);
      int version = snapshotSchema.getVersion();
      if (version == 0
          || version > catalog.getVersion()
          || snapshotSchema.getSchemaHash(version) != schema.getSchemaHash(version)
          || !schema.findDrift().isEmpty()) {
        return;
      }
      Catalog snapshotCatalog = snapshotSchema.getCatalog();
      replica.runWithoutFsync(() -> replica.getOutbox().reconcileRows(catalog));
      database.callInSnapshot(
          () -> {
            hasCommonHistory =
                new Collector(database, schema, replica.getOutbox(), clock)
                    .hasCommonHistory(snapshot);
            return snapshot.callInSnapshot(
                () -> {
                  // The snapshot can have unmerged edits before this site's horizon.
                  CommonHistory history =
                      new CommonHistory(database, snapshot, /* hasOldEdits= */ false);
                  compareTables(snapshot, snapshotCatalog, history);
                  return true;
                });
          });
    }
  }

  /**
   * The calling thread waits, so one worker at a time can use its connections in {@link
   * #compareRows}.
   */
  private void compareTables(Database snapshot, Catalog snapshotCatalog, CommonHistory history) {
    RowClockStore clocks = new RowClockStore(snapshot);
    Queue<Table> tables =
        selectCommonTables(catalog, snapshotCatalog).stream()
            .sorted(Comparator.comparingLong(clocks::getByteCount).reversed())
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    (areRowsCommitted ? replica.getExecutors() : StorageExecutors.DIRECT)
        .runWorkers(
            areRowsCommitted ? tables.size() : 1,
            () -> {
              try (DifferingRowScanner scanner =
                  areRowsCommitted
                      ? new DifferingRowScanner(database.getFile(), snapshot.getFile())
                      : new DifferingRowScanner(database, snapshot.getFile())) {
                CommonHistory workerHistory = scanner.readHistory();
                for (Table table = tables.poll(); table != null; table = tables.poll()) {
                  scanner.scanTable(
                      table,
                      snapshotCatalog.getTable(table.getId()),
                      difference -> mayBeDisputed(difference, workerHistory),
                      rows -> compareRows(snapshot, snapshotCatalog, history, rows));
                }
              }
            });
  }

  /** Returns false if the timestamps alone show that edits explain {@code difference}. */
  private boolean mayBeDisputed(DifferingRowScanner.Difference difference, CommonHistory history) {
    RowState own = difference.clock();
    RowState other = difference.snapshotClock();
    for (Column column : difference.columns()) {
      Timestamp time = getWriteTime(own, column);
      Timestamp otherTime = getWriteTime(other, column);
      if (canBeSameWrite(time, otherTime, history)
          && (hasCommonHistory || isDated(column, time, otherTime))
          && (column.derivation() == null || containsWrites(own, other, history))) {
        return true;
      }
    }
    return isRebuild && difference.columns().isEmpty();
  }

  /** Returns whether both values are of one write, whatever else either side has merged. */
  private static boolean isDated(Column column, Timestamp time, Timestamp otherTime) {
    return column.derivation() == null && time.clock() != 0 && time.equals(otherTime);
  }

  private static Timestamp getWriteTime(RowState row, Column column) {
    Cell cell = row.findCell(column.id());
    return cell == null ? Timestamp.ZERO : cell.timestamp();
  }

  private static boolean canBeSameWrite(Timestamp time, Timestamp other, CommonHistory history) {
    return time.equals(other)
        || (history.findDelivery(other) == Delivery.COMMON
            && history.findDelivery(time) == Delivery.COMMON);
  }

  /** Returns the live tables of {@code source} that {@code other} has with the same keys. */
  private static List<Table> selectCommonTables(Catalog source, Catalog other) {
    return source.getLiveTables().stream()
        .filter(
            table -> {
              Table otherTable = other.findTable(table.getId());
              return otherTable != null
                  && !otherTable.isDropped()
                  && table.hasKeyValuesOf(otherTable);
            })
        .toList();
  }

  private synchronized void compareRows(
      Database snapshot, Catalog snapshotCatalog, CommonHistory history, Set<RowReference> rows) {
    try (RowStateReader states = new RowStateReader(database, replica.getOutbox(), catalog, rows);
        RowStateReader snapshotStates = new RowStateReader(snapshot)) {
      for (RowReference row : rows) {
        if (disputesByRow.size() < MAX_ROW_COUNT) {
          Table table = catalog.getTable(row.tableId());
          RowState state = states.readState(table, row.key());
          Table snapshotTable = snapshotCatalog.getTable(row.tableId());
          RowState other = snapshotStates.readState(snapshotTable, row.key());
          if (isRebuild
              && isInsertCommon(state, other, states.findUnsealedEdits(row), history)
              && states.containsRow(table, row.key())
              && !snapshotStates.containsRow(snapshotTable, row.key())
              && (other.isVisible() || other.deleteTime() == null)) {
            missingRows.put(
                abbreviateRow(row),
                new SpooledRow(
                    replaceKey(state, RowKey.MINIMUM, List.of()),
                    new SpooledCells(state.cells(), spool)));
            putDisputes(row, List.of());
          } else if (state.isVisible() && other.isVisible()) {
            compareCells(row, state, other, states.findUnsealedEdits(row), history);
          }
        }
      }
    }
  }

  /** Returns whether {@code state} is visible by an insert that the snapshot has merged too. */
  private boolean isInsertCommon(
      RowState state, RowState other, @Nullable RowState edits, CommonHistory history) {
    Timestamp time = state.insertTime();
    return time != null
        && state.isVisible()
        && (edits == null || (edits.insertTime() == null && edits.deleteTime() == null))
        && (time.equals(other.insertTime())
            || (hasCommonHistory
                && !isBound(time)
                && (time.clock() == 0 || history.findDelivery(time) == Delivery.COMMON)));
  }

  private void compareCells(
      RowReference row,
      RowState state,
      RowState other,
      @Nullable RowState edits,
      CommonHistory history) {
    List<Dispute> disputes = new ArrayList<>();
    boolean isRowDisputed = false;
    for (Cell cell : state.cells()) {
      Column column = catalog.getTable(row.tableId()).getColumn(cell.columnId());
      Cell otherCell = other.findCell(cell.columnId());
      if (otherCell == null || column.isDropped() || !isDisputed(cell, otherCell, history)) {
        continue;
      }
      // A write of another column can change a transformed value.
      boolean isComparable =
          column.derivation() != null
              ? edits == null
                  && containsWrites(state, other, history)
                  && containsWrites(other, state, history)
              : edits == null
                  || (edits.deleteTime() == null && edits.findCell(column.id()) == null);
      if (isComparable
          && (hasCommonHistory || isDated(column, cell.timestamp(), otherCell.timestamp()))) {
        isRowDisputed = true;
        addDispute(row, cell, otherCell, history, disputes);
      }
    }
    if (isRowDisputed) {
      putDisputes(row, disputes);
    }
  }

  private void putDisputes(RowReference row, List<Dispute> disputes) {
    RowReference abbreviated = abbreviateRow(row);
    disputesByRow.put(abbreviated, spoolDisputes(disputes));
    if (!abbreviated.equals(row)) {
      longKeys.put(abbreviated, spool.addValue(Value.ofBlob(row.key().getBytes())));
    }
  }

  /** Replaces the end of a long key by the key's hash. */
  private static RowReference abbreviateRow(RowReference row) {
    byte[] key = row.key().getBytes();
    if (key.length <= MAX_RETAINED_KEY_BYTES) {
      return row;
    }
    ByteWriter abbreviated = new ByteWriter();
    abbreviated.writeBytes(key, 0, MAX_RETAINED_KEY_BYTES);
    abbreviated.writeBytes(Hash.compute(key).toBytes());
    return new RowReference(row.tableId(), RowKey.fromBytes(abbreviated.toByteArray()));
  }

  private RowReference expandRow(RowReference abbreviated) {
    return longKeys.get(abbreviated) instanceof Value.BytesValue key
        ? new RowReference(abbreviated.tableId(), RowKey.fromBytes(key.getBytes()))
        : abbreviated;
  }

  private static RowState replaceKey(RowState row, RowKey key, List<Cell> cells) {
    return new RowState(
        key, row.insertTime(), row.deleteTime(), cells, row.insertReplacedTime(), row.deletedRow());
  }

  private SpooledDisputes spoolDisputes(List<Dispute> disputes) {
    BitSet restoredColumnIds = new BitSet();
    disputes.forEach(
        dispute -> restoredColumnIds.set(dispute.replacement.columnId(), dispute.isRestored));
    return new SpooledDisputes(
        new SpooledCells(
            disputes.stream().map(dispute -> dispute.replacement.withValue(dispute.value)).toList(),
            spool),
        new SpooledCells(disputes.stream().map(Dispute::replacement).toList(), spool),
        restoredColumnIds);
  }

  /**
   * Returns whether the replica of {@code row} has certainly merged each write of {@code other}.
   */
  private static boolean containsWrites(RowState row, RowState other, CommonHistory history) {
    return other.cells().stream()
        .allMatch(
            write -> {
              Timestamp time = write.timestamp();
              Cell cell = row.findCell(write.columnId());
              return (cell != null && cell.timestamp().equals(time))
                  ? history.hasSiteMerged(time)
                  : history.findDelivery(time) == Delivery.COMMON && !isBound(time);
            });
  }

  /** A timestamp with site id 0, other than time zero, is only a bound. */
  private static boolean isBound(Timestamp time) {
    return time.siteId() == 0 && time.clock() != 0;
  }

  private void addDispute(
      RowReference row, Cell cell, Cell other, CommonHistory history, List<Dispute> disputes) {
    Timestamp time = cell.timestamp().clock() == 0 ? other.timestamp() : cell.timestamp();
    // A clone can write another value with the same timestamp, and the greater one wins.
    boolean canLoseTie =
        cell.requireValue().compareTo(other.requireValue()) < 0 && !history.hasSiteMerged(time);
    boolean isTransformed =
        catalog.getTable(row.tableId()).getColumn(cell.columnId()).derivation() != null;
    if (!canLoseTie && !isBound(time) && !isBound(other.timestamp())) {
      disputes.add(
          new Dispute(
              spool.addValue(cell.requireValue()),
              new Cell(cell.columnId(), time, spool.addValue(other.requireValue())),
              !isTransformed
                  && cell.timestamp().equals(other.timestamp())
                  && (!isRebuild
                      || BitErrors.differsInOneBit(cell.requireValue(), other.requireValue()))));
    }
  }

  private static boolean isDisputed(Cell cell, Cell other, CommonHistory history) {
    return !Objects.equals(cell.value(), other.value())
        && canBeSameWrite(cell.timestamp(), other.timestamp(), history);
  }

  private void holdValues(RowReference row) {
    SpooledRow missingRow = missingRows.get(abbreviateRow(row));
    if (missingRow != null) {
      new DisputedValueStore(database)
          .holdRow(
              catalog.getTable(row.tableId()),
              replaceKey(missingRow.stateWithoutCells, row.key(), missingRow.cells.readCells()));
    }
    SpooledDisputes disputes = Objects.requireNonNull(disputesByRow.get(abbreviateRow(row)));
    Iterator<Cell> replacements = disputes.replacements.readCells().iterator();
    for (Cell cell : disputes.ownCells.readCells()) {
      new DisputedValueStore(database)
          .holdValue(
              row, cell.requireValue(), replacements.next(), DisputedValueStore.SNAPSHOT_NAME);
    }
  }

  private void restoreRows(List<RowReference> rows) {
    for (Iterator<RowReference> iterator = rows.iterator(); iterator.hasNext(); ) {
      List<RowRepair> repairs = new ArrayList<>();
      long byteCount = 0;
      while (iterator.hasNext() && byteCount < TARGET_TRANSACTION_BYTES) {
        RowRepair repair = createRestoration(iterator.next());
        repairs.add(repair);
        byteCount +=
            repair.compared().countValueBytes()
                + Objects.requireNonNull(repair.other()).countValueBytes();
      }
      replica.applyRepairs(repairs);
      while (!longKeys.isEmpty() && replica.compactRowClocks()) {
        // Each repair of a long key adds a run of row clocks, and each lookup opens all runs.
      }
    }
  }

  /** The repair also lists the values that stay held. */
  private RowRepair createRestoration(RowReference row) {
    Table table = catalog.getTable(row.tableId());
    RowVersion loaded =
        database.callInSnapshot(() -> RowVersion.readVersion(database, table, row.key()));
    List<Value> heldValues = new DisputedValueStore(database).restoreValues(loaded).values();
    List<Value> values = loaded.values() == null ? null : new ArrayList<>(loaded.values());
    for (int columnId :
        Objects.requireNonNull(disputesByRow.get(abbreviateRow(row))).restoredColumnIds.stream()
            .toArray()) {
      int index = table.getCellColumns().indexOf(table.getColumn(columnId));
      if (values != null && heldValues != null) {
        values.set(index, heldValues.get(index));
      }
    }
    return new RowRepair(
        RowRepair.Action.RESTORE,
        loaded,
        new RowVersion(table, row.key(), loaded.clock(), values),
        DisputedValueStore.SNAPSHOT_NAME);
  }

  private void forEachRowGroup(Consumer<List<RowReference>> consumer) {
    List<RowReference> rows = List.copyOf(disputesByRow.keySet());
    for (int start = 0; start < rows.size(); start += ROWS_PER_TRANSACTION) {
      consumer.accept(
          rows.subList(start, Math.min(rows.size(), start + ROWS_PER_TRANSACTION)).stream()
              .map(this::expandRow)
              .sorted()
              .toList());
    }
  }
}
