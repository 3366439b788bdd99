package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;

/**
 * The sizes that the file format fixes for one B-tree.
 *
 * <p>A table's leaf cell is a payload size, a rowid and the payload, and its interior cell a child
 * pointer and a rowid. An index's cell is a payload size and the payload, after a child pointer on
 * interior pages. A long payload continues in a chain of overflow pages.
 */
final class TreeFormat {
  static final int FIRST_FREEBLOCK_OFFSET = 1;
  static final int CELL_COUNT_OFFSET = 3;
  static final int CONTENT_START_OFFSET = 5;
  static final int FRAGMENT_SIZE_OFFSET = 7;
  static final int RIGHT_CHILD_OFFSET = 8;
  static final int PAGE_NUMBER_SIZE = 4;
  static final int CELL_POINTER_SIZE = 2;
  static final int MIN_CELL_SIZE = 4;

  private static final byte[] ZEROS = new byte[1 << 16];

  final boolean isTable;
  final int pageSize;
  final int usableSize;
  final int maxLocalSize;
  private final int minLocalSize;

  TreeFormat(boolean isTable, int pageSize, int usableSize) {
    this.isTable = isTable;
    this.pageSize = pageSize;
    this.usableSize = usableSize;
    maxLocalSize = isTable ? usableSize - 35 : (usableSize - 12) * 64 / 255 - 23;
    minLocalSize = (usableSize - 12) * 32 / 255 - 23;
  }

  static int getHeaderSize(boolean isLeaf) {
    return isLeaf ? 8 : 12;
  }

  /** Returns the bytes of a page that a cell takes, given its size without a child pointer. */
  static int getCellSpace(int cellSize, boolean isLeaf) {
    return CELL_POINTER_SIZE
        + (isLeaf ? Math.max(MIN_CELL_SIZE, cellSize) : PAGE_NUMBER_SIZE + cellSize);
  }

  byte getPageType(boolean isLeaf) {
    return (byte) ((isTable ? 5 : 2) + (isLeaf ? 8 : 0));
  }

  /** Completes a page without freeblocks, and zeroes the gap before its cells. */
  void writeHeader(byte[] page, boolean isLeaf, int cellCount, int contentOffset) {
    int pointersEnd = getHeaderSize(isLeaf) + cellCount * CELL_POINTER_SIZE;
    System.arraycopy(ZEROS, 0, page, pointersEnd, contentOffset - pointersEnd);
    System.arraycopy(ZEROS, 0, page, 0, RIGHT_CHILD_OFFSET);
    page[0] = getPageType(isLeaf);
    BigEndian.writeShort(page, CELL_COUNT_OFFSET, cellCount);
    BigEndian.writeShort(page, CONTENT_START_OFFSET, contentOffset);
  }

  /** Returns the bytes of a page that cells can take. */
  int getCapacity(boolean isLeaf) {
    return usableSize - getHeaderSize(isLeaf);
  }

  /** Returns the bytes of cells below which a page is merged with its neighbor. */
  int getMinSpace(boolean isLeaf) {
    return getCapacity(isLeaf) / 3;
  }

  /** Returns whether a cell moves to the parent to separate two pages, and is not only copied. */
  boolean movesSeparators(boolean isLeaf) {
    return !(isTable && isLeaf);
  }

  int getOverflowCapacity() {
    return usableSize - PAGE_NUMBER_SIZE;
  }

  /** Returns how many bytes of a payload are stored in its cell. */
  int getLocalSize(int payloadSize) {
    if (payloadSize <= maxLocalSize) {
      return payloadSize;
    }
    int localSize = minLocalSize + (payloadSize - minLocalSize) % getOverflowCapacity();
    return localSize <= maxLocalSize ? localSize : minLocalSize;
  }

  /** Returns the size of a leaf cell. An index ignores {@code rowid}. */
  int getCellSize(long rowid, int payloadSize) {
    int localSize = getLocalSize(payloadSize);
    return Varints.getSize(payloadSize)
        + (isTable ? Varints.getSize(rowid) : 0)
        + localSize
        + (localSize < payloadSize ? PAGE_NUMBER_SIZE : 0);
  }

  int getOverflowPageCount(int payloadSize) {
    return Math.floorDiv(payloadSize - getLocalSize(payloadSize) - 1, getOverflowCapacity()) + 1;
  }
}
