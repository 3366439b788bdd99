package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.schema.definition.TableOrder;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Writes batches through SQL so that a local trigger can read the merged rows of its parents and of
 * the tables without triggers. A table that this moves before a trigger gets its deletes last,
 * because that trigger may read the deleted rows too.
 */
final class OrderedRowWriter {
  private final MergeStores stores;
  private final Catalog catalog;
  private final List<Batch> batches;
  private final Set<Integer> triggeredTableIds;
  private MergeResult result = new MergeResult();

  OrderedRowWriter(MergeStores stores, Catalog catalog, List<Batch> batches) {
    this.stores = stores;
    this.catalog = catalog;
    this.batches = batches;
    triggeredTableIds = stores.getTriggeredTableIds();
  }

  /** Returns the changed keys. */
  MergeResult writeRows() {
    try (DecodedBatches decoded = stores.createDecodedBatches()) {
      decoded.selectBatches(batches);
      List<Table> sortedTables = sortTables(decoded.listTables(catalog));
      List<Table> deferredTables = listDeferredTables(decoded, sortedTables);
      if (deferredTables.isEmpty()) {
        writeTables(decoded, sortedTables, changes -> changes);
        return result;
      }
      writeTables(decoded, List.of(), changes -> changes);
      stores.unsealedRows.updateIndex(catalog); // The rollback must not undo the preparation.
      stores.database.executeScript("SAVEPOINT deferred_deletes");
      try {
        writeTables(
            decoded,
            sortedTables,
            changes ->
                deferredTables.contains(changes.table())
                    ? changes.selectRows(/* selectsDeletes= */ false)
                    : changes);
        decodeAndWriteTables(
            deferredTables, changes -> changes.selectRows(/* selectsDeletes= */ true));
      } catch (StorageException e) {
        if (!e.isStatementError()) {
          throw e;
        }
        // A local UNIQUE constraint can need a delete to precede an insert.
        stores.database.executeScript("ROLLBACK TO deferred_deletes");
        stores.connection.hideTriggers();
        result = new MergeResult();
        decodeAndWriteTables(decoded.listTables(catalog), changes -> changes);
      }
      stores.database.executeScript("RELEASE deferred_deletes");
      return result;
    }
  }

  private List<Table> sortTables(List<Table> tables) {
    return triggeredTableIds.isEmpty() || tables.size() < 2
        ? tables
        : TableOrder.sortParentsFirst(
            stores.database,
            tables.stream()
                .sorted(Comparator.comparing(table -> triggeredTableIds.contains(table.getId())))
                .toList(),
            Table::getName);
  }

  /** Returns the tables with deletes that precede an older table with a trigger, children first. */
  private List<Table> listDeferredTables(DecodedBatches decoded, List<Table> sortedTables) {
    List<Table> deferredTables = new ArrayList<>();
    int minLaterTriggeredId = Integer.MAX_VALUE;
    for (int index = sortedTables.size() - 1; index >= 0; index--) {
      Table table = sortedTables.get(index);
      if (table.getId() > minLaterTriggeredId && decoded.hasDeletes(table)) {
        deferredTables.add(table);
      }
      if (triggeredTableIds.contains(table.getId())) {
        minLaterTriggeredId = Math.min(minLaterTriggeredId, table.getId());
      }
    }
    return deferredTables;
  }

  /** A fold consumes its input, so each further pass decodes the batches again. */
  private void decodeAndWriteTables(List<Table> tables, UnaryOperator<TableChanges> filter) {
    try (DecodedBatches decoded = stores.createDecodedBatches()) {
      decoded.selectBatches(batches);
      writeTables(decoded, tables, filter);
    }
  }

  private void writeTables(
      DecodedBatches decoded, List<Table> tables, UnaryOperator<TableChanges> filter) {
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.prepareMerge();
      decoded.foldRows(
          tables,
          changes -> {
            TableChanges selected = filter.apply(changes);
            writer.writeReceivedRows(selected);
            result.addChangedKeys(selected);
          });
      writer.flushWrites();
    }
  }
}
