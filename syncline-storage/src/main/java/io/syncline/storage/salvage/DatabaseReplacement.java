package io.syncline.storage.salvage;

import io.syncline.storage.page.file.MainFileCopy;
import io.syncline.storage.sqlite.ExclusiveConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The replacement of one SQLite file of a site. No other connection can read or write the file from
 * construction to close, so its copy has every commit.
 */
public final class DatabaseReplacement implements AutoCloseable {
  /** The least page size. The header of a corrupt file can name a wrong one. */
  private static final int BLOCK_BYTES = 512;

  private final Path file;
  private final ExclusiveConnection connection;

  /** See {@link ExclusiveConnection#ExclusiveConnection}. */
  public DatabaseReplacement(Path file) {
    this.file = file;
    connection = new ExclusiveConnection(file);
  }

  /** Copies the bytes of the file and its WAL into {@code directory}, without an fsync. */
  public void copyInto(Path directory) throws IOException {
    Path target = directory.resolve(file.getFileName());
    if (connection.isLocked()) {
      MainFileCopy.copyPages(file, BLOCK_BYTES, Files.size(file) / BLOCK_BYTES, target);
    } else {
      Files.copy(file, target);
    }
    Path walFile = Path.of(file.toRealPath() + "-wal");
    if (Files.exists(walFile) && Files.size(walFile) > 0) {
      Files.copy(walFile, Path.of(target + "-wal"));
    }
  }

  /** See {@link ExclusiveConnection#overwriteFrom}. */
  public void overwriteFrom(Path sourceFile) throws IOException {
    connection.overwriteFrom(sourceFile);
  }

  @Override
  public void close() {
    connection.close();
  }
}
