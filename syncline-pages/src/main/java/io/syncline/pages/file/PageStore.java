package io.syncline.pages.file;

/** The pages of a snapshot, and the changes planned on top of it. Thread-safe. */
public interface PageStore extends PageSource {
  int getPageSize();

  /** Returns the page size without the reserved bytes at the end of each page. */
  int getUsableSize();

  /** Copies {@code page} as the new image of {@code pageNumber}. */
  void writePage(int pageNumber, byte[] page);

  /** Returns a page that is unused in the snapshot and in the plan. */
  int allocatePage();

  /** Returns pages that are consecutive where possible. */
  int[] allocatePages(int count);

  /** Frees a page of the snapshot. It can be allocated by the next transaction. */
  void freePage(int pageNumber);

  /** Undoes the write, allocation or freeing of {@code pageNumber}. */
  void revertPage(int pageNumber);
}
