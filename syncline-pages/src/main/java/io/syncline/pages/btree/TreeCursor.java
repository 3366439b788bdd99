package io.syncline.pages.btree;

import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Navigates one snapshot of a B-tree. Ascending keys are fastest. Not thread-safe. */
public final class TreeCursor {
  /** Two pages per level, so that a page and its sibling stay cached. */
  private static final int CACHED_PAGE_COUNT = 2 * TreeNode.MAX_DEPTH;

  private final Tree tree;
  private final TreeNode root;
  private final @Nullable TreePage[] cachedPages = new TreePage[CACHED_PAGE_COUNT];
  private final TreePage lookupLeaf;
  private int leafDepth = -1;

  private @Nullable TreeNode lastLeaf;
  private @Nullable TreeKey lastKey;

  /** An interior cell. Keys in the subtree before it are at most its key. */
  record Separator(TreePage page, int cellOffset) {
    byte[] copyCell() {
      return Arrays.copyOfRange(page.bytes, cellOffset, cellOffset + page.getCellSize(cellOffset));
    }
  }

  public TreeCursor(Tree tree) {
    this.tree = tree;
    root = new TreeNode(tree.rootPageNumber, null, 0);
    lookupLeaf = new TreePage(tree.store, tree.format);
  }

  /** Returns the first leaf whose keys, with the separator after it, can include {@code key}. */
  public TreeNode seekLeaf(TreeKey key) {
    TreeNode node = lastLeaf;
    boolean isAscending = lastKey != null && tree.compareKeys(lastKey, key) <= 0;
    lastKey = key;
    if (isAscending && node != null && node.parent != null) {
      TreePage page = getPage(node.parent);
      int childIndex = searchNearbyCells(key, page, node.childIndex);
      Separator bound = childIndex < page.cellCount ? null : findUpperSeparator(node.parent);
      if (bound == null || compareKey(key, bound) <= 0) {
        lastLeaf = childIndex == node.childIndex ? node : getChild(node.parent, page, childIndex);
        return lastLeaf;
      }
    }
    node = root;
    while (node.depth != leafDepth) {
      TreePage page = getPage(node);
      if (page.isLeaf) {
        leafDepth = node.depth;
      } else {
        node = getChild(node, page, searchCells(key, page, 0));
      }
    }
    lastLeaf = node;
    return node;
  }

  /**
   * Returns the record with a rowid, or the first that starts with an index key, given its leaf.
   */
  public byte @Nullable [] findRecord(TreeKey key, TreeNode leaf) {
    if (lookupLeaf.pageNumber != leaf.pageNumber) {
      loadPage(leaf, lookupLeaf, true);
      tree.recordRead(leaf.pageNumber);
    }
    int cellIndex = searchCells(key, lookupLeaf, 0);
    Separator cell =
        cellIndex < lookupLeaf.cellCount
            ? new Separator(lookupLeaf, lookupLeaf.getCellOffset(cellIndex))
            : tree.format.isTable ? null : findUpperSeparator(leaf);
    return cell != null && compareKey(key, cell) == 0
        ? cell.page().readPayload(cell.cellOffset(), null)
        : null;
  }

  /** Returns the greatest rowid of a table B-tree, or 0 if it is empty. */
  public long findMaxRowid() {
    TreeNode node = root;
    TreePage page = getPage(node);
    while (!page.isLeaf) {
      node = getChild(node, page, page.cellCount);
      page = getPage(node);
    }
    return page.cellCount == 0 ? 0 : page.getRowid(page.getCellOffset(page.cellCount - 1));
  }

  /**
   * Returns the index of the first cell from {@code start} on whose key is at least {@code key}.
   */
  int searchCells(TreeKey key, TreePage page, int start) {
    return searchCells(key, page, start, page.cellCount);
  }

