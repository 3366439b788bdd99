package io.syncline.pages.btree;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sorts edits by a radix sort of their prefixes, and compares only the records of equal prefixes.
 */
final class EditSorter {
  /** Below this count, comparisons cost less than the histograms. */
  private static final int MIN_RADIX_EDIT_COUNT = 64;

  private static final int DIGIT_BITS = 8;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private EditSorter() {}

  /** Like {@link SortedLists#sortDistinct}. The result can be {@code edits} itself. */
  static <E extends TreeEdit> List<E> sortDistinct(
      List<E> edits, Comparator<E> order, Consumer<E> replacementListener) {
    if (edits.size() < MIN_RADIX_EDIT_COUNT) {
      SortedLists.sortDistinct(edits, order, replacementListener);
      return edits;
    } else if (hasAscendingPrefixes(edits)) {
      return edits;
    }
    long[] prefixes = new long[edits.size()];
    for (int index = 0; index < prefixes.length; index++) {
      prefixes[index] = edits.get(index).sortPrefix ^ Long.MIN_VALUE;
    }
    int[] indexes = sortIndexes(prefixes);
    List<E> sorted = new ArrayList<>(indexes.length);
    for (int end = 0; end < indexes.length; ) {
      int groupStart = sorted.size();
      long prefix = prefixes[indexes[end]];
      while (end < indexes.length && prefixes[indexes[end]] == prefix) {
        sorted.add(edits.get(indexes[end++]));
      }
      if (sorted.size() > groupStart + 1) {
        SortedLists.sortDistinct(
            sorted.subList(groupStart, sorted.size()), order, replacementListener);
      }
    }
    return sorted;
  }

  private static boolean hasAscendingPrefixes(List<? extends TreeEdit> edits) {
    for (int index = 1; index < edits.size(); index++) {
      if (edits.get(index - 1).sortPrefix >= edits.get(index).sortPrefix) {
        return false;
      }
    }
    return true;
  }

  /** Returns the indexes of the unsigned {@code keys} in a stable ascending order. */
  private static int[] sortIndexes(long[] keys) {
    int[] indexes = new int[keys.length];
    int[] spareIndexes = new int[keys.length];
    long varyingBits = 0;
    for (int index = 0; index < keys.length; index++) {
      indexes[index] = index;
      varyingBits |= keys[index] ^ keys[0];
    }
    while (varyingBits != 0) {
      int shift = Long.numberOfTrailingZeros(varyingBits);
      varyingBits &= ~((long) DIGIT_MASK << shift);
      int[] source = indexes;
      indexes = spareIndexes;
      spareIndexes = source;
      sortByDigit(keys, shift, source, indexes);
    }
    return indexes;
  }

  private static void sortByDigit(long[] keys, int shift, int[] source, int[] target) {
    int[] offsets = new int[DIGIT_MASK + 2];
    for (long key : keys) {
      offsets[((int) (key >>> shift) & DIGIT_MASK) + 1]++;
    }
    for (int digit = 0; digit < DIGIT_MASK; digit++) {
      offsets[digit + 1] += offsets[digit];
    }
    for (int index : source) {
      target[offsets[(int) (keys[index] >>> shift) & DIGIT_MASK]++] = index;
    }
  }
}
