package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.DependentValueTracker;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.schema.MaskedIndexes;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.Metadata;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * Masks an index once its table has a row whose entry depends on the SQLite version. It scans a
 * table with such an index after its row clocks have changed, and so finds the rows that
 * applications write. Merges mask an index in their own commit.
 */
final class IndexValueMonitor {
  /** After a scan, the next one waits this many times as long as it took. */
  private static final int PAUSE_FACTOR = 20;

  private final Database database;
  private final ReplicaSchema schema;
  private final Clock clock;
  private final Map<Integer, List<SchemaObject>> indexesByTableId = new TreeMap<>();
  private long schemaCookie = -1;
  private long nextScanNanos;
  private boolean isScanDeferred;

  IndexValueMonitor(Database database, ReplicaSchema schema, Clock clock) {
    this.database = database;
    this.schema = schema;
    this.clock = clock;
    nextScanNanos = clock.getMonotonicNanos();
  }

  void deferScan() {
    isScanDeferred = true;
  }

  /** Call it outside a transaction. */
  void scanIfDue() {
    deferScan();
    if (clock.getMonotonicNanos() - nextScanNanos >= 0) {
      runDeferredScan();
    }
  }

  /** A failure is only logged, and the next scan repeats the work. */
  void runDeferredScan() {
    if (!isScanDeferred) {
      return;
    }
    isScanDeferred = false;
    long startNanos = clock.getMonotonicNanos();
    try {
      List<Runnable> writes = database.callInSnapshot(this::planWrites);
      long endNanos = clock.getMonotonicNanos();
      nextScanNanos = endNanos + PAUSE_FACTOR * (endNanos - startNanos);
      if (!writes.isEmpty()) {
        database.runWithoutFsync(
            () -> database.runInTransaction(() -> writes.forEach(Runnable::run)));
      }
    } catch (SynclineException e) {
      LoggerFactory.getLogger(IndexValueMonitor.class)
          .warn("cannot check the expression indexes: {}", e.getMessage());
    }
  }

  private List<Runnable> planWrites() {
    if (database.readSchemaCookie() != schemaCookie) {
      readIndexes();
      schemaCookie = database.readSchemaCookie();
    }
    Metadata metadata = new Metadata(database);
    List<Runnable> writes = new ArrayList<>();
    indexesByTableId.forEach(
        (tableId, indexes) -> {
          String tokenName = "index_scan_token_" + tableId;
          String state =
              schema.getVersion()
                  + " "
                  + new RowClockStore(database).readChangeToken(tableId)
                  + indexes.stream().map(SchemaObject::sql).toList();
          long token = Hash.compute(state.getBytes(StandardCharsets.UTF_8)).high();
          if (token != metadata.getLong(tokenName)) {
            indexes.stream()
                .filter(index -> MaskedIndexes.hasDependentRow(database, index))
                .forEach(
                    index ->
                        writes.add(
                            () ->
                                DependentValueTracker.maskIndex(
                                    database, schema.getCatalog(), index)));
            writes.add(() -> metadata.setValue(tokenName, token));
          }
        });
    return writes;
  }

  private void readIndexes() {
    indexesByTableId.clear();
    Catalog catalog = schema.getCatalog();
    for (SchemaObject index : MaskedIndexes.listValueDependent(database, catalog.getLiveTables())) {
      int tableId = catalog.findLiveTable(index.tableName()).orElseThrow().getId();
      indexesByTableId.computeIfAbsent(tableId, unused -> new ArrayList<>()).add(index);
    }
  }
}
