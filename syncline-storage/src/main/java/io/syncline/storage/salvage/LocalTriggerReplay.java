package io.syncline.storage.salvage;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.UniqueEnforcement;
import io.syncline.storage.localtrigger.LocalTriggerListener;
import io.syncline.storage.localtrigger.LocalTriggerSchema;
import io.syncline.storage.localtrigger.TriggerMonitor;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowChangeSink;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.RowOperation;
import io.syncline.storage.row.SqlTableWriter;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes the replicated tables of a {@link ReadableCopy} equal to those of its successor, so that
 * its local triggers update the local tables. It removes the copy's capture.
 */
final class LocalTriggerReplay {
  private final ReadableCopy copy;
  private final Database database;
  private final Database successor;

  LocalTriggerReplay(ReadableCopy copy, Database successor) {
    this.copy = copy;
    this.successor = successor;
    database = copy.getDatabase();
  }

  /** Returns the tables whose local triggers can have missed a change. */
  List<Table> replayChanges(boolean hasSameSchema) {
    Catalog catalog = copy.replica().getSchema().getCatalog();
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    database.runInTransaction(
        () ->
            SchemaRows.removeTriggers(
                database,
                trigger ->
                    !trigger.isLocal() && catalog.findLiveTable(trigger.tableName()).isPresent()));
    database.runInTransaction(() -> UniqueEnforcement.suspendIndexes(database));
    List<SchemaObject> triggers =
        SchemaObject.readAll(database).stream().filter(LocalTriggerSchema::isFiredBySync).toList();
    if (triggers.isEmpty()) {
      return List.of();
    }
    boolean isReplayed =
        hasSameSchema
            && SalvageReport.tryStep(
                () ->
                    TriggerRetry.runWithRetries(
                        () -> database.runInTransaction(() -> replayTables(catalog, triggers))));
    return catalog.getLiveTables().stream()
        .filter(table -> triggers.stream().anyMatch(trigger -> trigger.belongsTo(table.getName())))
        .filter(table -> !isReplayed || copy.isAnyDamaged(table.getName()))
        .toList();
  }

  private void replayTables(Catalog catalog, List<SchemaObject> triggers) {
    LocalTriggerSchema schema = new LocalTriggerSchema(database);
    TriggerMonitor monitor = new TriggerMonitor(database);
    LocalTriggerListener listener = new LocalTriggerListener(database, schema, monitor);
    monitor.instrumentTriggers(triggers).forEach(trigger -> trigger.replaceDefinition(database));
    monitor.runMonitored(
        () ->
            listener.removeOtherPartitions(
                catalog, new PartitionStore(successor).getSubscription()));
    catalog.getLiveTables().stream()
        .filter(table -> schema.isObserved(table.getName()))
        .forEach(table -> compareRows(table, listener));
    monitor.runMonitored(listener::applyChanges);
    triggers.forEach(trigger -> trigger.replaceDefinition(database));
  }

  private void compareRows(Table table, RowChangeSink listener) {
    try (SqlTableWriter rows = new SqlTableWriter(database, table);
        TableRows newRows = new TableRows(successor, table)) {
      forEachKey(
          database,
          table,
          key -> {
            if (!newRows.containsRow(key)) {
              listener.onRowDifference(table, RowOperation.ofDelete(key), rows);
            }
          });
      forEachKey(
          successor,
          table,
          key -> {
            if (!copy.isAnyDamaged(table.getName())
                || rows.containsRow(key)
                || isNewRow(table, key)) {
              listener.onRowDifference(
                  table, RowOperation.ofUpsert(key, newRows.loadValues(key, null).cells()), rows);
            }
          });
    }
  }

  /**
   * Distinguishes a row that the copy never had from an unreadable one, whose triggers have fired.
   */
  private boolean isNewRow(Table table, RowKey key) {
    RowState clock = new RowClocks(database).findClock(table, key);
    RowState newClock = new RowClocks(successor).findClock(table, key);
    return (clock == null || !clock.isVisible())
        && newClock != null
        && GarbageCollectionHorizon.readHorizon(database).selectRecentWrites(newClock).insertTime()
            != null;
  }

  private static void forEachKey(Database source, Table table, Consumer<RowKey> consumer) {
    source.forEachRow(
        table.getKeyColumns().stream()
            .map(column -> SqlText.quoteIdentifier(column.name()))
            .collect(
                Collectors.joining(
                    ", ", "SELECT ", " FROM " + SqlText.quoteIdentifier(table.getName()))),
        row ->
            consumer.accept(
                RowKey.of(
                    table,
                    IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList())));
  }
}
