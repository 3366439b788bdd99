package io.syncline.storage.page.btree;

import io.syncline.storage.page.btree.Rewrite.Divider;
import io.syncline.storage.page.file.BigEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cells of any number of adjacent pages of one level, as references into other arrays. Among
 * leaf cells, an element with a page number stands for a packed leaf and the separator after it.
 */
final class CellList {
  final boolean isLeaf;

  /** The child after the last interior cell. */
  int rightChild;

  private final TreeFormat format;
  private byte[][] sources = new byte[64][];
  private int[] offsets = new int[64];
  private int[] sizes = new int[64];
  private int[] pageNumbers = new int[64];
  private int count;
  private long totalSpace;

  CellList(TreeFormat format, boolean isLeaf) {
    this.format = format;
    this.isLeaf = isLeaf;
  }

  int getCount() {
    return count;
  }

  long getTotalSpace() {
    return totalSpace;
  }

  int getSpace(int index) {
    return TreeFormat.getCellSpace(sizes[index], isLeaf);
  }

  boolean isPackedLeaf(int index) {
    return isLeaf && pageNumbers[index] != 0;
  }

  /** Returns whether a packed leaf may follow. An index needs a cell and a separator before it. */
  boolean canEndPage() {
    return format.isTable
        || count == 0
        || isPackedLeaf(count - 1)
        || (count >= 2 && !isPackedLeaf(count - 2));
  }

  void clearCells() {
    count = 0;
    totalSpace = 0;
  }

  void addCell(byte[] source, int offset, int size, int pageNumber) {
    ensureCapacity(1);
    sources[count] = source;
    offsets[count] = offset;
    sizes[count] = size;
    pageNumbers[count++] = pageNumber;
    totalSpace += TreeFormat.getCellSpace(size, isLeaf);
  }

  /** Adds a leaf cell, unless it is null. */
  void addCell(byte @Nullable [] cell) {
    if (cell != null) {
      addCell(cell, 0, cell.length, 0);
    }
  }

  void addDivider(Divider divider) {
    addCell(divider.cell, 0, divider.cell.length, divider.pageNumber);
  }

  void addStoredCell(TreePage page, int cellOffset, int child) {
    addCell(page.bytes, cellOffset, page.getCellSize(cellOffset), child);
  }

  void addLeafCells(TreePage page, int start, int end) {
    for (int cellIndex = start; cellIndex < end; cellIndex++) {
      addStoredCell(page, page.getCellOffset(cellIndex), 0);
    }
  }

  void addAll(CellList other) {
    for (int index = 0; index < other.count; index++) {
      addCell(
          other.sources[index], other.offsets[index], other.sizes[index], other.pageNumbers[index]);
    }
    rightChild = other.rightChild;
  }

  void removeLastCell() {
    totalSpace -= getSpace(--count);
  }

  Divider getPackedLeaf(int index) {
    return new Divider(pageNumbers[index], sources[index]);
  }

  /** Returns cell {@code index} as the parent level stores it. */
  byte[] createSeparator(int index) {
    if (format.movesSeparators(isLeaf)) {
      return Arrays.copyOfRange(sources[index], offsets[index], offsets[index] + sizes[index]);
    }
    int rowidOffset = Varints.skipValue(sources[index], offsets[index]);
    return Arrays.copyOfRange(
        sources[index], rowidOffset, Varints.skipValue(sources[index], rowidOffset));
  }

  /** Fills {@code page}, except its reserved bytes, with the cells from start to end. */
  void formatPage(int start, int end, byte[] page) {
    int pointerOffset = TreeFormat.getHeaderSize(isLeaf);
    int contentOffset = format.usableSize;
    for (int index = start; index < end; index++) {
      contentOffset -= getSpace(index) - TreeFormat.CELL_POINTER_SIZE;
      int cellOffset = contentOffset;
      if (!isLeaf) {
        BigEndian.writeInt(page, contentOffset, pageNumbers[index]);
        cellOffset += TreeFormat.PAGE_NUMBER_SIZE;
      } else if (sizes[index] < TreeFormat.MIN_CELL_SIZE) {
        BigEndian.writeInt(page, contentOffset, 0);
      }
      System.arraycopy(sources[index], offsets[index], page, cellOffset, sizes[index]);
      BigEndian.writeShort(page, pointerOffset, contentOffset);
      pointerOffset += TreeFormat.CELL_POINTER_SIZE;
    }
    format.writeHeader(page, isLeaf, end - start, contentOffset);
    if (!isLeaf) {
      BigEndian.writeInt(
          page, TreeFormat.RIGHT_CHILD_OFFSET, end < count ? pageNumbers[end] : rightChild);
    }
  }

  private void ensureCapacity(int addedCount) {
    if (count + addedCount > sizes.length) {
      int capacity = 2 * (count + addedCount);
      sources = Arrays.copyOf(sources, capacity);
      offsets = Arrays.copyOf(offsets, capacity);
      sizes = Arrays.copyOf(sizes, capacity);
      pageNumbers = Arrays.copyOf(pageNumbers, capacity);
    }
  }
}
