package io.syncline.storage.salvage;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Envelope;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.DamagedRange;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.ShadowedRows;
import io.syncline.storage.row.ValueSpool;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Removes corrupt blocks of row clocks without letting an edit win against a lost timestamp.
 *
 * <p>Invariant: afterwards each timestamp of a damaged row is either stored again or before the
 * {@link GarbageCollectionHorizon}, so that a batch which it could supersede waits for another
 * site's row clocks. Use an instance once.
 */
public final class RowClockRecovery {
  /** Bounds the heap for the writes that are read from the log. */
  private static final long MAX_WRITE_BYTES = 64 << 20;

  private static final int HEAP_BYTES_PER_CELL = 100;

  private final Replica replica;
  private final Database database;
  private final Map<RowReference, RowState> writes = new TreeMap<>();
  private List<DamagedRange> ranges = List.of();
  private long writeByteCount;

  public RowClockRecovery(Replica replica) {
    this.replica = replica;
    database = replica.getDatabase();
  }

  /** Describes the corrupt row clocks of the replica in {@code file}, if it has any. */
  public static Optional<String> findDefect(Path file) {
    try (Database database = Database.openReadOnly(file)) {
      return database.callInSnapshot(
          () ->
              SchemaObject.find(database, "table", "_syncline_clock_run")
                  .flatMap(
                      unused ->
                          database.queryFirst(
                              "SELECT content FROM _syncline_migration WHERE is_applied ORDER BY version DESC",
                              row -> Migration.decode(row.getBytes(0)).getCatalog()))
                  .flatMap(
                      catalog ->
                          new RowClockStore(database)
                              .findCorruptTables(catalog).stream().findFirst())
                  .map(table -> "table " + table.getName() + " has corrupt row clocks"));
    }
  }

  /**
   * Recomputes the damaged clocks if {@code log} has every write of their rows, and otherwise
   * advances the horizon past them.
   *
   * @throws StorageException that reports a corrupt file, and changes nothing, if the horizon
   *     cannot pass the other sites' writes
   */
  public void recoverClocks(StreamLog log) {
    // The scan of the log takes no write lock. Another process's merge invalidates its result.
    String changeToken = new RowClockStore(database).readChangeToken();
    boolean isLogComplete = database.callInSnapshot(() -> tryReadLoggedWrites(log));
    database.runInTransaction(
        () -> {
          RowClockStore store = new RowClockStore(database);
          GarbageCollectionHorizon lostHorizon = GarbageCollectionHorizon.NONE;
          if (!isLogComplete || !changeToken.equals(store.readChangeToken())) {
            ranges = store.findDamagedRanges(getCatalog());
            writes.clear();
            lostHorizon = advanceHorizon();
          }
          replica
              .getSealedBatches()
              .listMissing(replica.getAppliedVector(), 0, Integer.MAX_VALUE)
              .forEach(this::addWrites);
          store.discardCorruptBlocks(getCatalog());
          for (Table table : listDamagedTables()) {
            removeOutdatedClocks(table);
            storeWrites(table, lostHorizon);
          }
        });
  }

  /** Returns whether {@link #writes} has every merged write of the damaged rows. */
  private boolean tryReadLoggedWrites(StreamLog log) {
    ranges = new RowClockStore(database).findDamagedRanges(getCatalog());
    if (listDamagedTables().isEmpty()) {
      return true;
    }
    List<Interval> intervals =
        new VersionVector().listMissing(new VersionVector(replica.getAppliedVector()));
    if (!intervals.stream().allMatch(log::containsInterval)
        || listDamagedTables().stream().anyMatch(this::hasUnloggedState)) {
      return false;
    }
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    BatchCursor cursor = log.getReader().openBatchCursor(intervals);
    for (LoggedBatch logged = cursor.readNextBatch();
        logged != null;
        logged = cursor.readNextBatch()) {
      Batch batch = Envelope.unwrapRelease(Batch.decode(logged.encoded()));
      if (writeByteCount > MAX_WRITE_BYTES) {
        return false;
      } else if (!held.contains(batch.hash())) {
        addWrites(batch);
      }
    }
    return true;
  }

