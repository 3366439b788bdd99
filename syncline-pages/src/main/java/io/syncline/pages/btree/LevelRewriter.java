package io.syncline.pages.btree;

import io.syncline.pages.btree.TreeCursor.Separator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds the rewrites of one level, on one thread. A rewrite starts with one page and takes in its
 * neighbors if it must, or if that saves pages. It always reads the snapshot and never another
 * rewrite's output: to take a page from another rewrite, it discards that rewrite.
 */
abstract class LevelRewriter {
  /** Like SQLite, balance an overfull page with two siblings before adding a page. */
  private static final int BALANCED_PAGE_COUNT = 3;

  private static final int MAX_MERGED_PAGE_COUNT = 32;

  final Tree tree;
  final PageOwners owners;
  final TreeCursor cursor;
  final RewriteOutput output;

  /**
   * These keep their pages until the parallel tasks have ended, so no two threads share an edit.
   */
  final List<Rewrite> abandonedRewrites = new ArrayList<>();

  CellList cells;

  /** Whether the current rewrite has added cells after the last one of the level. */
  boolean isAppend;

  boolean hasRemovedCells;
  boolean hasPackedLeaves;

  private final boolean isExclusive;
  private final Deque<TreeNode> nodes = new ArrayDeque<>();
  private final Deque<byte[]> separators = new ArrayDeque<>();
  private final List<TreePage> pageBuffers = new ArrayList<>();
  private int usedBufferCount;
  private CellList spareCells;

  /** Only the single, exclusive rewriter of a tree may discard the owners of B-tree pages. */
  LevelRewriter(
      Tree tree, PageOwners owners, Runnable discardListener, boolean isLeaf, boolean isExclusive) {
    this.tree = tree;
    this.owners = owners;
    this.isExclusive = isExclusive;
    cursor = new TreeCursor(tree);
    output = new RewriteOutput(tree, owners, discardListener);
    cells = new CellList(tree.format, isLeaf);
    spareCells = new CellList(tree.format, isLeaf);
  }

  /** Where a page joins the current rewrite. */
  enum Side {
    FIRST,
    LEFT,
    RIGHT
  }

  /** Appends the edited cells of {@code page} to {@link #cells}. */
  abstract void addPageCells(TreeNode node, TreePage page, Side side);

  /** Appends the edited separator that follows the page whose cells end {@link #cells}. */
  abstract void addSeparator(Separator separator, Side side);

  /** Returns whether the separator after the rewrite's last page is edited. */
  abstract boolean isUpperSeparatorEdited();

  /** Links the inputs of the current rewrite to it. */
  abstract void linkInputs(Rewrite rewrite);

  /** Starts a rewrite and returns the page of {@code node}, or null if another thread owns it. */
  final @Nullable TreePage tryStartRewrite(TreeNode node) {
    nodes.clear();
    separators.clear();
    cells.clearCells();
    usedBufferCount = 0;
    isAppend = false;
    hasRemovedCells = false;
    hasPackedLeaves = false;
    if (claimNode(node, true) == 0) {
      return null;
    }
    nodes.add(node);
    TreePage page = loadPage(node);
    usedBufferCount++;
    return page;
  }

  /**
   * Ends a rewrite whose first page is in {@link #cells}, unless it needs another thread's page.
   */
  final void finishOrAbandonRewrite() {
    do {
      if (!tryAddRequiredPages()) {
        abandonedRewrites.add(output.finishRewrite());
        return;
      }
    } while (shouldBalance(cells.getTotalSpace()) && tryAddOptionalPage());

    Rewrite rewrite = output.getRewrite();
    rewrite.isRoot = !hasNeighbor(Side.LEFT) && !hasNeighbor(Side.RIGHT);
    if (rewrite.isRoot && !isExclusive && nodes.getFirst().parent != null) {
      abandonedRewrites.add(output.finishRewrite());
      return;
    }
    rewrite.setNodes(nodes.toArray(new TreeNode[nodes.size()]));
    if (!separators.isEmpty()) {
      rewrite.separators = List.copyOf(separators);
    }
    writeCells(rewrite);
    linkInputs(output.finishRewrite());
  }

  /** An edited separator needs both of its pages, and only the root may be empty. */
  private boolean tryAddRequiredPages() {
    while (true) {
      Side side;
      if (isUpperSeparatorEdited() || (cells.getCount() == 0 && hasNeighbor(Side.RIGHT))) {
        side = Side.RIGHT;
      } else if (cells.getCount() == 0 && hasNeighbor(Side.LEFT)) {
        side = Side.LEFT;
      } else {
        return true;
      }
      if (!tryAddNeighbor(side, true)) {
        return false;
      }
    }
  }

