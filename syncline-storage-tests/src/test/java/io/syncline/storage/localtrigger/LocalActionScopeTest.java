package io.syncline.storage.localtrigger;

import static io.syncline.storage.migration.TestSite.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.MigrationFleet;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A foreign-key action of a merge reaches only the local rows that belong to its parent row. */
@Tag("full")
class LocalActionScopeTest {
  @TempDir Path directory;
  private MigrationFleet fleet;
  private Database laptop;

  @BeforeEach
  void createFleet() {
    fleet = new MigrationFleet(directory);
    laptop = fleet.laptop.getDatabase();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  /** The last bin has no children, and each local row stores the id of its bin. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UNIQUE | id INTEGER PRIMARY KEY, code INT UNIQUE | | |",
        "| id INTEGER PRIMARY KEY, code INT UNIQUE | UNIQUE | |",
        "UNIQUE | id UNIQUE, code INTEGER PRIMARY KEY | PRIMARY KEY | |",
        "| id, code INT PRIMARY KEY | | , PRIMARY KEY (code, bin_id) | WITHOUT ROWID"
      })
  void childrenFollowTheirParentThroughPermutations(
      String binSql, String mirrorSql, String columnSql, String tableSql, String optionSql) {
    fleet.migrate(
        Text.format(
                """
                CREATE TABLE bin(id INTEGER PRIMARY KEY, code INT %s);
                CREATE TABLE local_bin(%s);
                CREATE TABLE local_count(code INTEGER %s REFERENCES local_bin(code) ON UPDATE CASCADE, bin_id %s) %s;
                CREATE TRIGGER local_insert AFTER INSERT ON bin BEGIN INSERT INTO local_bin VALUES (new.id, new.code); END;
                CREATE TRIGGER local_update AFTER UPDATE ON bin BEGIN UPDATE local_bin SET code = new.code WHERE id = new.id; END""",
                binSql, mirrorSql, columnSql, tableSql, optionSql)
            .replace("null", ""));
    fleet.editRows(
        fleet.headquarters, "INSERT INTO bin VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)");
    fleet.syncAll();
    laptop.executeScript("INSERT INTO local_count SELECT code, id FROM bin WHERE id < 5");
    Random random = new Random(1);
    for (int step = 0; step < 12; step++) {
      String sql =
          Text.format(
              "UPDATE bin SET code = -1 - code; UPDATE bin SET code = ((-1 - code) * %d + %d) %% 7",
              1 + random.nextInt(6), random.nextInt(7));
      fleet.editRows(fleet.headquarters, sql);
      fleet.syncAll();
      assertThat(TriggerFailureLog.listWarnings(laptop)).as(sql).isEmpty();
      assertThat(queryRows(laptop, "SELECT bin_id, code FROM local_count ORDER BY 1"))
          .as(sql)
          .isEqualTo(queryRows(laptop, "SELECT id, code FROM bin WHERE id < 5 ORDER BY 1"));
    }
  }

  /** Each step moves lines, deletes a job that has none left, and can reuse that job's code. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {"%s; CASCADE", "'J' || %s; CASCADE", "%s; SET NULL"})
  void childrenSurviveTheDeleteOfTheirFormerParent(String template, String action) {
    fleet.migrate(
        Text.format(
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, code INT);
            CREATE TABLE line(id INTEGER PRIMARY KEY, job_code INT);
            CREATE TABLE local_job(name PRIMARY KEY);
            CREATE TABLE local_line(id INTEGER PRIMARY KEY, owner REFERENCES local_job ON DELETE %1$s, is_checked);
            CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job SELECT %2$s; END;
            CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN DELETE FROM local_job WHERE name = %3$s; END;
            CREATE TRIGGER local_line_insert AFTER INSERT ON line BEGIN INSERT INTO local_line VALUES (new.id, %4$s, 0); END;
            CREATE TRIGGER local_line_update AFTER UPDATE ON line BEGIN UPDATE local_line SET owner = %4$s WHERE id = old.id; END""",
            action,
            template.replace("%s", "new.code"),
            template.replace("%s", "old.code"),
            template.replace("%s", "new.job_code")));
    fleet.editRows(
        fleet.headquarters,
        "INSERT INTO job VALUES (0, 0), (1, 1), (2, 2), (3, 3); INSERT INTO line SELECT * FROM job");
    fleet.syncAll();
    laptop.executeScript("UPDATE local_line SET is_checked = 1");
    Random random = new Random(2);
    for (int step = 0; step < 12; step++) {
      int code = random.nextInt(4);
      String sql =
          Text.format(
              """
              UPDATE line SET job_code = %2$d WHERE job_code = %1$d; DELETE FROM job WHERE code = %1$d;
              UPDATE line SET job_code = -1 WHERE id = %4$d AND job_code <> %2$d;
              INSERT INTO job VALUES (%3$d, %1$d); UPDATE line SET job_code = %1$d WHERE job_code = -1""",
              code, (code + 1 + random.nextInt(3)) % 4, 10 + step, random.nextInt(4));
      fleet.editRows(fleet.headquarters, sql);
      fleet.syncAll();
      assertThat(TriggerFailureLog.listWarnings(laptop)).as(sql).isEmpty();
      assertThat(queryRows(laptop, "SELECT * FROM local_line ORDER BY 1"))
          .as(sql)
          .isEqualTo(
              queryRows(
                  laptop,
                  "SELECT id, " + template.replace("%s", "job_code") + ", 1 FROM line ORDER BY 1"));
    }
  }

  @Test
  void listsFiringWhoseActionWouldWriteReplicatedTable() {
    fleet.migrate("CREATE TABLE bin(id INTEGER PRIMARY KEY, code INT)");
    fleet.editRows(fleet.headquarters, "INSERT INTO bin VALUES (1, 1), (2, 2), (3, 3)");
    fleet.syncAll();
    laptop.executeScript(
        """
        CREATE TABLE local_bin(id, code UNIQUE); CREATE TABLE local_count(code REFERENCES local_bin(code) ON UPDATE CASCADE);
        CREATE TRIGGER local_update AFTER UPDATE ON bin BEGIN UPDATE local_bin SET code = new.code WHERE id = new.id; END;
        CREATE TRIGGER local_count_update AFTER UPDATE ON local_count BEGIN DELETE FROM bin WHERE id = 3; END;
        INSERT INTO local_bin SELECT * FROM bin; INSERT INTO local_count VALUES (1)""");

    fleet.editRows(fleet.headquarters, "UPDATE bin SET code = code + 10 WHERE id < 3");
    fleet.syncAll();

    assertThat(laptop.queryLong("SELECT sum(code) FROM bin")).isEqualTo(26);
    assertThat(laptop.queryLong("SELECT code FROM local_bin WHERE id = 2")).isEqualTo(12);
    assertThat(TriggerFailureLog.listWarnings(laptop))
        .singleElement()
        .asString()
        .contains("key=1", "local_count_update, which writes the replicated table bin");
  }
}
