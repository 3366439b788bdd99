package io.syncline.pages.btree;

import io.syncline.pages.btree.Rewrite.Divider;
import io.syncline.pages.file.BigEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final List<byte[]> sources = new ArrayList<>();
  private int[] sourceIndexes = new int[64];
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
    sources.clear();
    count = 0;
    totalSpace = 0;
  }

  void addCell(byte[] source, int offset, int size, int pageNumber) {
    ensureCapacity(1);
    sourceIndexes[count] = addSource(source);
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
    ensureCapacity(end - start);
    int newCount = count + end - start;
    totalSpace += page.locateLeafCells(start, end, offsets, sizes, count);
    Arrays.fill(sourceIndexes, count, newCount, addSource(page.bytes));
    Arrays.fill(pageNumbers, count, newCount, 0);
    count = newCount;
  }

  void addAll(CellList other) {
    for (int index = 0; index < other.count; index++) {
      addCell(
          other.getSource(index),
          other.offsets[index],
          other.sizes[index],
          other.pageNumbers[index]);
    }
    rightChild = other.rightChild;
  }

  void removeLastCell() {
    totalSpace -= getSpace(--count);
  }

  Divider getPackedLeaf(int index) {
    return new Divider(pageNumbers[index], getSource(index));
  }

  /** Returns cell {@code index} as the parent level stores it. */
  byte[] createSeparator(int index) {
    if (format.movesSeparators(isLeaf)) {
      return Arrays.copyOfRange(getSource(index), offsets[index], offsets[index] + sizes[index]);
    }
    int rowidOffset = Varints.skipValue(getSource(index), offsets[index]);
    return Arrays.copyOfRange(
        getSource(index), rowidOffset, Varints.skipValue(getSource(index), rowidOffset));
  }

  /** Fills {@code page}, except its reserved bytes, with the cells from start to end. */
  void formatPage(int start, int end, byte[] page) {
    int contentOffset =
        isLeaf ? writeLeafCells(start, end, page) : writeInteriorCells(start, end, page);
    format.writeHeader(page, isLeaf, end - start, contentOffset);
  }

  /** Returns the content's offset. Cells that are adjacent in their source are copied together. */
  private int writeLeafCells(int start, int end, byte[] page) {
    int pointerOffset = TreeFormat.getHeaderSize(true);
    int contentOffset = format.usableSize;
    int pendingSize = 0;
    for (int index = start; index < end; index++) {
      int size = sizes[index];
      if (size < TreeFormat.MIN_CELL_SIZE) {
        BigEndian.writeInt(page, contentOffset - TreeFormat.MIN_CELL_SIZE, 0);
        contentOffset -= TreeFormat.MIN_CELL_SIZE - size;
      }
      contentOffset -= size;
      pendingSize += size;
      BigEndian.writeShort(page, pointerOffset, contentOffset);
      pointerOffset += TreeFormat.CELL_POINTER_SIZE;
      int next = index + 1;
      if (next == end
          || offsets[next] + sizes[next] != offsets[index]
          || sourceIndexes[next] != sourceIndexes[index]
          || sizes[next] < TreeFormat.MIN_CELL_SIZE) {
        System.arraycopy(getSource(index), offsets[index], page, contentOffset, pendingSize);
        pendingSize = 0;
      }
    }
    return contentOffset;
  }

  private int writeInteriorCells(int start, int end, byte[] page) {
    int pointerOffset = TreeFormat.getHeaderSize(false);
    int contentOffset = format.usableSize;
    for (int index = start; index < end; index++) {
      contentOffset -= sizes[index];
      System.arraycopy(getSource(index), offsets[index], page, contentOffset, sizes[index]);
      contentOffset -= TreeFormat.PAGE_NUMBER_SIZE;
      BigEndian.writeInt(page, contentOffset, pageNumbers[index]);
      BigEndian.writeShort(page, pointerOffset, contentOffset);
      pointerOffset += TreeFormat.CELL_POINTER_SIZE;
    }
    BigEndian.writeInt(
        page, TreeFormat.RIGHT_CHILD_OFFSET, end < count ? pageNumbers[end] : rightChild);
    return contentOffset;
  }

  private byte[] getSource(int index) {
    return sources.get(sourceIndexes[index]);
  }

  /** Returns the index of {@code source}. The cells of a page share one reference. */
  private int addSource(byte[] source) {
    if (sources.isEmpty() || sources.get(sources.size() - 1) != source) {
      sources.add(source);
    }
    return sources.size() - 1;
  }

  private void ensureCapacity(int addedCount) {
    if (count + addedCount > sizes.length) {
      int capacity = 2 * (count + addedCount);
      sourceIndexes = Arrays.copyOf(sourceIndexes, capacity);
      offsets = Arrays.copyOf(offsets, capacity);
      sizes = Arrays.copyOf(sizes, capacity);
      pageNumbers = Arrays.copyOf(pageNumbers, capacity);
    }
  }
}
