package io.syncline.sim.bench;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes the files of stopped sites. */
public final class SiteFiles {
  private static final int READ_BYTES = 1 << 20;
  private static final int BLOCK_BYTES = 1 << 14;

  private SiteFiles() {}

  /**
   * Makes {@code target} equal to the file or directory {@code template}, in the page cache and on
   * the disk, so that no write-back overlaps the next measurement.
   */
  public static void restore(Path template, Path target) throws IOException {
    if (!Files.isDirectory(template)) {
      restoreFile(template, target);
      return;
    }
    Files.createDirectories(target);
    for (Path entry : listEntries(target)) {
      if (!Files.exists(template.resolve(entry.getFileName()))) {
        delete(entry);
      }
    }
    for (Path entry : listEntries(template)) {
      restore(entry, target.resolve(entry.getFileName()));
    }
  }

  /** Writes only the blocks that differ: a run changes a fraction of a large database. */
  private static void restoreFile(Path template, Path target) throws IOException {
    if (!Files.exists(target)) {
      Files.copy(template, target, StandardCopyOption.COPY_ATTRIBUTES);
    }
    ByteBuffer expected = ByteBuffer.allocateDirect(READ_BYTES);
    ByteBuffer actual = ByteBuffer.allocateDirect(READ_BYTES);
    try (FileChannel input = FileChannel.open(template);
        FileChannel output = FileChannel.open(target, CREATE, READ, WRITE)) {
      for (long position = 0;
          input.read(expected.clear(), position) > 0;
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
      output.truncate(input.size()).force(true);
    }
  }

  /** Copies a file to a new one and fsyncs it. */
  static void copyDurably(Path source, Path target) throws IOException {
    forceFile(Files.copy(source, target));
  }

  static void forceFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.force(true);
    }
  }

  /** Deletes a file or a directory tree, if it exists. */
  public static void delete(Path path) throws IOException {
    if (Files.exists(path)) {
      try (Stream<Path> entries = Files.walk(path)) {
        for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(entry);
        }
      }
    }
  }

  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }
}
