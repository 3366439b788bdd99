package io.syncline.storage.localtrigger;

import static io.syncline.storage.migration.TestSite.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.MigrationFleet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A local trigger sees every net change of a row exactly once, with the right OLD and NEW,
 * whichever path made it, and never blocks a merge.
 */
class LocalTriggerInvariantTest {
  private static final String JOB_COLUMNS = "team_id INT REFERENCES team, notes TEXT, cents INT";
  private static final String SCHEMA_SQL =
      "CREATE TABLE job(code TEXT NOT NULL PRIMARY KEY, "
          + JOB_COLUMNS
          + "); CREATE TABLE team(id INTEGER PRIMARY KEY, region TEXT)";

  /** Each trigger body is composed of these, which remove the row OLD or add the row NEW. */
  private static final String REMOVE_MIRROR =
      """
      INSERT INTO local_error SELECT 'wrong OLD ' || old.code WHERE NOT EXISTS (SELECT 1 FROM local_mirror
        WHERE (code, team_id, notes, cents) IS (old.code, old.team_id, old.notes, old.cents));
      DELETE FROM local_mirror WHERE code = old.code;
      UPDATE local_counter SET row_count = row_count - 1;""";

  private static final String ADD_MIRROR =
      """
      INSERT INTO local_error SELECT 'second INSERT ' || code FROM local_mirror WHERE code = new.code;
      INSERT INTO local_mirror VALUES (new.code, new.team_id, new.notes, new.cents);
      UPDATE local_counter SET row_count = row_count + 1;""";

  private static final String LOCAL_SQL =
      """
      CREATE TABLE local_error(message);
      CREATE TABLE local_mirror(code PRIMARY KEY, team_id, notes, cents);
      CREATE TABLE local_counter(row_count); INSERT INTO local_counter VALUES (0);
      CREATE TABLE local_total(region, cents); INSERT INTO local_total VALUES ('north', 0), ('south', 0);
      CREATE VIRTUAL TABLE local_search USING fts5(notes, content='job');
      """
          + formatTriggers("mirror", "job", REMOVE_MIRROR, ADD_MIRROR)
          + formatTriggers(
              "search",
              "job",
              "INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', old.rowid, old.notes);",
              "INSERT INTO local_search(rowid, notes) VALUES (new.rowid, new.notes);")
          + formatTriggers(
              "job_total",
              "job",
              "UPDATE local_total SET cents = cents - old.cents WHERE region = (SELECT region FROM team WHERE id = old.team_id);",
              "UPDATE local_total SET cents = cents + new.cents WHERE region = (SELECT region FROM team WHERE id = new.team_id);")
          + formatTriggers(
              "team_total",
              "team",
              "UPDATE local_total SET cents = cents - (SELECT coalesce(sum(cents), 0) FROM job WHERE team_id = old.id) WHERE region = old.region;",
              "UPDATE local_total SET cents = cents + (SELECT coalesce(sum(cents), 0) FROM job WHERE team_id = new.id) WHERE region = new.region;");

  @TempDir Path directory;
  private MigrationFleet fleet;
  private Random random;
  private int lastId;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  /** One statement writes at most 512 rows. */
  @Tag("full")
  @ParameterizedTest
  @CsvSource({"3, 8", "4, 8", "5, 40", "6, 40", "7, 600"})
  void keepsLocalTablesWithMoreRows(int seed, int rowCount) {
    keepsLocalTablesOnEveryPath(seed, rowCount);
  }

  /** Even seeds prefer the page writer. */
  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3"})
  void keepsLocalTablesOnEveryPath(int seed, int rowCount) {
    fleet = new MigrationFleet(directory);
    random = new Random(seed);
    fleet.migrate(SCHEMA_SQL);
    fleet.migrate(LOCAL_SQL);
    fleet.laptop.setWriterMode(seed % 2 == 0 ? WriterMode.PAGE : WriterMode.AUTO);
    List<Map.Entry<String, Runnable>> paths =
        new ArrayList<>(
            List.of(
                Map.entry("merge", fleet::syncAll),
                Map.entry("replay", this::replayInReverseOrder),
                Map.entry(
                    "transform", () -> fleet.migrate("UPDATE job SET notes = notes || ' checked'")),
                Map.entry(
                    "residual edits",
                    () ->
                        fleet.migrate(
                            "DELETE FROM job WHERE cents = (SELECT min(cents) FROM job)")),
                Map.entry("rebuild", () -> rebuildJobs("code", "")),
                Map.entry("key type change", () -> rebuildJobs("code", "COLLATE NOCASE")),
                Map.entry("computed key", () -> rebuildJobs("code || cents", "")),
                Map.entry("snapshot join", () -> fleet.laptop.mergeSnapshot(writeSnapshot())),
                Map.entry("snapshot replacement", this::replaceWithSnapshot),
                Map.entry("join", fleet::joinFromSnapshot)));
    Collections.shuffle(paths, random);
    for (Map.Entry<String, Runnable> path : paths) {
      editRandomly(fleet.headquarters, rowCount);
      editRandomly(fleet.laptop, 3);
      path.getValue().run();
      checkLocalTables("after " + path.getKey());
      fleet.syncAll();
      checkLocalTables("after the sync that follows " + path.getKey());
    }
    assertThat(fleet.laptop.getDatabase().queryLong("SELECT count(*) FROM job"))
        .isGreaterThan(rowCount);
    for (Replica site : fleet.replicas) {
      assertThat(site.getStatus().quarantinedEditCount()).isZero();
      assertThat(site.computeDigest().hash()).isEqualTo(fleet.headquarters.computeDigest().hash());
    }
  }

