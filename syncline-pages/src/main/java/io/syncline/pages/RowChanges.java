package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.List;

/**
 * Operations on rows of one table, with distinct keys. Key order is fastest but not required. All
 * methods may be called concurrently until the transaction is closed.
 */
public interface RowChanges {
  String getTableName();

  /** Returns the columns that {@link RowEditor}'s indexes refer to. None may be generated. */
  List<String> getColumnNames();

  /**
   * Returns the columns of the primary key or of a unique index, the same throughout a transaction.
   * An empty list stands for the declared primary key, or for the rowid if there is none.
   */
  default List<String> getKeyColumnNames() {
    return List.of();
  }

  int getRowCount();

  /** Returns the values of the key columns. */
  List<Value> getKey(int rowIndex);

  /** Replaces {@link #getKey} if the key is the rowid. An override saves the allocations. */
  default long getIntegerKey(int rowIndex) {
    List<Value> key = getKey(rowIndex);
    if (key.size() == 1 && key.get(0) instanceof Value.IntegerValue rowid) {
      return rowid.value();
    }
    throw new PageWriteAbortedException("invalid key=" + key + " for table " + getTableName());
  }

  /**
   * Chooses the operation for one row. Rows are resolved in any order, and a row is resolved again
   * whenever its page is planned again. Only the last call counts, so it must be repeatable.
   */
  void resolveRow(int rowIndex, RowEditor row);

  /**
   * Called once, on a planning thread, when the rows have first been resolved. Rows that it puts
   * are planned before the table's plan can be released.
   */
  default void finishPlanning() {}
}
