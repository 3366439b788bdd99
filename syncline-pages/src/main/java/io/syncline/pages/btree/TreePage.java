package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A reusable buffer with one B-tree page. Cell offsets point after any child pointer. */
final class TreePage {
  final byte[] bytes;
  int pageNumber;
  boolean isLeaf;
  int cellCount;

  private final PageSource store;
  private final TreeFormat format;
  private final IntConsumer payloadSizeCheck;
  private int pointersOffset;
  private int childPointerSize;
  private int minCellOffset;

  TreePage(PageSource store, TreeFormat format) {
    this(store, format, HeapBudget::checkRecordSize);
  }

  /** {@code payloadSizeCheck} runs before a payload is copied to the heap, and may throw. */
  TreePage(PageSource store, TreeFormat format, IntConsumer payloadSizeCheck) {
    this.payloadSizeCheck = payloadSizeCheck;
    this.store = store;
    this.format = format;
    bytes = new byte[format.pageSize];
  }

  void loadPage(int number) {
    store.readPage(number, bytes);
    pageNumber = number;
    isLeaf = bytes[0] == format.getPageType(true);
    cellCount = BigEndian.readUnsignedShort(bytes, TreeFormat.CELL_COUNT_OFFSET);
    pointersOffset = TreeFormat.getHeaderSize(isLeaf);
    childPointerSize = isLeaf ? 0 : TreeFormat.PAGE_NUMBER_SIZE;
    minCellOffset = pointersOffset + cellCount * TreeFormat.CELL_POINTER_SIZE;
    if (bytes[0] != format.getPageType(isLeaf)
        || minCellOffset > format.usableSize
        || (cellCount == 0 && !isLeaf)) {
      throw createError("pageType=" + bytes[0] + ", cellCount=", cellCount);
    }
  }

  /** Returns whether the cells fill the page from {@link #getContentStart} on without a gap. */
  boolean isCompact() {
    return BigEndian.readUnsignedShort(bytes, TreeFormat.FIRST_FREEBLOCK_OFFSET) == 0
        && bytes[TreeFormat.FRAGMENT_SIZE_OFFSET] == 0
        && getContentStart() >= minCellOffset
        && getContentStart() <= format.usableSize;
  }

  int getContentStart() {
    return BigEndian.readUnsignedShort(bytes, TreeFormat.CONTENT_START_OFFSET);
  }

  int getCellOffset(int cellIndex) {
    int offset =
        BigEndian.readUnsignedShort(
            bytes, pointersOffset + cellIndex * TreeFormat.CELL_POINTER_SIZE);
    if (offset < minCellOffset || offset > format.usableSize - TreeFormat.MIN_CELL_SIZE) {
      throw createError("cellOffset=", offset);
    }
    return offset + childPointerSize;
  }

  /**
   * Returns the child left of cell {@code childIndex}, or the right child for {@link #cellCount}.
   */
  int getChild(int childIndex) {
    return BigEndian.readInt(bytes, getChildPointerOffset(childIndex));
  }

  int getChildPointerOffset(int childIndex) {
    return childIndex == cellCount
        ? TreeFormat.RIGHT_CHILD_OFFSET
        : getCellOffset(childIndex) - childPointerSize;
  }

  /** Returns the offset of the number of a cell's first overflow page, or 0 if it has none. */
  int findOverflowPointer(int cellOffset) {
    return (isLeaf || !format.isTable) && getPayloadSize(cellOffset) > format.maxLocalSize
        ? cellOffset + getCellSize(cellOffset) - TreeFormat.PAGE_NUMBER_SIZE
        : 0;
  }

  /** Replaces {@code overflowPages} with those of a cell. */
  void listOverflowPages(int cellOffset, IntList overflowPages) {
    overflowPages.clearValues();
    int pointerOffset = findOverflowPointer(cellOffset);
    if (pointerOffset == 0) {
      return;
    }
    byte[] overflowPage = new byte[format.pageSize];
    int nextPageNumber = BigEndian.readInt(bytes, pointerOffset);
    for (int count = format.getOverflowPageCount(getPayloadSize(cellOffset)); count > 0; count--) {
      store.readPage(nextPageNumber, overflowPage);
      overflowPages.addValue(nextPageNumber);
      nextPageNumber = BigEndian.readInt(overflowPage, 0);
    }
  }

