package io.syncline.pages.btree;

import io.syncline.pages.btree.TreeCursor.Separator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks the rewrites whose own pages are unchanged but whose ancestors are not. A client can
 * narrow a leaf's key range (balance_quick) or free it (freePage2) without writing it.
 */
final class RewriteValidator {
  private final Tree tree;
  private final PageOwners owners;
  private final TreeCursor cursor;

  RewriteValidator(Tree tree, PageOwners owners) {
    this.tree = tree;
    this.owners = owners;
    cursor = new TreeCursor(tree);
  }

  /** Moves each rewrite of {@code edits} to its position in the new snapshot, or discards it. */
  void validateRewrites(List<? extends TreeEdit> edits, BitSet changedPages) {
    for (Rewrite rewrite : TreeEdit.listLeafRewrites(edits)) {
      for (Rewrite above = rewrite.parent; above != null; above = above.parent) {
        if (!above.isDiscarded && above.hasAncestorIn(changedPages)) {
          owners.discardRewrite(above);
        }
      }
      if (rewrite.hasAncestorIn(changedPages)) {
        TreeNode[] nodes = findNewNodes(rewrite);
        if (nodes == null) {
          owners.discardRewrite(rewrite);
        } else {
          rewrite.setNodes(nodes);
        }
      }
    }
  }

  private TreeNode @Nullable [] findNewNodes(Rewrite rewrite) {
    TreeNode node = cursor.seekLeaf(Objects.requireNonNull(rewrite.firstEdit));
    int firstEditPageNumber = node.pageNumber;
    for (int index = 0; rewrite.getOldPageNumber(index) != firstEditPageNumber; index++) {
      node = cursor.findNeighbor(node, false);
      if (node == null || index == rewrite.getOldPageCount() - 1) {
        return null;
      }
    }
    TreeNode[] nodes = new TreeNode[rewrite.getOldPageCount()];
    Separator separator = null;
    for (int index = 0; index < nodes.length; index++) {
      if (index > 0) {
        if (separator == null
            || !Arrays.equals(separator.copyCell(), rewrite.separators.get(index - 1))) {
          return null;
        }
        node = Objects.requireNonNull(cursor.findNeighbor(node, true));
      }
      if (node.pageNumber != rewrite.getOldPageNumber(index)) {
        return null;
      }
      nodes[index] = node;
      separator = cursor.findUpperSeparator(node);
    }
    if (separator == null) {
      return cursor.findLowerSeparator(nodes[0]) == null ? null : nodes;
    }
    int order = cursor.compareKey(Objects.requireNonNull(rewrite.lastEdit), separator);
    return order < 0 || (order == 0 && tree.format.isTable) ? nodes : null;
  }
}
