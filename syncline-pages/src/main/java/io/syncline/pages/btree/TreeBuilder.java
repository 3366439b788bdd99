package io.syncline.pages.btree;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Fills an empty B-tree with entries in key order, leaving its pages full. */
public final class TreeBuilder {
  private final Tree tree;
  private final PageOwners owners;
  private final Map<Integer, List<Rewrite.Divider>> leavesBySegment = new ConcurrentSkipListMap<>();

  public TreeBuilder(Tree tree) {
    this.tree = tree;
    owners = new PageOwners(tree.store);
    TreePage root = new TreePage(tree.store, tree.format);
    root.loadPage(tree.rootPageNumber);
    if (root.cellCount > 0) {
      throw new IllegalArgumentException("rootPageNumber=" + tree.rootPageNumber + " has entries");
    }
  }

  /** Starts the segment that follows those with a lower {@code position}. Thread-safe. */
  public LeafSegment startSegment(int position) {
    LeafSegment segment = new LeafSegment(tree, new RewriteOutput(tree, owners, () -> {}));
    leavesBySegment.put(position, segment.leaves);
    return segment;
  }

  /** Writes the levels above the finished segments. */
  public void finishTree() {
    CellList cells = new CellList(tree.format, false);
    for (List<Rewrite.Divider> leaves : leavesBySegment.values()) {
      for (Rewrite.Divider leaf : leaves) {
        cells.addDivider(leaf);
        cells.rightChild = leaf.pageNumber;
      }
    }
    if (cells.getCount() == 0) {
      return;
    }
    cells.removeLastCell();
    RewriteOutput output = new RewriteOutput(tree, owners, () -> {});
    if (cells.getTotalSpace() <= tree.format.getCapacity(false)) {
      output.writePage(cells, 0, cells.getCount(), tree.rootPageNumber);
    } else {
      output.writeLevels(cells, tree.rootPageNumber, /* isAppend= */ true);
    }
  }
}
