package io.syncline.storage.salvage;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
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
    List<SchemaObject> objects = SchemaObject.readAll(database);
    List<Table> incompleteTables = new ArrayList<>();
    for (Table table : catalog.getLiveTables()) {
      if (objects.stream()
              .anyMatch(object -> object.isTrigger() && object.belongsTo(table.getName()))
          && (!hasSameSchema
              || !SalvageReport.tryStep(() -> database.runInTransaction(() -> replayTable(table)))
              || copy.isAnyDamaged(table.getName()))) {
        incompleteTables.add(table);
      }
    }
    return incompleteTables;
  }

  private void replayTable(Table table) {
    try (TableRows rows = new TableRows(database, table);
        TableRows newRows = new TableRows(successor, table)) {
      forEachKey(
          database,
          table,
          key -> {
            if (!newRows.containsRow(key)) {
              rows.deleteRow(key);
            }
          });
      forEachKey(
          successor,
          table,
          key -> {
            RowState row = rows.loadValues(key, null);
            RowState newRow = newRows.loadValues(key, null);
            if (row.isVisible()) {
              rows.updateRow(
                  key,
                  newRow.cells().stream()
                      .filter(cell -> !cell.equals(row.findCell(cell.columnId())))
                      .toList());
            } else if (!copy.isAnyDamaged(table.getName()) || isNewRow(table, key)) {
              rows.insertRow(newRow);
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
        && Horizon.readHorizon(database).selectRecentWrites(newClock).insertTime() != null;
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
