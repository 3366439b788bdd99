package io.syncline.storage.drift;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.migration.DropArchive;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Restores the lost values that the reference has only as the results of later migrations. They get
 * placeholders; the repair's transaction then applies those migrations and copies the results.
 */
final class DeferredValues {
  private final Map<Integer, Set<Integer>> columnIdsByTableId = new TreeMap<>();

  /** Notes that {@code columns} have placeholders, or that the table lacks rows. */
  void addColumns(Table table, List<Column> columns) {
    Set<Integer> columnIds =
        columnIdsByTableId.computeIfAbsent(table.getId(), id -> new HashSet<>());
    columns.forEach(column -> columnIds.add(column.id()));
  }

  boolean isEmpty() {
    return columnIdsByTableId.isEmpty();
  }

  List<Table> listLiveTables(Catalog catalog) {
    return columnIdsByTableId.keySet().stream()
        .map(catalog::getTable)
        .filter(table -> !table.isDropped())
        .toList();
  }

  /** Migrates to {@code version} in the caller's transaction, which has ended the drift. */
  void applyMigrations(ReplicaSchema schema, int version) {
    if (version > Math.min(schema.getLatestVersion(), schema.getPin().orElse(version))) {
      throw new SynclineException(
          Text.format(
              "cannot restore table %s at schema version %d: the reference has its values only at version %d; %s this site and repair again, or pass a site at version %2$d with --reference",
              listLiveTables(schema.getCatalog()).get(0).getName(),
              schema.getVersion(),
              version,
              schema.getPin().isPresent() ? "unpin" : "sync"));
    }
    for (Migration migration : schema.getMigrations().subList(schema.getVersion(), version)) {
      schema.discardInspection();
      new DropArchive(schema).writeArchive(migration);
      schema.getPendingMigrations().runSiteMigrations(List.of(migration), Set.of());
    }
  }

  /** Replaces what the migrations derived from placeholders. No trigger may be installed. */
  void restoreValues(RowRecovery.Context context, Table table) {
    Set<Integer> sourceIds = columnIdsByTableId.getOrDefault(table.getId(), Set.of());
    IntPredicate isAffected =
        id ->
            sourceIds.stream()
                .anyMatch(sourceId -> sourceId == id || table.getLineage().dependsOn(id, sourceId));
    restoreHiddenValues(context, table, isAffected);
    List<Column> columns =
        table.getCellColumns().stream().filter(column -> isAffected.test(column.id())).toList();
    try (TableRows rows = new TableRows(context.database(), table);
        ExpectedRows expectedRows = new ExpectedRows(context, table)) {
      RowRecovery.forEachKey(
          context.database(),
          table,
          "1",
          key -> {
            ExpectedRows.Row row = expectedRows.readRow(key);
            if (row.isInReference()) {
              rows.updateRow(
                  key,
                  columns.stream()
                      .map(
                          column ->
                              new Cell(column.id(), Timestamp.ZERO, row.findCell(column).value()))
                      .toList());
            }
          });
    }
  }

  private static void restoreHiddenValues(
      RowRecovery.Context context, Table table, IntPredicate isAffected) {
    RowClocks clocks = new RowClocks(context.database());
    RowClocks.Cursor cursor = clocks.openCursor(table, context.database());
    new RowClocks(context.database())
        .forEachClock(
            table,
            clock -> {
              RowState referenceRow =
                  context.reference().findRow(table.getId(), clock.key()).orElseThrow();
              List<Cell> cells = new ArrayList<>(clock.cells());
              cells.replaceAll(
                  cell -> {
                    Cell source = referenceRow.findCell(cell.columnId());
                    return source != null
                            && cell.value() != null
                            && cell.timestamp().clock() == 0
                            && isAffected.test(cell.columnId())
                        ? cell.withValue(source.requireValue())
                        : cell;
                  });
              if (!cells.equals(clock.cells())) {
                cursor.putClock(clock.withCells(cells), true);
              }
            });
    cursor.finish();
    clocks.flushBlocks();
  }
}
