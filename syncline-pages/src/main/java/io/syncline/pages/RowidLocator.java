package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.SortedLists;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeCursor;
import io.syncline.pages.btree.TreeKey;
import io.syncline.pages.btree.TreeNode;
import io.syncline.pages.btree.TreePlan;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns the keys of a table whose key is not its rowid into edits by rowid. When a client takes a
 * rowid that was planned for a new row, the planned row moves. Keys are encoded again when they are
 * needed, because retaining them would lengthen every garbage collection.
 */
final class RowidLocator {
  private final TableLayout layout;
  private final IndexLayout index;
  final Tree indexTree;
  private final TreePlan<RowEdit> tablePlan;
  private final TaskPool tasks;
  private final RecordBuilder builder = new RecordBuilder();

  /** The indexes in {@link #rows} whose rowid a client's commit may have changed or taken. */
  private final BitSet staleRows = new BitSet();

  /** In key order. */
  private List<LocatedEdit> rows = List.of();

  /** The greatest rowid in the snapshot, and the greatest that is stored or assigned. */
  private long maxStoredRowid;

  private long maxUsedRowid;

  private static final class LocatedEdit extends RowEdit {
    /** The leaf of the index in which the key was looked up. */
    TreeNode leaf;

    /** Set only while rows are sorted. */
    @Nullable TreeKey sortKey;

    LocatedEdit(long rowid, RowSource source, int rowIndex, boolean hasNewRowid, TreeNode leaf) {
      super(new TreeKey(rowid), source, rowIndex, hasNewRowid);
      this.leaf = leaf;
    }
  }

  /** The rowids of some keys, looked up in parallel. */
  private final class Lookup {
    final TreeNode[] leaves;
    final long[] rowids;
    final boolean[] isStored;
    volatile boolean isAscending = true;

    Lookup(int count, IntFunction<List<Value>> keys) {
      leaves = new TreeNode[count];
      rowids = new long[count];
      isStored = new boolean[count];
      tasks.runRanges(count, (start, end) -> findRowids(keys, start, end));
    }

    private void findRowids(IntFunction<List<Value>> keys, int start, int end) {
      RowidCursor cursor = new RowidCursor(index, indexTree);
      RecordBuilder keyBuilder = new RecordBuilder();
      TreeKey previousKey = start == 0 ? null : layout.encodeKey(keys.apply(start - 1), keyBuilder);
      for (int keyIndex = start; keyIndex < end; keyIndex++) {
        TreeKey key = layout.encodeKey(keys.apply(keyIndex), keyBuilder);
        if (previousKey != null && isAscending && indexTree.compareKeys(previousKey, key) >= 0) {
          isAscending = false;
        }
        previousKey = key;
        leaves[keyIndex] = cursor.seekLeaf(key);
        TreeKey rowid = cursor.findRowid(key, leaves[keyIndex]);
        isStored[keyIndex] = rowid != null;
        rowids[keyIndex] = rowid != null ? rowid.getRowid() : 0;
      }
    }
  }

  RowidLocator(
      TableLayout layout,
      IndexLayout index,
      Tree indexTree,
      TreePlan<RowEdit> tablePlan,
      TaskPool tasks) {
    this.layout = layout;
    this.index = index;
    this.indexTree = indexTree;
    this.tablePlan = tablePlan;
    this.tasks = tasks;
    readMaxRowid();
  }

  /** Gives the table's plan an edit for each row of {@code source}. */
  void addRows(RowSource source) {
    relocateStaleRows(); // The new rows will shift their indexes.
    int rowCount = source.changes.getRowCount();
    Lookup lookup = new Lookup(rowCount, source.changes::getKey);
    List<LocatedEdit> added = new ArrayList<>(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      added.add(addEdit(source, rowIndex, lookup, rowIndex));
    }
    if (!lookup.isAscending) {
      added.forEach(edit -> edit.sortKey = getKey(edit));
      SortedLists.sortDistinct(added, this::compareKeys, this::cancelEdit);
      added.forEach(edit -> edit.sortKey = null);
    }
    rows = SortedLists.mergeLists(rows, added, this::compareKeys, this::cancelEdit);
  }

  void validateRows(BitSet changedPages) {
    long oldMaxRowid = maxStoredRowid;
    if (tablePlan.getTree().hasReadAny(changedPages)) {
      readMaxRowid();
    }
    if (maxStoredRowid > oldMaxRowid || indexTree.hasReadAny(changedPages)) {
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        if (rows.get(rowIndex).leaf.isPathIn(changedPages) || isRowidTaken(rows.get(rowIndex))) {
          staleRows.set(rowIndex);
        }
      }
    }
  }

  /** Replaces the edits whose rowid is no longer right. */
  void relocateStaleRows() {
    int[] rowIndexes = staleRows.stream().toArray();
    staleRows.clear();
    Lookup lookup =
        new Lookup(rowIndexes.length, keyIndex -> rows.get(rowIndexes[keyIndex]).getKeyValues());
    for (int keyIndex = 0; keyIndex < rowIndexes.length; keyIndex++) {
      LocatedEdit edit = rows.get(rowIndexes[keyIndex]);
      edit.leaf = lookup.leaves[keyIndex];
      if (lookup.isStored[keyIndex]
          ? edit.hasNewRowid || edit.getRowid() != lookup.rowids[keyIndex]
          : !edit.hasNewRowid || isRowidTaken(edit)) {
        cancelEdit(edit);
        rows.set(rowIndexes[keyIndex], addEdit(edit.source, edit.rowIndex, lookup, keyIndex));
      }
    }
  }

  private LocatedEdit addEdit(RowSource source, int rowIndex, Lookup lookup, int keyIndex) {
    boolean isNew = !lookup.isStored[keyIndex];
    if (isNew && maxUsedRowid == Long.MAX_VALUE) {
      throw new PageWriteAbortedException("table " + layout.name + " has the greatest rowid");
    }
    long rowid = isNew ? ++maxUsedRowid : lookup.rowids[keyIndex];
    LocatedEdit edit = new LocatedEdit(rowid, source, rowIndex, isNew, lookup.leaves[keyIndex]);
    tablePlan.addEdit(edit);
    return edit;
  }

  private void cancelEdit(LocatedEdit edit) {
    edit.cancelIndexEdits();
    tablePlan.cancelEdit(edit);
  }

  private int compareKeys(LocatedEdit left, LocatedEdit right) {
    return indexTree.compareKeys(getKey(left), getKey(right));
  }

  private TreeKey getKey(LocatedEdit edit) {
    return edit.sortKey != null ? edit.sortKey : layout.encodeKey(edit.getKeyValues(), builder);
  }

  private boolean isRowidTaken(RowEdit edit) {
    return edit.hasNewRowid && edit.getRowid() <= maxStoredRowid;
  }

  private void readMaxRowid() {
    maxStoredRowid = new TreeCursor(tablePlan.getTree()).findMaxRowid();
    maxUsedRowid = Math.max(maxUsedRowid, maxStoredRowid);
  }
}
