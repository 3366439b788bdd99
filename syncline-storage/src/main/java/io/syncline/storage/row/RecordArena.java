package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Byte records packed into few arrays, so that the garbage collector does not trace them. Any
 * number of threads may read it once the last record is added.
 */
final class RecordArena {
  private static final int MIN_SEGMENT_BYTES = 1 << 10;

  /** Below the size at which G1 gives an array regions of its own. */
  private static final int MAX_SEGMENT_BYTES = 256 << 10;

  private final List<byte[]> segments = new ArrayList<>();
  private byte[] segment = new byte[0];
  private int segmentSize;

  /** Per record, the index of its segment in the high half and its offset in the low half. */
  private long[] addresses = new long[16];

  private int recordCount;

  int getRecordCount() {
    return recordCount;
  }

  void addRecord(ByteWriter record) {
    if (record.getSize() > segment.length - segmentSize) {
      int capacity = Math.min(MAX_SEGMENT_BYTES, Math.max(MIN_SEGMENT_BYTES, 2 * segment.length));
      segment = new byte[Math.max(capacity, record.getSize())];
      segments.add(segment);
      segmentSize = 0;
    }
    if (recordCount == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * recordCount);
    }
    addresses[recordCount++] = (segments.size() - 1L) << Integer.SIZE | segmentSize;
    System.arraycopy(record.toByteArray(), 0, segment, segmentSize, record.getSize());
    segmentSize += record.getSize();
  }

  /** Returns a reader at the record's start. It does not end with the record. */
  ByteReader openRecord(int recordIndex) {
    byte[] bytes = segments.get((int) (addresses[recordIndex] >>> Integer.SIZE));
    return new ByteReader(bytes, (int) addresses[recordIndex], bytes.length);
  }
}
