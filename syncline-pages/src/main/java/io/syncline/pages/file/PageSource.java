package io.syncline.pages.file;

/** The pages of a snapshot. Thread-safe. */
public interface PageSource {
  /** Returns the number of pages in the snapshot. */
  int getPageCount();

  /** Reads the snapshot's image, whatever was written since. */
  void readPage(int pageNumber, byte[] page);
}
