package io.syncline.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies a database that is in use as a plain file, which is four times as fast as SQLite's backup.
 *
 * <p>Closing any descriptor of a file releases all POSIX locks that the process holds on it. So the
 * descriptor stays open: close this object only after the process's last connection to the file,
 * and do not interrupt a copy.
 */
public final class LiveFileCopier implements AutoCloseable {
  /** SQLite stores nothing in the page at this offset, and Windows refuses to read its locks. */
  private static final long LOCK_PAGE_OFFSET = 1L << 30;

  private final Clock clock;
  private @Nullable FileChannel input;
  private @Nullable Object inputFileKey;

  public LiveFileCopier(Clock clock) {
    this.clock = clock;
  }

  /** Copies one snapshot of {@code source}, always the same file, without an fsync if it can. */
  public synchronized void copyDatabase(Database source, Path target) {
    source.callInSnapshot(
        () -> {
          source.queryLong("SELECT count(*) FROM sqlite_schema");
          try {
            if (tryCheckpointWholeWal(source.getFile())) {
              copyMainFile(source, target);
            } else {
              DatabaseFiles.copyPages(source, target);
            }
            return true;
          } catch (IOException e) {
            throw new SynclineException(
                Text.format("cannot copy %s to %s: %s", source.getFile(), target, e), e);
          }
        });
  }

  @Override
  public synchronized void close() {
    try {
      if (input != null) {
        input.close();
      }
    } catch (IOException e) {
      throw new SynclineException("cannot close the database file: " + e, e);
    }
  }

  /**
   * No checkpoint passes an open read transaction. So if one reaches the end of the WAL, the main
   * file is that transaction's snapshot, and does not change until the transaction ends.
   */
  private boolean tryCheckpointWholeWal(Path file) {
    try (Database checkpointer = Database.open(file, clock)) {
      return checkpointer
          .queryFirst(
              "PRAGMA wal_checkpoint(PASSIVE)",
              row -> row.getLong(0) == 0 && row.getLong(1) == row.getLong(2))
          .orElseThrow();
    }
  }

  private void copyMainFile(Database source, Path target) throws IOException {
    Object fileKey = Files.readAttributes(source.getFile(), BasicFileAttributes.class).fileKey();
    if (input == null || !Objects.equals(fileKey, inputFileKey)) {
      close(); // The descriptor is that of a replaced file.
      input = FileChannel.open(source.getFile());
      inputFileKey = fileKey;
    }
    long pageBytes = source.queryLong("PRAGMA page_size");
    long byteCount = source.queryLong("PRAGMA page_count") * pageBytes;
    try (FileChannel output = FileChannel.open(target, CREATE_NEW, WRITE)) {
      copyRange(input, 0, Math.min(byteCount, LOCK_PAGE_OFFSET), output);
      copyRange(input, LOCK_PAGE_OFFSET + pageBytes, byteCount, output);
    }
  }

  private static void copyRange(FileChannel input, long start, long end, FileChannel output)
      throws IOException {
    for (long offset = start; offset < end; ) {
      long copiedCount = input.transferTo(offset, end - offset, output.position(offset));
      if (copiedCount == 0) {
        throw new EOFException("the file ends at offset=" + offset + ", expected " + end);
      }
      offset += copiedCount;
    }
  }
}
