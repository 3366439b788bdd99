package io.syncline.sync.integrity;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.DifferencePage;
import io.syncline.storage.integrity.DisputedValueStore;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.sync.protocol.StorageWorker;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Applies the user's decision to the {@link DisputedValueStore}, or without one updates their
 * listing.
 */
record HeldValueResolver(
    StorageWorker<Replica> reader, RepairWriter writer, Resolution resolution) {
  CompletableFuture<Void> resolveRows() {
    return resolveRowsAfter(DifferencePage.START);
  }

  private CompletableFuture<Void> resolveRowsAfter(RowReference previousRow) {
    return reader
        .submit(replica -> readDueRows(replica, previousRow))
        .thenCompose(
            page -> {
              RowReference lastRow = page.lastRow();
              CompletableFuture<Void> work =
                  resolution == Resolution.KEEP_DEPOT && previousRow.equals(DifferencePage.START)
                      ? writer.releaseDroppedTables()
                      : CompletableFuture.completedFuture(null);
              for (RowReference row : page.rows()) {
                work = work.thenCompose(unused -> resolveRow(row));
              }
              return lastRow == null ? work : work.thenCompose(unused -> resolveRowsAfter(lastRow));
            });
  }

  private DifferencePage readDueRows(Replica replica, RowReference previousRow) {
    DisputedValueStore heldValues = new DisputedValueStore(replica.getDatabase());
    if (!replica.getSchema().findDrift().isEmpty()) {
      return new DifferencePage(List.of(), null);
    }
    return heldValues
        .readRows(replica.getSchema().getCatalog(), previousRow)
        .selectRows(
            row ->
                chooseAction(replica, row) != RowRepair.Action.REVIEW_HELD
                    || !heldValues.isListingCurrent(readVersion(replica, row)));
  }

  private CompletableFuture<Void> resolveRow(RowReference row) {
    return reader
        .submit(
            replica ->
                List.of(
                    new RowRepair(chooseAction(replica, row), readVersion(replica, row), null, "")))
        .thenCompose(writer::applyRepairs);
  }

  /** {@link Resolution#KEEP_SITE} for another row must not spread a value that a log refutes. */
  private RowRepair.Action chooseAction(Replica replica, RowReference row) {
    boolean isUnresolved = new DisputedValueStore(replica.getDatabase()).isUnresolved(row);
    if (resolution == (isUnresolved ? Resolution.KEEP_SITE : Resolution.KEEP_HELD)) {
      return RowRepair.Action.REPLICATE_HELD;
    }
    return resolution == Resolution.KEEP_DEPOT
        ? RowRepair.Action.RELEASE_HELD
        : RowRepair.Action.REVIEW_HELD;
  }

  private static RowVersion readVersion(Replica replica, RowReference row) {
    Database database = replica.getDatabase();
    return database.callInSnapshot(
        () ->
            RowVersion.readVersion(
                database, replica.getSchema().getCatalog().getTable(row.tableId()), row.key()));
  }
}
