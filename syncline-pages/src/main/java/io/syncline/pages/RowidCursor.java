package io.syncline.pages;

import io.syncline.core.value.Value.IntegerValue;
import io.syncline.pages.btree.RecordReader;
import io.syncline.pages.btree.Tree;
import io.syncline.pages.btree.TreeCursor;
import io.syncline.pages.btree.TreeKey;
import io.syncline.pages.btree.TreeNode;
import org.jspecify.annotations.Nullable;

/** Looks rowids up in the unique index of a table's key. Not thread-safe. */
final class RowidCursor {
  private final IndexLayout index;
  private final TreeCursor cursor;
  private final RecordReader reader;

  RowidCursor(IndexLayout index, Tree tree) {
    this.index = index;
    cursor = new TreeCursor(tree);
    reader = new RecordReader(index.fieldSlots().length);
  }

  TreeNode seekLeaf(TreeKey key) {
    return cursor.seekLeaf(key);
  }

  @Nullable TreeKey findRowid(TreeKey key, TreeNode leaf) {
    byte[] entry = cursor.findRecord(key, leaf);
    if (entry == null) {
      return null;
    }
    reader.parseRecord(entry, 0, entry.length);
    if (reader.getValue(index.fieldSlots().length - 1) instanceof IntegerValue rowid) {
      return new TreeKey(rowid.value());
    }
    throw IndexPlan.createMismatchError(index);
  }
}
