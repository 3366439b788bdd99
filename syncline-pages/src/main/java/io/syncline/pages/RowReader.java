package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeCursor;
import io.syncline.pages.btree.TreeKey;
import io.syncline.pages.file.PageStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one table in a transaction's snapshot, without the planned changes. Ascending keys are
 * fastest. It is not thread-safe, and a rebase ends its validity.
 */
public final class RowReader {
  private final TableLayout layout;
  private final int[] columnIndexes;
  private final TreeCursor rowCursor;
  private final @Nullable RowidCursor rowidCursor;
  private final StoredRow storedRow;
  private final RecordBuilder builder = new RecordBuilder();

  RowReader(TableLayout layout, List<String> columnNames, PageStore store) {
    this.layout = layout;
    columnIndexes = columnNames.stream().mapToInt(layout::getColumnIndex).toArray();
    rowCursor = new TreeCursor(new Tree(store, layout.rootPageNumber, layout.tableOrder));
    IndexLayout index = layout.findRowidIndex();
    rowidCursor =
        index == null
            ? null
            : new RowidCursor(index, new Tree(store, index.rootPageNumber(), index.keyOrder()));
    storedRow = new StoredRow(layout);
  }

  public boolean containsRow(List<Value> key) {
    try {
      TreeKey treeKey = findTreeKey(key);
      return treeKey != null && (rowidCursor != null || findRecord(treeKey) != null);
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
  }

  /** Returns the values of this reader's columns, or null if no row has {@code key}. */
  public @Nullable List<Value> findValues(List<Value> key) {
    try {
      TreeKey treeKey = findTreeKey(key);
      byte[] record = treeKey == null ? null : findRecord(treeKey);
      if (treeKey == null || record == null) {
        return null;
      }
      storedRow.loadRecord(treeKey.getRowid(), record, 0, record.length);
      List<Value> values = new ArrayList<>(columnIndexes.length);
      for (int columnIndex : columnIndexes) {
        values.add(storedRow.getVisibleValue(columnIndex));
      }
      return values;
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
  }

  private @Nullable TreeKey findTreeKey(List<Value> values) {
    TreeKey key = layout.encodeKey(values, builder);
    return rowidCursor == null ? key : rowidCursor.findRowid(key, rowidCursor.seekLeaf(key));
  }

  private byte @Nullable [] findRecord(TreeKey key) {
    return rowCursor.findRecord(key, rowCursor.seekLeaf(key));
  }
}
