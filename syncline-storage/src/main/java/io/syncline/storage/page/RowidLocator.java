package io.syncline.storage.page;

import io.syncline.storage.page.btree.TaskPool;
import io.syncline.storage.page.btree.Tree;
import io.syncline.storage.page.btree.TreeCursor;
import io.syncline.storage.page.btree.TreeKey;
import io.syncline.storage.page.btree.TreeNode;
import io.syncline.storage.page.btree.TreePlan;
import io.syncline.storage.page.file.PageStore;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the keys of a table whose key is not its rowid into edits by rowid. When a client takes a
 * rowid that was planned for a new row, the planned row moves.
 */
final class RowidLocator {
  private final IndexLayout index;
  private final Tree indexTree;
  private final TreePlan<RowEdit> tablePlan;
  private final TaskPool tasks;
  private final List<KeyedRow> addedRows = new ArrayList<>();
  private final List<KeyedRow> staleRows = new ArrayList<>();
  private List<KeyedRow> rows = List.of();

  /** The greatest rowid in the snapshot, and the greatest that is stored or assigned. */
  private long maxStoredRowid;

  private long maxUsedRowid;

  private static final class KeyedRow extends TreeKey {
    final RowSource source;
    final int rowIndex;
    boolean isReplaced;

    /** The leaf of the index in which the key was looked up. */
    @Nullable TreeNode leaf;

    @Nullable TreeKey storedRowid;
    @Nullable RowEdit edit;

    KeyedRow(TreeKey key, RowSource source, int rowIndex) {
      super(key);
      this.source = source;
      this.rowIndex = rowIndex;
    }
  }

  RowidLocator(IndexLayout index, PageStore store, TreePlan<RowEdit> tablePlan, TaskPool tasks) {
    this.index = index;
    this.tablePlan = tablePlan;
    this.tasks = tasks;
    indexTree = new Tree(store, index.rootPageNumber(), index.keyOrder());
    readMaxRowid();
  }

  void addRow(TreeKey key, RowSource source, int rowIndex) {
    addedRows.add(new KeyedRow(key, source, rowIndex));
  }

  /** Selects the rows whose rowid a client's commit may have changed or taken. */
  void validateRows(BitSet changedPages) {
    long oldMaxRowid = maxStoredRowid;
    if (tablePlan.getTree().hasReadAny(changedPages)) {
      readMaxRowid();
    }
    if (maxStoredRowid <= oldMaxRowid && !indexTree.hasReadAny(changedPages)) {
      return;
    }
    for (KeyedRow row : rows) {
      if ((row.leaf != null && row.leaf.isPathIn(changedPages))
          || (row.edit != null && isRowidTaken(row.edit))) {
        staleRows.add(row);
      }
    }
  }

  /** Gives the table's plan an edit for each added or stale row. */
  void locateRows() {
    if (!addedRows.isEmpty()) {
      rows =
          indexTree.mergeKeys(
              rows,
              addedRows,
              replaced -> {
                replaced.isReplaced = true;
                cancelEdit(replaced);
              });
      staleRows.addAll(addedRows);
      addedRows.clear();
    }
    tasks.runRanges(staleRows.size(), this::lookUpRowids);
    for (KeyedRow row : staleRows) {
      if (!row.isReplaced) {
        updateEdit(row);
      }
      row.storedRowid = null;
    }
    staleRows.clear();
  }

  private void lookUpRowids(int start, int end) {
    RowidCursor cursor = new RowidCursor(index, indexTree);
    for (KeyedRow row : staleRows.subList(start, end)) {
      row.leaf = cursor.seekLeaf(row);
      row.storedRowid = cursor.findRowid(row, row.leaf);
    }
  }

  private void updateEdit(KeyedRow row) {
    TreeKey rowid = row.storedRowid;
    RowEdit edit = row.edit;
    if (edit != null
        && edit.hasNewRowid == (rowid == null)
        && (rowid == null ? !isRowidTaken(edit) : rowid.getRowid() == edit.getRowid())) {
      return;
    }
    cancelEdit(row);
    if (rowid == null && maxUsedRowid == Long.MAX_VALUE) {
      throw new PageWriteAbortedException("no rowid is left for a key of index " + index.name());
    }
    TreeKey key = rowid != null ? rowid : new TreeKey(++maxUsedRowid);
    row.edit = new RowEdit(key, row.source, row.rowIndex, rowid == null);
    tablePlan.addEdit(row.edit);
  }

  private boolean isRowidTaken(RowEdit edit) {
    return edit.hasNewRowid && edit.getRowid() <= maxStoredRowid;
  }

  private void cancelEdit(KeyedRow row) {
    if (row.edit != null) {
      row.edit.cancelIndexEdits();
      tablePlan.cancelEdit(row.edit);
    }
  }

  private void readMaxRowid() {
    maxStoredRowid = new TreeCursor(tablePlan.getTree()).findMaxRowid();
    maxUsedRowid = Math.max(maxUsedRowid, maxStoredRowid);
  }
}
