package io.syncline.storage;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.CommonHistory;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.integrity.BitErrors;
import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a snapshot from silently overwriting the last intact copy of a value. Two values with one
 * timestamp show that either the snapshot or this site is damaged, but not which.
 */
final class SnapshotCrossCheck {
  private static final int ROWS_PER_TRANSACTION = 32;
  private static final int MAX_ROW_COUNT = 10_000;
  private static final String SNAPSHOT_NAME = "a snapshot";

  private final Replica replica;
  private final Database database;
  private final Catalog catalog;
  private final Clock clock;
  private boolean isRebuild;

  /**
   * The rows that a depot should check against its log, with those of this site's cells that a join
   * restores or a rebuild lists.
   */
  private final Map<RowReference, List<Cell>> disputedCells = new TreeMap<>();

  /** Use an instance for one load. */
  SnapshotCrossCheck(Replica replica, Clock clock) {
    this.replica = replica;
    this.clock = clock;
    database = replica.getDatabase();
    catalog = replica.getSchema().getCatalog();
  }

  /** Runs {@code join}, and keeps this site's disputed values until a comparison decides. */
  MergeResult checkJoin(Path snapshotFile, Supplier<MergeResult> join) {
    findDisputes(snapshotFile);
    MergeResult result = join.get();
    forEachRepairGroup(repairs -> replica.applyRepairs(repairs));
    return result;
  }

  /**
   * Runs {@code rebuild}, and keeps a disputed value until a comparison decides if a flipped bit in
   * the snapshot explains it. It only lists the others, because a revoked depot can have forged
   * them.
   */
  MergeResult checkRebuild(Path snapshotFile, Supplier<MergeResult> rebuild) {
    isRebuild = true;
    findDisputes(snapshotFile);
    MergeResult result = rebuild.get();
    forEachRepairGroup(
        repairs -> {
          database.runInTransaction(() -> repairs.forEach(this::listReplacedRow));
          replica.applyRepairs(
              repairs.stream().map(SnapshotCrossCheck::selectFlippedValues).toList());
        });
    return result;
  }

  /** Restricts {@code undo} to the values that differ from the loaded ones in one bit. */
  private static RowRepair selectFlippedValues(RowRepair undo) {
    RowVersion loaded = undo.compared();
    List<Value> values = new ArrayList<>(Objects.requireNonNull(loaded.values()));
    List<Value> siteValues = Objects.requireNonNull(Objects.requireNonNull(undo.other()).values());
    for (int index = 0; index < values.size(); index++) {
      if (BitErrors.differsInOneBit(values.get(index), siteValues.get(index))) {
        values.set(index, siteValues.get(index));
      }
    }
    return new RowRepair(
        RowRepair.Action.RESTORE,
        loaded,
        new RowVersion(loaded.table(), loaded.key(), loaded.clock(), values),
        SNAPSHOT_NAME);
  }

  /** Also lists the row as unresolved, so that the next comparison has a depot check its log. */
  private void listReplacedRow(RowRepair undo) {
    RowVersion replaced = Objects.requireNonNull(undo.other());
    RowVersion kept = Objects.requireNonNull(selectFlippedValues(undo).other());
    if (!Objects.equals(replaced.values(), kept.values())) {
      new Differences(database)
          .addDifference(
              new RowRepair(RowRepair.Action.REPLACE, replaced, undo.compared(), SNAPSHOT_NAME),
              true,
              clock.getEpochMillis());
    }
    new Differences(database).addSuspect(undo, clock.getEpochMillis());
  }

