package io.syncline.pages.btree;

import io.syncline.pages.file.PageStore;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One B-tree during one transaction, with the pages that its cursors have read. Thread-safe. */
public final class Tree {
  final PageStore store;
  final int rootPageNumber;
  final TreeFormat format;
  final @Nullable KeyOrder keyOrder;

  /** This tree's part of the {@link HeapBudget}. */
  final AtomicLong plannedByteCount = new AtomicLong();

  private final BitSet readPages = new BitSet();

  /** Describes an index B-tree, or a table B-tree if {@code keyOrder} is null. */
  public Tree(PageStore store, int rootPageNumber, @Nullable KeyOrder keyOrder) {
    this.store = store;
    this.rootPageNumber = rootPageNumber;
    this.keyOrder = keyOrder;
    format = new TreeFormat(keyOrder == null, store.getPageSize(), store.getUsableSize());
  }

  /** Returns whether a search has read one of {@code pages}. Rewrites own the other pages read. */
  public synchronized boolean hasReadAny(BitSet pages) {
    return readPages.intersects(pages);
  }

  /** Compares two keys of this tree. */
  public int compareKeys(TreeKey left, TreeKey right) {
    if (left.sortPrefix != right.sortPrefix || keyOrder == null) {
      return Long.compare(left.sortPrefix, right.sortPrefix);
    }
    return keyOrder.compareKey(left.record, right.record, 0);
  }

  synchronized void recordRead(int pageNumber) {
    readPages.set(pageNumber);
  }
}
