package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowChangeSink;
import io.syncline.storage.row.RowOperation;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.row.StoredRows;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces each operation on a replicated table to its net change, and adds that to a {@link
 * RowChangeQueue}. It takes each key at most once between two calls of {@link #applyChanges}.
 */
public final class LocalTriggerListener implements RowChangeSink {
  /** {@code columns} starts with the key. */
  private record QueuedTable(
      StagedChanges changes, List<Column> columns, Map<Integer, Integer> indexesByColumnId) {
    int getIndex(int columnId) {
      return Objects.requireNonNull(indexesByColumnId.get(columnId));
    }
  }

  private final Database database;
  private final LocalTriggerSchema schema;
  private final TriggerMonitor monitor;
  private final RowChangeQueue queue;
  private final Map<Integer, QueuedTable> tablesById = new HashMap<>();
  private boolean canGainPartitions;

  public LocalTriggerListener(
      Database database, LocalTriggerSchema schema, TriggerMonitor monitor) {
    this.database = database;
    this.schema = schema;
    this.monitor = monitor;
    queue = new RowChangeQueue(database, schema, monitor);
  }

  /**
   * Runs a {@link PartitionRemoval} of the rows outside {@code subscription}. Call it before any
   * change is queued. The next {@link #applyChanges} then restores the {@link RemovedRowArchive} of
   * each partition that the site regains.
   */
  public void removeOtherPartitions(Catalog catalog, Subscription subscription) {
    canGainPartitions = true;
    new PartitionRemoval(database, schema, monitor, subscription, this::createTarget)
        .removeRows(catalog.getLiveTables());
  }

  @Override
  public void onRowChange(
      Table table, RowState change, RowOperation operation, StoredRows oldRows) {
    QueuedTable queued = getQueuedTable(table);
    RowKey key = operation.key();
    Value[] values =
        KeyVersions.toStoredValues(table, key).toArray(new Value[queued.columns().size()]);
    if (operation.kind() == RowOperation.Kind.DELETE) {
      if (oldRows.containsRow(key)) {
        queued.changes().addChange("D", getClock(change.deleteTime()), values);
      }
      return;
    }
    RowState newRow = RowState.ofUpdate(key, operation.cells());
    List<Value> oldValues = oldRows.findValues(key);
    if (oldValues == null && operation.kind() == RowOperation.Kind.UPDATE) {
      throw new RejectedChangeException(table.getName());
    } else if (oldValues == null) {
      RowValues.addDefaults(table, newRow)
          .forEach(cell -> values[queued.getIndex(cell.columnId())] = cell.requireValue());
      queued.changes().addChange("I", getClock(change.insertTime()), values);
      return;
    }
    StringBuilder shape = new StringBuilder("U").append("0".repeat(values.length));
    for (int cellIndex = 0; cellIndex < oldValues.size(); cellIndex++) {
      Cell cell = newRow.findCell(table.getCellColumns().get(cellIndex).id());
      if (cell != null && cell.value() != null && !cell.value().equals(oldValues.get(cellIndex))) {
        int index = queued.getIndex(cell.columnId());
        values[index] = cell.value();
        shape.setCharAt(index + 1, '1');
      }
    }
    if (shape.indexOf("1") >= 0) {
      queued.changes().addChange(shape.toString(), change.getMaxClock(), values);
    }
  }

  /**
   * Queues the changes that make {@code table} equal to the one in the attached database {@code
   * schemaName}. No row of {@code keptKeys} is deleted.
   */
  public void addDifference(Table table, String schemaName, Set<RowKey> keptKeys) {
    QueuedTable queued = getQueuedTable(table);
    queued.changes().addDifference(schemaName + "." + quoteIdentifier(table.getName()));
    if (!keptKeys.isEmpty()) {
      queued
          .changes()
          .retainChanges(
              (shape, values) ->
                  !shape.equals("D")
                      || !keptKeys.contains(
                          RowKey.of(
                              table,
                              IntStream.range(0, table.getKeyColumns().size())
                                  .mapToObj(values)
                                  .toList())));
    }
  }

  /** Writes the queued changes, which fires the triggers. */
  public void applyChanges() {
    queue.applyChanges();
    tablesById.clear();
    if (canGainPartitions) {
      canGainPartitions = false;
      RemovedRowArchive.restoreArchives(database);
    }
  }

  private static long getClock(@Nullable Timestamp time) {
    return time == null ? 0 : time.clock();
  }

  private QueuedTable getQueuedTable(Table table) {
    return tablesById.computeIfAbsent(table.getId(), id -> createQueuedTable(table));
  }

  private QueuedTable createQueuedTable(Table table) {
    List<Column> columns = listColumns(table);
    Map<Integer, Integer> indexesByColumnId = new HashMap<>();
    columns.forEach(column -> indexesByColumnId.put(column.id(), indexesByColumnId.size()));
    return new QueuedTable(queue.addTable(createTarget(table)), columns, indexesByColumnId);
  }

  private static List<Column> listColumns(Table table) {
    return Stream.concat(table.getKeyColumns().stream(), table.getCellColumns().stream())
        .distinct()
        .toList();
  }

  private StagedChanges.Target createTarget(Table table) {
    return new StagedChanges.Target(
        "main",
        table.getName(),
        listColumns(table).stream().map(Column::name).toList(),
        table.getKeyColumns().stream()
            .map(column -> new IndexColumn(column.name(), column.keyCollation().name(), false))
            .toList(),
        table.getUniqueConstraints().stream()
            .map(constraint -> TableInfo.readIndexColumns(database, constraint.indexName()))
            .toList());
  }
}
