package io.syncline.sync.integrity;

import io.syncline.core.schema.Table;
import io.syncline.storage.Replica;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the b-trees and the row clock checksums of the tables that a pass reaches, and repairs
 * what the site alone can.
 */
final class StructureCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(StructureCheck.class);

  private final NodeServices services;
  private final StorageWorker<Replica> reader;

  StructureCheck(NodeServices services, StorageWorker<Replica> reader) {
    this.services = services;
    this.reader = reader;
  }

  /**
   * Checks the tables that begin in {@code part}, and completes with whether an index was rebuilt.
   */
  CompletableFuture<Boolean> checkTables(LocalPart part) {
    return reader
        .submit(replica -> findDefectiveTable(replica, part))
        .thenCompose(
            tableName ->
                tableName.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : services
                        .getReplica()
                        .execute(replica -> rebuildIndexes(replica, tableName.get())));
  }

  /** Deletes the corrupt row clocks, and completes with whether there were any. */
  CompletableFuture<Boolean> discardCorruptClocks(ComparisonSchedule schedule) {
    return reader
        .submit(StructureCheck::findTablesWithCorruptClocks)
        .thenCompose(
            tables ->
                services
                    .getReplica()
                    .submit(
                        replica -> {
                          if (tables.isEmpty()) {
                            return false;
                          }
                          for (Table table : tables) {
                            LOGGER.warn(
                                "table {} has corrupt row clocks; a comparison restores them",
                                table.getName());
                          }
                          schedule.requestFullPass();
                          if (!services.getSite().getIdentity().role().isDepot()) {
                            advanceHorizon(replica);
                          }
                          replica.getRepairer().discardCorruptClocks();
                          replica.getQuarantine().retryFailedBatches();
                          return true;
                        }));
  }

  /** Makes an edit that a discarded row clock could supersede wait for a depot's row clocks. */
  private void advanceHorizon(Replica replica) {
    Database database = replica.getDatabase();
    Collector collector =
        new Collector(database, replica.getSchema(), replica.getOutbox(), services.getClock());
    database.runInTransaction(collector::advanceHorizonToLimit);
  }

  private static Optional<String> findDefectiveTable(Replica replica, LocalPart part) {
    Database database = replica.getDatabase();
    List<String> tableNames = new ArrayList<>();
    if (part.start().equals(ScanPosition.START)) {
      tableNames.addAll(TableCheck.listInternalTables(database));
    }
    replica.getSchema().getCatalog().getLiveTables().stream()
        .filter(
            table ->
                table.getId() > part.start().tableId() && table.getId() <= part.end().tableId())
        .forEach(table -> tableNames.add(table.getName()));
    return tableNames.stream()
        .filter(name -> TableCheck.findDefect(database, name).isPresent())
        .findFirst();
  }

  /** Throws if the defect is not a mismatch between the table and an index, or remains. */
  private static void rebuildIndexes(Replica replica, String tableName) {
    Database database = replica.getDatabase();
    Optional<String> defect = TableCheck.findDefect(database, tableName);
    if (defect.filter(text -> text.contains(" index ")).isPresent()) {
      LOGGER.warn("rebuilding the indexes of table {}: {}", tableName, defect.orElseThrow());
      replica.getRepairer().rebuildIndexes(tableName);
      defect = TableCheck.findDefect(database, tableName);
    }
    if (defect.isPresent()) {
      throw StorageException.forCorruptFile(database.getFile(), defect.get());
    }
  }

  private static List<Table> findTablesWithCorruptClocks(Replica replica) {
    Database database = replica.getDatabase();
    return database.callInSnapshot(
        () -> new RowClockStore(database).findCorruptTables(replica.getSchema().getCatalog()));
  }
}