  /** Transforms, migrations' rows and shadowed rows store values and times that no log has. */
  private boolean hasUnloggedState(Table table) {
    return table.getLineage().hasDerivedColumns()
        || new ShadowedRows(database).containsTable(table.getId())
        || replica.getSchema().getMigrations().stream()
            .flatMap(migration -> migration.getResidualEffects().batches().stream())
            .anyMatch(batch -> batch.tableId() == table.getId());
  }

  private GarbageCollectionHorizon advanceHorizon() {
    GarbageCollectionHorizon limit =
        new Collector(
                database, replica.getSchema(), replica.getOutbox(), replica.getSchema().getClock())
            .advanceHorizonToLimit();
    new AppliedBatches(database)
        .getMaxClocks()
        .forEach(
            (siteId, maxClock) -> {
              if (siteId != replica.getSiteId() && maxClock >= limit.clock()) {
                throw StorageException.forCorruptFile(
                    database.getFile(),
                    "row clocks are corrupt, and only a snapshot can restore those of siteId="
                        + siteId);
              }
            });
    if (replica.getSiteId() == Migration.AUTHOR_SITE_ID) {
      new RowClockStore(database)
          .disableCollection(); // No other site has the oldest intact clocks.
    }
    return GarbageCollectionHorizon.readHorizon(database);
  }

  private void addWrites(Batch batch) {
    batch.forEachRow(
        (tableId, change) -> {
          if (isDamaged(tableId, change.key())) {
            writes.merge(new RowReference(tableId, change.key()), change, RowState::join);
            writeByteCount +=
                change.key().getBytes().length
                    + ValueSpool.countValueBytes(change)
                    + HEAP_BYTES_PER_CELL * (change.cells().size() + 1L);
          }
        });
  }

  /** A clock in an older run can lack the writes that the corrupt block had. */
  private void removeOutdatedClocks(Table table) {
    RowClocks clocks = new RowClocks(database);
    RowClocks.Cursor cursor = clocks.openCursor(table);
    ShadowedRows shadowed = new ShadowedRows(database);
    clocks.forEachClock(
        table,
        clock -> {
          if (isDamaged(table.getId(), clock.key())
              && !shadowed.containsRow(table.getId(), clock.key())) {
            cursor.removeClock(clock.key());
          }
        });
    cursor.finish();
    clocks.flushBlocks();
  }

  private void storeWrites(Table table, GarbageCollectionHorizon lostHorizon) {
    RowClocks clocks = new RowClocks(database);
    RowClocks.Cursor cursor = clocks.openCursor(table);
    writes.forEach(
        (row, joined) -> {
          if (row.tableId() == table.getId() && joined.getMaxClock() >= lostHorizon.clock()) {
            RowState clock = toClock(table, lostHorizon.selectRecentWrites(joined));
            cursor.putClock(clock, !clock.isVisible());
          }
        });
    cursor.finish();
    clocks.flushBlocks();
  }

  /** A stored row without an INSERT was adopted, or inserted before the horizon. */
  private RowState toClock(Table table, RowState row) {
    RowState clock =
        row.withCells(
            row.cells().stream()
                .filter(cell -> !table.getColumn(cell.columnId()).isDropped())
                .toList());
    return clock.insertTime() == null
            && clock.deleteTime() == null
            && RowVersion.readVersion(database, table, row.key()).values() != null
        ? clock.withInsertTime(Timestamp.ZERO)
        : clock;
  }

  private boolean isDamaged(int tableId, RowKey key) {
    return ranges.stream().anyMatch(range -> range.containsRow(tableId, key));
  }

  private List<Table> listDamagedTables() {
    return ranges.stream()
        .map(DamagedRange::tableId)
        .distinct()
        .map(getCatalog()::getTable)
        .filter(table -> !table.isDropped())
        .toList();
  }

  private Catalog getCatalog() {
    return replica.getSchema().getCatalog();
  }
}
