package io.syncline.planner.correction;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late value that a trigger has set to the current time is never listed as missed work. */
@Tag("full")
class ModificationTimeTest {
  private static final String SCHEMA =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY, price INT, note TEXT, updated_at);
      CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT, amount INT);
      INSERT INTO job(id, price) VALUES (1, 1), (2, 2), (3, 3); INSERT INTO line VALUES (1, 3, 5);
      """;
  private static final String TRIGGER_SQL =
      "CREATE TRIGGER set_time AFTER UPDATE ON job BEGIN UPDATE job SET updated_at = CURRENT_TIMESTAMP WHERE id = new.id; END;";
  private static final String TOTAL_SQL =
      "ALTER TABLE job ADD total; UPDATE job SET price = price * 10, total = (SELECT sum(amount) FROM line WHERE job_id = job.id);";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        TRIGGER_SQL,
        "CREATE TRIGGER set_time AFTER UPDATE ON job WHEN new.updated_at IS old.updated_at BEGIN UPDATE job SET updated_at = strftime('%s', 'now') * 1000 WHERE rowid = new.rowid; END",
        "CREATE TRIGGER set_time AFTER UPDATE OF price ON job BEGIN SELECT 1; UPDATE \"JOB\" SET [Updated_At] = unixepoch() WHERE id = old.id; END",
        "CREATE TRIGGER set_time AFTER UPDATE ON job WHEN coalesce(new.price, 0) != coalesce(old.price, 0) BEGIN UPDATE job SET updated_at = datetime('now') WHERE id = new.id; END"
      })
  void listsNoTimeThatTriggerOverwrites(String triggerSql) {
    checkHistory(triggerSql, TOTAL_SQL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET note = 'transform' WHERE price > 1",
        "UPDATE job SET note = (SELECT count(*) FROM line)",
        "ALTER TABLE job RENAME updated_at TO changed_at",
        "CREATE TABLE copy(id INTEGER PRIMARY KEY, price INT, note TEXT, updated_at TEXT); INSERT INTO copy SELECT id, price, note, updated_at FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job;"
            + TRIGGER_SQL
      })
  void listsNoTimeAcrossSeveralVersions(String otherFileSql) {
    checkHistory(TRIGGER_SQL, otherFileSql, TOTAL_SQL);
    checkHistory(TRIGGER_SQL, TOTAL_SQL + otherFileSql, "UPDATE job SET note = upper(note)");
  }

  @Test
  void listsNoTimeOfRowThatTheFileMoves() {
    try (CorrectionFleet fleet = createFleet(TRIGGER_SQL)) {
      fleet.publishMigration(
          "CREATE TABLE archive(id INTEGER PRIMARY KEY, price); INSERT INTO archive SELECT id, price FROM job; DELETE FROM job WHERE price > 0");
      fleet.editRows(fleet.getReplicas().get(1), "UPDATE job SET price = 7 WHERE id = 1");
      fleet.syncAll();
      fleet.assertRows("SELECT price FROM archive WHERE id = 1", "7");
      fleet.assertListedWrites();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AFTER UPDATE OF price ON job",
        "AFTER UPDATE ON job WHEN new.note = 'done'",
        "AFTER INSERT ON job"
      })
  void listsTimeThatTheApplicationHasWritten(String event) {
    try (CorrectionFleet fleet = createFleet(TRIGGER_SQL.replace("AFTER UPDATE ON job", event))) {
      fleet.publishMigration("UPDATE job SET updated_at = (SELECT count(*) FROM line)");
      fleet.editRows(
          fleet.getReplicas().get(1),
          "UPDATE job SET note = 'late', updated_at = 'May' WHERE id = 1");
      fleet.syncAll();
      fleet.assertListedWrites("[1] {updated_at='May'}");
    }
  }

  private CorrectionFleet createFleet(String triggerSql) {
    return new CorrectionFleet(directory, 3, WriterMode.SQL, SCHEMA + triggerSql);
  }

  /** Has late edits before and after the publication, and new-schema writes of the same rows. */
  private void checkHistory(String triggerSql, String... files) {
    directory = directory.resolve("history");
    try (CorrectionFleet fleet = createFleet(triggerSql)) {
      Replica laptop = fleet.getReplicas().get(1);
      fleet.editRows(laptop, "UPDATE job SET price = 7 WHERE id = 1");
      fleet.advanceTime(Duration.ofDays(1));
      Stream.of(files).forEach(fleet::publishMigration);
      fleet.editRows(fleet.getHeadquarters(), "UPDATE job SET note = 'new' WHERE id = 3");
      fleet.editRows(
          laptop,
          "UPDATE job SET price = 8 WHERE id > 1; INSERT INTO job VALUES (4, 9, NULL, CURRENT_TIMESTAMP)");
      fleet.syncAll();
      fleet.assertRows("SELECT id, price FROM job", "1|70", "2|80", "3|80", "4|90");
      fleet.assertListedWrites();
    }
  }
}
