package io.syncline.pages.btree;

import io.syncline.pages.file.IntList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The planned replacement of adjacent pages of one level. It depends only on its edits and on the
 * pages that it owns, so it stays valid until a client changes one of them or their key range.
 *
 * <p>Its last new page keeps the number of its last old page. So the level above drops the cells of
 * the other old pages and inserts {@link #dividers} before that of the last one.
 *
 * <p>A packed leaf replaces no page: it is one new leaf full of inserted entries, within the
 * rewrite of the leaf that they fall into. A change of that leaf thus leaves a bulk insert planned.
 */
final class Rewrite {
  private static final TreeNode[] NO_NODES = new TreeNode[0];
  private static final int[] NO_PAGES = new int[0];

  /** A new page and the separator after it, without a child pointer. */
  static final class Divider {
    final int pageNumber;
    final byte[] cell;

    Divider(int pageNumber, byte[] cell) {
      this.pageNumber = pageNumber;
      this.cell = cell;
    }
  }

  /** Called when this rewrite is discarded. */
  final Runnable discardListener;

  /** The first old page, or 0, and its parent. Most rewrites need no object besides this one. */
  private int firstPageNumber;

  private @Nullable TreeNode firstParent;

  /** The old pages, if there are several. */
  private TreeNode[] nodes = NO_NODES;

  /** The separators between {@link #nodes}, which ancestors hold. */
  List<byte[]> separators = List.of();

  /** Empty if the only owned page is the old one. */
  private int[] ownedPages = NO_PAGES;

  List<Divider> dividers = List.of();

  /** Whether it covers its whole level, and so has rebuilt all levels above. */
  boolean isRoot;

  int editCount;
  @Nullable TreeEdit firstEdit;
  @Nullable TreeEdit lastEdit;

  /** The rewrite that has inserted {@link #dividers}. */
  @Nullable Rewrite parent;

  volatile boolean isDiscarded;

  Rewrite(Runnable discardListener) {
    this.discardListener = discardListener;
  }

  boolean isPackedLeaf() {
    return firstPageNumber == 0 && !dividers.isEmpty();
  }

  boolean changesParent() {
    return !isRoot && (nodes.length > 1 || !dividers.isEmpty());
  }

  void setNodes(TreeNode... oldNodes) {
    firstPageNumber = oldNodes[0].pageNumber;
    firstParent = oldNodes[0].parent;
    nodes = oldNodes.length > 1 ? oldNodes : NO_NODES;
  }

  int getOldPageCount() {
    return Math.max(1, nodes.length);
  }

  int getOldPageNumber(int index) {
    return index == 0 ? firstPageNumber : nodes[index].pageNumber;
  }

  int getLastPageNumber() {
    return getOldPageNumber(getOldPageCount() - 1);
  }

  @Nullable TreeNode getParentNode(int index) {
    return index == 0 ? firstParent : nodes[index].parent;
  }

  /** Returns the old and the allocated pages, and the overflow pages of the resolved entries. */
  int[] getOwnedPages() {
    return firstPageNumber != 0 && ownedPages.length == 0
        ? new int[] {firstPageNumber}
        : ownedPages;
  }

  void setOwnedPages(IntList pages) {
    ownedPages = firstPageNumber != 0 && pages.getSize() == 1 ? NO_PAGES : pages.toArray();
  }

  void setEdits(List<? extends TreeEdit> edits, int start, int end) {
    editCount = end - start;
    firstEdit = edits.get(start);
    lastEdit = edits.get(end - 1);
  }

  /** Returns whether the edits from {@code start} on begin with exactly this rewrite's. */
  boolean hasEditsAt(List<? extends TreeEdit> edits, int start) {
    return edits.get(start) == firstEdit
        && start + editCount <= edits.size()
        && edits.get(start + editCount - 1) == lastEdit;
  }

  boolean hasAncestorIn(BitSet pages) {
    for (int index = 0; index < getOldPageCount(); index++) {
      TreeNode parentNode = getParentNode(index);
      if (parentNode != null && parentNode.isPathIn(pages)) {
        return true;
      }
    }
    return false;
  }
}
