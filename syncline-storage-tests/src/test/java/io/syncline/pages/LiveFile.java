package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A database under test, which can be copied without releasing this process's locks on it. */
final class LiveFile implements AutoCloseable {
  private static final int RESERVED_SIZE_POSITION = 20;
  private static final int CONTENT_START_POSITION = 105;

  final Path path;
  final Database database;
  private final RandomAccessFile descriptor;

  LiveFile(Path directory, int pageSize, int reservedSize) throws IOException {
    path = directory.resolve("data.db");
    DatabaseFiles.deleteDatabase(path);
    try (Database empty = Database.createWithRollbackJournal(path)) {
      empty.executeScript("PRAGMA synchronous = OFF; PRAGMA page_size = " + pageSize + "; VACUUM");
    }
    descriptor = new RandomAccessFile(path.toFile(), "rw");
    descriptor.seek(RESERVED_SIZE_POSITION);
    descriptor.write(reservedSize);
    descriptor.seek(CONTENT_START_POSITION);
    descriptor.writeShort(pageSize - reservedSize);
    database = Database.open(path, Clock.SYSTEM);
    database.executeScript("PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 0");
  }

  /** Opens a database in WAL mode whose main file is {@code content}. */
  LiveFile(Path directory, byte[] content) throws IOException {
    path = directory.resolve("data.db");
    DatabaseFiles.deleteDatabase(path);
    descriptor = new RandomAccessFile(path.toFile(), "rw");
    descriptor.write(content);
    database = Database.open(path, Clock.SYSTEM);
    database.executeScript("PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 0");
  }

  byte[] readMainFile() {
    try {
      byte[] bytes = new byte[(int) descriptor.length()];
      descriptor.seek(0);
      descriptor.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] readWal() {
    try {
      return Files.readAllBytes(database.getWalFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Checks the live database, and what recovery makes of a copy without the wal-index. */
  void checkLiveAndRecovered(Consumer<Database> check) {
    checkIntegrity(database);
    check.accept(database);
    checkImage(readMainFile(), readWal(), check);
  }

  void checkImage(byte[] mainFile, byte[] wal, Consumer<Database> check) {
    Path copy = path.resolveSibling("copy.db");
    DatabaseFiles.deleteDatabase(copy);
    try {
      Files.write(copy, mainFile);
      Files.write(path.resolveSibling("copy.db-wal"), wal);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    try (Database recovered = Database.open(copy, Clock.SYSTEM)) {
      recovered.executeScript("PRAGMA synchronous = OFF; PRAGMA wal_checkpoint(TRUNCATE)");
      checkIntegrity(recovered);
      check.accept(recovered);
    }
  }

  static void checkIntegrity(Database database) {
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    assertThat(database.queryList("PRAGMA integrity_check", row -> row.getString(0)))
        .containsExactly("ok");
  }

  @Override
  public void close() throws IOException {
    database.close();
    descriptor.close();
  }
}
