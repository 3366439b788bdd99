package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late edit on which a file fails, does not end or leaves an invalid row blocks no other. */
class FailedRunTest {
  private static final String UPSERT_SQL =
      "INSERT INTO part(code, price) VALUES ('valve', 12) ON CONFLICT(code) DO UPDATE SET price = excluded.price";

  private CorrectionFleet fleet;
  private Replica laptop;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, size INT);
            CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE, price INT);
            INSERT INTO job VALUES (1, 1), (2, 2), (3, 3); INSERT INTO part VALUES (1, 'valve', 10)""");
    laptop = fleet.getReplicas().get(1);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
      CREATE TABLE copy(size INT PRIMARY KEY); INSERT INTO copy SELECT size FROM job # NULL
      CREATE TABLE copy(size INT NOT NULL); INSERT INTO copy SELECT size FROM job; CREATE UNIQUE INDEX copy_key ON copy(size) # 3
      CREATE TABLE copy(size INT PRIMARY KEY, a, b); INSERT INTO copy SELECT size, zeroblob(size), zeroblob(size) FROM job # 17000000
      """)
  void listsEditThatLeavesInvalidRow(String sql, String value) {
    assertOnlyEditFails(sql, value);
  }

  @Tag("full")
  @ParameterizedTest
  @ValueSource(strings = {"''", "path || 'x'"})
  void listsEditOnWhichViewNeverEnds(String pathSql) {
    assertOnlyEditFails(
        Text.format(
            """
        CREATE VIEW step AS WITH RECURSIVE chain(size, remainder, path) AS (
          SELECT size, size, '' FROM job UNION ALL SELECT size, remainder - 1, %s FROM chain WHERE remainder != 0)
        SELECT * FROM chain;
        CREATE TABLE copy(size INT PRIMARY KEY); INSERT INTO copy SELECT size FROM step WHERE remainder = 0 AND path NOTNULL""",
            pathSql),
        "-1");
  }

  @Test
  void refusesFileThatLeavesDuplicateKey() {
    assertThatThrownBy(
            () ->
                fleet.publishMigration(
                    "CREATE TABLE copy(parity INT NOT NULL, size); INSERT INTO copy SELECT id % 2, size FROM job; CREATE UNIQUE INDEX copy_key ON copy(parity)"))
        .hasMessageContaining("2 rows with the duplicate key (1) in table copy");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      false # SELECT 1
      true # SELECT 1
      false # UPDATE part SET code = 'P' || id WHERE code = 'seal'
      true # UPDATE part SET code = 'P' || id WHERE code = 'seal'
      true # DELETE FROM part WHERE id = 11; REPLACE INTO part VALUES (1, 'valve', 0)
      """)
  void upsertIgnoresDuplicatesOfOtherRows(boolean isLate, String firstSql) {
    fleet.editRows(laptop, "INSERT INTO part VALUES (10, 'seal', 3)");
    fleet.editRows(fleet.getReplicas().get(2), "INSERT INTO part VALUES (11, 'seal', 4)");
    if (!isLate) {
      fleet.syncAll();
    }
    fleet.publishMigration(
        firstSql
            + ";"
            + UPSERT_SQL
            + "; ALTER TABLE job ADD price; UPDATE job SET price = (SELECT price FROM part WHERE id = 10)");
    fleet.syncAll();
    fleet.assertRows("SELECT id, price FROM part WHERE code = 'valve'", "1|12");
    fleet.assertRows("SELECT DISTINCT price FROM job", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO copy SELECT id, price FROM part WHERE code = 'seal'",
        UPSERT_SQL
            + "; INSERT INTO copy SELECT id, price FROM part WHERE code = 'seal';"
            + UPSERT_SQL,
        "INSERT OR IGNORE INTO copy SELECT part.id, price FROM (SELECT 'seal' AS name) JOIN part ON code = name",
        "CREATE VIEW seal AS SELECT * FROM part WHERE code = 'seal'; INSERT INTO copy SELECT id, price FROM seal"
      })
  void insertReadsEveryMergedDuplicate(String sql) {
    fleet.editRows(laptop, "INSERT INTO part VALUES (10, 'seal', 3)");
    fleet.editRows(fleet.getReplicas().get(2), "INSERT INTO part VALUES (11, 'seal', 4)");
    fleet.syncAll();
    fleet.editRows(laptop, "UPDATE part SET price = 5 WHERE id = 11");
    fleet.publishMigration("CREATE TABLE copy(id INTEGER PRIMARY KEY, price INT);" + sql);
    fleet.syncAll();
    fleet.assertRows("SELECT * FROM copy", "10|3", "11|5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OR IGNORE INTO tag(name) SELECT upper(name) FROM tag WHERE name >= 'a'",
        "INSERT INTO tag(name) SELECT upper(name) FROM tag WHERE name >= 'a' ON CONFLICT(name) DO NOTHING"
      })
  void insertThatReadsItsTableIgnoresLateDuplicate(String sql) {
    fleet.publishMigration(
        "CREATE TABLE tag(id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO tag VALUES (1, 'a')");
    fleet.syncAll();
    fleet.editRows(laptop, "INSERT INTO tag VALUES (10, 'b')");
    fleet.editRows(fleet.getReplicas().get(2), "INSERT INTO tag VALUES (11, 'b')");
    fleet.publishMigration(sql);
    fleet.syncAll();
    fleet.assertRows("SELECT name FROM tag", "'A'", "'B'", "'a'", "'b'", "'b'");
    fleet.assertListedWrites();
  }

  @ParameterizedTest
  @CsvSource({
    "ON DELETE RESTRICT, ON",
    "DEFERRABLE INITIALLY DEFERRED, ON",
    "ON DELETE RESTRICT, OFF"
  })
  void listsEditForWhichTheFileDeletesReferencedRow(String clause, String foreignKeys) {
    fleet.publishMigration(
        "CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id REFERENCES job "
            + clause
            + "); INSERT INTO invoice VALUES (1, 1)");
    fleet.syncAll();
    fleet.publishMigration(
        "PRAGMA foreign_keys = " + foreignKeys + "; DELETE FROM job WHERE size = 0");
    fleet.editRows(
        laptop, "UPDATE job SET size = 0 WHERE id < 3; INSERT INTO invoice VALUES (2, 77)");
    fleet.syncAll();
    fleet.assertRows(
        "SELECT group_concat(id) FROM job", foreignKeys.equals("ON") ? "'1,3'" : "'3'");
    assertThat(laptop.getQuarantine().listDroppedValues(0, 10))
        .map(entry -> entry.edit().table() + entry.edit().key())
        .contains("job[1]")
        .doesNotContain("invoice[2]");
  }

  private void assertOnlyEditFails(String sql, String value) {
    fleet.publishMigration(sql);
    fleet.editRows(laptop, "UPDATE job SET size = iif(id = 1, " + value + ", 7) WHERE id < 3");
    fleet.syncAll();
    assertThat(new LateEditQueue(fleet.getHeadquarters().getDatabase()).listClosings(0)).isEmpty();
    fleet.assertRows("SELECT size FROM copy", "1", "3", "7");
    fleet.assertListedWrites("[1] {size=" + value + "}");
  }
}
