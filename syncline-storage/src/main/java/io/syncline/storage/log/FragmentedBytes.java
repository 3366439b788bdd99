package io.syncline.storage.log;

import io.syncline.core.codec.ByteSource;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** The bytes of a batch whose fragments are loaded on demand, so it can exceed the heap. */
final class FragmentedBytes implements ByteSource {
  private final List<Long> endPositions;
  private final IntFunction<byte[]> fragmentLoader;
  private int loadedIndex = -1;
  private byte[] loadedFragment = new byte[0];

  /** Takes the position after each fragment, ascending, and a function from index to fragment. */
  FragmentedBytes(List<Long> endPositions, IntFunction<byte[]> fragmentLoader) {
    this.endPositions = endPositions;
    this.fragmentLoader = fragmentLoader;
  }

  @Override
  public long getSize() {
    return endPositions.get(endPositions.size() - 1);
  }

  @Override
  public byte[] read(long offset, int length) {
    Objects.checkFromIndexSize(offset, length, getSize());
    ByteBuffer result = ByteBuffer.allocate(length);
    int searchResult = Collections.binarySearch(endPositions, offset + 1);
    for (int index = searchResult < 0 ? -searchResult - 1 : searchResult;
        result.hasRemaining();
        index++) {
      byte[] fragment = loadFragment(index);
      int availableCount = Math.toIntExact(endPositions.get(index) - offset - result.position());
      result.put(
          fragment, fragment.length - availableCount, Math.min(availableCount, result.remaining()));
    }
    return result.array();
  }

  private byte[] loadFragment(int index) {
    if (index != loadedIndex) {
      loadedFragment = fragmentLoader.apply(index);
      loadedIndex = index;
    }
    return loadedFragment;
  }
}
