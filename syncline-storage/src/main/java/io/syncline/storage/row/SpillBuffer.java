package io.syncline.storage.row;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.util.Text;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of bytes. The newest stay on the heap, and the others move to a temporary file.
 * Thread-safe.
 */
public final class SpillBuffer implements AutoCloseable {
  /** A channel copies each transfer through a direct buffer of the same size. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path directory;
  private final long maxHeapBytes;

  /** The blocks on the heap, oldest first. */
  private final Set<Block> residentBlocks = new LinkedHashSet<>();

  private long heapBytes;
  private long fileSize;
  private volatile @Nullable FileChannel channel;

  /** Immutable bytes, readable until they are taken or the buffer is closed. */
  public final class Block {
    private final int size;
    private volatile byte @Nullable [] bytes;
    private volatile long filePosition = -1;

    private Block(byte[] bytes) {
      this.bytes = bytes;
      size = bytes.length;
    }

    public int getSize() {
      return size;
    }

    public ByteReader openRange(int offset, int length) {
      byte[] resident = bytes;
      return resident != null
          ? new ByteReader(resident, offset, offset + length)
          : new ByteReader(readFile(offset, length));
    }

    /** Returns the bytes and removes them from the buffer. */
    public byte[] takeBytes() {
      byte[] resident = removeFromHeap(this);
      return resident != null ? resident : readFile(0, size);
    }

    private byte[] readFile(int offset, int length) {
      FileChannel file = channel;
      if (file == null || filePosition < 0) {
        throw new IllegalStateException("the block was taken");
      }
      byte[] target = new byte[length];
      try {
        for (int readCount = 0; readCount < length; ) {
          int byteCount =
              file.read(wrapTransfer(target, readCount), filePosition + offset + readCount);
          if (byteCount < 0) {
            throw new EOFException("the file was truncated");
          }
          readCount += byteCount;
        }
      } catch (IOException e) {
        throw createError(e);
      }
      return target;
    }
  }

  /** Creates a file in {@code directory} once the blocks exceed {@code maxHeapBytes}. */
  public SpillBuffer(Path directory, long maxHeapBytes) {
    this.directory = directory;
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Takes ownership of {@code bytes}. */
  public synchronized Block addBlock(byte[] bytes) {
    Block block = new Block(bytes);
    residentBlocks.add(block);
    heapBytes += bytes.length;
    while (heapBytes > maxHeapBytes) {
      spillBlock(residentBlocks.iterator().next());
    }
    return block;
  }

  private void spillBlock(Block block) {
    byte[] bytes = Objects.requireNonNull(block.bytes);
    try {
      FileChannel file = getChannel();
      for (int offset = 0; offset < bytes.length; ) {
        offset += file.write(wrapTransfer(bytes, offset), fileSize + offset);
      }
    } catch (IOException e) {
      throw createError(e);
    }
    block.filePosition = fileSize;
    fileSize += bytes.length;
    removeFromHeap(block);
  }

  /** Returns the block's bytes, or null if they were not on the heap. */
  private synchronized byte @Nullable [] removeFromHeap(Block block) {
    byte[] bytes = block.bytes;
    block.bytes = null;
    if (residentBlocks.remove(block)) {
      heapBytes -= block.size;
    }
    return bytes;
  }

  /** The operating system deletes the file even if the process is killed. */
  private FileChannel getChannel() throws IOException {
    FileChannel file = channel;
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile(directory, "spill", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
      channel = file;
    }
    return file;
  }

  private static ByteBuffer wrapTransfer(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes, offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
  }

  private SynclineException createError(IOException cause) {
    return new SynclineException(
        Text.format(
            "cannot buffer edits in directory=%s: %s; free disk space and run the command again",
            directory, cause.getMessage()),
        cause);
  }

  @Override
  public void close() {
    FileChannel file = channel;
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }
}
