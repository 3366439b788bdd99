package io.syncline.storage.page.btree;

import io.syncline.storage.page.file.PageStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One B-tree during one transaction, with the pages that its cursors have read. Thread-safe. */
public final class Tree {
  final PageStore store;
  final int rootPageNumber;
  final TreeFormat format;
  final @Nullable KeyOrder keyOrder;
  private final BitSet readPages = new BitSet();

  /** Describes an index B-tree, or a table B-tree if {@code keyOrder} is null. */
  public Tree(PageStore store, int rootPageNumber, @Nullable KeyOrder keyOrder) {
    this.store = store;
    this.rootPageNumber = rootPageNumber;
    this.keyOrder = keyOrder;
    format = new TreeFormat(keyOrder == null, store.getPageSize(), store.getUsableSize());
  }

  /** Returns whether a cursor has read one of {@code pages}, overflow pages aside. */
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

  /**
   * Sorts {@code additions} and returns their union with {@code sortedKeys}. Of equal keys the one
   * added last stays, and {@code replacementListener} receives the others.
   */
  public <K extends TreeKey> List<K> mergeKeys(
      List<K> sortedKeys, List<K> additions, Consumer<K> replacementListener) {
    Comparator<K> order = this::compareKeys;
    additions.sort(order);
    List<K> union = new ArrayList<>(sortedKeys.size() + additions.size());
    List<K> remainingKeys = sortedKeys;
    for (int index = 0; index < additions.size(); index++) {
      K key = additions.get(index);
      if (index + 1 < additions.size() && compareKeys(key, additions.get(index + 1)) == 0) {
        replacementListener.accept(key);
        continue;
      }
      if (!remainingKeys.isEmpty()) {
        int match = Collections.binarySearch(remainingKeys, key, order);
        union.addAll(remainingKeys.subList(0, match < 0 ? -match - 1 : match));
        if (match >= 0) {
          replacementListener.accept(remainingKeys.get(match));
        }
        int remainingCount = remainingKeys.size() - Math.abs(match + 1);
        remainingKeys = sortedKeys.subList(sortedKeys.size() - remainingCount, sortedKeys.size());
      }
      union.add(key);
    }
    union.addAll(remainingKeys);
    return union;
  }

  synchronized void recordRead(int pageNumber) {
    readPages.set(pageNumber);
  }
}
