package io.syncline.storage.merge;

import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeOutput;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.PageInternalRowWriter;
import org.jspecify.annotations.Nullable;

/**
 * Gives the observers' rows of one table to the page writer. Counted rows of a table that the
 * bookkeeping's SQL also writes go to that SQL instead, so that each key is counted once.
 *
 * @param sqlOutput is deferred, and shared by all threads
 */
record PageMergeOutput(PageInternalRowWriter rows, SqlMergeOutput sqlOutput)
    implements MergeOutput {
  @Override
  public void putRow(String tableName, @Nullable Object... values) {
    rows.putRow(tableName, values);
  }

  @Override
  public void deleteRow(String tableName, Object... keyValues) {
    rows.deleteRow(tableName, keyValues);
  }

  @Override
  public void addRow(ComponentTable table, @Nullable Object... values) {
    if (table.hasPolicy(ComponentTable.Policy.WRITTEN_FOR_BATCHES)) {
      synchronized (sqlOutput) {
        sqlOutput.addRow(table, values);
      }
    } else {
      rows.putRow(table.name(), values);
    }
  }

  @Override
  public void removeRow(ComponentTable table, Object... keyValues) {
    synchronized (sqlOutput) {
      sqlOutput.removeRow(table, keyValues);
    }
  }

  /** Counts the keys that {@link #addRow} has added. Call it after the rows are resolved. */
  void countNewRows() {
    for (ComponentTable table : ReplicaComponents.listTables()) {
      if (table.counterName() != null) {
        sqlOutput.addToCounter(table, rows.countNewRows(table.name()));
      }
    }
  }
}
