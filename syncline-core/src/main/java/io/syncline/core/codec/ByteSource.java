package io.syncline.core.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Immutable random-access bytes that need not be in memory. */
public interface ByteSource {
  long getSize();

  /** Returns a new array with exactly the given range, which must lie within the source. */
  byte[] read(long offset, int length);

  /** Returns all bytes. The caller knows that they fit in memory. */
  default byte[] readAll() {
    return read(0, Math.toIntExact(getSize()));
  }

  /** Returns a view of the bytes from {@code start} on. */
  default ByteSource skip(long start) {
    return of(getSize() - start, (offset, length) -> read(start + offset, length));
  }

  static ByteSource of(byte[] bytes) {
    return of(
        bytes.length,
        (offset, length) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
  }

  static ByteSource of(long size, RangeReader reader) {
    return new ByteSource() {
      @Override
      public long getSize() {
        return size;
      }

      @Override
      public byte[] read(long offset, int length) {
        Objects.checkFromIndexSize(offset, length, size);
        return reader.read(offset, length);
      }
    };
  }

  /** Returns a view of {@code prefix} followed by {@code rest}. */
  static ByteSource concatenate(byte[] prefix, ByteSource rest) {
    return of(
        prefix.length + rest.getSize(),
        (offset, length) -> {
          if (offset >= prefix.length) {
            return rest.read(offset - prefix.length, length);
          }
          byte[] result = Arrays.copyOfRange(prefix, (int) offset, (int) offset + length);
          int restLength = Math.max(0, (int) offset + length - prefix.length);
          System.arraycopy(rest.read(0, restLength), 0, result, length - restLength, restLength);
          return result;
        });
  }

  /** Returns a view of consecutive {@code parts}. */
  static ByteSource concatenate(List<ByteSource> parts) {
    NavigableMap<Long, ByteSource> partsByOffset = new TreeMap<>();
    long size = 0;
    for (ByteSource part : parts) {
      partsByOffset.put(size, part);
      size += part.getSize();
    }
    return of(
        size,
        (offset, length) -> {
          ByteBuffer result = ByteBuffer.allocate(length);
          while (result.hasRemaining()) {
            long position = offset + result.position();
            Map.Entry<Long, ByteSource> part =
                Objects.requireNonNull(partsByOffset.floorEntry(position));
            long start = position - part.getKey();
            result.put(
                part.getValue()
                    .read(
                        start,
                        (int) Math.min(result.remaining(), part.getValue().getSize() - start)));
          }
          return result.array();
        });
  }

  /** Reads a range whose bounds were checked. */
  interface RangeReader {
    byte[] read(long offset, int length);
  }
}
