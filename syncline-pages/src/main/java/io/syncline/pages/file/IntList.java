package io.syncline.pages.file;

import java.util.Arrays;
import java.util.Objects;

/** A growable array of unboxed integers. Not thread-safe. */
public final class IntList {
  private int[] values = new int[8];
  private int size;

  public int getSize() {
    return size;
  }

  public int getValue(int index) {
    return values[Objects.checkIndex(index, size)];
  }

  public void addValue(int value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, 2 * size);
    }
    values[size++] = value;
  }

  public void addValues(int[] added) {
    if (size + added.length > values.length) {
      values = Arrays.copyOf(values, 2 * size + added.length);
    }
    System.arraycopy(added, 0, values, size, added.length);
    size += added.length;
  }

  public int removeLastValue() {
    return values[--size];
  }

  public void clearValues() {
    size = 0;
  }

  public int[] toArray() {
    return Arrays.copyOf(values, size);
  }
}
