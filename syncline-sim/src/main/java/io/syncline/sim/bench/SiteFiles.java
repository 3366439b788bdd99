package io.syncline.sim.bench;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.core.SynclineException;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.LongStream;

/** Restores the files of stopped sites. */
public final class SiteFiles {
  private static final long SEGMENT_BYTES = 128 << 20;
  private static final int READ_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 1 << 14;

  private SiteFiles() {}

  /**
   * Makes {@code target} equal to the file or directory {@code template}, in the page cache and on
   * the disk, so that no write-back overlaps the next measurement.
   */
  public static void restoreFiles(Path template, Path target) throws IOException {
    if (!Files.isDirectory(template)) {
      restoreFile(template, target);
      return;
    }
    Files.createDirectories(target);
    for (Path entry : DurableFiles.listDirectory(target)) {
      if (!Files.exists(template.resolve(entry.getFileName()))) {
        DurableFiles.deleteRecursively(entry);
      }
    }
    for (Path entry : DurableFiles.listDirectory(template)) {
      restoreFiles(entry, target.resolve(entry.getFileName()));
    }
  }

  /** Writes only the blocks that differ: a run changes a fraction of a large database. */
  private static void restoreFile(Path template, Path target) throws IOException {
    if (!Files.exists(target)) {
      Files.copy(template, target, StandardCopyOption.COPY_ATTRIBUTES);
    }
    try (FileChannel input = FileChannel.open(template);
        FileChannel output = FileChannel.open(target, CREATE, READ, WRITE)) {
      LongStream.rangeClosed(0, input.size() / SEGMENT_BYTES)
          .parallel()
          .forEach(index -> restoreSegment(input, output, index * SEGMENT_BYTES));
      output.truncate(input.size()).force(true);
    }
  }

  private static void restoreSegment(FileChannel input, FileChannel output, long startPosition) {
    ByteBuffer expected = ByteBuffer.allocateDirect(READ_BYTES);
    ByteBuffer actual = ByteBuffer.allocateDirect(READ_BYTES);
    try {
      for (long position = startPosition;
          position < startPosition + SEGMENT_BYTES && input.read(expected.clear(), position) > 0;
          position += expected.position()) {
        output.read(actual.clear(), position);
        for (int offset = 0; offset < expected.position(); offset += BLOCK_BYTES) {
          int length = Math.min(BLOCK_BYTES, expected.position() - offset);
          ByteBuffer block = expected.slice(offset, length);
          if (offset + length > actual.position() || !block.equals(actual.slice(offset, length))) {
            while (block.hasRemaining()) {
              output.write(block, position + offset + block.position());
            }
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void forceFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.force(true);
    }
  }

  public static void loadIntoPageCache(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Drops a clean file from the page cache. The JDK has no such call, so this runs GNU dd. */
  public static void evictFromPageCache(Path file) throws IOException, InterruptedException {
    ProcessBuilder command =
        new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none");
    if (command.inheritIO().start().waitFor() != 0) {
      throw new SynclineException(
          "dd could not evict " + file + "; a cold page cache needs GNU dd");
    }
  }
}