  private int searchCells(TreeKey key, TreePage page, int start, int end) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(key, page, page.getCellOffset(middle)) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #searchCells}, but faster if the result is near {@code start}. */
  private int searchNearbyCells(TreeKey key, TreePage page, int start) {
    int low = start;
    int probe = start;
    while (probe < page.cellCount && compareKey(key, page, page.getCellOffset(probe)) > 0) {
      low = probe + 1;
      probe = low + (low - start);
    }
    return searchCells(key, page, low, Math.min(probe, page.cellCount));
  }

  int compareKey(TreeKey key, Separator separator) {
    return compareKey(key, separator.page(), separator.cellOffset());
  }

  int compareKey(TreeKey key, TreePage page, int cellOffset) {
    KeyOrder keyOrder = tree.keyOrder;
    if (keyOrder == null) {
      return Long.compare(key.sortPrefix, page.getRowid(cellOffset));
    }
    // SQLite overwrites an index's overflow page only with an equal key, so none is recorded here.
    return page.getPayloadSize(cellOffset) <= tree.format.maxLocalSize
        ? keyOrder.compareKey(key.record, page.bytes, page.getPayloadOffset(cellOffset))
        : keyOrder.compareKey(key.record, page.readPayload(cellOffset, null), 0);
  }

  /** Returns the separator after {@code node}'s subtree, or null at the end of the tree. */
  @Nullable Separator findUpperSeparator(TreeNode node) {
    for (TreeNode child = node; child.parent != null; child = child.parent) {
      TreePage page = getPage(child.parent);
      if (child.childIndex < page.cellCount) {
        return new Separator(page, page.getCellOffset(child.childIndex));
      }
    }
    return null;
  }

  /** Returns the separator before {@code node}'s subtree, or null at the start of the tree. */
  @Nullable Separator findLowerSeparator(TreeNode node) {
    for (TreeNode child = node; child.parent != null; child = child.parent) {
      if (child.childIndex > 0) {
        TreePage page = getPage(child.parent);
        return new Separator(page, page.getCellOffset(child.childIndex - 1));
      }
    }
    return null;
  }

  /** Returns the next or previous page at {@code node}'s depth, under any parent. */
  @Nullable TreeNode findNeighbor(TreeNode node, boolean isNext) {
    TreeNode parent = node.parent;
    if (parent == null) {
      return null;
    }
    TreePage page = getPage(parent);
    if (isNext ? node.childIndex < page.cellCount : node.childIndex > 0) {
      return getChild(parent, page, node.childIndex + (isNext ? 1 : -1));
    }
    TreeNode parentNeighbor = findNeighbor(parent, isNext);
    if (parentNeighbor == null) {
      return null;
    }
    page = getPage(parentNeighbor);
    return getChild(parentNeighbor, page, isNext ? 0 : page.cellCount);
  }

  void loadPage(TreeNode node, TreePage page, boolean isLeaf) {
    page.loadPage(node.pageNumber);
    checkLevel(page, isLeaf);
  }

  private static TreeNode getChild(TreeNode node, TreePage page, int childIndex) {
    checkLevel(page, false);
    return new TreeNode(page.getChild(childIndex), node, childIndex);
  }

  private static void checkLevel(TreePage page, boolean isLeaf) {
    if (page.isLeaf != isLeaf) {
      throw PageWriteAbortedException.ofCorruptPage(page.pageNumber, "leaves differ in depth");
    }
  }

  /** Returns a page whose buffer is never reused, so callers may keep it. */
  private TreePage getPage(TreeNode node) {
    int slot = 2 * node.depth + (node.childIndex & 1);
    TreePage page = cachedPages[slot];
    if (page == null || page.pageNumber != node.pageNumber) {
      page = new TreePage(tree.store, tree.format);
      page.loadPage(node.pageNumber);
      tree.recordRead(node.pageNumber);
      if (leafDepth >= 0) {
        checkLevel(page, node.depth == leafDepth);
      }
      cachedPages[slot] = page;
    }
    return page;
  }
}
