package io.syncline.sync.files;

import io.syncline.core.Clock;
import io.syncline.storage.schema.DatabaseFiles;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.sqlite.SQLiteConfig;

/** Handles an SQLite database as files. */
public final class SqliteFiles {

  private SqliteFiles() {}

  /** Copies one read snapshot of a database that others may be writing. */
  public static void copyDatabase(Path source, Path target, Clock clock) {
    try (Database database = Database.open(source, clock)) {
      DatabaseFiles.copyPages(database, target);
    }
  }

  /** Returns whether another connection, in any process, has the WAL database open. */
  public static boolean isInUse(Path file) {
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(0);
    try (Connection connection = config.createConnection("jdbc:sqlite:" + Database.toUri(file));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; ROLLBACK");
      return false;
    } catch (SQLException e) {
      return new StorageException(file, e).isBusy(); // A corrupt file is what restore is for.
    }
  }

  public static void deleteDatabase(Path file) {
    listDatabaseFiles(file).forEach(DurableFiles::deleteRecursively);
  }

  /**
   * Deletes the WAL and journal of a file that is about to be rewritten from outside SQLite, which
   * would otherwise replay them onto the new content.
   */
  public static void deleteJournals(Path file) {
    listDatabaseFiles(file).stream()
        .filter(path -> !path.equals(file))
        .forEach(DurableFiles::deleteRecursively);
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
}
