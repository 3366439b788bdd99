package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import java.util.Arrays;

/**
 * The cells of one level of a B-tree that are not in a page yet, in one array. Not thread-safe.
 *
 * <p>An interior cell is a child and its <em>bound</em>: the rowid or index entry that follows the
 * child's subtree. Except in a table's leaves, a page gives its last cell's bound to its parent.
 * The bound at the end of a tree is empty, and so is the last cell of an index's leaves.
 */
final class PendingCells {
  final boolean isLeaf;
  byte[] bytes = new byte[256];
  int count;
  private final TreeFormat format;

  /** 1 if a page's last cell is not stored among its cells, and otherwise 0. */
  private final int movedCount;

  /** Each cell, with the padding of a leaf's shortest, ends at the offset of the next. */
  private int[] offsets = new int[32];

  PendingCells(TreeFormat format, boolean isLeaf) {
    this.format = format;
    this.isLeaf = isLeaf;
    movedCount = format.movesSeparators(isLeaf) ? 1 : 0;
  }

  /** Appends a cell. A leaf ignores {@code child}. */
  void addCell(int child, byte[] source, int offset, int size) {
    int start = offsets[count];
    int contentStart = isLeaf ? start : start + TreeFormat.PAGE_NUMBER_SIZE;
    int end =
        size == 0 ? contentStart : Math.max(contentStart + size, start + TreeFormat.MIN_CELL_SIZE);
    if (end + TreeFormat.MIN_CELL_SIZE > bytes.length || count + 1 == offsets.length) {
      growArrays(end);
    }
    if (!isLeaf) {
      BigEndian.writeInt(bytes, start, child);
    } else if (size < TreeFormat.MIN_CELL_SIZE) {
      BigEndian.writeInt(bytes, start, 0);
    }
    System.arraycopy(source, offset, bytes, contentStart, size);
    offsets[++count] = end;
  }

  private void growArrays(int end) {
    bytes = Arrays.copyOf(bytes, Math.max(bytes.length, 2 * end));
    offsets = Arrays.copyOf(offsets, Math.max(offsets.length, 2 * (count + 1)));
  }

  int getChild(int index) {
    return isLeaf ? 0 : BigEndian.readInt(bytes, offsets[index]);
  }

  /** Returns the offset of a cell, after any child pointer. */
  int getOffset(int index) {
    return offsets[index] + (isLeaf ? 0 : TreeFormat.PAGE_NUMBER_SIZE);
  }

  /** Returns the size of a cell, without a child pointer or padding. */
  int getSize(int index) {
    int size = offsets[index + 1] - getOffset(index);
    return isLeaf && !format.isTable && size == TreeFormat.MIN_CELL_SIZE
        ? bytes[offsets[index]] + 1
        : size;
  }

  /** Returns the bytes that the first {@code cellCount} cells take in pages. */
  int getSpace(int cellCount) {
    return offsets[cellCount] + cellCount * TreeFormat.CELL_POINTER_SIZE;
  }

  /** Returns whether the cells suffice for a page that is not a root. */
  boolean canFormPage() {
    return count > movedCount;
  }

  boolean fitsOnePage() {
    return getSpace(Math.max(0, count - movedCount)) <= format.getCapacity(isLeaf);
  }

  /** Returns whether a full page can be removed, and the rest still fill one. */
  boolean exceedsTwoPages() {
    return getSpace(count) > 2 * format.getCapacity(isLeaf);
  }

  /**
   * Returns the number of cells for a full first page. A leaf keeps some slack, without which
   * nearly every later edit would split it.
   */
  int countFullPageCells() {
    int capacity = format.getCapacity(isLeaf);
    return countPageCells(isLeaf ? capacity - capacity / (format.isTable ? 32 : 16) : capacity);
  }

  /** Returns the number of cells for the first page, if all are divided evenly among pages. */
  int countEvenPageCells() {
    int space = getSpace(count - movedCount);
    int pageCount = (space - 1) / format.getCapacity(isLeaf) + 1;
    if (pageCount == 1) {
      return count;
    }
    // A table's cell can fill a page, so rounding down could make the rest take one more.
    int cellCount = countPageCells(space / pageCount);
    return movedCount == 0 && getSpace(cellCount + 1) <= format.getCapacity(isLeaf)
        ? cellCount + 1
        : cellCount;
  }

  /** Takes at least the cells that form a page, and leaves as many. */
  private int countPageCells(int maxSpace) {
    int low = 1;
    for (int high = count - 2 * movedCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (getSpace(middle) <= maxSpace) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low + movedCount;
  }

  /** Fills {@code page} from the first {@code cellCount} cells. */
  void formatPage(int cellCount, byte[] page) {
    int storedCount = Math.max(0, cellCount - movedCount);
    if (getSpace(storedCount) > format.getCapacity(isLeaf)) {
      throw new IllegalStateException("cells exceed a page: space=" + getSpace(storedCount));
    }
    int contentOffset = format.usableSize - offsets[storedCount];
    System.arraycopy(bytes, 0, page, contentOffset, offsets[storedCount]);
    int pointerOffset = TreeFormat.getHeaderSize(isLeaf);
    for (int index = 0; index < storedCount; index++, pointerOffset += 2) {
      BigEndian.writeShort(page, pointerOffset, contentOffset + offsets[index]);
    }
    format.writeHeader(page, isLeaf, storedCount, contentOffset);
    if (!isLeaf) {
      BigEndian.writeInt(page, TreeFormat.RIGHT_CHILD_OFFSET, getChild(storedCount));
    }
  }

  /** Appends to {@code parent} the page that has the first {@code cellCount} cells. */
  void addPageTo(PendingCells parent, int pageNumber, int cellCount) {
    int offset = getOffset(cellCount - 1);
    if (movedCount > 0) {
      parent.addCell(pageNumber, bytes, offset, getSize(cellCount - 1));
    } else {
      int rowidOffset = Varints.skipValue(bytes, offset);
      parent.addCell(
          pageNumber, bytes, rowidOffset, Varints.skipValue(bytes, rowidOffset) - rowidOffset);
    }
  }

  void removeFirstCells(int cellCount) {
    int removedSize = offsets[cellCount];
    System.arraycopy(bytes, removedSize, bytes, 0, offsets[count] - removedSize);
    count -= cellCount;
    for (int index = 1; index <= count; index++) {
      offsets[index] = offsets[index + cellCount] - removedSize;
    }
  }
}
