package io.syncline.pages.sqlite;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConfig;

/** Copies, moves and deletes SQLite files. */
public final class DatabaseFiles {
  private static final int MAX_PAGE_BYTES = 1 << 16;

  private DatabaseFiles() {}

  /**
   * Deletes a loaded snapshot. It is emptied first, because the page writer keeps its descriptor.
   */
  public static void deleteLoadedSnapshot(Path file) {
    try {
      Files.write(file, new byte[0]);
    } catch (IOException e) {
      LoggerFactory.getLogger(DatabaseFiles.class).debug("cannot truncate {}", file, e);
    }
    deleteDatabase(file);
    deleteDatabase(Path.of(file + "-mutex"));
  }

  /** Copies one snapshot of {@code source} page by page, while other processes may write to it. */
  public static void copyPages(Database source, Path target) {
    source.callInSnapshot(
        () -> {
          source.readSchemaCookie(); // Starts the read transaction.
          try {
            int resultCode =
                source.getConnection().getDatabase().backup("main", target.toString(), null);
            if (resultCode != 0) {
              throw new SQLException("cannot copy " + source.getFile(), null, resultCode);
            }
            return true;
          } catch (SQLException e) {
            throw new StorageException(target, e);
          }
        });
  }

  /**
   * Copies one snapshot of {@code source} durably, as a plain file copy if its WAL is empty. The
   * read transaction keeps writers and checkpoints out of the main file meanwhile.
   *
   * <p>Closing the copied file releases this process's POSIX locks on it, so no other connection of
   * this process may have {@code source} open.
   */
  public static void copyFile(Database source, Path target) {
    source.callInSnapshot(
        () -> {
          source.queryLong("SELECT count(*) FROM sqlite_schema");
          try {
            Path wal = Path.of(source.getFile().toRealPath() + "-wal");
            if (Files.exists(wal) && Files.size(wal) > 0) {
              copyPages(source, target);
            } else {
              transferBytes(source.getFile(), target);
            }
            return true;
          } catch (IOException e) {
            throw new SynclineException(
                Text.format("cannot copy %s to %s: %s", source.getFile(), target, e), e);
          }
        });
  }

  /** Returns whether another connection, in any process, has the WAL database open. */
  public static boolean isInUse(Path file) {
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(0);
    try (Connection connection = config.createConnection("jdbc:sqlite:" + Database.toUri(file));
        java.sql.Statement statement = connection.createStatement()) {
      statement.executeUpdate("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; ROLLBACK");
      return false;
    } catch (SQLException e) {
      return new StorageException(file, e).isBusy(); // A corrupt file is what restore is for.
    }
  }

  /**
   * Returns false if {@code file} is missing or has no schema object, as after a client has created
   * it. A corrupt file has content.
   */
  public static boolean hasContent(Path file) {
    long byteCount;
    try {
      byteCount = Files.size(file);
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new SynclineException(Text.format("cannot read %s: %s", file, e), e);
    }
    // The rollback of a journal can empty a file of any size.
    if (byteCount == 0
        || (byteCount > MAX_PAGE_BYTES && !Files.exists(Path.of(file + "-journal")))) {
      return byteCount > 0;
    }
    try (Database database = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      return database.queryLong("SELECT 1 FROM sqlite_schema") != 0;
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return true;
    }
  }

  /** Makes the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    // Windows cannot open a directory; NTFS journals the rename.
    if (directory.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  public static void deleteDatabase(Path file) {
    listDatabaseFiles(file).forEach(DatabaseFiles::deleteFile);
  }

  /**
   * Deletes the WAL and journal of a file that is about to be rewritten from outside SQLite, which
   * would otherwise replay them onto the new content.
   */
  public static void deleteJournals(Path file) {
    listDatabaseFiles(file).stream()
        .filter(path -> !path.equals(file))
        .forEach(DatabaseFiles::deleteFile);
  }

  public static void moveDatabase(Path file, Path targetDirectory) throws IOException {
    for (Path source : listDatabaseFiles(file)) {
      Files.move(source, targetDirectory.resolve(source.getFileName()));
    }
  }

  private static List<Path> listDatabaseFiles(Path file) {
    return Stream.of("", "-wal", "-shm", "-journal")
        .map(suffix -> file.resolveSibling(file.getFileName() + suffix))
        .filter(Files::exists)
        .toList();
  }

  private static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new SynclineException(Text.format("cannot delete %s: %s", file, e), e);
    }
  }

  /** Unlike Files.copy, does not give the target the permissions of a read-only source. */
  private static void transferBytes(Path source, Path target) throws IOException {
    try (FileChannel input = FileChannel.open(source);
        FileChannel output =
            FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (long offset = 0; offset < input.size(); ) {
        offset += input.transferTo(offset, input.size() - offset, output);
      }
      output.force(true);
    }
  }
}
