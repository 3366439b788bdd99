package io.syncline.pages.sort;

import io.syncline.pages.file.PageWriteAbortedException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores the blocks of several {@link RecordSorter}s: on the heap up to a limit, and beyond it in
 * one temporary file. An I/O error throws {@link PageWriteAbortedException}. Thread-safe.
 */
public final class SortSpace implements AutoCloseable {
  private static final int MAX_BLOCK_SIZE = 16 << 10;
  private static final int VALUE_BLOCK_SIZE = 120 << 10;
  private static final byte[] NO_KEY = new byte[0];

  /** A channel copies each call's bytes to native memory, which its thread then keeps. */
  private static final int MAX_TRANSFER_SIZE = 256 << 10;

  /** A block ends with the first record that reaches this size. */
  final int blockSize;

  /** The bytes of blocks that one cursor may hold, unless it merges only two runs. */
  final long maxMergeSize;

  private final Path directory;
  private final AtomicLong availableHeapSize;
  private final AtomicLong fileSize = new AtomicLong();
  private final List<List<Block>> values = new ArrayList<>();
  private @Nullable FileChannel file;

  /** Whole records, in {@code bytes} or else at {@code position} in the file. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Block(byte[] keyPrefix, byte @Nullable [] bytes, int size, long position) {}

  /** Keeps up to {@code maxHeapSize} bytes on the heap. Each open cursor adds up to a quarter. */
  public SortSpace(Path directory, long maxHeapSize) {
    this.directory = directory;
    availableHeapSize = new AtomicLong(maxHeapSize);
    blockSize = (int) Math.max(64, Math.min(MAX_BLOCK_SIZE, maxHeapSize / 64));
    maxMergeSize = maxHeapSize / 4;
  }

  /** Returns the number of bytes that were written to the file. */
  public long getFileSize() {
    return fileSize.get();
  }

  /** Returns whether a value is better stored by {@link #storeValue} than copied with a sort. */
  public boolean isLargeValue(int size) {
    return size > 4 * blockSize;
  }

  /** Keeps the first {@code size} bytes until the space is closed, and returns their identifier. */
  public int storeValue(byte[] source, int size) {
    List<Block> blocks = new ArrayList<>();
    for (int offset = 0; offset < size; offset += VALUE_BLOCK_SIZE) {
      blocks.add(storeBlock(NO_KEY, source, offset, Math.min(VALUE_BLOCK_SIZE, size - offset)));
    }
    synchronized (values) {
      values.add(blocks);
      return values.size() - 1;
    }
  }

  /** Returns a copy of the {@code size} bytes that {@link #storeValue} has stored. */
  public byte[] readValue(int valueId, int size) {
    List<Block> blocks;
    synchronized (values) {
      blocks = values.get(valueId);
    }
    byte[] value = new byte[size];
    int offset = 0;
    for (Block block : blocks) {
      if (block.bytes != null) {
        System.arraycopy(block.bytes, 0, value, offset, block.size);
      } else {
        readBlock(block, value, offset);
      }
      offset += block.size;
    }
    return value;
  }

  Block storeBlock(byte[] keyPrefix, byte[] source, int start, int size) {
    if (availableHeapSize.addAndGet(-size) >= 0) {
      return new Block(keyPrefix, Arrays.copyOfRange(source, start, start + size), size, 0);
    }
    availableHeapSize.addAndGet(size);
    long position = fileSize.getAndAdd(size);
    try {
      for (int count = 0; count < size; ) {
        count += getFile().write(wrapBytes(source, start + count, start + size), position + count);
      }
    } catch (IOException e) {
      throw createError(e);
    }
    return new Block(keyPrefix, null, size, position);
  }

  /** Reads a block of the file into {@code target}, from {@code start} on. */
  void readBlock(Block block, byte[] target, int start) {
    try {
      for (int count = 0; count < block.size; ) {
        ByteBuffer buffer = wrapBytes(target, start + count, start + block.size);
        if (getFile().read(buffer, block.position + count) < 0) {
          throw new EOFException("position=" + block.position);
        }
        count = buffer.position() - start;
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }

  void releaseBlock(Block block) {
    if (block.bytes != null) {
      availableHeapSize.addAndGet(block.size);
    }
  }

  private static ByteBuffer wrapBytes(byte[] bytes, int start, int end) {
    return ByteBuffer.wrap(bytes, start, Math.min(end - start, MAX_TRANSFER_SIZE));
  }

  private synchronized FileChannel getFile() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile(directory, "syncline-sort-", ".tmp"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    return file;
  }

  private PageWriteAbortedException createError(IOException cause) {
    return new PageWriteAbortedException("cannot sort in a temporary file in " + directory, cause);
  }

  /** Deletes the file. */
  @Override
  public synchronized void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }
}
