package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A binary min-heap for merging sorted runs. It sifts primitive arrays, and reads keys only if
 * their prefixes are equal. Not thread-safe.
 */
final class KeyHeap<E> {
  /** Indexed by slot. An element keeps its slot while it is in the heap. */
  private final List<@Nullable E> elements = new ArrayList<>();

  private RowKey[] keys = new RowKey[16];

  /** In heap order. The slots from index {@link #size} on are free. */
  private int[] slots = new int[16];

  private long[] prefixes = new long[16];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  RowKey getLeastKey() {
    return keys[slots[0]];
  }

  E getLeastElement() {
    return Objects.requireNonNull(elements.get(slots[0]));
  }

  void addElement(RowKey key, E element) {
    if (size == slots.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      slots = Arrays.copyOf(slots, 2 * size);
      prefixes = Arrays.copyOf(prefixes, 2 * size);
    }
    if (size == elements.size()) {
      elements.add(null);
      slots[size] = size;
    }
    int index = size++;
    elements.set(slots[index], element);
    setKey(index, key);
    for (; index > 0 && isLess(index, (index - 1) / 2); index = (index - 1) / 2) {
      swapEntries(index, (index - 1) / 2);
    }
  }

  /** Gives the least element {@code key}, or removes that element if {@code key} is null. */
  void replaceLeastKey(@Nullable RowKey key) {
    if (key != null) {
      setKey(0, key);
    } else {
      elements.set(slots[0], null);
      swapEntries(0, --size);
    }
    for (int index = 0, child = 1; child < size; index = child, child = 2 * child + 1) {
      if (child + 1 < size && isLess(child + 1, child)) {
        child++;
      }
      if (!isLess(child, index)) {
        return;
      }
      swapEntries(index, child);
    }
  }

  private void setKey(int index, RowKey key) {
    keys[slots[index]] = key;
    prefixes[index] = key.getSortPrefix();
  }

  private boolean isLess(int index, int otherIndex) {
    long prefix = prefixes[index];
    long otherPrefix = prefixes[otherIndex];
    return prefix == otherPrefix ? hasLesserKey(index, otherIndex) : prefix < otherPrefix;
  }

  private boolean hasLesserKey(int index, int otherIndex) {
    return keys[slots[index]].compareTo(keys[slots[otherIndex]]) < 0;
  }

  private void swapEntries(int index, int otherIndex) {
    int slot = slots[index];
    slots[index] = slots[otherIndex];
    slots[otherIndex] = slot;
    long prefix = prefixes[index];
    prefixes[index] = prefixes[otherIndex];
    prefixes[otherIndex] = prefix;
  }
}
