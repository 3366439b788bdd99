package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Assigned keys as plain SQLite clients use them, across a sync and a restore. */
class AssignedKeyClientTest {
  @TempDir Path root;
  private TestFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet =
        new TestFleet(
            root,
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, number INT);
            CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER, number INT)""");
    fleet.addDevices("ana", "ben");
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  /** JavaScript clients convert each key to a double. */
  @Test
  @Tag("full")
  void keyIdentifiesItsRowAfterConversionToDouble() {
    StringBuilder script = new StringBuilder("BEGIN;");
    for (int number = 0; number < 200; number++) {
      script.append(
          Text.format(
              """
              INSERT INTO job(number) VALUES (%d);
              INSERT INTO line(job_id, number) VALUES (CAST(last_insert_rowid() AS REAL), %1$d);""",
              number));
    }
    fleet.executeDirectly("ana", script + "COMMIT");
    fleet.syncDevices("ana", "ben");

    assertThat(
            fleet.queryValue(
                "ben", "SELECT count(*) FROM job JOIN line USING (number) WHERE job.id = job_id"))
        .isEqualTo("200");
  }

  /** Sequelize and TypeORM count back from the last key of a statement. */
  @Test
  void keysOfEachStatementAreConsecutiveAndBelowDoublePrecision() {
    fleet.executeDirectly("ana", "BEGIN;" + formatInsert(100).repeat(200) + "COMMIT");

    assertThat(
            fleet.queryValue(
                "ana",
                "SELECT count(*) || ' ' || count(DISTINCT id - number) FROM job WHERE id < 1 << 53"))
        .isEqualTo("20000 200");
  }

  @Test
  @Tag("full")
  void restoredLaptopOverwritesNoRowSilentlyAfterInsertWithFastClock() {
    fleet
        .getCluster()
        .tryCommand(List.of("-Dsyncline.clock.offset=P3653D"), "sql", "ben", formatInsert(1))
        .checkExitCode(0);
    fleet.syncDevices("ben", "ana");
    String backupFile = root.resolve("ana.backup").toString();
    fleet.runCommand("backup", "ana", backupFile);
    fleet.executeDirectly("ana", formatInsert(5_000));
    fleet.syncDevices("ana");
    fleet.runCommand("restore", "ana", backupFile);
    fleet.executeDirectly("ana", formatInsert(5_000));
    fleet.syncDevices("ana", "ben");

    int rowCount = Integer.parseInt(fleet.queryValue("ben", "SELECT count(*) FROM job"));
    int collisionCount =
        rowCount == 10_001
            ? 0
            : Integer.parseInt(
                fleet.queryValue(
                    "ana",
                    "SELECT count(DISTINCT row_key) FROM syncline_conflicts WHERE kind = 'duplicate_key'"));
    assertThat(rowCount + collisionCount).isEqualTo(10_001);
  }

  private static String formatInsert(int rowCount) {
    return Text.format(
        """
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
        INSERT INTO job(number) SELECT i FROM n;""",
        rowCount);
  }
}
