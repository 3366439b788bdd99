package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataStatementTest extends TwoSiteTest {
  private static final String INCREMENT =
      "ALTER TABLE job ADD a; UPDATE job SET n = (SELECT n + 1)";

  @BeforeEach
  void createJobTable() {
    migrateBothSites("CREATE TABLE job(id TEXT PRIMARY KEY, n INTEGER CHECK (n < 10))");
    headquarters.executeSql("INSERT INTO job VALUES ('j1', 1)");
    device.executeSql("INSERT INTO job VALUES ('j2', 1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, a UNIQUE ON CONFLICT IGNORE, b)",
        "(id INT NOT NULL PRIMARY KEY, a UNIQUE ON CONFLICT REPLACE, b UNIQUE ON CONFLICT IGNORE)",
        "(id INTEGER PRIMARY KEY, a, b UNIQUE, UNIQUE(a COLLATE NOCASE) ON CONFLICT IGNORE) WITHOUT ROWID",
        "(id INT, a UNIQUE ON CONFLICT REPLACE, b, PRIMARY KEY(id DESC)) WITHOUT ROWID"
      })
  void appliesDeclaredConflictClausesAsSqliteDoes(String ddlSuffix) {
    try (Database plain = Database.createInMemory()) {
      plain.executeScript("CREATE TABLE tag" + ddlSuffix);
      createTagWithDeclaredClauses(ddlSuffix);
      for (String sql :
          List.of(
              "INSERT INTO tag VALUES (1, 'a', 1), (8, NULL, 8), (9, NULL, 9)",
              "INSERT INTO tag VALUES (2, 'a', 1), (3, 'b', 3); DELETE FROM tag WHERE id = 8",
              "UPDATE tag SET a = 'b' WHERE id = 1; ALTER TABLE tag RENAME a TO c; INSERT INTO tag VALUES (4, 'b', 4), (5, 'B', 5)")) {
        plain.executeScript(sql);
        migrateBothSites(sql);
        String query = "SELECT id FROM tag ORDER BY id";
        assertThat(device.queryRows(query))
            .as(sql)
            .isEqualTo(plain.queryList(query, row -> row.getString(0)));
      }
      String query = "SELECT count(*) FROM tag WHERE c = 'b'";
      assertThat(device.queryRows(query)).containsExactly("1");
    }
  }

  @Test
  void checksInsertsAgainstIndexWithDuplicates() {
    createTagWithDeclaredClauses("(id INTEGER PRIMARY KEY, a, b UNIQUE ON CONFLICT IGNORE)");
    migrateBothSites(
        """
        INSERT INTO tag(id, a) VALUES (1, 'x'), (2, 'x'), (3, 'a'), (4, 'b');
        CREATE UNIQUE INDEX tag_a ON tag(a); INSERT OR IGNORE INTO tag(id, a) VALUES (5, 'a')""");
    migrateBothSites(
        "REPLACE INTO tag SELECT * FROM tag; REPLACE INTO tag(id, a) VALUES (1, 'x'); UPDATE tag SET a = upper(a); INSERT INTO tag(id, a) VALUES (7, 'X') ON CONFLICT DO NOTHING");
    assertThatThrownBy(() -> migrateBothSites("INSERT INTO tag(id, a) VALUES (8, 'A')"))
        .hasMessageContaining("UNIQUE");
    migrateBothSites(
        "DROP INDEX tag_a; CREATE INDEX tag_a ON tag(a); INSERT INTO tag(id, a) VALUES (9, 'A')");
    assertThat(device.queryRows("SELECT id FROM tag ORDER BY id"))
        .containsExactly("1", "2", "3", "4", "9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tag SET a = 'A' WHERE id = 4",
        "UPDATE OR IGNORE tag SET a = 'x'",
        "REPLACE INTO tag VALUES (6, 'b')",
        "DELETE FROM tag WHERE id = 1; UPDATE OR REPLACE tag SET a = 'a' WHERE id = 4; DROP INDEX tag_a"
      })
  void refusesNewDuplicateInIndexWithDuplicates(String sql) {
    migrateBothSites(
        """
        CREATE TABLE tag(id INTEGER PRIMARY KEY, a TEXT);
        INSERT INTO tag VALUES (0, 'z'), (1, 'x'), (2, 'x'), (3, 'a'), (4, 'b'), (5, 'x');
        CREATE UNIQUE INDEX tag_a ON tag(lower(a) COLLATE NOCASE DESC) WHERE tag.id > 0""");
    assertThatThrownBy(() -> migrateBothSites(sql)).hasMessageContaining("UNIQUE index tag_a");
    migrateBothSites("UPDATE tag SET a = 'x' WHERE id = 0; UPDATE tag SET a = NULL WHERE id > 2");
    assertThat(device.queryRows("SELECT a FROM tag ORDER BY id"))
        .containsExactly("'x'", "'x'", "'x'", "NULL", "NULL", "NULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO copy SELECT id, a FROM tag WHERE a = 'x'",
        "INSERT INTO copy SELECT id, a FROM tagged WHERE a = 'x' ON CONFLICT(id) DO NOTHING",
        "INSERT INTO copy SELECT row_number() OVER (), 'x' FROM (SELECT 'x' AS b) LEFT JOIN tag ON a = b",
        "INSERT INTO tag SELECT id + 9, 'c' || id FROM tag WHERE a = 'x'; INSERT INTO copy SELECT id - 9, 'x' FROM tag WHERE id > 9",
        "INSERT INTO tag VALUES (5, 'a') ON CONFLICT(a) DO NOTHING; INSERT INTO copy SELECT id, a FROM tag WHERE a = 'x' OR id = 5"
      })
  void insertReadsEveryDuplicate(String sql) {
    createDuplicateTags();
    migrateBothSites(sql);
    assertThat(device.queryRows("SELECT id FROM copy ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void refusesInsertThatReadsIndexWithDuplicatesAndAddsOne() {
    createDuplicateTags();
    assertThatThrownBy(
            () -> migrateBothSites("INSERT INTO tag SELECT id + 9, 'a' FROM tag WHERE a = 'x'"))
        .hasMessageContaining("UNIQUE constraint failed: tag.a");
  }

  @Test
  void refusesUpsertClauseThatReadsDuplicatesOfItsConflictTarget() {
    createDuplicateTags();
    assertThatThrownBy(
            () ->
                migrateBothSites(
                    "INSERT INTO tag VALUES (9, 'a') ON CONFLICT(a) DO UPDATE SET a = (SELECT count(*) FROM tag WHERE a = 'x')"))
        .hasMessageContaining("UNIQUE index tag_a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      INSERT OR IGNORE INTO tag SELECT id + 9, iif(id = 1, 'a', 'c') FROM tag WHERE a = 'x' # 1x,2x,3a,11c
      INSERT OR IGNORE INTO tag(a) SELECT iif(id = 1, 'a', 'c') FROM tagged WHERE a = 'x' # 1x,2x,3a,4c
      INSERT INTO tag SELECT id + 9, 'c' || id FROM tag WHERE a = 'x' ON CONFLICT(a) DO NOTHING # 1x,2x,3a,10c1,11c2
      INSERT INTO tag AS t(a) SELECT 'c' FROM tag WHERE a = 'x' ON CONFLICT(a) DO UPDATE SET a = t.a || 'd' # 1x,2x,3a,4cd
      WITH x AS (SELECT * FROM tag WHERE a = 'x') INSERT OR IGNORE INTO main.tag WITH y AS (SELECT * FROM x) SELECT id + 9, 'c' FROM y ORDER BY id DESC RETURNING 1 # 1x,2x,3a,11c
      INSERT OR IGNORE INTO tag VALUES (4, 'a'), (5, (SELECT count(*) FROM tag WHERE a = 'x')) # 1x,2x,3a,52
      INSERT INTO tag VALUES (9, 'a') ON CONFLICT DO UPDATE SET a = (SELECT count(*) FROM tag WHERE a = 'x') # 1x,2x,32
      INSERT INTO tag SELECT 9 + row_number() OVER (), NULL FROM (SELECT 'x' AS b) LEFT JOIN tag ON a = b # 1x,2x,3a,10,11
      INSERT INTO tag VALUES (7, 'b'); INSERT INTO tag SELECT last_insert_rowid() + id, NULL FROM tag WHERE a = 'x' # 1x,2x,3a,7b,8,9
      CREATE TRIGGER add_tag AFTER INSERT ON copy BEGIN INSERT OR IGNORE INTO tag SELECT id + 9, iif(id = 1, 'a', 'c') FROM tag WHERE a = new.a; END; INSERT INTO copy VALUES (1, 'x'); INSERT INTO copy VALUES (2, 'x') # 1x,2x,3a,11c
      CREATE TRIGGER add_tag AFTER INSERT ON copy BEGIN INSERT INTO tag SELECT 9 + row_number() OVER (), NULL FROM (SELECT 'x' AS b) LEFT JOIN tag ON a = b; END; INSERT INTO copy VALUES (1, 'x') # 1x,2x,3a,10,11
      """)
  void insertReadsAndChecksIndexWithDuplicates(String sql, String expectedRows) {
    createDuplicateTags();
    migrateBothSites(sql);
    assertThat(device.queryRows("SELECT group_concat(id || coalesce(a, '') ORDER BY id) FROM tag"))
        .containsExactly("'" + expectedRows + "'");
  }

  @Test
  void longInsertReadsEveryDuplicate() {
    createDuplicateTags();
    migrateBothSites(
        "INSERT INTO tag SELECT id + 9, 'c' || id FROM tag WHERE a = 'x' AND id IN (1, 2"
            + ", 0".repeat(60_000)
            + ")");
    assertThat(device.queryRows("SELECT id FROM tag WHERE id > 3")).containsExactly("10", "11");
  }

  private void createDuplicateTags() {
    migrateBothSites(
        """
        CREATE TABLE tag(id INTEGER PRIMARY KEY, a TEXT); CREATE TABLE copy(id INTEGER PRIMARY KEY, a);
        CREATE VIEW tagged AS SELECT * FROM tag;
        INSERT INTO tag VALUES (1, 'x'), (2, 'x'), (3, 'a'); CREATE UNIQUE INDEX tag_a ON tag(a)""");
  }

  @Test
  void enforcesIndexOnceTheFileHasResolvedItsDuplicates() {
    migrateBothSites(
        """
        CREATE TABLE tag(id INTEGER PRIMARY KEY, a TEXT);
        INSERT INTO tag VALUES (1, 'x'), (2, 'x'), (3, 'a'), (4, 'b');
        CREATE UNIQUE INDEX tag_a ON tag(a)""");
    migrateBothSites(
        "DELETE FROM tag WHERE id = 1; UPDATE OR REPLACE tag SET a = 'a' WHERE id = 4");
    assertThat(device.queryRows("SELECT id FROM tag ORDER BY id")).containsExactly("2", "4");
  }

  @Test
  void dropsConflictClauseWithItsIndex() {
    createTagWithDeclaredClauses("(id INTEGER PRIMARY KEY, a UNIQUE ON CONFLICT IGNORE)");
    migrateBothSites(
        "INSERT INTO tag VALUES (1, 'a'), (2, 'a'); DROP INDEX unique_tag_a; INSERT INTO tag VALUES (3, 'a')");
    assertThat(device.queryRows("SELECT id FROM tag")).containsExactly("1", "3");
  }

  @Test
  void assignsKeyAlthoughRowOfDefaultsIsInvalid() {
    migrateBothSites(
        "CREATE TABLE event(id INTEGER PRIMARY KEY, body TEXT DEFAULT '' CHECK (json_type(body) = 'array'))");
    headquarters.executeSql("INSERT INTO event(body) VALUES ('[]')");
    headquarters.publishSql("INSERT INTO event(body) VALUES ('[1]')");
    assertThat(headquarters.queryRows("SELECT body FROM event")).containsExactly("'[]'", "'[1]'");
  }

  @Test
  void appliesTransformsAndResidualEditsEverywhere() {
    migrateBothSites(
        """
        UPDATE job SET n = 2;
        ALTER TABLE job RENAME n TO m;
        CREATE TABLE state(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
        INSERT INTO state(name) VALUES ('new'), ('done');
        ALTER TABLE job ADD twice INTEGER;
        UPDATE job SET twice = 2 * m;
        CREATE TRIGGER forbid BEFORE INSERT ON state BEGIN SELECT RAISE(ABORT, 'closed'); END;
        """);
    assertThat(headquarters.queryRows("SELECT * FROM job")).containsExactly("'j1',2,4");
    assertThat(headquarters.readEditVersions()).containsExactly(1);
    assertThat(device.queryRows("SELECT * FROM job")).containsExactly("'j2',2,4");
    assertThat(device.queryRows("SELECT * FROM state ORDER BY id"))
        .containsExactly("1,'new'", "2,'done'");
    assertThat(device.readEditVersions()).containsExactly(1);
  }

  @Test
  void cascadesForeignKeysButNotWhenDroppingTables() {
    migrateBothSites(
        """
        CREATE TABLE line(id TEXT PRIMARY KEY, job REFERENCES job ON DELETE CASCADE);
        INSERT INTO line VALUES ('l1', 'j1'); DELETE FROM job
        """);
    assertThat(headquarters.queryRows("SELECT * FROM line")).isEmpty();

    headquarters.executeSql(
        "INSERT INTO job VALUES ('j1', 1); INSERT INTO line VALUES ('l2', 'j1')");
    headquarters.publishSql(
        "DROP TABLE job; CREATE TABLE job(id TEXT PRIMARY KEY); INSERT INTO job VALUES ('j1')");
    assertThat(headquarters.queryRows("SELECT id FROM line")).containsExactly("'l2'");
  }

  @Test
  void runsOnceAfterCrashBetweenReservationAndApplication() {
    Migration reserved = headquarters.preparePlan(headquarters.planSql("first_attempt", INCREMENT));
    try (TestSite restarted = new TestSite(headquarters.database.getFile(), 1)) {
      restarted.preparePlan(restarted.planSql("second_attempt", INCREMENT));
      restarted.applyMigrations(List.of(reserved));
      restarted.applyMigrations(List.of(reserved));
    }
    assertThat(headquarters.queryRows("SELECT n FROM job")).containsExactly("2");
  }

  @Test
  void doesNotRunAgainOnRestoredHeadquarters() {
    Path backup = directory.resolve("backup.db");
    headquarters.database.execute("VACUUM INTO ?", backup.toString());
    Migration published = headquarters.publishSql(INCREMENT);
    try (TestSite restored = new TestSite(backup, 1)) {
      restored.preparePlan(restored.planSql("again", INCREMENT));
      restored.receiveMigration(headquarters, published);
      assertThat(restored.queryRows("SELECT n FROM job")).containsExactly("2");
      assertThat(restored.readEditVersions()).containsExactly(1);
    }
  }

  @Test
  void refusesBeforePublishingWhenItFailsOnHeadquartersRows() {
    assertThatThrownBy(
            () -> headquarters.publishSql("ALTER TABLE job ADD a;\nUPDATE job SET n = 99"))
        .isInstanceOf(SchemaRefusedException.class)
        .hasMessageContaining("line 2")
        .hasMessageContaining("CHECK");
    assertThat(headquarters.schema.getLatestVersion()).isOne();
    assertThat(headquarters.schema.findDrift()).isEmpty();
    assertThat(headquarters.queryRows("SELECT * FROM job")).containsExactly("'j1',1");
  }

  /** Applies the migration that release 0.3.0 published for this definition of the table tag. */
  private void createTagWithDeclaredClauses(String ddlSuffix) {
    Migration planned =
        headquarters
            .planSql("test", "CREATE TABLE tag" + ddlSuffix.replaceAll("ON CONFLICT \\w+", ""))
            .migration();
    Iterator<String> actions =
        Pattern.compile("UNIQUE(?:\\(.*?\\))?(?: ON CONFLICT (\\w+))?")
            .matcher(ddlSuffix)
            .results()
            .map(match -> SqlText.foldCase(Objects.requireNonNullElse(match.group(1), "abort")))
            .iterator();
    Table tag = planned.getCatalog().findLiveTable("tag").orElseThrow();
    Table declaredTag =
        new Table(
            tag.getId(),
            tag.getName(),
            tag.getColumns(),
            tag.getKeyColumns().stream().map(Column::id).toList(),
            tag.getCreatedVersion(),
            tag.getDroppedVersion(),
            tag.getUniqueConstraints().stream()
                .map(unique -> new UniqueConstraint(unique.indexName(), actions.next()))
                .toList(),
            0,
            List.of());
    Catalog catalog =
        new Catalog(
            planned.getVersion(),
            List.of(planned.getCatalog().findLiveTable("job").orElseThrow(), declaredTag));
    Migration migration =
        new Migration(planned.getHeader(), planned.getSteps(), catalog, ResidualEffects.NONE);
    headquarters.applyMigrations(List.of(migration));
    device.applyMigrations(List.of(migration));
  }
}
