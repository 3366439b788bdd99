package io.syncline.pages.btree;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lists of distinct elements in order. Of equal elements, the one added last replaces the others.
 */
public final class SortedLists {
  private SortedLists() {}

  /**
   * Sorts {@code elements} in place, and moves the replaced ones to {@code replacementListener}.
   */
  public static <T> void sortDistinct(
      List<T> elements, Comparator<T> order, Consumer<T> replacementListener) {
    int keptCount = Math.min(1, elements.size());
    while (keptCount < elements.size()
        && order.compare(elements.get(keptCount - 1), elements.get(keptCount)) < 0) {
      keptCount++;
    }
    if (keptCount == elements.size()) {
      return;
    }
    elements.sort(order);
    keptCount = 1;
    for (int index = 1; index < elements.size(); index++) {
      if (order.compare(elements.get(keptCount - 1), elements.get(index)) == 0) {
        replacementListener.accept(elements.get(--keptCount));
      }
      elements.set(keptCount++, elements.get(index));
    }
    elements.subList(keptCount, elements.size()).clear();
  }

  /** Returns the union of two sorted lists, with few comparisons if {@code additions} is short. */
  public static <T> List<T> mergeLists(
      List<T> elements, List<T> additions, Comparator<T> order, Consumer<T> replacementListener) {
    List<T> union = new ArrayList<>(elements.size() + additions.size());
    List<T> remaining = elements;
    int index = 0;
    for (; index < additions.size() && !remaining.isEmpty(); index++) {
      int match = Collections.binarySearch(remaining, additions.get(index), order);
      union.addAll(remaining.subList(0, match < 0 ? -match - 1 : match));
      union.add(additions.get(index));
      if (match >= 0) {
        replacementListener.accept(remaining.get(match));
      }
      int remainingCount = remaining.size() - Math.abs(match + 1);
      remaining = elements.subList(elements.size() - remainingCount, elements.size());
    }
    union.addAll(remaining);
    union.addAll(additions.subList(index, additions.size()));
    return union;
  }
}
