package io.syncline.sync.protocol;

import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LogReader;
import io.syncline.sync.protocol.wire.CompressedRange;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest reads of the log for watching devices, which ask for the same intervals at about the
 * same time. A stream's entries never change unless its head moves back, after which the owner must
 * replace the cache. Thread-safe.
 */
public final class RangeCache {
  private static final long MAX_BYTE_COUNT = 16 << 20;
  private static final int OVERHEAD_BYTE_COUNT = 512;
  private static final int MAX_ARRIVAL_INDEX_COUNT = 16_384;

  private final Map<Request, EncodedRange> ranges = new LinkedHashMap<>();
  private final Map<Interval, Long> arrivalIndexes = new LinkedHashMap<>();
  private long byteCount;

  /** The arguments of {@link LogReader#listRecords}. */
  record Request(Interval interval, int maxByteCount) {}

  /**
   * Joined records as they are sent.
   *
   * @param byteCount the size of the stored records
   * @param referableAuthorIds the sites that would get references in place of some of the entries
   */
  record EncodedRange(
      CompressedRange message,
      long endOffset,
      long byteCount,
      long editCount,
      Set<Integer> referableAuthorIds) {}

  synchronized @Nullable EncodedRange findRange(Request request) {
    return ranges.get(request);
  }

  synchronized void addRange(Request request, EncodedRange range) {
    if (ranges.putIfAbsent(request, range) == null) {
      byteCount += estimateMemory(range);
    }
    for (Iterator<EncodedRange> oldest = ranges.values().iterator();
        byteCount > MAX_BYTE_COUNT;
        oldest.remove()) {
      byteCount -= estimateMemory(oldest.next());
    }
  }

  /** Like {@link LogReader#getArrivalIndex}. */
  long getArrivalIndex(LogReader reader, Interval interval) {
    synchronized (this) {
      Long index = arrivalIndexes.get(interval);
      if (index != null) {
        return index;
      }
    }
    long index = reader.getArrivalIndex(interval);
    synchronized (this) {
      arrivalIndexes.put(interval, index);
      if (arrivalIndexes.size() > MAX_ARRIVAL_INDEX_COUNT) {
        arrivalIndexes.remove(arrivalIndexes.keySet().iterator().next());
      }
    }
    return index;
  }

  /** A compressed range can keep a buffer of its stored size. */
  private static long estimateMemory(EncodedRange range) {
    return range.byteCount() + OVERHEAD_BYTE_COUNT;
  }
}