  private static String formatTriggers(
      String name, String tableName, String removeSql, String addSql) {
    return Text.format(
        """
        CREATE TRIGGER local_%1$s_insert AFTER INSERT ON %2$s BEGIN %4$s END;
        CREATE TRIGGER local_%1$s_update AFTER UPDATE ON %2$s BEGIN %3$s %4$s END;
        CREATE TRIGGER local_%1$s_delete BEFORE DELETE ON %2$s BEGIN %3$s END;
        """,
        name, tableName, removeSql, addSql);
  }

  private void editRandomly(Replica site, int rowCount) {
    fleet.editRows(
        site,
        Text.format(
            """
            INSERT INTO team VALUES (%1$d, 'north');
            WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %2$d)
            INSERT INTO job SELECT printf('j%%d-%%d-', %1$d, i), %1$d - i %% 3, 'pump ' || i, i FROM n""",
            ++lastId, rowCount));
    for (int index = 0; index < 4; index++) {
      String jobCondition = " WHERE (cents + team_id) % 5 = " + random.nextInt(5);
      int teamId = 1 + random.nextInt(lastId);
      fleet.editRows(
          site,
          switch (random.nextInt(6)) {
            case 0 -> "DELETE FROM job" + jobCondition;
            case 1 -> "UPDATE job SET notes = 'valve " + random.nextInt(2) + "'" + jobCondition;
            case 2 -> "UPDATE job SET cents = cents + 7" + jobCondition;
            case 3 -> "UPDATE job SET code = code || 'r" + ++lastId + "-'" + jobCondition;
            case 4 ->
                "UPDATE team SET region = iif(region = 'north', 'south', 'north') WHERE id <= "
                    + teamId;
            default ->
                Text.format(
                    "INSERT INTO team VALUES (%1$d, 'south'); UPDATE job SET team_id = %1$d WHERE team_id = %2$d; DELETE FROM team WHERE id = %2$d",
                    ++lastId, teamId);
          });
    }
  }

  private void replayInReverseOrder() {
    long sequence = fleet.headquarters.getSealedBatches().getChainHead().sequence();
    fleet.headquarters.sealEdits();
    editRandomly(fleet.headquarters, 3);
    fleet.headquarters.sealEdits();
    List<Batch> batches = fleet.headquarters.getSealedBatches().listBatches(sequence, 2);
    assertThat(fleet.laptop.mergeBatches(batches.subList(1, 2), Map.of()).getHeldEditCount())
        .isPositive();
    fleet.laptop.mergeBatches(batches.subList(0, 1), Map.of());
    assertThat(fleet.laptop.replayBatches().getAppliedEditCount()).isPositive();
  }

  private void rebuildJobs(String keySql, String keyOption) {
    fleet.migrate(
        Text.format(
                """
            CREATE TABLE copy(code TEXT NOT NULL %s PRIMARY KEY, %s);
            INSERT INTO copy SELECT %s, team_id, notes, cents + cents %% 2 FROM job;
            DROP TABLE job; ALTER TABLE copy RENAME TO job""",
                keyOption, JOB_COLUMNS, keySql)
            .replace("DROP TABLE job;", "DROP TABLE job; PRAGMA legacy_alter_table = ON;"));
  }

  private void replaceWithSnapshot() {
    fleet.laptop.rebuildFromSnapshot(writeSnapshot(), () -> {});
  }

  private Path writeSnapshot() {
    Path file = directory.resolve("snapshot" + lastId + ".db");
    fleet.headquarters.sealEdits();
    fleet.headquarters.writeSnapshot(file);
    return file;
  }

  private void checkLocalTables(String description) {
    for (Replica site : fleet.replicas) {
      Database database = site.getDatabase();
      String context = "siteId=" + site.getSiteId() + " " + description;
      assertThat(TriggerFailureLog.listWarnings(database)).as(context).isEmpty();
      assertThat(site.getSchema().findBrokenLocalObjects()).as(context).isEmpty();
      for (String sql :
          List.of(
              "SELECT * FROM local_error",
              "SELECT * FROM job EXCEPT SELECT * FROM local_mirror",
              "SELECT * FROM local_mirror EXCEPT SELECT * FROM job",
              "SELECT * FROM local_counter WHERE row_count <> (SELECT count(*) FROM job)",
              "SELECT * FROM local_total AS t WHERE cents IS NOT (SELECT coalesce(sum(cents), 0) FROM job JOIN team ON id = team_id WHERE region = t.region)")) {
        assertThat(queryRows(database, sql)).as("%s: %s", context, sql).isEmpty();
      }
      database.executeScript(
          "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
    }
  }
}