  final boolean shouldBalance(long space) {
    long capacity = tree.format.getCapacity(cells.isLeaf);

    if (hasPackedLeaves || isAppend) {
      return false;
    } else if (space > capacity) {
      return nodes.size() < BALANCED_PAGE_COUNT && space < 2 * BALANCED_PAGE_COUNT * capacity;
    }
    long minSpace = nodes.size() == 1 ? capacity / 3 : capacity * 3 / 4;
    return hasRemovedCells && space < minSpace && nodes.size() < MAX_MERGED_PAGE_COUNT;
  }

  private boolean tryAddOptionalPage() {
    return (nodes.size() == 1 && tryAddNeighbor(Side.LEFT, false))
        || tryAddNeighbor(Side.RIGHT, false);
  }

  /**
   * Takes all pages of the neighbor's owner. Rewrites thus only grow, and two cannot keep taking a
   * page from each other.
   */
  private boolean tryAddNeighbor(Side side, boolean isRequired) {
    int remainingCount = 1;
    while (remainingCount > 0) {
      boolean isNext = side == Side.RIGHT;
      TreeNode neighbor = cursor.findNeighbor(isNext ? nodes.getLast() : nodes.getFirst(), isNext);
      // The page on the left was usually planned just now, and would be written twice.
      if (neighbor == null
          || (!isRequired && !isNext && owners.findOwner(neighbor.pageNumber) != null)) {
        return false;
      }
      int claimedCount = claimNode(neighbor, isRequired);
      if (claimedCount == 0) {
        return false;
      }
      remainingCount = Math.max(remainingCount, claimedCount) - 1;
      if (isNext) {
        appendNode(neighbor);
      } else {
        prependNode(neighbor);
      }
    }
    return true;
  }

  /**
   * Returns 0 on failure, and otherwise the number of adjacent pages that have become unplanned.
   */
  private int claimNode(TreeNode node, boolean isRequired) {
    Rewrite owner = output.tryClaimPage(node.pageNumber);
    if (owner == null) {
      return 1;
    } else if (!isExclusive || (!isRequired && owner.changesParent())) {
      return 0;
    }
    owners.discardRewrite(owner);
    output.claimPage(node.pageNumber);
    return owner.getOldPageCount();
  }

  private void appendNode(TreeNode node) {
    Separator separator = Objects.requireNonNull(cursor.findLowerSeparator(node));
    separators.addLast(separator.copyCell());
    nodes.addLast(node);
    addSeparator(separator, Side.RIGHT);
    loadCells(node, Side.RIGHT);
  }

  private void prependNode(TreeNode node) {
    Separator separator = Objects.requireNonNull(cursor.findUpperSeparator(node));
    separators.addFirst(separator.copyCell());
    nodes.addFirst(node);
    CellList laterCells = cells;
    cells = spareCells;
    spareCells = laterCells;
    cells.clearCells();
    loadCells(node, Side.LEFT);
    addSeparator(separator, Side.LEFT);
    cells.addAll(laterCells);
  }

  private TreePage loadPage(TreeNode node) {
    if (usedBufferCount == pageBuffers.size()) {
      pageBuffers.add(new TreePage(tree.store, tree.format));
    }
    TreePage page = pageBuffers.get(usedBufferCount);
    cursor.loadPage(node, page, cells.isLeaf);
    return page;
  }

  private void loadCells(TreeNode node, Side side) {
    TreePage page = loadPage(node);
    int oldCount = cells.getCount();
    addPageCells(node, page, side);
    if (cells.getCount() > oldCount) {
      usedBufferCount++;
    }
  }

  private boolean hasNeighbor(Side side) {
    return side == Side.RIGHT
        ? cursor.findUpperSeparator(nodes.getLast()) != null
        : nodes.getFirst().childIndex > 0 || cursor.findLowerSeparator(nodes.getFirst()) != null;
  }

  private void writeCells(Rewrite rewrite) {
    int lastPageNumber = rewrite.isRoot ? tree.rootPageNumber : rewrite.getLastPageNumber();
    for (TreeNode node : nodes) {
      if (node.pageNumber != lastPageNumber) {
        output.addSparePage(node.pageNumber);
      }
      if (rewrite.isRoot) {
        claimAncestors(node);
      }
    }
    if (!hasPackedLeaves && cells.getTotalSpace() <= tree.format.getCapacity(cells.isLeaf)) {
      output.writePage(cells, 0, cells.getCount(), lastPageNumber);
    } else if (rewrite.isRoot) {
      output.writeLevels(cells, lastPageNumber, isAppend);
    } else {
      rewrite.dividers = output.writePages(cells, lastPageNumber, isAppend);
    }
  }

  /** Claims the ancestors whose first descendant is {@code node}. */
  private void claimAncestors(TreeNode node) {
    for (TreeNode child = node;
        child.parent != null && child.childIndex == 0;
        child = child.parent) {
      claimNode(child.parent, true);
      if (child.parent.parent != null) {
        output.addSparePage(child.parent.pageNumber);
      }
    }
  }
}
