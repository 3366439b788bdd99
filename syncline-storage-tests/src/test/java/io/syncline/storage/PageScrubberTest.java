package io.syncline.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageScrubberTest {
  private static final String SECRET = "secret";
  private static final String SELECT_ROWS =
      "SELECT id || body FROM note UNION ALL SELECT name FROM tag";

  @ParameterizedTest
  @CsvSource({"512, NONE", "1024, INCREMENTAL", "4096, NONE", "4096, FULL", "65536, NONE"})
  void erasesDeletedContentAndKeepsLiveRows(
      int pageBytes, String autoVacuum, @TempDir Path directory) {
    Path file = directory.resolve("test.db");
    List<String> expectedRows;
    List<Integer> rootPageNumbers;
    try (Database database = Database.create(file, Clock.SYSTEM)) {
      database.executeScript(
          Text.format(
              """
          PRAGMA journal_mode = DELETE;
          PRAGMA page_size = %d; PRAGMA auto_vacuum = %s; VACUUM; PRAGMA secure_delete = OFF;
          CREATE TABLE note(id INTEGER PRIMARY KEY, body); CREATE INDEX note_body ON note(body);
          CREATE TABLE tag(name PRIMARY KEY) WITHOUT ROWID; CREATE TABLE empty(value)""",
              pageBytes, autoVacuum));
      database.runInTransaction(() -> writeRandomRows(database, pageBytes));
      expectedRows = database.queryList(SELECT_ROWS, row -> row.getString(0));
      rootPageNumbers =
          database.queryList("SELECT rootpage FROM sqlite_schema", row -> row.getInt(0));
    }
    assertThat(file).content(ISO_8859_1).contains(SECRET);

    PageScrubber.eraseUnusedBytes(file, rootPageNumbers);

    assertThat(file).content(ISO_8859_1).doesNotContain(SECRET);
    try (Database database = Database.openReadOnly(file)) {
      assertThat(database.queryList("PRAGMA integrity_check", row -> row.getString(0)))
          .containsExactly("ok");
      assertThat(database.queryList(SELECT_ROWS, row -> row.getString(0))).isEqualTo(expectedRows);
    }
  }

  /** Mixes live and deleted values of up to three pages, under keys of every varint length. */
  private static void writeRandomRows(Database database, int pageBytes) {
    Random random = new Random(pageBytes);
    int rowCount = (2 << 20) / pageBytes;
    for (int index = 0; index < rowCount; index++) {
      int repeatCount = 1 + random.nextInt(random.nextBoolean() ? 10 : pageBytes / 2);
      String text = (index % 2 == 0 ? SECRET : "public").repeat(repeatCount) + index;
      database.execute(
          "REPLACE INTO note VALUES(?, ?)", random.nextLong() >> random.nextInt(64), text);
      database.execute("INSERT INTO tag VALUES(?)", text);
      if (index % (rowCount / 4) == rowCount / 4 - 1) {
        database.executeScript(
            "DELETE FROM note WHERE body GLOB 's*'; DELETE FROM tag WHERE name GLOB 's*'");
      }
    }
  }
}
