package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.salvage.DatabaseReplacement;
import io.syncline.storage.sqlite.DatabaseInUseException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseReplacementTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "missing",
        "empty in WAL mode",
        "intact",
        "truncated",
        "invalid header",
        "invalid schema"
      })
  void idleClientReadsAndWritesNewContent(String state) throws IOException, SQLException {
    Path file = directory.resolve("data.db");
    createFile(file, state);
    Path sourceFile = directory.resolve("source.db");
    try (Database source = Database.createWithRollbackJournal(sourceFile)) {
      source.executeScript(
          "PRAGMA page_size = 8192; CREATE TABLE new(id); VACUUM; PRAGMA journal_mode = WAL");
    }

    try (java.sql.Connection client = DriverManager.getConnection("jdbc:sqlite:" + file);
        java.sql.Statement statement = client.createStatement()) {
      byte[] previousBytes = Files.readAllBytes(file);
      Path copyDirectory = Files.createDirectory(directory.resolve("copy"));
      try (DatabaseReplacement replacement = new DatabaseReplacement(file)) {
        replacement.copyInto(copyDirectory);
        replacement.overwriteFrom(sourceFile);
      }
      assertThat(copyDirectory.resolve("data.db")).hasBinaryContent(previousBytes);
      statement.execute("INSERT INTO new VALUES (7)");
    }

    try (Database database = Database.openReadOnly(file)) {
      assertThat(database.queryLong("SELECT id FROM new")).isEqualTo(7);
      assertThat(database.queryList("PRAGMA journal_mode", row -> row.getString(0)))
          .containsExactly("wal");
      assertThat(database.queryList("PRAGMA integrity_check", row -> row.getString(0)))
          .containsExactly("ok");
    }
  }

  @Test
  void excludesOtherConnections() throws IOException {
    Path file = directory.resolve("data.db");
    try (Database client = Database.create(file, Clock.SYSTEM)) {
      client.executeScript("CREATE TABLE old(id)");
      assertThatThrownBy(() -> new DatabaseReplacement(file))
          .isInstanceOf(DatabaseInUseException.class);
    }
    try (DatabaseReplacement replacement = new DatabaseReplacement(file)) {
      replacement.copyInto(Files.createDirectory(directory.resolve("copy")));
      assertThat(DatabaseFiles.isInUse(file)).isTrue();
    }
  }

  private static void createFile(Path file, String state) throws IOException {
    if (state.equals("missing")) {
      return;
    }
    try (Database database = Database.create(file, Clock.SYSTEM)) {
      if (!state.equals("empty in WAL mode")) {
        database.executeScript("CREATE TABLE old AS SELECT zeroblob(100000)");
      }
    }
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      if (state.equals("truncated")) {
        output.setLength(3 * 4096);
      } else if (state.startsWith("invalid")) {
        output.seek(state.equals("invalid header") ? 0 : 100);
        output.write(new byte[100]);
      }
    }
    assertThat(DatabaseFiles.hasContent(file)).isEqualTo(!state.equals("empty in WAL mode"));
  }
}
