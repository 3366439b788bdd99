package io.syncline.storage.component;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.List;

/**
 * Observes the rows of one commit, for either writer.
 *
 * <p>An observer streams: it retains no row after a call, reads only through the reader that it is
 * given, and writes only to its output. The reader may not see that output. So the writer may run
 * without the write lock, and discard or repeat any part of its work.
 */
public interface MergeObserver {
  /**
   * Loads what the observer needs for {@code table}, on the thread that has created it. Afterwards
   * any thread may pass the table to the other methods.
   */
  default void prepareTable(Table table) {}

  /** Starts a range of ascending keys. A table can be opened many times in one commit. */
  RowObserver openTable(ObservedTable table);

  /** Receives {@code rows}, which have only the cells of dropped columns or of a dropped table. */
  default void observeDroppedValues(Table table, List<RowState> rows, MergeOutput output) {}

  /** Receives a row that a content comparison writes, without a {@link RowObserver}. */
  default void observeRepairedRow(Table table, RowKey key, MergeOutput output) {}

  /**
   * Runs under the write lock after the last row. {@code database} shows every earlier commit. If
   * the writer calls it again, it discards the rows that the previous call gave to {@code output}.
   */
  default void finishCommit(Database database, InternalRowWriter output) {}
}
