package io.syncline.storage.salvage;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchValidator;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.BodySpool;
import io.syncline.storage.batch.GroupBuilder;
import io.syncline.storage.batch.GroupLinker;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.row.TableRows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * Encodes a site's sealed edits again from its row clocks and tables, with their original
 * timestamps. A write that a later one has replaced is not recovered, and a column with an unsealed
 * edit has that edit's value.
 */
final class BatchRecovery {
  private final ReadableCopy copy;
  private final ReplicaSchema schema;
  private final long afterClock;

  /** Selects all edits after {@code afterClock}, so that no sealed transaction is split. */
  BatchRecovery(ReadableCopy copy, long afterClock) {
    this.copy = copy;
    this.afterClock = afterClock;
    schema = copy.replica().getSchema();
  }

  /** Returns a group that is valid until {@code spool} is closed; empty if there is no edit. */
  List<Batch> buildBatches(ChainHead predecessor, GroupLinker linker, BodySpool spool) {
    Catalog catalog = schema.getCatalog();
    if (!copy.hasAllRowClocks()
        || copy.isAnyDamaged(OutboxSql.TABLE)
        || !schema.findDrift().isEmpty()
        || catalog.getLiveTables().stream().anyMatch(table -> copy.isAnyDamaged(table.getName()))) {
      throw new SynclineException("the tables can lack a part of a transaction");
    }
    GroupBuilder builder =
        new GroupBuilder(
            catalog,
            catalog.getVersion(),
            spool,
            (batchBuilder, partitionId) -> batchBuilder.setNeedsLevel5(true));
    for (Table table : catalog.getLiveTables()) {
      try (TableRows rows = new TableRows(copy.getDatabase(), table)) {
        new RowClocks(copy.getDatabase())
            .forEachClockOfAuthor(
                table, schema.getSiteId(), clock -> addEdits(table, rows, clock, builder));
      }
    }
    List<Batch> batches =
        builder.buildBatches(
            schema.getSiteId(), predecessor, schema.getSchemaHash(catalog.getVersion()), linker);
    batches.forEach(batch -> BatchValidator.validateBatch(batch, catalog));
    return batches;
  }

  private void addEdits(Table table, TableRows rows, RowState clock, GroupBuilder builder) {
    Timestamp deleteTime = clock.deleteTime();
    if (deleteTime != null && isSelected(deleteTime)) {
      builder.addEdit(table.getId(), RowState.ofDelete(clock.key(), deleteTime));
    }
    List<Value> values = rows.findValues(clock.key());
    if (values == null) {
      return;
    }
    RowState row = RowValues.completeClock(table, clock.key(), clock, values);
    Iterator<Value> valueIterator = values.iterator();
    Optional<Timestamp> insertTime =
        Optional.ofNullable(row.insertTime())
            .filter(this::isSelected)
            .filter(time -> row.isVisible());
    List<Cell> cells = new ArrayList<>();
    for (Column column : table.getCellColumns()) {
      Value value = valueIterator.next();
      // An INSERT has each column that it wrote, also one that another site has overwritten.
      Cell stored = row.findCell(column.id());
      boolean isOmitted =
          table.canInsertOmit(column)
              && (stored == null
                  || insertTime.filter(time -> time.isAfter(stored.timestamp())).isPresent());
      row.cells().stream()
          .filter(
              cell ->
                  cell.columnId() == column.id()
                      || (table.getColumn(cell.columnId()).isDropped()
                          && table.getLineage().dependsOn(column.id(), cell.columnId())))
          .map(Cell::timestamp)
          .filter(this::isSelected)
          .max(Comparator.naturalOrder())
          .or(() -> isOmitted ? Optional.empty() : insertTime)
          .ifPresent(time -> cells.add(new Cell(column.id(), time, value)));
    }
    if (insertTime.isPresent() || !cells.isEmpty()) {
      builder.addEdit(table.getId(), new RowState(row.key(), insertTime.orElse(null), null, cells));
    }
  }

  private boolean isSelected(Timestamp time) {
    return time.siteId() == schema.getSiteId() && time.clock() > afterClock;
  }
}
