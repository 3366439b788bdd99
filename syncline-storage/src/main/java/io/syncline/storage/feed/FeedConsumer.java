package io.syncline.storage.feed;

import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.List;

/**
 * Receives the changes of one {@link FeedReader#readChanges}, inside its read transaction. It must
 * not wait for another process, since that transaction stops checkpoints.
 *
 * <p>A key has the values of {@link Table#getKeyColumns}, in one spelling for all equal keys.
 */
public interface FeedConsumer {
  /** The consumer must delete its copies of all tables except {@code tableNames}. */
  void retainTables(List<String> tableNames);

  /** The consumer must replace its copy of {@code table} with an empty one. All rows follow. */
  void reloadTable(Table table, ReloadReason reason);

  /** {@code row} has the values of {@link Table#getLiveColumns}. */
  void upsertRow(Table table, List<Value> key, List<Value> row);

  /** The consumer may lack the row. */
  void deleteRow(Table table, List<Value> key);
}
