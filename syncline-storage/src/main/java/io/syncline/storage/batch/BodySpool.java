package io.syncline.storage.batch;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.codec.ByteSource;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Buffers batch bodies between their encoding and the transaction that stores them. Bytes beyond
 * {@link #MAX_HEAP_BYTES} go to a temporary file. Used by one thread at a time.
 */
public final class BodySpool implements AutoCloseable {
  static final int MAX_HEAP_BYTES = 4 << 20;

  /** A channel copies each transfer through a direct buffer of the same size. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private final Path directory;
  private byte[] heapBytes = new byte[0];
  private @Nullable FileChannel channel;
  private long size;

  /** Takes the directory for the temporary file. */
  public BodySpool(Path directory) {
    this.directory = directory;
  }

  public long getSize() {
    return size;
  }

  public void appendBytes(byte[] bytes) {
    if (channel == null && size + bytes.length <= MAX_HEAP_BYTES) {
      heapBytes = Arrays.copyOf(heapBytes, heapBytes.length + bytes.length);
      System.arraycopy(bytes, 0, heapBytes, (int) size, bytes.length);
    } else {
      try {
        channel = channel != null ? channel : openTemporaryFile();
        for (int offset = 0; offset < bytes.length; ) {
          offset += channel.write(wrapTransfer(bytes, offset));
        }
      } catch (IOException e) {
        throw createError(e);
      }
    }
    size += bytes.length;
  }

  /** Returns a view from {@code start} to the present end, valid until {@link #close}. */
  public ByteSource openRange(long start) {
    return ByteSource.of(size - start, (offset, length) -> readRange(start + offset, length));
  }

  private byte[] readRange(long start, int length) {
    byte[] bytes = new byte[length];
    int offset = (int) Math.max(0, Math.min(length, heapBytes.length - start));
    System.arraycopy(heapBytes, (int) Math.min(start, heapBytes.length), bytes, 0, offset);
    try {
      while (channel != null && offset < length) {
        int byteCount =
            channel.read(wrapTransfer(bytes, offset), start + offset - heapBytes.length);
        if (byteCount < 0) {
          throw new EOFException("the file was truncated");
        }
        offset += byteCount;
      }
    } catch (IOException e) {
      throw createError(e);
    }
    return bytes;
  }

  private static ByteBuffer wrapTransfer(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes, offset, Math.min(MAX_TRANSFER_BYTES, bytes.length - offset));
  }

  /** The operating system deletes the file even if the process is killed. */
  private FileChannel openTemporaryFile() throws IOException {
    return FileChannel.open(
        Files.createTempFile(directory, "seal", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
  }

  private SynclineException createError(IOException cause) {
    return new SynclineException(
        Text.format(
            "cannot buffer a batch in directory=%s: %s; free disk space and sync again",
            directory, cause.getMessage()),
        cause);
  }

  @Override
  public void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw createError(e);
    }
  }
}
