package io.syncline.storage.localtrigger;

import static io.syncline.storage.migration.TestSite.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.MigrationFleet;
import io.syncline.storage.sqlite.SqlPredicates;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * When sync fires a local trigger, the CHECK constraints and foreign-key actions of its tables have
 * the effect that they have in plain SQLite.
 */
class LocalConstraintsTest {
  private static final String JOB_SQL =
      "CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT, begins INT DEFAULT 8, ends INT DEFAULT 16, CHECK (begins < ends))";
  private static final String LOCAL_TABLES_SQL =
      """
      CREATE TABLE local_quote(code TEXT PRIMARY KEY, job_id INT UNIQUE);
      CREATE TABLE local_line(id INTEGER PRIMARY KEY, code REFERENCES local_quote ON DELETE CASCADE ON UPDATE CASCADE,
        hours INT CHECK (hours > 1));
      CREATE TABLE local_part(line_id REFERENCES local_line ON DELETE CASCADE, hours);
      CREATE TABLE local_history(code REFERENCES local_quote ON DELETE SET NULL ON UPDATE SET NULL, hours);
      CREATE TABLE local_counter(deleted_line_count, deleted_quote_count); INSERT INTO local_counter VALUES (0, 0);
      """;
  private static final String NESTED_TRIGGERS_SQL =
      """
      CREATE TRIGGER local_line_delete AFTER DELETE ON local_line
      BEGIN UPDATE local_counter SET deleted_line_count = deleted_line_count + 1; END;
      CREATE TRIGGER local_quote_delete AFTER DELETE ON local_quote
      BEGIN UPDATE local_counter SET deleted_quote_count = deleted_quote_count + 1; END;
      """;
  private static final String ADD_LINE_SQL =
      """
      INSERT OR IGNORE INTO local_line(code, hours) SELECT code, new.hours FROM local_quote WHERE job_id = new.id;
      INSERT INTO local_part SELECT max(id), new.hours FROM local_line JOIN local_quote USING (code) WHERE job_id = new.id HAVING count(*);
      INSERT INTO local_history SELECT code, new.hours FROM local_quote WHERE job_id = new.id;""";
  private static final List<String> UPDATE_BODIES =
      List.of(
          "DELETE FROM local_quote WHERE job_id = old.id; INSERT INTO local_quote VALUES (new.id || '-' || new.hours, new.id);",
          "REPLACE INTO local_quote VALUES (new.id || '-', new.id);",
          "UPDATE local_quote SET code = new.id || '-' || new.hours WHERE job_id = new.id;");
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM local_quote ORDER BY 1",
          "SELECT code, hours FROM local_line ORDER BY 1, 2",
          "SELECT code, part.hours FROM local_part AS part LEFT JOIN local_line ON id = line_id ORDER BY 1, 2",
          "SELECT * FROM local_history ORDER BY 1, 2",
          "SELECT * FROM local_counter");

  @TempDir Path directory;
  private MigrationFleet fleet;

  @BeforeEach
  void createFleet() {
    fleet = new MigrationFleet(directory);
    fleet.migrate(JOB_SQL);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  /** The laptop writes no row, so each firing there is one of sync. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void matchesPlainSqliteOnEveryPath(int bodyIndex, boolean hasNestedTriggers) {
    Random random = new Random(bodyIndex);
    String localSql =
        LOCAL_TABLES_SQL
            + (hasNestedTriggers ? NESTED_TRIGGERS_SQL : "")
            + Text.format(
                """
                CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_quote VALUES (new.id || '-', new.id); %1$s END;
                CREATE TRIGGER local_update AFTER UPDATE OF hours ON job WHEN new.hours <> old.hours BEGIN %2$s %1$s END;
                CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_quote WHERE job_id = old.id; END""",
                ADD_LINE_SQL, UPDATE_BODIES.get(bodyIndex));
    fleet.migrate(localSql);
    try (Database plain = Database.createInMemory()) {
      plain.executeScript("PRAGMA foreign_keys = ON;" + JOB_SQL + ";" + localSql);
      for (int step = 0; step < 15; step++) {
        String sql =
            Text.format(
                step < 3
                    ? "INSERT INTO job(id, hours) VALUES (%1$d, %2$d), (%1$d + 3, 3 - %2$d)"
                    : random.nextInt(5) == 0
                        ? "DELETE FROM job WHERE id = %d"
                        : "UPDATE job SET hours = %2$d WHERE id = %1$d",
                step < 3 ? step : random.nextInt(6),
                random.nextInt(4));
        if (step == 9) {
          sql = "UPDATE job SET hours = 4 - hours";
          fleet.migrate(sql);
        } else {
          fleet.headquarters.getDatabase().executeScript(sql);
        }
        if (step % 5 == 3) {
          Path snapshot = directory.resolve("snapshot" + step + ".db");
          fleet.headquarters.sealEdits();
          fleet.headquarters.writeSnapshot(snapshot);
          if (step == 8) {
            fleet.laptop.rebuildFromSnapshot(snapshot, () -> {});
          } else {
            fleet.laptop.mergeSnapshot(snapshot);
          }
        }
        fleet.syncAll();
        plain.executeScript(sql);
        assertSameRows(fleet.laptop, plain, sql);
      }
    }
    try (Database plain = Database.createInMemory()) {
      plain.executeScript("PRAGMA foreign_keys = ON;" + JOB_SQL + ";" + localSql);
      fleet
          .laptop
          .getDatabase()
          .queryList("SELECT id, hours FROM job", row -> List.of(row.getLong(0), row.getLong(1)))
          .forEach(row -> plain.execute("INSERT INTO job(id, hours) VALUES (?, ?)", row.toArray()));
      assertSameRows(fleet.joinFromSnapshot(), plain, "join");
    }
  }

  @Test
  void listsLocalViolationOfRowThatViolatesReplicatedCheck() {
    fleet.migrate(
        """
        CREATE TABLE local_shift(job_id, hours CHECK (hours > 0)); CREATE TABLE local_log(job_id);
        CREATE TRIGGER local_shift_insert AFTER INSERT ON job BEGIN INSERT INTO local_shift VALUES (new.id, new.ends - new.begins); END;
        CREATE TRIGGER local_shift_update AFTER UPDATE ON job BEGIN UPDATE local_shift SET hours = new.ends - new.begins; END;
        CREATE TRIGGER local_log_update AFTER UPDATE ON job BEGIN INSERT INTO local_log VALUES (new.id); END""");
    fleet.editRows(fleet.headquarters, "INSERT INTO job(id) VALUES (1)");
    fleet.syncAll();
    List<String> definitions = readDefinitions(fleet.laptop);
    fleet.headquarters.getDatabase().executeScript("UPDATE job SET begins = 14");
    fleet.laptop.getDatabase().executeScript("UPDATE job SET ends = 10");
    fleet.syncAll();
    Replica joined = fleet.joinFromSnapshot();

    Database laptop = fleet.laptop.getDatabase();
    assertThat(laptop.queryLong("SELECT ends - begins FROM job")).isEqualTo(-4);
    assertThat(laptop.queryLong("SELECT hours FROM local_shift")).isEqualTo(2);
    assertThat(laptop.queryLong("SELECT count(*) FROM local_log")).isEqualTo(2);
    assertThat(TriggerFailureLog.listWarnings(laptop))
        .singleElement()
        .asString()
        .contains("local_shift_update", "CHECK");
    assertThat(joined.getDatabase().queryLong("SELECT ends - begins FROM job")).isEqualTo(-4);
    assertThat(TriggerFailureLog.listWarnings(joined.getDatabase()))
        .singleElement()
        .asString()
        .contains("local_shift_insert", "CHECK");
    assertThat(readDefinitions(fleet.laptop)).isEqualTo(definitions);
    assertThat(readDefinitions(joined)).isEqualTo(definitions);
  }

  /**
   * Each transaction replaces the receipt and uses up the stock. A merge fires its DELETE first.
   */
  @Test
  void requiresCheckOnlyAfterTheLastChange() {
    fleet.migrate(
        """
        CREATE TABLE local_stock(hours CHECK (hours >= 0)); INSERT INTO local_stock VALUES (0);
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN UPDATE local_stock SET hours = hours + new.hours; END;
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN UPDATE local_stock SET hours = hours - old.hours; END""");
    Random random = new Random(1);
    for (int step = 1; step <= 8; step++) {
      fleet.editRows(
          fleet.headquarters,
          Text.format(
              "INSERT INTO job(id, hours) VALUES (%1$d, %1$d * 10); DELETE FROM job WHERE id = %1$d - 1; INSERT INTO job(id, hours) SELECT -%1$d, %2$d - hours FROM local_stock",
              step, random.nextInt(5)));
      fleet.syncAll();
      Database laptop = fleet.laptop.getDatabase();
      assertThat(laptop.queryLong("SELECT hours FROM local_stock"))
          .isEqualTo(laptop.queryLong("SELECT sum(hours) FROM job"));
      assertThat(TriggerFailureLog.listWarnings(laptop)).isEmpty();
    }
  }

  @Test
  void swapOfMirroredValuesRunsNoAction() {
    fleet.migrate(
        """
        CREATE TABLE local_mirror(id INTEGER PRIMARY KEY, hours UNIQUE);
        CREATE TABLE local_draft(mirror_id REFERENCES local_mirror ON DELETE CASCADE);
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_mirror VALUES (new.id, new.hours); END;
        CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN UPDATE local_mirror SET hours = new.hours WHERE id = new.id; END""");
    fleet.editRows(fleet.headquarters, "INSERT INTO job(id, hours) VALUES (1, 1), (2, 2)");
    fleet.syncAll();
    Database laptop = fleet.laptop.getDatabase();
    laptop.executeScript("INSERT INTO local_draft VALUES (1), (2)");

    fleet.editRows(
        fleet.headquarters, "UPDATE job SET hours = -hours; UPDATE job SET hours = 3 + hours");
    fleet.syncAll();

    assertThat(laptop.queryLong("SELECT hours FROM local_mirror WHERE id = 1")).isEqualTo(2);
    assertThat(laptop.queryLong("SELECT count(*) FROM local_draft")).isEqualTo(2);
    assertThat(TriggerFailureLog.listWarnings(laptop)).isEmpty();
  }

  @Test
  void keyChangeCascadesIntoNoDraft() {
    fleet.migrate(
        """
        CREATE TABLE local_mirror(hours INTEGER PRIMARY KEY);
        CREATE TABLE local_draft(hours REFERENCES local_mirror ON DELETE CASCADE);
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_mirror VALUES (new.hours); END;
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_mirror WHERE hours = old.hours; END""");
    fleet.editRows(fleet.headquarters, "INSERT INTO job(id, hours) VALUES (1, 5)");
    fleet.syncAll();
    fleet.laptop.getDatabase().executeScript("INSERT INTO local_draft VALUES (5)");

    fleet.migrate(
        """
        CREATE TABLE copy(id TEXT NOT NULL PRIMARY KEY, hours INT); INSERT INTO copy SELECT id || '-' || hours, hours FROM job;
        DROP TABLE job; ALTER TABLE copy RENAME TO job""");
    fleet.syncAll();

    assertThat(fleet.laptop.getSchema().getVersion()).isEqualTo(3);
    assertThat(fleet.laptop.getDatabase().queryLong("SELECT count(*) FROM local_draft")).isOne();
  }

  /** A trigger that needs the function itself fails, and one that needs it for an action runs. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"CHECK (is_valid(id)) | 0", "PRIMARY KEY | 1"})
  void mergesAndListsTriggerWhoseConstraintNeedsApplicationFunction(
      String constraintSql, int expectedRowCount) {
    Database laptop = fleet.laptop.getDatabase();
    SqlPredicates.defineFunction(laptop, "is_valid", arguments -> true);
    laptop.executeScript(
        Text.format(
            """
            CREATE TABLE local_copy(id %s);
            CREATE TABLE local_child(id REFERENCES local_copy ON DELETE CASCADE);
            CREATE TRIGGER local_child_delete AFTER DELETE ON local_child BEGIN SELECT is_valid(old.id); END;
            CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN DELETE FROM local_copy; INSERT INTO local_copy VALUES (new.id);
              INSERT INTO local_child VALUES (new.id); END""",
            constraintSql));

    fleet.editRows(fleet.headquarters, "INSERT INTO job(id) VALUES (1)");
    fleet.syncAll();

    assertThat(laptop.queryLong("SELECT count(*) FROM job")).isOne();
    assertThat(laptop.queryLong("SELECT count(*) FROM local_copy")).isEqualTo(expectedRowCount);
    assertThat(TriggerFailureLog.listWarnings(laptop))
        .singleElement()
        .asString()
        .contains("local_insert", "is_valid");
  }

  private static List<String> readDefinitions(Replica site) {
    return site.getDatabase()
        .queryList(
            "SELECT sql FROM sqlite_schema WHERE name = 'job' OR name GLOB 'local_[sl]*' ORDER BY name",
            row -> row.getString(0));
  }

  private static void assertSameRows(Replica site, Database plain, String description) {
    assertThat(TriggerFailureLog.listWarnings(site.getDatabase())).as(description).isEmpty();
    for (String query : QUERIES) {
      assertThat(queryRows(site.getDatabase(), query))
          .as("%s after %s", query, description)
          .isEqualTo(queryRows(plain, query));
    }
  }
}
