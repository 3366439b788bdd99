package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.IntList;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.BitSet;
import java.util.List;

/**
 * Gives planned pages other numbers. It finds the pointer to each by reading the interior pages,
 * and only if that fails also the written leaves and their overflow pages. Not thread-safe.
 */
final class PageRelocator {
  private final PlannedPages pages;
  private final BitSet remainingPages;

  /** Released last, so that the allocator cannot return one of them. */
  private final IntList movedPages = new IntList();

  private final byte[] buffer;
  private final byte[] overflowPage;

  PageRelocator(PlannedPages pages, BitSet pageNumbers) {
    this.pages = pages;
    remainingPages = pageNumbers;
    buffer = new byte[pages.store.getPageSize()];
    overflowPage = new byte[buffer.length];
  }

  void relocatePages(List<PlannedTree> trees) {
    trees.forEach(tree -> visitPage(tree.openReader(pages), 0, tree.rootPageNumber, false));
    trees.stream()
        .filter(tree -> tree.hasWrittenOverflow)
        .forEach(tree -> visitPage(tree.openReader(pages), 0, tree.rootPageNumber, true));
    if (!remainingPages.isEmpty()) {
      throw new PageWriteAbortedException(
          "no planned page refers to pageNumber=" + remainingPages.nextSetBit(0));
    }
    for (int pageNumber : movedPages.toArray()) {
      pages.store.releasePage(pageNumber);
    }
  }

  private void visitPage(TreeReader reader, int depth, int pageNumber, boolean visitsOverflow) {
    if (remainingPages.isEmpty()
        || (depth == reader.getLeafDepth()
            && !(visitsOverflow && pages.store.isPageWritten(pageNumber)))) {
      return;
    }
    TreePage page = reader.loadPage(depth, pageNumber);
    boolean isChanged = false;
    for (int index = 0; !page.isLeaf && index <= page.cellCount; index++) {
      isChanged |= tryRelocate(page.bytes, page.getChildPointerOffset(index));
      visitPage(reader, depth + 1, page.getChild(index), visitsOverflow);
    }
    for (int index = 0; visitsOverflow && index < page.cellCount; index++) {
      int pointerOffset = page.findOverflowPointer(page.getCellOffset(index));
      if (pointerOffset > 0) {
        isChanged |= tryRelocate(page.bytes, pointerOffset);
        visitOverflowPages(BigEndian.readInt(page.bytes, pointerOffset));
      }
    }
    if (isChanged) {
      pages.writePage(pageNumber, page.bytes);
    }
  }

  /** The plan writes a chain whole, so one that starts with an unwritten page has none to move. */
  private void visitOverflowPages(int firstPageNumber) {
    for (int pageNumber = firstPageNumber;
        pages.store.isPageWritten(pageNumber) && !remainingPages.isEmpty();
        pageNumber = BigEndian.readInt(overflowPage, 0)) {
      pages.readPage(pageNumber, overflowPage);
      if (tryRelocate(overflowPage, 0)) {
        pages.writePage(pageNumber, overflowPage);
      }
    }
  }

  /** Returns whether it has moved the page to which {@code referrer} points at {@code offset}. */
  private boolean tryRelocate(byte[] referrer, int offset) {
    int pageNumber = BigEndian.readInt(referrer, offset);
    if (!remainingPages.get(pageNumber)) {
      return false;
    }
    remainingPages.clear(pageNumber);
    movedPages.addValue(pageNumber);
    int newPageNumber = pages.store.takePages(1)[0];
    pages.readPage(pageNumber, buffer);
    pages.writePage(newPageNumber, buffer);
    BigEndian.writeInt(referrer, offset, newPageNumber);
    return true;
  }
}
