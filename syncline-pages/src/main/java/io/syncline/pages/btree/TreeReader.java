package io.syncline.pages.btree;

import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageSource;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads one version of a B-tree, with one page buffer for each depth. Not thread-safe. */
final class TreeReader {
  /** SQLite's BTCURSOR_MAX_DEPTH. */
  static final int MAX_DEPTH = 20;

  final TreeFormat format;
  final int rootPageNumber;

  /** The overflow pages of the last {@link #readPayload}. */
  final IntList overflowPages = new IntList();

  private final PageSource source;
  private final @Nullable KeyOrder keyOrder;
  private final IntConsumer payloadSizeCheck;
  private final @Nullable TreePage[] pages = new TreePage[MAX_DEPTH];
  private int leafDepth = -1;

  /** {@code payloadSizeCheck} runs before a payload is copied to the heap, and may throw. */
  TreeReader(
      PageSource source,
      TreeFormat format,
      int rootPageNumber,
      @Nullable KeyOrder keyOrder,
      IntConsumer payloadSizeCheck) {
    this.source = source;
    this.format = format;
    this.rootPageNumber = rootPageNumber;
    this.keyOrder = keyOrder;
    this.payloadSizeCheck = payloadSizeCheck;
  }

  /** Returns the buffer of {@code depth}, which has the page that was last loaded there. */
  TreePage getPage(int depth) {
    TreePage page = pages[depth];
    if (page == null) {
      page = createPage();
      pages[depth] = page;
    }
    return page;
  }

  TreePage createPage() {
    return new TreePage(source, format, payloadSizeCheck);
  }

  TreePage loadPage(int depth, int pageNumber) {
    if (depth == MAX_DEPTH || pageNumber < 1) {
      throw PageWriteAbortedException.ofCorruptPage(pageNumber, "depth=" + depth);
    }
    TreePage page = getPage(depth);
    if (page.pageNumber != pageNumber) {
      page.loadPage(pageNumber);
      leafDepth = leafDepth < 0 && page.isLeaf ? depth : leafDepth;
      if (page.isLeaf != (depth == leafDepth) || (depth > 0 && page.cellCount == 0)) {
        throw PageWriteAbortedException.ofCorruptPage(
            pageNumber, "leaves differ in depth, or one is empty");
      }
    }
    return page;
  }

  /** Requires that a leaf has been loaded. */
  int getLeafDepth() {
    return leafDepth;
  }

  /** Copies a cell's whole payload. */
  byte[] readPayload(TreePage page, int cellOffset) {
    overflowPages.clearValues();
    return page.readPayload(cellOffset, overflowPages);
  }

  int compareKey(SearchKey key, TreePage page, int cellOffset) {
    KeyOrder order = keyOrder;
    if (order == null) {
      return Long.compare(key.rowid, page.getRowid(cellOffset));
    }
    int size = page.getPayloadSize(cellOffset);
    int offset = page.getPayloadOffset(cellOffset);
    return size <= format.maxLocalSize
            || hasKeyFields(key.record, page.bytes, offset, format.getLocalSize(size))
        ? order.compareKey(key.record, page.bytes, offset)
        : order.compareKey(key.record, page.readPayload(cellOffset, null), 0);
  }

  /** Returns whether the first {@code size} bytes of a record have as many fields as the key. */
  private static boolean hasKeyFields(byte[] key, byte[] record, int offset, int size) {
    long end = Varints.readValue(record, offset);
    int typeOffset = Varints.skipValue(record, offset);
    for (int keyOffset = Varints.skipValue(key, 0);
        keyOffset < Varints.readValue(key, 0) && end <= size;
        keyOffset = Varints.skipValue(key, keyOffset)) {
      end += SerialTypes.getSize(SerialTypes.readType(record, typeOffset));
      typeOffset = Varints.skipValue(record, typeOffset);
    }
    return end <= size;
  }

  /** Returns the first index from {@code start} to {@code end} whose cell is at least the key. */
  int searchCells(SearchKey key, TreePage page, int start, int end) {
    int low = start;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareKey(key, page, page.getCellOffset(middle)) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #searchCells} up to the page's end, but faster near {@code start}. */
  int searchNearbyCells(SearchKey key, TreePage page, int start) {
    int low = start;
    int probe = start;
    while (probe < page.cellCount && compareKey(key, page, page.getCellOffset(probe)) > 0) {
      low = probe + 1;
      probe = low + (low - start);
    }
    return searchCells(key, page, low, Math.min(probe, page.cellCount));
  }
}
