package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.btree.TreeEdit;
import io.syncline.pages.btree.TreeKey;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One row of a {@link RowSource} as an edit of the table's B-tree, with its last resolution. */
class RowEdit extends TreeEdit {
  final RowSource source;
  final int rowIndex;

  /** Whether the page writer chose the rowid, because the key's index has no such row. */
  final boolean hasNewRowid;

  boolean isInserted;

  /** The key as the row stores it, if an enforcing index needs that and its spelling differs. */
  @Nullable List<Value> storedKey;

  /** The first of the row's edits of indexes, which are linked. */
  @Nullable IndexEdit indexEdits;

  RowEdit(TreeKey key, RowSource source, int rowIndex, boolean hasNewRowid) {
    super(key);
    this.source = source;
    this.rowIndex = rowIndex;
    this.hasNewRowid = hasNewRowid;
  }

  List<Value> getKeyValues() {
    return source.changes.getKey(rowIndex);
  }

  List<Value> getStoredKey() {
    return storedKey != null ? storedKey : getKeyValues();
  }

  boolean hasAnyIndexEdit(Set<IndexEdit> edits) {
    for (IndexEdit edit = indexEdits; edit != null; edit = edit.nextEdit) {
      if (edits.contains(edit)) {
        return true;
      }
    }
    return false;
  }

  void cancelIndexEdits() {
    for (IndexEdit edit = indexEdits; edit != null; edit = edit.nextEdit) {
      edit.plan.cancelEdit(edit);
    }
    indexEdits = null;
  }

  /** Keeps the present edits if they are the same, so that their pages stay planned. */
  void replaceIndexEdits(@Nullable IndexEdit newEdits) {
    if (!IndexEdit.areEquivalent(indexEdits, newEdits)) {
      cancelIndexEdits();
      indexEdits = newEdits;
      for (IndexEdit edit = newEdits; edit != null; edit = edit.nextEdit) {
        edit.plan.addEdit(edit);
      }
    }
  }
}
