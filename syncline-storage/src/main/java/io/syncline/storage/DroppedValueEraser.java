package io.syncline.storage;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Envelope;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.ClockEraser;
import io.syncline.storage.row.DroppedInputs;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Erases the values of dropped columns and tables from a snapshot. */
public final class DroppedValueEraser {
  /** The {@link SnapshotFilter} that was applied to a snapshot. */
  private static final String APPLIED_VERSION = "snapshot_erased_version";

  private static final String APPLIED_CLOCK = "snapshot_erased_clock";

  private DroppedValueEraser() {}

  /**
   * Erases all dropped values from the snapshot from which a site is about to be created, unless
   * its sender has. That of a snapshot file has not.
   *
   * @return the filter that keeps them out of the site's later snapshots
   */
  public static SnapshotFilter completeErasure(Path file, Clock clock) {
    SnapshotFilter laterFilter;
    boolean isErased;
    try (Database snapshot = Database.open(file, clock)) {
      ReplicaUpgrade.upgradeDatabase(snapshot, clock);
      ReplicaSchema schema = new ReplicaSchema(snapshot, 0, clock);
      SnapshotFilter filter =
          SnapshotFilter.ALL.limitToVersion(schema.getVersion()).normalizeFilter(schema);
      Metadata metadata = new Metadata(snapshot);
      isErased =
          metadata.getLong(APPLIED_VERSION) == filter.erasedVersion()
              && metadata.getLong(APPLIED_CLOCK) == filter.erasedClock();
      snapshot.runInTransaction(
          () -> {
            if (!isErased) {
              eraseValues(snapshot, schema, new Outbox(snapshot, 0, clock), filter);
            }
            storeAppliedFilter(snapshot, SnapshotFilter.NONE);
          });
      new DroppedValues(snapshot).purgeValues(Long.MAX_VALUE); // Those that later versions missed.
      long erasedClock = GarbageCollectionHorizon.readHorizon(snapshot).clock();
      if (!new PartitionStore(snapshot).getSubscription().isAll()) {
        // The horizon has not passed the inputs in the partitions that the site can gain later.
        erasedClock =
            Math.max(erasedClock, (MergeStores.readMaxClock(snapshot) | Timestamp.MAX_COUNTER) + 1);
      }
      laterFilter =
          new SnapshotFilter(filter.erasedVersion(), Math.min(filter.erasedClock(), erasedClock));
    }
    if (!isErased) {
      SnapshotWriter.eraseUnusedBytes(file, clock);
    }
    return laterFilter;
  }

  /**
   * Applies a normalized {@code filter} in the caller's transaction, and leaves the freed bytes to
   * the caller. The horizon moves past the erased inputs, so a late edit that needs one fetches it.
   */
  static void eraseValues(
      Database snapshot, ReplicaSchema schema, Outbox outbox, SnapshotFilter filter) {
    storeAppliedFilter(snapshot, filter);
    int version = filter.erasedVersion();
    if (version == 0) {
      return;
    }
    new DroppedValues(snapshot).deleteValuesThrough(version);
    Map<Table, ClockEraser> erasers = new LinkedHashMap<>();
    for (Table erasedTable : schema.findMigration(version).orElseThrow().getCatalog().getTables()) {
      Table table = schema.getCatalog().getTable(erasedTable.getId());
      if (table.isDropped()) {
        new RowClockStore(snapshot).deleteClocks(table);
      } else if (!DroppedInputs.findEndedColumnIds(erasedTable).isEmpty()) {
        erasers.put(table, new ClockEraser(snapshot, table, erasedTable, version));
      }
    }
    long horizonClock =
        filter.erasedClock() == Long.MAX_VALUE
            ? erasers.values().stream().mapToLong(ClockEraser::findCollectingClock).max().orElse(0)
            : filter.erasedClock();
    if (horizonClock > 0) {
      new Collector(snapshot, schema, outbox, schema.getClock())
          .advanceSnapshotHorizon(new GarbageCollectionHorizon(horizonClock, version));
    }
    erasers.forEach(
        (table, eraser) -> {
          try (SqliteEvaluator evaluator = new SqliteEvaluator(table)) {
            eraser.eraseValues(evaluator);
          }
        });
  }

  /** Returns a test for the batches that have a value which the normalized {@code filter} omits. */
  public static Predicate<Batch> createBatchTest(SnapshotFilter filter, SchemaHistory history) {
    Catalog catalog = history.findMigration(filter.erasedVersion()).orElseThrow().getCatalog();
    return batch -> hasDroppedValue(batch, catalog);
  }

  private static boolean hasDroppedValue(Batch batch, Catalog catalog) {
    if (MissedWriteNotice.isNotice(batch)) {
      return DroppedValues.hasValueThrough(MissedWriteNotice.decode(batch), catalog.getVersion());
    } else if (batch.isEnvelope()) {
      return hasDroppedValue(Envelope.decode(batch).batch(), catalog);
    } else if (batch.header().schemaVersion() >= catalog.getVersion()) {
      return false;
    }
    Map<Integer, BitSet> writtenIdsByTableId = new HashMap<>();
    batch.forEachRow(
        (tableId, row) -> {
          BitSet writtenIds = writtenIdsByTableId.computeIfAbsent(tableId, unused -> new BitSet());
          row.cells().stream()
              .filter(cell -> !Value.NULL.equals(cell.value()))
              .forEach(cell -> writtenIds.set(cell.columnId()));
        });
    return writtenIdsByTableId.entrySet().stream()
        .anyMatch(
            entry -> {
              Table table = catalog.getTable(entry.getKey());
              return table.isDropped()
                  || DroppedInputs.findEndedColumnIds(table).intersects(entry.getValue());
            });
  }

  private static void storeAppliedFilter(Database snapshot, SnapshotFilter filter) {
    Metadata metadata = new Metadata(snapshot);
    metadata.setValue(APPLIED_VERSION, filter.erasedVersion());
    metadata.setValue(APPLIED_CLOCK, filter.erasedClock());
  }
}
