package io.syncline.storage.batch;

import io.syncline.core.codec.ByteSource;
import io.syncline.storage.row.SpillBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Buffers batch bodies between their encoding and the transaction that stores them. Used by one
 * thread at a time.
 */
public final class BodySpool implements AutoCloseable {
  private static final int MAX_HEAP_BYTES = 4 << 20;

  private final SpillBuffer buffer;
  private final NavigableMap<Long, SpillBuffer.Block> blocksByOffset = new TreeMap<>();
  private long size;

  /** Takes the directory for the temporary file. */
  public BodySpool(Path directory) {
    buffer = new SpillBuffer(directory, MAX_HEAP_BYTES);
  }

  public long getSize() {
    return size;
  }

  /** Takes ownership of {@code bytes}. */
  public void appendBytes(byte[] bytes) {
    blocksByOffset.put(size, buffer.addBlock(bytes));
    size += bytes.length;
  }

  /** Returns a view from {@code start} to the present end, valid until {@link #close}. */
  public ByteSource openRange(long start) {
    return ByteSource.of(size - start, (offset, length) -> readRange(start + offset, length));
  }

  private byte[] readRange(long start, int length) {
    byte[] bytes = new byte[length];
    for (int readCount = 0; readCount < length; ) {
      Map.Entry<Long, SpillBuffer.Block> entry =
          Objects.requireNonNull(blocksByOffset.floorEntry(start + readCount));
      int offset = (int) (start + readCount - entry.getKey());
      int byteCount = Math.min(length - readCount, entry.getValue().getSize() - offset);
      entry.getValue().openRange(offset, byteCount).readBytes(bytes, readCount, byteCount);
      readCount += byteCount;
    }
    return bytes;
  }

  @Override
  public void close() {
    buffer.close();
  }
}
