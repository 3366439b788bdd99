package io.syncline.storage.conflict;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.DeletedRow.ColumnTime;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A DELETE names no write of a column that its author's schema version has dropped. It conflicts
 * with none, because the migration had already removed that value. Immutable and thread-safe.
 */
final class DroppedColumnDeletes {

  /** A batch from a later schema version than the site's, and the migration to that version. */
  private record NewerBatch(BatchHeader header, Migration migration) {}

  private final Map<Integer, List<NewerBatch>> batchesBySiteId = new HashMap<>();

  /**
   * Prepares the merge of the batches with {@code headers} into a site that can have pending
   * migrations.
   */
  DroppedColumnDeletes(List<BatchHeader> headers, SchemaHistory schema, int appliedVersion) {
    Map<Integer, Optional<Migration>> migrationsByVersion = new HashMap<>();
    for (BatchHeader header : headers) {
      if (header.schemaVersion() > appliedVersion) {
        migrationsByVersion
            .computeIfAbsent(header.schemaVersion(), schema::findMigration)
            .ifPresent(
                migration ->
                    batchesBySiteId
                        .computeIfAbsent(header.siteId(), id -> new ArrayList<>())
                        .add(new NewerBatch(header, migration)));
      }
    }
  }

  /**
   * Returns the received {@code changes} of a row, with the writes of {@code clock} that a pending
   * migration has removed before one of their DELETEs. A late write still loses to that DELETE.
   */
  List<RowState> addColumnTimes(List<RowState> changes, Table table, @Nullable RowState clock) {
    return batchesBySiteId.isEmpty() || clock == null
        ? changes
        : changes.stream().map(change -> addColumnTimes(change, table, clock)).toList();
  }

  private RowState addColumnTimes(RowState change, Table table, RowState clock) {
    Timestamp time = change.deleteTime();
    if (time == null) {
      return change;
    }
    for (NewerBatch batch : batchesBySiteId.getOrDefault(time.siteId(), List.of())) {
      if (batch.header.minClock() <= time.clock() && time.clock() <= batch.header.maxClock()) {
        ResidualEffects effects = batch.migration.getResidualEffects();
        List<Cell> cells =
            clock.cells().stream()
                .filter(
                    cell -> !effects.isLate(cell.timestamp().siteId(), cell.timestamp().clock()))
                .toList();
        return addColumnTimes(
            change,
            batch.migration.getCatalog().getTable(table.getId()),
            batch.migration.getVersion(),
            () -> clock.withCells(cells));
      }
    }
    return change;
  }

  /**
   * Returns {@code delete}, made at {@code schemaVersion}, as if it had seen such writes.
   *
   * @param table the definition at {@code schemaVersion} or later
   * @param rowSupplier returns the row's writes before the DELETE is merged
   */
  static RowState addColumnTimes(
      RowState delete, Table table, int schemaVersion, Supplier<RowState> rowSupplier) {
    if (table.getColumns().stream().noneMatch(column -> column.droppedVersion() <= schemaVersion)) {
      return delete;
    }
    DeletedRow deleted = delete.deletedRow();
    List<ColumnTime> times = new ArrayList<>(deleted.columnTimes());
    for (Cell cell : rowSupplier.get().cells()) {
      if (!hasClockAt(table, cell.columnId(), schemaVersion)) {
        times.add(new ColumnTime(cell.columnId(), cell.timestamp()));
      }
    }
    return delete.withDeletedRow(
        new DeletedRow(
            deleted.rowTime(), times, deleted.isReplacement(), deleted.targetPartitionId()));
  }

  private static boolean hasClockAt(Table table, int columnId, int schemaVersion) {
    return table.getColumns().stream()
        .filter(column -> column.droppedVersion() > schemaVersion)
        .map(Column::id)
        .anyMatch(id -> id == columnId || table.getLineage().dependsOn(id, columnId));
  }
}
