package io.syncline.storage.page.btree;

import io.syncline.storage.page.btree.TreeCursor.Separator;
import io.syncline.storage.page.file.IntList;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/** The leaves of a table B-tree in one snapshot, in rowid order. */
public final class TableLeaves {
  private final Tree tree;
  private final int[] pageNumbers;

  /** The greatest rowid that each leaf may hold. */
  private final long[] upperBounds;

  /** The overflow pages of each scanned leaf that has any. */
  private final int[][] overflowPages;

  /** Receives a row's record, which is valid during the call. */
  public interface RowVisitor {
    void visitRow(long rowid, byte[] source, int offset, int size);
  }

  /** Reads the interior pages of {@code tree}. */
  public TableLeaves(Tree tree) {
    this.tree = tree;
    TreeCursor cursor = new TreeCursor(tree);
    IntList leaves = new IntList();
    LongStream.Builder bounds = LongStream.builder();
    for (TreeNode leaf = cursor.seekLeaf(new TreeKey(Long.MIN_VALUE));
        leaf != null;
        leaf = cursor.findNeighbor(leaf, true)) {
      if (leaves.getSize() == tree.store.getPageCount()) {
        throw PageWriteAbortedException.ofCorruptPage(leaf.pageNumber, "it is referenced twice");
      }
      Separator separator = cursor.findUpperSeparator(leaf);
      leaves.addValue(leaf.pageNumber);
      bounds.add(
          separator == null ? Long.MAX_VALUE : separator.page().getRowid(separator.cellOffset()));
    }
    pageNumbers = leaves.toArray();
    upperBounds = bounds.build().toArray();
    overflowPages = new int[pageNumbers.length][];
  }

  public int getCount() {
    return pageNumbers.length;
  }

  /** Visits the rows of the leaves from {@code start} to {@code end}. Thread-safe. */
  public void scanRows(int start, int end, RowVisitor visitor) {
    TreePage page = new TreePage(tree.store, tree.format);
    IntList chains = new IntList();
    for (int leafIndex = start; leafIndex < end; leafIndex++) {
      page.loadPage(pageNumbers[leafIndex]);
      chains.clearValues();
      long minRowid = getLowerBound(leafIndex);
      for (int cellIndex = 0; cellIndex < page.cellCount; cellIndex++) {
        int cellOffset = page.getCellOffset(cellIndex);
        long rowid = page.getRowid(cellOffset);
        if (!page.isLeaf || rowid < minRowid || rowid > upperBounds[leafIndex]) {
          throw PageWriteAbortedException.ofCorruptPage(page.pageNumber, "rowid=" + rowid);
        }
        minRowid = rowid + 1;
        int size = page.getPayloadSize(cellOffset);
        if (size <= tree.format.maxLocalSize) {
          visitor.visitRow(rowid, page.bytes, page.getPayloadOffset(cellOffset), size);
        } else {
          visitor.visitRow(rowid, page.readPayload(cellOffset, chains), 0, size);
        }
      }
      if (chains.getSize() > 0) {
        overflowPages[leafIndex] = chains.toArray();
      }
    }
  }

  /**
   * Returns ranges that include every row which differs between the scanned snapshot and the
   * store's present one, given the pages written in between.
   */
  public List<RowidRange> findChangedRanges(BitSet changedPages) {
    TableLeaves present = tree.hasReadAny(changedPages) ? new TableLeaves(tree) : this;
    List<RowidRange> ranges = new ArrayList<>();
    int oldIndex = 0;
    for (int index = 0; index < present.getCount(); index++) {
      while (upperBounds[oldIndex] < present.upperBounds[index]) {
        oldIndex++;
      }
      if (pageNumbers[oldIndex] != present.pageNumbers[index]
          || getLowerBound(oldIndex) != present.getLowerBound(index)
          || upperBounds[oldIndex] != present.upperBounds[index]
          || isLeafChanged(oldIndex, changedPages)) {
        ranges.add(new RowidRange(present.getLowerBound(index), present.upperBounds[index]));
      }
    }
    return ranges;
  }

  private boolean isLeafChanged(int leafIndex, BitSet changedPages) {
    int[] chains = overflowPages[leafIndex];
    for (int index = 0; chains != null && index < chains.length; index++) {
      if (changedPages.get(chains[index])) {
        return true;
      }
    }
    return changedPages.get(pageNumbers[leafIndex]);
  }

  private long getLowerBound(int leafIndex) {
    return leafIndex == 0 ? Long.MIN_VALUE : upperBounds[leafIndex - 1] + 1;
  }
}
