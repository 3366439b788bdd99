package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableOrder;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Writes batches through SQL so that a local trigger can read the merged rows of its parents and of
 * the tables without triggers. A table that this moves before a trigger gets its deletes last,
 * because that trigger may read the deleted rows too, unless its own triggers depend on their
 * order.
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
      if (deferredTables.stream().anyMatch(this::hasOrderDependentTriggers)) {
        writeDeletesFirst(decoded, sortedTables, deferredTables);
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

  /**
   * Returns whether a late DELETE trigger could undo the effect of another trigger of the table.
   */
  private boolean hasOrderDependentTriggers(Table table) {
    Set<String> deleteOutputs = new HashSet<>();
    Set<String> otherOutputs = new HashSet<>();
    for (SchemaObject trigger : listTriggers(table)) {
      Set<String> outputs = trigger.hasTriggerEvent("DELETE") ? deleteOutputs : otherOutputs;
      trigger.parseSql().findWrittenTables().forEach(name -> outputs.add(SqlText.foldCase(name)));
    }
    return !Collections.disjoint(deleteOutputs, otherOutputs);
  }

  /**
   * Defers no delete. Instead, the changes whose triggers may read a deleted row of {@code
   * deferredTables} come first, in creation order.
   */
  private void writeDeletesFirst(
      DecodedBatches decoded, List<Table> sortedTables, List<Table> deferredTables) {
    Predicate<Table> followsNewerTable =
        table ->
            deferredTables.stream()
                .anyMatch(
                    deferred ->
                        deferred.getId() > table.getId()
                            && sortedTables.indexOf(deferred) < sortedTables.indexOf(table));
    List<Table> splitTables =
        sortedTables.stream().filter(table -> triggeredTableIds.contains(table.getId())).toList();
    List<Table> earlyUpdateTables =
        splitTables.stream().filter(followsNewerTable).filter(this::readsOldReference).toList();
    BiPredicate<Table, RowState> isEarly =
        (table, row) ->
            TableChanges.isDelete(row)
                || (row.insertTime() == null && earlyUpdateTables.contains(table));
    writeTables(
        decoded,
        decoded.listTables(catalog),
        changes ->
            splitTables.contains(changes.table())
                ? changes.selectRows(
                    row -> isEarly.test(changes.table(), row), /* includesDroppedRows= */ false)
                : changes);
    decodeAndWriteTables(
        splitTables,
        changes ->
            changes.selectRows(
                row -> !isEarly.test(changes.table(), row), /* includesDroppedRows= */ true));
  }

  /** Returns whether an UPDATE trigger of {@code table} reads OLD beyond the row's key. */
  private boolean readsOldReference(Table table) {
    for (SchemaObject trigger : listTriggers(table)) {
      for (TokenCursor cursor = trigger.parseSql().skipObjectName(); cursor.hasNext(); ) {
        if (SqlText.isSameName(cursor.readToken().getName(), "old") && cursor.skipIfAt(".")) {
          String name = cursor.readToken().getName();
          if (trigger.hasTriggerEvent("UPDATE")
              && !table.getKeyColumns().stream()
                  .allMatch(key -> SqlText.isSameName(key.name(), name))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private List<SchemaObject> listTriggers(Table table) {
    return SchemaObject.readApplicationObjects(stores.database).stream()
        .filter(
            object -> object.isTrigger() && object.isLocal() && object.belongsTo(table.getName()))
        .toList();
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
