package io.syncline.storage.page.btree;

import io.syncline.storage.page.btree.Rewrite.Divider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Fills an empty B-tree with entries in key order, leaving its pages full. */
public final class TreeBuilder {
  /** Leaves are written in batches, each with consecutive pages and one page that is not full. */
  private static final int BATCH_PAGE_COUNT = 128;

  private final Tree tree;
  private final PageOwners owners;
  private final Map<Integer, List<Divider>> leavesBySegment = new ConcurrentSkipListMap<>();

  public TreeBuilder(Tree tree) {
    this.tree = tree;
    owners = new PageOwners(tree.store);
    TreePage root = new TreePage(tree.store, tree.format);
    root.loadPage(tree.rootPageNumber);
    if (root.cellCount > 0) {
      throw new IllegalArgumentException("rootPageNumber=" + tree.rootPageNumber + " has entries");
    }
  }

  /** Consecutive entries, added on one thread. */
  public final class Segment {
    private final RewriteOutput output = new RewriteOutput(tree, owners, () -> {});
    private final CellList cells = new CellList(tree.format, true);
    private final List<Divider> leaves = new ArrayList<>();

    private Segment() {}

    /** An index ignores {@code rowid}. */
    public void addEntry(long rowid, byte[] payload) {
      if (cells.getTotalSpace() > (long) BATCH_PAGE_COUNT * tree.format.getCapacity(true)) {
        writeBatch(/* isLast= */ false);
      }
      cells.addCell(output.createCell(new TreeKey(rowid), payload));
    }

    /** {@code isWholeTree} tells that there is no other segment. */
    public void finishSegment(boolean isWholeTree) {
      if (cells.getCount() == 0) {
        return;
      } else if (isWholeTree && leaves.isEmpty()) {
        writeRoot(output, cells);
      } else {
        writeBatch(/* isLast= */ true);
      }
    }

    /** Ends a segment of an index with the entry that separates it from the next. */
    public void finishAtSeparator(byte[] entry) {
      cells.addCell(output.createCell(new TreeKey(0), entry));
      writeBatch(/* isLast= */ false);
    }

    private void writeBatch(boolean isLast) {
      byte[] separator = cells.createSeparator(cells.getCount() - 1);
      if (tree.format.isTable) {
        output.allocateSparePages((int) (cells.getTotalSpace() / tree.format.getCapacity(true)));
      } else if (!isLast) {
        cells.removeLastCell();
      }
      int lastPageNumber = output.takePage();
      leaves.addAll(output.writePages(cells, lastPageNumber, /* isAppend= */ true));
      leaves.add(new Divider(lastPageNumber, separator));
      cells.clearCells();
      output.finishRewrite();
    }
  }

  /** Starts the segment that follows those with a lower {@code position}. Thread-safe. */
  public Segment startSegment(int position) {
    Segment segment = new Segment();
    leavesBySegment.put(position, segment.leaves);
    return segment;
  }

  /** Writes the levels above the finished segments. */
  public void finishTree() {
    CellList cells = new CellList(tree.format, false);
    for (List<Divider> leaves : leavesBySegment.values()) {
      for (Divider leaf : leaves) {
        cells.addDivider(leaf);
        cells.rightChild = leaf.pageNumber;
      }
    }
    if (cells.getCount() > 0) {
      cells.removeLastCell();
      writeRoot(new RewriteOutput(tree, owners, () -> {}), cells);
    }
  }

  private void writeRoot(RewriteOutput output, CellList cells) {
    if (cells.getTotalSpace() <= tree.format.getCapacity(cells.isLeaf)) {
      output.writePage(cells, 0, cells.getCount(), tree.rootPageNumber);
    } else {
      output.writeLevels(cells, tree.rootPageNumber, /* isAppend= */ true);
    }
  }
}