  private void findDisputes(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      ReplicaSchema schema = replica.getSchema();
      ReplicaSchema snapshotSchema = new ReplicaSchema(snapshot, replica.getSiteId(), clock);
      int version = catalog.getVersion();
      if (version == 0
          || snapshotSchema.getVersion() != version
          || snapshotSchema.getSchemaHash(version) != schema.getSchemaHash(version)
          || !schema.findDrift().isEmpty()) {
        return;
      }
      replica.runWithoutFsync(() -> replica.getOutbox().reconcileRows(catalog));
      database.callInSnapshot(
          () -> {
            // Otherwise a collected timestamp can be that of an edit which only one side has.
            if (new Collector(database, schema, replica.getOutbox(), clock)
                    .chooseSnapshotMode(snapshot)
                != Collector.SnapshotMode.REPLACE) {
              snapshot.callInSnapshot(
                  () -> {
                    CommonHistory history = new CommonHistory(database, snapshot);
                    ContentScanner.forEachDifferingPart(
                        database,
                        snapshot,
                        catalog,
                        ScanPosition.START,
                        Long.MAX_VALUE,
                        rows -> compareRows(snapshot, history, rows));
                    return true;
                  });
            }
            return true;
          });
    }
  }

  private void compareRows(Database snapshot, CommonHistory history, Set<RowReference> rows) {
    try (RowStateReader states = new RowStateReader(database, replica.getOutbox(), catalog, rows);
        RowStateReader snapshotStates = new RowStateReader(snapshot)) {
      for (RowReference row : rows) {
        if (disputedCells.size() < MAX_ROW_COUNT && states.findUnsealedEdits(row) == null) {
          Table table = catalog.getTable(row.tableId());
          RowState state = states.readState(table, row.key());
          RowState other = snapshotStates.readState(table, row.key());
          if (!listDisputedCells(
                  table, history.zeroCommonWrites(state), history.zeroCommonWrites(other))
              .isEmpty()) {
            disputedCells.put(
                row,
                listDisputedCells(table, state, other).stream()
                    .filter(cell -> isRebuild || !canLoseTie(cell, other))
                    .toList());
          }
        }
      }
    }
  }

  /** A clone can write another value with the same timestamp, and the greater one wins. */
  private static boolean canLoseTie(Cell cell, RowState other) {
    return cell.timestamp().clock() != 0
        && cell.requireValue()
                .compareTo(Objects.requireNonNull(other.findCell(cell.columnId())).requireValue())
            < 0;
  }

  private static List<Cell> listDisputedCells(Table table, RowState state, RowState other) {
    return state.cells().stream()
        .filter(
            cell ->
                isDisputed(table.getColumn(cell.columnId()), cell, other.findCell(cell.columnId())))
        .toList();
  }

  /** A timestamp with site id 0, other than time zero, is only a bound. */
  private static boolean isDisputed(Column column, Cell cell, @Nullable Cell other) {
    return other != null
        && !column.isDropped()
        && column.derivation() == null
        && cell.timestamp().equals(other.timestamp())
        && (cell.timestamp().siteId() != 0 || cell.timestamp().clock() == 0)
        && !Objects.equals(cell.value(), other.value());
  }

  /** Passes the repairs that would put the disputed values back. */
  private void forEachRepairGroup(Consumer<List<RowRepair>> consumer) {
    List<RowRepair> repairs = new ArrayList<>();
    disputedCells.forEach(
        (row, cells) -> {
          Table table = catalog.getTable(row.tableId());
          RowVersion loaded =
              database.callInSnapshot(() -> RowVersion.readVersion(database, table, row.key()));
          if (loaded.values() != null) {
            List<Value> values = new ArrayList<>(loaded.values());
            cells.forEach(
                cell ->
                    values.set(
                        table.getCellColumns().indexOf(table.getColumn(cell.columnId())),
                        cell.requireValue()));
            repairs.add(
                new RowRepair(
                    RowRepair.Action.RESTORE,
                    loaded,
                    new RowVersion(table, row.key(), loaded.clock(), values),
                    SNAPSHOT_NAME));
          }
        });
    for (int start = 0; start < repairs.size(); start += ROWS_PER_TRANSACTION) {
      consumer.accept(
          repairs.subList(start, Math.min(repairs.size(), start + ROWS_PER_TRANSACTION)));
    }
  }
}
