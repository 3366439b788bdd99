package io.syncline.storage.sqlite;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.sqlite.SQLiteErrorCode;

/**
 * Holds SQLite's exclusive lock on a file, which can be empty or corrupt, and overwrites it in one
 * transaction. The file keeps its inode, so a client that has opened it without a lock reads the
 * new content afterwards.
 */
public final class ExclusiveConnection implements AutoCloseable {
  /** Outlasts the lock of a connection that only checks the file. */
  private static final int BUSY_TIMEOUT_MILLIS = 1_000;

  private final Path file;
  private Database database;
  private boolean isLocked;

  /**
   * Creates {@code file} if it is missing.
   *
   * @throws DatabaseInUseException if another connection has a lock on it
   */
  public ExclusiveConnection(Path file) {
    this.file = file;
    database = Database.createWithoutSchema(file);
    lockFile();
  }

  /** Returns false if the header is invalid. No connection can then begin a transaction. */
  public boolean isLocked() {
    return isLocked;
  }

  /**
   * Replaces the content with that of {@code sourceFile}, durably. An interruption leaves the
   * previous content; if its header was invalid, it can leave an empty file.
   */
  public void overwriteFrom(Path sourceFile) throws IOException {
    if (!isLocked) {
      database.close();
      Files.write(file, new byte[0]);
      database = Database.createWithoutSchema(file);
      lockFile();
    }
    try (Database source = Database.openReadOnly(sourceFile)) {
      if (source.queryLong("PRAGMA page_size") != database.queryLong("PRAGMA page_size")) {
        database.executeScript("PRAGMA journal_mode = DELETE"); // A WAL has a fixed page size.
      }
    }
    database.executeScript("PRAGMA synchronous = FULL");
    long schemaCookie = database.readSchemaCookie();
    try {
      int resultCode =
          database.getConnection().getDatabase().restore("main", Database.toUri(sourceFile), null);
      // Some releases of sqlite-jdbc return the source's error code. A commit changes the cookie.
      if (resultCode != 0 || database.readSchemaCookie() == schemaCookie) {
        throw new SQLException(
            "cannot overwrite it with " + sourceFile,
            null,
            resultCode != 0 ? resultCode : SQLiteErrorCode.SQLITE_IOERR.code);
      }
    } catch (SQLException e) {
      throw new StorageException(file, e);
    }
  }

  private void lockFile() {
    try {
      // With writable_schema, SQLite accepts a malformed schema and a truncated file.
      database.executeScript(
          "PRAGMA busy_timeout = "
              + BUSY_TIMEOUT_MILLIS
              + "; PRAGMA writable_schema = ON; PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; ROLLBACK");
      isLocked = true;
    } catch (StorageException e) {
      if (e.isCorrupt()) {
        return;
      }
      database.close();
      throw e.isBusy()
          ? new DatabaseInUseException(
              file + " is in use; stop Syncline and the application, then try again")
          : e;
    }
    if (file.toFile().length() == 0) {
      // A client of a deleted predecessor can still have this WAL index mapped.
      DatabaseFiles.deleteDatabase(Path.of(file + "-shm"));
    }
  }

  @Override
  public void close() {
    database.close();
  }
}
