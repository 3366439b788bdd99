package io.syncline.sync.integrity;

import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.salvage.RowClockRecovery;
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

  /**
   * Runs a {@link RowClockRecovery} if row clocks are corrupt, and completes with whether it did.
   */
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
                                "recovering the corrupt row clocks of table {}", table.getName());
                          }
                          schedule.requestFullPass();
                          try (StreamLog log = services.getSite().openLog()) {
                            new RowClockRecovery(replica).recoverClocks(log);
                          }
                          replica.getQuarantine().retryFailedBatches();
                          return true;
                        }));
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
    if (defect.filter(TableCheck::isIndexDefect).isPresent()) {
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
