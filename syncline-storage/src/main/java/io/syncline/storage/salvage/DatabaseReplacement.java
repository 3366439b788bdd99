package io.syncline.storage.salvage;

import io.syncline.pages.file.MainFileCopy;
import io.syncline.pages.file.UnreadablePages;
import io.syncline.storage.sqlite.ExclusiveConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The replacement of one SQLite file of a site. No other connection can read or write the file from
 * construction to close, so its copy has every commit.
 */
public final class DatabaseReplacement implements AutoCloseable {
  /** The least page size. The header of a corrupt file can name a wrong one. */
  private static final int BLOCK_BYTES = 512;

  private final Path file;
  private final ExclusiveConnection connection;
  private @Nullable UnreadablePages unreadablePages;

  /** See {@link ExclusiveConnection#ExclusiveConnection}. */
  public DatabaseReplacement(Path file) {
    this.file = file;
    connection = new ExclusiveConnection(file);
  }

  /**
   * Copies the readable bytes of the file and its WAL into {@code directory}, without an fsync.
   *
   * @return false if the copy can lack transactions, because a part of the WAL is unreadable
   */
  public boolean copyInto(Path directory) throws IOException {
    Path target = directory.resolve(file.getFileName());
    try {
      if (connection.isLocked()) {
        MainFileCopy.copyPages(file, BLOCK_BYTES, Files.size(file) / BLOCK_BYTES, target);
      } else {
        Files.copy(file, target);
      }
    } catch (IOException e) {
      unreadablePages = new UnreadablePages(file);
      unreadablePages.copyFile(target); // Fails again if the error was that of a write.
    }
    Path walFile = Path.of(file.toRealPath() + "-wal");
    if (Files.exists(walFile) && Files.size(walFile) > 0) {
      Path targetWalFile = Path.of(target + "-wal");
      try {
        Files.copy(walFile, targetWalFile);
      } catch (IOException e) {
        try (UnreadablePages pages = new UnreadablePages(walFile)) {
          return pages.copyFile(targetWalFile);
        }
      }
    }
    return true;
  }

  /** See {@link ExclusiveConnection#overwriteFrom}. */
  public void overwriteFrom(Path sourceFile) throws IOException {
    if (unreadablePages != null) {
      unreadablePages.overwritePages();
    }
    connection.overwriteFrom(sourceFile);
  }

  @Override
  public void close() {
    connection.close();
    if (unreadablePages != null) {
      try {
        unreadablePages.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
