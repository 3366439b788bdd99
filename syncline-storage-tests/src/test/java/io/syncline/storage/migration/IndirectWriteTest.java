package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The foreign-key actions and triggers that the statements of a migration fire. */
class IndirectWriteTest {
  private static final String COLUMNS =
      "(id INTEGER PRIMARY KEY, name TEXT DEFAULT 'x', price INT)";

  private MigrationFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate(
        """
        CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price INT);
        CREATE TABLE stock(id INTEGER PRIMARY KEY, part_id INT REFERENCES part ON UPDATE CASCADE ON DELETE CASCADE);
        CREATE TABLE price_log(price INT PRIMARY KEY);
        INSERT INTO part VALUES (1, 'valve', 5), (2, 'pump', 6);
        INSERT INTO stock VALUES (1, 1), (2, 2)
        """);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE part SET rowid = 7 WHERE id = 1",
        "UPDATE part SET name = 'a', id = column2, price = 9 FROM (VALUES %s) WHERE id = column1",
        "WITH new(part, b) AS (VALUES %s) UPDATE OR ABORT part SET name = 'a', (price, oid) = (9, b) FROM new WHERE id = new.part",
        "INSERT INTO part(id, price) VALUES %s ON CONFLICT DO UPDATE SET name = 'a', price = excluded.price WHERE id = 1",
        "WITH new(a, b) AS (VALUES %s), old AS (SELECT a FROM new WHERE a IN (SELECT id FROM part)) DELETE FROM part WHERE part.id IN old"
      })
  void publishesIndirectWritesOfStatement(String template) {
    fleet.migrate(
        "CREATE TRIGGER log AFTER UPDATE OF price ON part BEGIN INSERT INTO price_log VALUES (new.price); END");
    fleet.migrate(
        "PRAGMA foreign_keys = ON;" + template.replace("%s", "(1, 7)" + ", (0, 0)".repeat(20_000)));
    fleet.assertEqualsPlainSqlite();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE copy%s; INSERT INTO copy SELECT * FROM part; DROP TABLE part; ALTER TABLE copy RENAME TO part",
        "CREATE TEMP TABLE copy AS SELECT * FROM part; DROP TABLE part; CREATE TABLE part%s; INSERT INTO part SELECT * FROM copy",
        "CREATE TABLE copy%s; INSERT INTO copy SELECT * FROM (SELECT * FROM Part); DROP TABLE part; ALTER TABLE copy RENAME TO part"
      })
  void rebuildKeepsChildRowsAndLaterDeleteCascades(String template) {
    fleet.migrate(
        "PRAGMA foreign_keys = ON;"
            + template.replace("%s", COLUMNS)
            + "; DELETE FROM part WHERE id = 2");
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), "SELECT * FROM stock"))
          .containsExactly("1,1");
    }
    assertThat(readArchive("part")).contains("2,'pump',6");
    assertThat(readArchive("stock")).containsExactly("2,2");
  }

  @Test
  void archivesEveryColumnOfPartlyCopiedTable() {
    fleet.migrate(
        "CREATE TABLE pump(id INTEGER PRIMARY KEY, price INT); INSERT INTO pump SELECT id, price FROM part WHERE name = 'pump'; DROP TABLE stock; DROP TABLE part");
    assertThat(readArchive("part")).containsExactly("1,'valve',5", "2,'pump',6");
  }

  private List<String> readArchive(String tableName) {
    ReplicaSchema schema = fleet.headquarters.getSchema();
    try (Database archive =
        Database.openReadOnly(
            new DropArchive(schema).getFile(schema.findMigration(2).orElseThrow()))) {
      return TestSite.queryRows(archive, "SELECT * FROM " + tableName);
    }
  }
}