  long getRowid(int cellOffset) {
    return Varints.readValue(bytes, isLeaf ? Varints.skipValue(bytes, cellOffset) : cellOffset);
  }

  int getCellSize(int cellOffset) {
    int end = Varints.skipValue(bytes, cellOffset);
    if (isLeaf || !format.isTable) {
      int payloadSize = bytes[cellOffset] >= 0 ? bytes[cellOffset] : getPayloadSize(cellOffset);
      if (format.isTable) {
        end = Varints.skipValue(bytes, end);
      }
      end +=
          payloadSize <= format.maxLocalSize
              ? payloadSize
              : format.getLocalSize(payloadSize) + TreeFormat.PAGE_NUMBER_SIZE;
    }
    if (end > format.usableSize) {
      throw createError("cellEnd=", end);
    }
    return end - cellOffset;
  }

  /**
   * Stores the offsets and sizes of a leaf's cells from {@code start} to {@code end}, and returns
   * the space that they take. Most index entries need no call here.
   */
  int locateLeafCells(int start, int end, int[] offsets, int[] sizes, int targetStart) {
    int maxShortSize = format.isTable ? 0 : format.maxLocalSize;
    int usableSize = format.usableSize;
    int space = (end - start) * TreeFormat.CELL_POINTER_SIZE;
    for (int index = start, target = targetStart; index < end; index++, target++) {
      int offset =
          BigEndian.readUnsignedShort(bytes, pointersOffset + index * TreeFormat.CELL_POINTER_SIZE);
      int size = bytes[offset] + 1;
      if (size < TreeFormat.MIN_CELL_SIZE
          || size > maxShortSize
          || offset < minCellOffset
          || offset + size > usableSize) {
        size = getCellSize(getCellOffset(index));
        space += Math.max(0, TreeFormat.MIN_CELL_SIZE - size);
      }
      offsets[target] = offset;
      sizes[target] = size;
      space += size;
    }
    return space;
  }

  int getPayloadSize(int cellOffset) {
    long size = Varints.readValue(bytes, cellOffset);
    if (size < 0 || size > Integer.MAX_VALUE) {
      throw createError("payloadSize=", size);
    }
    return (int) size;
  }

  int getPayloadOffset(int cellOffset) {
    int offset = Varints.skipValue(bytes, cellOffset);
    return format.isTable ? Varints.skipValue(bytes, offset) : offset;
  }

  /** Copies a cell's whole payload, and adds its overflow pages to {@code overflowPages}. */
  byte[] readPayload(int cellOffset, @Nullable IntList overflowPages) {
    int payloadSize = getPayloadSize(cellOffset);
    int cellEnd = cellOffset + getCellSize(cellOffset);
    if (format.getOverflowPageCount(payloadSize) >= store.getPageCount()) {
      throw createError("payloadSize=", payloadSize);
    }
    payloadSizeCheck.accept(payloadSize);
    byte[] payload = new byte[payloadSize];
    int copiedSize = format.getLocalSize(payloadSize);
    System.arraycopy(bytes, getPayloadOffset(cellOffset), payload, 0, copiedSize);
    if (copiedSize == payloadSize) {
      return payload;
    }
    byte[] overflowPage = new byte[format.pageSize];
    int nextPageNumber = BigEndian.readInt(bytes, cellEnd - TreeFormat.PAGE_NUMBER_SIZE);
    while (copiedSize < payloadSize) {
      store.readPage(nextPageNumber, overflowPage);
      if (overflowPages != null) {
        overflowPages.addValue(nextPageNumber);
      }
      int size = Math.min(format.getOverflowCapacity(), payloadSize - copiedSize);
      System.arraycopy(overflowPage, TreeFormat.PAGE_NUMBER_SIZE, payload, copiedSize, size);
      copiedSize += size;
      nextPageNumber = BigEndian.readInt(overflowPage, 0);
    }
    if (nextPageNumber != 0) {
      throw createError("an overflow chain continues to pageNumber=", nextPageNumber);
    }
    return payload;
  }

  private PageWriteAbortedException createError(String label, long value) {
    return PageWriteAbortedException.ofCorruptPage(pageNumber, label + value);
  }
}
