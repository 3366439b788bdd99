package io.syncline.storage.log;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * The offsets of many streams, which vectors share. It is searched in its stored form, and two
 * checkpoints are compared in a time that follows their difference. Immutable.
 *
 * <p>Layout, big-endian, per stream in ascending order: its id, and the {@code offsetSum} and
 * {@code hashSum} of the {@link VectorDigest} of all streams up to it.
 */
final class VectorCheckpoint {
  static final VectorCheckpoint EMPTY = new VectorCheckpoint(new byte[0]);

  private static final int ENTRY_BYTES = 3 * Long.BYTES;

  /** Comparing the digests of a smaller part costs more than visiting its streams. */
  private static final int MIN_DIVIDED_COUNT = 8;

  private final ByteBuffer entries;

  /**
   * The number of stream ids read, by which tests bound the work. Concurrent reads can be missed.
   */
  private long readCount;

  VectorCheckpoint(byte[] encoded) {
    entries = ByteBuffer.wrap(encoded);
  }

  /** Returns a checkpoint with {@code changes}, in which offset 0 removes a stream. */
  VectorCheckpoint applyChanges(SortedMap<Long, Long> changes) {
    ByteBuffer merged = ByteBuffer.allocate(entries.capacity() + changes.size() * ENTRY_BYTES);
    Deque<Map.Entry<Long, Long>> remaining = new ArrayDeque<>(changes.entrySet());
    VectorDigest sum = VectorDigest.EMPTY;
    for (int index = 0; index < getStreamCount() || !remaining.isEmpty(); ) {
      long storedId = index < getStreamCount() ? getStreamId(index) : Long.MAX_VALUE;
      boolean isChanged = !remaining.isEmpty() && remaining.element().getKey() <= storedId;
      long streamId = isChanged ? remaining.element().getKey() : storedId;
      long offset =
          isChanged ? remaining.remove().getValue() : computeDigest(index, index + 1).offsetSum();
      index += streamId == storedId ? 1 : 0;

      if (offset != 0) {
        sum = sum.add(VectorDigest.ofEntry(streamId, offset));
        merged.putLong(streamId).putLong(sum.offsetSum()).putLong(sum.hashSum());
      }
    }
    return new VectorCheckpoint(Arrays.copyOf(merged.array(), merged.position()));
  }

  /** Returns the stored form, which the caller must not modify. */
  byte[] getBytes() {
    return entries.array();
  }

  long getReadCount() {
    return readCount;
  }

  VectorDigest getDigest() {
    return readPrefixDigest(getStreamCount());
  }

  VectorDigest digestIds(long startId, long endId) {
    return computeDigest(findIndex(startId), findIndex(endId));
  }

  long getOffset(long streamId) {
    int index = findIndex(streamId);
    return index < getStreamCount() && getStreamId(index) == streamId
        ? computeDigest(index, index + 1).offsetSum()
        : 0;
  }

  /** Returns the greatest id below {@code streamId}, or -1. */
  long findLowerId(long streamId) {
    int index = findIndex(streamId);
    return index == 0 ? -1 : getStreamId(index - 1);
  }

  /**
   * Tests at least each stream of this checkpoint that has another offset in {@code other}. Returns
   * false as soon as {@code predicate} does.
   */
  boolean testDifferingIds(VectorCheckpoint other, LongPredicate predicate) {
    return getDigest().equals(other.getDigest())
        || testDifferingIds(0, getStreamCount(), other, predicate);
  }

  private boolean testDifferingIds(
      int start, int end, VectorCheckpoint other, LongPredicate predicate) {
    if (end - start < MIN_DIVIDED_COUNT) {
      return IntStream.range(start, end).mapToLong(this::getStreamId).allMatch(predicate);
    }

    int otherStart = other.findIndex(getStreamId(start));
    int otherEnd = Math.min(other.getStreamCount(), otherStart + end - start);
    int middle = (start + end) >>> 1;
    return computeDigest(start, end).equals(other.computeDigest(otherStart, otherEnd))
        || (testDifferingIds(start, middle, other, predicate)
            && testDifferingIds(middle, end, other, predicate));
  }

  /** Returns the number of ids below {@code streamId}. */
  private int findIndex(long streamId) {
    int low = 0;
    for (int high = getStreamCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getStreamId(middle) < streamId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int getStreamCount() {
    return entries.capacity() / ENTRY_BYTES;
  }

  private long getStreamId(int index) {
    readCount++;
    return entries.getLong(index * ENTRY_BYTES);
  }

  private VectorDigest computeDigest(int start, int end) {
    return readPrefixDigest(end).subtract(readPrefixDigest(start));
  }

  private VectorDigest readPrefixDigest(int streamCount) {
    int end = streamCount * ENTRY_BYTES;
    return streamCount == 0
        ? VectorDigest.EMPTY
        : new VectorDigest(
            streamCount, entries.getLong(end - 2 * Long.BYTES), entries.getLong(end - Long.BYTES));
  }
}
