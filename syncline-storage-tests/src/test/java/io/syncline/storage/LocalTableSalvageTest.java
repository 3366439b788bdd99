package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.salvage.PlainDatabaseTransfer;
import io.syncline.storage.salvage.ReplicaSalvage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.Collation;
import org.sqlite.Function;

/** The local tables of a replaced file that a plain copy of the rows cannot keep. */
class LocalTableSalvageTest {
  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica successor;
  private Path previousFile;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY)");
    successor = fleet.createReplica();
    previousFile = directory.resolve("previous.db");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void keepsRowsOfPlainDatabaseWithDamagedSequenceTable() throws IOException {
    try (Database database = Database.createWithRollbackJournal(previousFile)) {
      database.executeScript(
          "CREATE TABLE local_draft(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO local_draft VALUES (7)");
    }
    damageRootPage("sqlite_sequence");

    assertThat(PlainDatabaseTransfer.copyObjects(previousFile, successor))
        .containsExactly("the AUTOINCREMENT counter of local_draft");
    successor.getDatabase().execute("INSERT INTO local_draft DEFAULT VALUES");
    assertThat(successor.getDatabase().queryLong("SELECT sum(id) FROM local_draft"))
        .isEqualTo(7 + 8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(body TEXT UNIQUE COLLATE hashed)",
        "(body TEXT COLLATE hashed PRIMARY KEY DESC) WITHOUT ROWID",
        "(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT, code AS (hash_text(body)) STORED)",
        "(body TEXT); CREATE INDEX local_order ON local_draft(length(body) DESC, body COLLATE hashed)",
        "(body TEXT CHECK (body != '')); CREATE INDEX local_code ON local_draft(hash_text(body)) WHERE body > '3'"
      })
  void keepsTableThatNeedsApplicationCode(String definition) throws IOException, SQLException {
    String expectedContent = createCorruptFile(definition);

    List<String> losses = salvagePreviousFile();

    assertThat(losses).noneMatch(loss -> loss.contains("local_"));
    try (Database database = openAsApplication(successor.getDatabase().getFile())) {
      assertThat(readContent(database)).isEqualTo(expectedContent);
      assertThat(database.queryList("PRAGMA integrity_check", row -> row.getString(0)))
          .containsExactly("ok");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"local_draft", "sqlite_autoindex_local_draft_1"})
  void reportsDamagedTableThatNeedsApplicationCode(String treeName)
      throws IOException, SQLException {
    createCorruptFile("(body TEXT UNIQUE COLLATE hashed)");
    damageRootPage(treeName);

    assertThat(salvagePreviousFile()).anyMatch(loss -> loss.contains("local_draft"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsCounterOfTableThatNeedsApplicationCode(boolean isPlainDatabase)
      throws IOException, SQLException {
    String definition = "(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT UNIQUE COLLATE hashed)";
    List<String> losses;
    if (isPlainDatabase) {
      Database.createWithRollbackJournal(previousFile).close();
      createDraftTable(definition);
      losses = PlainDatabaseTransfer.copyObjects(previousFile, successor);
    } else {
      createCorruptFile(definition);
      losses = salvagePreviousFile();
    }

    assertThat(losses).noneMatch(loss -> loss.contains("local_"));
    assertThat(
            successor
                .getDatabase()
                .queryList(
                    "SELECT seq FROM sqlite_sequence WHERE name = 'local_draft'",
                    row -> row.getLong(0)))
        .containsExactly(5000L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(body TEXT UNIQUE COLLATE hashed) | sqlite_autoindex_local_draft_1",
        "(body TEXT COLLATE hashed PRIMARY KEY) WITHOUT ROWID; CREATE INDEX local_order ON local_draft(body DESC) | job",
        "(body TEXT UNIQUE COLLATE hashed); CREATE INDEX local_order ON local_draft(body DESC) | job"
      })
  void keepsValuesOfTableWhoseIndexesCannotBeCopied(String definition, String damagedTreeName)
      throws IOException, SQLException {
    createCorruptFile(definition);
    damageRootPage(damagedTreeName);

    assertThat(salvagePreviousFile())
        .anyMatch(loss -> loss.contains("local_salvaged_1_local_draft"));

    try (Database database = openAsApplication(successor.getDatabase().getFile())) {
      database.executeScript(
          "DROP TRIGGER local_guard; REPLACE INTO local_draft SELECT * FROM local_salvaged_1_local_draft");
      assertThat(database.queryLong("SELECT count(DISTINCT body) FROM local_draft"))
          .isEqualTo(4500);
    }
  }

  @Test
  void reportsIndexThatPlainSqliteCannotBuildEither() throws IOException, SQLException {
    String indexSql = "CREATE INDEX local_code ON job(hash_text(id))";
    String expectedContent = createCorruptFile("(body TEXT); " + indexSql);
    try (Database plain = Database.createWithRollbackJournal(directory.resolve("plain.db"))) {
      assertThatThrownBy(
              () -> plain.executeScript("CREATE TABLE job(id INTEGER PRIMARY KEY); " + indexSql))
          .hasMessageContaining("no such function");
    }

    assertThat(salvagePreviousFile()).anyMatch(loss -> loss.contains(indexSql));

    try (Database database = openAsApplication(successor.getDatabase().getFile())) {
      database.executeScript(indexSql);
      assertThat(readContent(database)).isEqualTo(expectedContent);
    }
  }

  /** The site's own table stops its file at the previous version. */
  @Test
  void omitsDroppedTriggerAlthoughSnapshotIsNewer() throws IOException {
    createFileWithoutSearchTriggers("CREATE TABLE local_draft(body)");
    fleet.publishMigration(
        """
        CREATE TABLE local_draft(body); CREATE TABLE local_log(id);
        CREATE TRIGGER local_log_insert AFTER INSERT ON note BEGIN INSERT INTO local_log VALUES (new.id); END""");
    fleet.applyMigrations(successor);
    damageRootPage("job");

    salvagePreviousFile();

    assertThat(
            successor
                .getDatabase()
                .queryList(
                    "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND name GLOB 'local_*'",
                    row -> row.getString(0)))
        .containsExactly("local_log_insert");
  }

  /** A trigger that the file lacks can have been dropped, or be on the damaged page. */
  @Test
  void rebuildsIndexOfTriggerThatDamagedSchemaLacks() throws IOException {
    createFileWithoutSearchTriggers(
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    Text.format(
                        "CREATE VIEW local_view_%d AS SELECT '%s';", index, "x".repeat(3000)))
            .collect(Collectors.joining()));
    long offset;
    try (Database database = Database.openReadOnly(previousFile)) {
      offset =
          database.queryLong(
              "SELECT pgoffset FROM dbstat WHERE name = 'sqlite_schema' AND pagetype = 'leaf' ORDER BY path DESC");
    }
    overwritePage(offset);

    assertThat(salvagePreviousFile()).anyMatch(loss -> loss.contains("definition is unreadable"));

    Database database = successor.getDatabase();
    database.executeScript("UPDATE note SET body = 'valve'");
    database.executeScript(
        "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
    assertThat(database.queryLong("SELECT rowid FROM local_search('valve')")).isOne();
  }

  /** The file's full-text index lacks its one row. */
  private void createFileWithoutSearchTriggers(String lastSql) {
    fleet.publishMigration(
        """
        CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);
        CREATE VIRTUAL TABLE local_search USING fts5(body, content='note', content_rowid='id');
        CREATE TRIGGER local_insert AFTER INSERT ON note BEGIN INSERT INTO local_search(rowid, body) VALUES (new.id, new.body); END;
        CREATE TRIGGER local_update AFTER UPDATE ON note BEGIN
          INSERT INTO local_search(local_search, rowid, body) VALUES ('delete', old.id, old.body);
          INSERT INTO local_search(rowid, body) VALUES (new.id, new.body);
        END""");
    fleet.applyMigrations(successor);
    DatabaseFiles.copyPages(successor.getDatabase(), previousFile);
    try (Database database = Database.open(previousFile, Clock.SYSTEM)) {
      database.executeScript(
          "DROP TRIGGER local_insert; DROP TRIGGER local_update; INSERT INTO note VALUES (1, 'pump');"
              + lastSql);
      database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
    }
  }

  /** Returns the result of {@link #readContent} before the damage. */
  private String createCorruptFile(String definition) throws IOException, SQLException {
    DatabaseFiles.copyPages(successor.getDatabase(), previousFile);
    String content = createDraftTable(definition);
    damageRootPage("job");
    return content;
  }

  private String createDraftTable(String definition) throws SQLException {
    String content;
    try (Database database = openAsApplication(previousFile)) {
      database.executeScript("CREATE TABLE local_draft" + definition);
      database.executeScript(
          """
          WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 5000)
          INSERT INTO local_draft(body) SELECT n FROM series;
          DELETE FROM local_draft WHERE body % 10 = 0;
          CREATE TRIGGER local_guard BEFORE INSERT ON local_draft BEGIN SELECT RAISE(ABORT, 'no'); END""");
      content = readContent(database);
      database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
    }
    return content;
  }

  private List<String> salvagePreviousFile() {
    return ReplicaSalvage.copyIntoSnapshot(
        previousFile, successor, directory, hash -> Optional.empty());
  }

  private static String readContent(Database database) {
    boolean hasRowid = database.queryLong("SELECT wr FROM pragma_table_list('local_draft')") == 0;
    return database
        .queryList(
            "SELECT sql FROM sqlite_schema WHERE name GLOB 'local_*' UNION ALL SELECT body || ':' || "
                + (hasRowid ? "rowid" : "0")
                + " FROM local_draft ORDER BY 1",
            row -> row.getString(0))
        .toString();
  }

  private static Database openAsApplication(Path file) throws SQLException {
    Database database = Database.open(file, Clock.SYSTEM);
    Collation.create(
        database.getConnection(),
        "hashed",
        new Collation() {
          @Override
          protected int xCompare(String left, String right) {
            return Integer.compare(
                Integer.reverse(left.hashCode()), Integer.reverse(right.hashCode()));
          }
        });
    Function.create(
        database.getConnection(),
        "hash_text",
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            result(value_text(0).hashCode());
          }
        },
        Function.FLAG_DETERMINISTIC);
    return database;
  }

  private void damageRootPage(String treeName) throws IOException {
    long offset;
    try (Database database = Database.openReadOnly(previousFile)) {
      offset =
          database.queryLong(
              "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = ?",
              treeName);
    }
    overwritePage(offset);
  }

  private void overwritePage(long offset) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(previousFile.toFile(), "rw")) {
      file.seek(offset);
      file.write(new byte[64]);
    }
  }
}
