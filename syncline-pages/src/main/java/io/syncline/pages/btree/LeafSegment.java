package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes consecutive entries of a {@link TreeBuilder} to full leaves, on one thread. */
public final class LeafSegment {
  /** Pages are allocated in growing groups, so that a thread's leaves are adjacent in the file. */
  private static final int MAX_ALLOCATION_PAGE_COUNT = 128;

  final List<Rewrite.Divider> leaves = new ArrayList<>();
  private final Tree tree;
  private final TreeFormat format;
  private final RewriteOutput overflowOutput;
  private final byte[] page;
  private int[] allocatedPages = new int[0];
  private int usedPageCount;
  private int cellCount;
  private int contentOffset;
  private int lastCellSize;
  private long lastRowid;

  /** The cell that follows an index's full page. It moves to the parent if another cell follows. */
  private byte @Nullable [] surplusCell;

  LeafSegment(Tree tree, RewriteOutput overflowOutput) {
    this.tree = tree;
    this.overflowOutput = overflowOutput;
    format = tree.format;
    page = new byte[format.pageSize];
    contentOffset = format.usableSize;
  }

  /** An index ignores {@code rowid}. */
  public void addEntry(long rowid, byte[] source, int offset, int size) {
    if (surplusCell != null) {
      writeLeaf(surplusCell);
      surplusCell = null;
    }
    int cellSize = format.getCellSize(rowid, size);
    boolean fits = getPointerOffset() + TreeFormat.getCellSpace(cellSize, true) <= contentOffset;
    if (format.isTable) {
      if (cellCount > 0 && rowid <= lastRowid) {
        throw new PageWriteAbortedException("corrupt table: rowid=" + rowid + " is out of order");
      } else if (!fits) {
        writeLeaf(encodeLastRowid());
      }
      lastRowid = rowid;
    } else if (!fits) {
      surplusCell = createCell(rowid, source, offset, size);
      return;
    }
    if (size > format.maxLocalSize) {
      addCell(createCell(rowid, source, offset, size));
      return;
    }
    int payloadOffset = Varints.writeValue(page, reserveCell(cellSize), size);
    if (format.isTable) {
      payloadOffset = Varints.writeValue(page, payloadOffset, rowid);
    }
    System.arraycopy(source, offset, page, payloadOffset, size);
  }

  /**
   * Ends a table's segment or an index's last. {@code isWholeTree} tells that there is no other.
   */
  public void finishSegment(boolean isWholeTree) {
    storeSurplusCell();
    if (isWholeTree && leaves.isEmpty()) {
      writePage(tree.rootPageNumber);
    } else if (cellCount > 0) {
      writeLeaf(encodeLastRowid());
    }
    revertUnusedPages();
  }

  /** Ends a nonempty segment of an index with the entry that separates it from the next. */
  void finishAtSeparator(byte[] entry) {
    storeSurplusCell();
    writeLeaf(createCell(0, entry, 0, entry.length));
    revertUnusedPages();
  }

  /** Makes the full page's last cell the separator. A full index page has at least three others. */
  private void storeSurplusCell() {
    byte[] cell = surplusCell;
    if (cell != null) {
      byte[] separator = Arrays.copyOfRange(page, contentOffset, contentOffset + lastCellSize);
      contentOffset += Math.max(TreeFormat.MIN_CELL_SIZE, lastCellSize);
      cellCount--;
      writeLeaf(separator);
      addCell(cell);
    }
  }

  private byte[] createCell(long rowid, byte[] source, int offset, int size) {
    return overflowOutput.createCell(
        new TreeKey(rowid), Arrays.copyOfRange(source, offset, offset + size));
  }

  private void addCell(byte[] cell) {
    System.arraycopy(cell, 0, page, reserveCell(cell.length), cell.length);
  }

  /** Returns the offset of the new cell. */
  private int reserveCell(int cellSize) {
    contentOffset -= Math.max(TreeFormat.MIN_CELL_SIZE, cellSize);
    BigEndian.writeShort(page, getPointerOffset(), contentOffset);
    cellCount++;
    lastCellSize = cellSize;
    return contentOffset;
  }

  private int getPointerOffset() {
    return TreeFormat.getHeaderSize(true) + cellCount * TreeFormat.CELL_POINTER_SIZE;
  }

  private byte[] encodeLastRowid() {
    byte[] separator = new byte[Varints.getSize(lastRowid)];
    Varints.writeValue(separator, 0, lastRowid);
    return separator;
  }

  private void writeLeaf(byte[] separator) {
    if (usedPageCount == allocatedPages.length) {
      allocatedPages =
          tree.store.allocatePages(Math.min(MAX_ALLOCATION_PAGE_COUNT, 1 + 4 * leaves.size()));
      usedPageCount = 0;
    }
    leaves.add(new Rewrite.Divider(allocatedPages[usedPageCount], separator));
    writePage(allocatedPages[usedPageCount++]);
  }

  private void writePage(int pageNumber) {
    format.writeHeader(page, true, cellCount, contentOffset);
    tree.store.writePage(pageNumber, page);
    cellCount = 0;
    contentOffset = format.usableSize;
  }

  private void revertUnusedPages() {
    while (usedPageCount < allocatedPages.length) {
      tree.store.revertPage(allocatedPages[usedPageCount++]);
    }
  }
}
