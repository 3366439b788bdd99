package io.syncline.sync.integrity;

import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.protocol.NodeServices;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes repairs through the node's merge connection, in transactions that hold the write lock
 * briefly.
 */
final class RepairWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairWriter.class);
  private static final int MAX_TRANSACTION_ROW_COUNT = 32;

  private final NodeServices services;
  private final Consumer<MergeResult> listener;
  private long repairedRowCount;

  /** Calls {@code listener} after each transaction that has replaced rows. */
  RepairWriter(NodeServices services, Consumer<MergeResult> listener) {
    this.services = services;
    this.listener = listener;
  }

  long getRepairedRowCount() {
    return repairedRowCount;
  }

  CompletableFuture<Void> applyRepairs(List<RowRepair> repairs) {
    if (repairs.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    int rowCount = Math.min(MAX_TRANSACTION_ROW_COUNT, repairs.size());
    List<RowRepair> part = repairs.subList(0, rowCount);
    return services
        .getReplica()
        .submit(replica -> writeRows(replica, part))
        .thenAccept(result -> reportResult(result, part))
        .thenCompose(unused -> applyRepairs(repairs.subList(rowCount, repairs.size())));
  }

  CompletableFuture<Void> releaseDroppedTables() {
    return services
        .getReplica()
        .execute(replica -> replica.getRepairer().releaseDroppedTables())
        .thenRun(() -> {});
  }

  /** A write fails if a damaged value no longer matches its index entry. */
  private static MergeResult writeRows(Replica replica, List<RowRepair> repairs) {
    MergeResult result;
    try {
      result = replica.applyRepairs(repairs);
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      repairs.stream()
          .map(repair -> repair.compared().table().getName())
          .distinct()
          .forEach(replica.getRepairer()::rebuildIndexes);
      result = replica.applyRepairs(repairs);
    }
    if (result.hasProgress()) {
      replica.getQuarantine().retryFailedBatches();
    }
    return result;
  }

  private void reportResult(MergeResult result, List<RowRepair> repairs) {
    if (result.hasProgress()) {
      repairedRowCount += result.getAppliedEditCount();
      LOGGER.info(
          "repaired rows that differed from other sites: rowCount={}, tables={}",
          result.getAppliedEditCount(),
          repairs.stream()
              .map(repair -> repair.compared().table().getName())
              .distinct()
              .sorted()
              .toList());
      listener.accept(result);
      services.getApplier().requestStep();
    }
  }
}
