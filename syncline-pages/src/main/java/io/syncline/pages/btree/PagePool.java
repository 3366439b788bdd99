package io.syncline.pages.btree;

import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.IntList;

/**
 * The page numbers that one task has released or taken in advance, so that most pages keep their
 * neighborhood and few calls reach the shared allocator. Not thread-safe.
 */
final class PagePool {
  private static final int MAX_EXTENT_SIZE = 32;
  private static final int CAPACITY = 4 * MAX_EXTENT_SIZE;

  private final PlannedPages pages;
  private final int[] queue = new int[CAPACITY];
  private int head;
  private int count;
  private int extentSize = 1;

  PagePool(PlannedPages pages) {
    this.pages = pages;
  }

  int takePage() {
    if (count == 0) {
      for (int pageNumber : pages.store.takePages(extentSize)) {
        queue[(head + count++) % CAPACITY] = pageNumber;
      }
      extentSize = Math.min(MAX_EXTENT_SIZE, extentSize + 1);
    }
    int pageNumber = queue[head];
    head = (head + 1) % CAPACITY;
    count--;
    return pageNumber;
  }

  void releasePage(int pageNumber) {
    pages.checkReleasedOnce(pageNumber);
    if (pages.isLost(pageNumber)) {
      pages.store.releasePage(pageNumber);
      return;
    } else if (count == CAPACITY) {
      returnPages(MAX_EXTENT_SIZE);
    }
    queue[(head + count++) % CAPACITY] = pageNumber;
  }

  void releasePages(IntList pageNumbers) {
    for (int index = 0; index < pageNumbers.getSize(); index++) {
      releasePage(pageNumbers.getValue(index));
    }
  }

  /** Writes the bytes from {@code start} to {@code end} as a chain, and returns its first page. */
  int writeOverflowPages(TreeFormat format, byte[] payload, int start, int end) {
    byte[] page = new byte[format.pageSize];
    int firstPageNumber = takePage();
    for (int offset = start, pageNumber = firstPageNumber; offset < end; ) {
      int size = Math.min(end - offset, format.getOverflowCapacity());
      int nextPageNumber = offset + size < end ? takePage() : 0;
      if (nextPageNumber == 0 && offset > start) {
        page = new byte[format.pageSize];
      }
      BigEndian.writeInt(page, 0, nextPageNumber);
      System.arraycopy(payload, offset, page, TreeFormat.PAGE_NUMBER_SIZE, size);
      pages.writePage(pageNumber, page);
      offset += size;
      pageNumber = nextPageNumber;
    }
    return firstPageNumber;
  }

  /** Gives the unused pages back to the allocator. */
  void returnAllPages() {
    returnPages(count);
  }

  private void returnPages(int returnedCount) {
    for (int index = 0; index < returnedCount; index++) {
      pages.store.releasePage(takePage());
    }
  }
}
