package io.syncline.pages.sort;

import io.syncline.pages.file.PageWriteAbortedException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores the blocks of several {@link RecordSorter}s: on the heap up to a limit, and beyond it in
 * one temporary file. An I/O error throws {@link PageWriteAbortedException}. Thread-safe.
 */
public final class SortSpace implements AutoCloseable {
  private static final int MAX_BLOCK_SIZE = 16 << 10;

  /** A channel copies each call's bytes to native memory, which its thread then keeps. */
  private static final int MAX_TRANSFER_SIZE = 256 << 10;

  /** A block ends with the first record that reaches this size. */
  final int blockSize;

  /** The bytes of blocks that one cursor may hold, unless it merges only two runs. */
  final long maxMergeSize;

  private final Path directory;
  private final AtomicLong availableHeapSize;
  private final AtomicLong fileSize = new AtomicLong();
  private @Nullable FileChannel file;

  /** Whole records, in {@code bytes} or else at {@code position} in the file. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Block(byte[] keyPrefix, byte @Nullable [] bytes, long position, int size) {}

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

  Block storeBlock(byte[] keyPrefix, byte[] source, int size) {
    if (availableHeapSize.addAndGet(-size) >= 0) {
      return new Block(keyPrefix, Arrays.copyOf(source, size), 0, size);
    }
    availableHeapSize.addAndGet(size);
    long position = fileSize.getAndAdd(size);
    try {
      for (int offset = 0; offset < size; ) {
        offset += getFile().write(wrapBytes(source, offset, size), position + offset);
      }
    } catch (IOException e) {
      throw createError(e);
    }
    return new Block(keyPrefix, null, position, size);
  }

  /** Reads a block of the file into the start of {@code target}. */
  void readBlock(Block block, byte[] target) {
    try {
      for (int offset = 0; offset < block.size; ) {
        int count = getFile().read(wrapBytes(target, offset, block.size), block.position + offset);
        if (count < 0) {
          throw new EOFException("position=" + block.position);
        }
        offset += count;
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
