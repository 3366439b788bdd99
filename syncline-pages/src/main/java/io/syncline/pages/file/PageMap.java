package io.syncline.pages.file;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An int for each page number, 0 at first, with memory only for the used ranges. Thread-safe. */
public final class PageMap {
  private static final int CHUNK_BIT_COUNT = 10;
  private static final int CHUNK_MASK = (1 << CHUNK_BIT_COUNT) - 1;

  private int[] @Nullable [] chunks = new int[0][];

  public synchronized int getValue(int pageNumber) {
    int index = pageNumber >> CHUNK_BIT_COUNT;
    int[] chunk = index < chunks.length ? chunks[index] : null;
    return chunk == null ? 0 : chunk[pageNumber & CHUNK_MASK];
  }

  /** Returns the previous value. */
  public synchronized int putValue(int pageNumber, int value) {
    int index = pageNumber >> CHUNK_BIT_COUNT;
    if (index >= chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * index + 1);
    }
    int[] chunk = chunks[index];
    if (chunk == null) {
      chunk = new int[CHUNK_MASK + 1];
      chunks[index] = chunk;
    }
    int previousValue = chunk[pageNumber & CHUNK_MASK];
    chunk[pageNumber & CHUNK_MASK] = value;
    return previousValue;
  }

  public void putValues(IntList pageNumbers, int value) {
    for (int index = 0; index < pageNumbers.getSize(); index++) {
      putValue(pageNumbers.getValue(index), value);
    }
  }
}
