package io.syncline.pages.btree;

import io.syncline.pages.file.PageWriteAbortedException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The position of a page in a snapshot's B-tree. Immutable. */
public final class TreeNode {
  /** SQLite's BTCURSOR_MAX_DEPTH, which also ends a descent through a cycle. */
  static final int MAX_DEPTH = 20;

  final int pageNumber;
  final @Nullable TreeNode parent;
  final int childIndex;
  final int depth;

  TreeNode(int pageNumber, @Nullable TreeNode parent, int childIndex) {
    this.pageNumber = pageNumber;
    this.parent = parent;
    this.childIndex = childIndex;
    depth = parent == null ? 0 : parent.depth + 1;
    if (depth >= MAX_DEPTH) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "depth=" + depth);
    }
  }

  /** Returns whether {@code pages} has this page or one of its ancestors. */
  public boolean isPathIn(BitSet pages) {
    return pages.get(pageNumber) || (parent != null && parent.isPathIn(pages));
  }
}
