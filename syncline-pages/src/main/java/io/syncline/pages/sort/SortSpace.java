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
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores the blocks of several {@link RecordSorter}s: on the heap up to a limit, and beyond it in
 * temporary files. An I/O error throws {@link PageWriteAbortedException}. Thread-safe.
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
  private final Queue<SpillFile> files = new ConcurrentLinkedQueue<>();
  private final Deque<SpillFile> idleFiles = new ConcurrentLinkedDeque<>();

  /** Whole records, in {@code bytes} or else at {@code position} in {@code file}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Block(
      byte[] keyPrefix,
      byte @Nullable [] bytes,
      int size,
      @Nullable FileChannel file,
      long position) {}

  /** One thread at a time writes it, because the kernel serializes the writes to a file. */
  private static final class SpillFile {
    final FileChannel channel;
    long size;

    SpillFile(FileChannel channel) {
      this.channel = channel;
    }
  }

  /** Keeps up to {@code maxHeapSize} bytes on the heap. Each open cursor adds up to a quarter. */
  public SortSpace(Path directory, long maxHeapSize) {
    this.directory = directory;
    availableHeapSize = new AtomicLong(maxHeapSize);
    blockSize = (int) Math.max(64, Math.min(MAX_BLOCK_SIZE, maxHeapSize / 64));
    maxMergeSize = maxHeapSize / 4;
  }

  /** Returns the number of bytes that were written to files. */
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
      return new Block(keyPrefix, Arrays.copyOfRange(source, start, start + size), size, null, 0);
    }
    availableHeapSize.addAndGet(size);
    fileSize.addAndGet(size);
    try {
      SpillFile file = takeFile();
      Block block = new Block(keyPrefix, null, size, file.channel, file.size);
      for (int offset = start; offset < start + size; ) {
        int count = file.channel.write(wrapBytes(source, offset, start + size), file.size);
        offset += count;
        file.size += count;
      }
      idleFiles.push(file);
      return block;
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Reads a block of a file into {@code target}, from {@code start} on. */
  void readBlock(Block block, byte[] target, int start) {
    try {
      for (int count = 0; count < block.size; ) {
        ByteBuffer buffer = wrapBytes(target, start + count, start + block.size);
        if (Objects.requireNonNull(block.file).read(buffer, block.position + count) < 0) {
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

  private SpillFile takeFile() throws IOException {
    SpillFile file = idleFiles.poll();
    if (file == null) {
      file =
          new SpillFile(
              FileChannel.open(
                  Files.createTempFile(directory, "syncline-sort-", ".tmp"),
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE));
      files.add(file);
    }
    return file;
  }

  private PageWriteAbortedException createError(IOException cause) {
    return new PageWriteAbortedException("cannot sort in a temporary file in " + directory, cause);
  }

  /** Deletes the files. */
  @Override
  public void close() {
    try {
      for (SpillFile file : files) {
        file.channel.close();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }
}
