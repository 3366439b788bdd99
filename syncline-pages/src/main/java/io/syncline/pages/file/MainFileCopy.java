package io.syncline.pages.file;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Copies the main file of a database that is in use, without releasing this process's locks on it.
 */
public final class MainFileCopy {
  /** SQLite stores nothing in the page at this position, and Windows refuses to read its locks. */
  private static final long LOCK_PAGE_POSITION = 1L << 30;

  private static final int BLOCK_BYTES = 256 << 10;

  private MainFileCopy() {}

  /** Writes the first {@code pageCount} pages to the new file {@code target}, without an fsync. */
  public static void copyPages(Path file, int pageSize, long pageCount, Path target)
      throws IOException {
    PositionalFile input = LockPreservingFile.openFile(file.toRealPath(), false);
    try (FileChannel output =
        FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      copyRange(input, 0, Math.min(pageCount * pageSize, LOCK_PAGE_POSITION), output);
      copyRange(input, LOCK_PAGE_POSITION + pageSize, pageCount * pageSize, output);
    } finally {
      input.releaseFile();
    }
  }

  /** Closes the descriptors of the databases that were deleted since they were copied. */
  public static void releaseDeletedFiles() throws IOException {
    LockPreservingFile.closeUnlinkedFiles();
  }

  private static void copyRange(PositionalFile input, long start, long end, FileChannel output)
      throws IOException {
    byte[] block = new byte[BLOCK_BYTES];
    for (long position = start; position < end; position += block.length) {
      block = end - position < block.length ? new byte[(int) (end - position)] : block;
      if (!input.readBytes(position, block)) {
        throw new EOFException("the file ends before position=" + end);
      }
      for (ByteBuffer bytes = ByteBuffer.wrap(block); bytes.hasRemaining(); ) {
        output.write(bytes, position + bytes.position());
      }
    }
  }
}
