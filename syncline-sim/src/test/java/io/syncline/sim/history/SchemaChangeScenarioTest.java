package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that cross a migration in either direction. */
class SchemaChangeScenarioTest extends ScenarioTestBase {
  private static final String TICKETS =
      """
      CREATE TABLE ticket(code TEXT PRIMARY KEY NOT NULL, status TEXT, telex TEXT);
      INSERT INTO ticket VALUES ('t1', 'queued', NULL), ('t2', 'queued', NULL);
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE ticket SET priority = 3, status = 'active' WHERE code = 't1'",
        "REPLACE INTO ticket(code, status, priority) VALUES ('t1', 'active', 3)",
        "BEGIN; UPDATE ticket SET status = 'active' WHERE code = 't1';"
            + " UPDATE ticket SET priority = 3 WHERE code = 't1'; COMMIT"
      })
  void holdsEditToUnknownColumnWholeWhileOtherSitesSync(String newerEdit) {
    startFleet(TICKETS);
    applyMigration(first, "ALTER TABLE ticket ADD COLUMN priority INTEGER");
    executeSql(first, newerEdit);
    executeSql(second, "UPDATE ticket SET status = 'closed' WHERE code = 't2'");

    sendBatches(first, third);
    syncSites(second, third);

    assertThat(queryRows(third, "SELECT status FROM ticket"))
        .containsExactly("'closed'", "'queued'");
    assertThat(countHeldEdits(third)).isPositive();
    syncSites(first, third);
    assertThat(queryRows(third, "SELECT status, priority FROM ticket WHERE code = 't1'"))
        .containsExactly("'active', 3");
    assertThat(countHeldEdits(third)).isZero();
    assertConvergedRows("SELECT status FROM ticket", "'active'", "'closed'");
  }

  @Test
  void holdsEditsThatFollowAHeldEditOfTheSameSite() {
    startFleet(TICKETS);
    applyMigration(first, "CREATE TABLE remark(body TEXT PRIMARY KEY NOT NULL)");
    executeSql(first, "INSERT INTO remark VALUES ('early')");
    sendBatches(first, third);
    executeSql(first, "UPDATE ticket SET status = 'closed'");
    sendBatches(first, third);

    assertThat(queryRows(third, "SELECT DISTINCT status FROM ticket")).containsExactly("'queued'");
    assertThat(countHeldEdits(third)).isEqualTo(3);
    assertConvergedRows("SELECT DISTINCT status, body FROM ticket, remark", "'closed', 'early'");
  }

  @Test
  void appliesNewerEditOnPinnedSiteAcrossRenames() {
    startFleet(TICKETS);
    third.getReplica().getSchema().setPin(1);
    applyMigration(
        first, "ALTER TABLE ticket RENAME status TO phase; ALTER TABLE ticket RENAME TO task");
    applyMigration(first, "ALTER TABLE task ADD COLUMN priority INTEGER");
    executeSql(first, "UPDATE task SET phase = 'active' WHERE code = 't1'");

    syncSites(first, third);

    assertThat(queryRows(third, "SELECT status FROM ticket"))
        .containsExactly("'active'", "'queued'");
    third.getReplica().getSchema().clearPin();
    assertConvergedRows("SELECT phase FROM task", "'active'", "'queued'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO ticket VALUES ('t3', 'late', 'tx-41')",
        "UPDATE ticket SET status = 'late', telex = 'tx-41' WHERE code = 't1'"
      })
  void listsValueOfDroppedColumnAndAppliesTheOtherColumns(String olderEdit) {
    startFleet(TICKETS);
    executeSql(first, olderEdit);
    applyMigration(second, "ALTER TABLE ticket DROP COLUMN telex");

    sendBatches(first, second);
    ReplicaDriver newSite = joinFromSnapshot(second);

    assertThat(listDroppedValues(second)).containsExactly("'tx-41'");
    assertThat(queryRows(newSite, "SELECT count(*) FROM ticket WHERE status = 'late'"))
        .containsExactly("1");
    assertConvergedRows("SELECT count(*) FROM ticket WHERE status = 'late'", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesColumnsByIdAfterSwapAndReAdd(boolean authorMigratesBeforeSealing) {
    startFleet(
        """
        CREATE TABLE quote(code TEXT PRIMARY KEY NOT NULL, label TEXT, low INTEGER, high INTEGER);
        INSERT INTO quote VALUES ('q1', 'original', 10, 20);
        """);
    applyMigration(first, "ALTER TABLE quote DROP COLUMN label");
    applyMigration(
        first,
        """
        ALTER TABLE quote RENAME low TO swap;
        ALTER TABLE quote RENAME high TO low;
        ALTER TABLE quote RENAME swap TO high;
        """);
    applyMigration(first, "ALTER TABLE quote ADD COLUMN label TEXT");
    executeSql(third, "UPDATE quote SET label = 'obsolete', low = 99");
    if (authorMigratesBeforeSealing) {
      syncSites(first, third);
    }

    syncSites(third, second);

    assertConvergedRows("SELECT low, high, label FROM quote", "20, 99, NULL");
  }

  @Test
  void appliesEditsThatArriveTenVersionsLateAndEarly() {
    startFleet(TICKETS);
    executeSql(third, "UPDATE ticket SET status = 'late' WHERE code = 't1'");
    for (int index = 0; index < 10; index++) {
      String oldName = index == 0 ? "status" : "status" + (index - 1);
      applyMigration(
          first,
          Text.format(
              "ALTER TABLE ticket RENAME %s TO status%d; ALTER TABLE ticket ADD %s TEXT DEFAULT 'new'",
              oldName, index, oldName));
    }
    executeSql(first, "UPDATE ticket SET status8 = 'early' WHERE code = 't2'");

    sendBatches(first, third);
    sendBatches(third, first);

    assertThat(countHeldEdits(third)).isEqualTo(1);
    assertConvergedRows(
        "SELECT code, status9, status8, status FROM ticket",
        "'t1', 'late', 'new', 'new'",
        "'t2', 'queued', 'early', 'new'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE truck", "ALTER TABLE truck RENAME TO retired_truck"})
  void keepsEditsToOldTableOutOfNewTableWithSameName(String removal) {
    String createTruck = "CREATE TABLE truck(code TEXT PRIMARY KEY NOT NULL, depot TEXT);";
    startFleet(TICKETS + createTruck + "INSERT INTO truck VALUES ('k1', 'east');");
    applyMigration(first, removal);
    applyMigration(first, createTruck);
    executeSql(first, "INSERT INTO truck VALUES ('k1', 'current')");
    executeSql(
        third,
        """
        DELETE FROM truck;
        INSERT INTO truck VALUES ('k2', 'obsolete');
        INSERT INTO ticket(code) VALUES ('t3');
        """);

    syncSites(third, first);

    assertConvergedRows("SELECT * FROM truck", "'k1', 'current'");
    assertConvergedRows("SELECT code FROM ticket", "'t1'", "'t2'", "'t3'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        CREATE TABLE rebuilt(code TEXT PRIMARY KEY NOT NULL, status REAL, telex TEXT);
        INSERT INTO rebuilt SELECT * FROM ticket;
        DROP TABLE ticket;
        ALTER TABLE rebuilt RENAME TO ticket;
        """,
        """
        ALTER TABLE ticket RENAME TO previous;
        CREATE TABLE ticket(code TEXT PRIMARY KEY NOT NULL, status REAL);
        INSERT INTO ticket SELECT code, status FROM previous;
        DROP TABLE previous;
        """,
        """
        ALTER TABLE ticket ADD COLUMN phase TEXT;
        UPDATE ticket SET phase = status;
        ALTER TABLE ticket DROP COLUMN status;
        ALTER TABLE ticket RENAME COLUMN phase TO status;
        """
      })
  void carriesOfflineEditThroughMigrationThatDropsWhatItCopies(String migrationSql) {
    startFleet(TICKETS);
    executeSql(third, "UPDATE ticket SET status = 'offline' WHERE code = 't1'");

    applyMigration(first, migrationSql);

    executeSql(first, "INSERT INTO ticket(code, status) VALUES ('t3', 'after')");
    assertConvergedRows("SELECT status FROM ticket", "'after'", "'offline'", "'queued'");
  }

  @Test
  void sendsNoRowEditsAndWritesNoRowsForAddedColumn() {
    startFleet(
        "CREATE TABLE sample(id INTEGER PRIMARY KEY, level REAL);"
            + formatSeries(200_000)
            + "INSERT INTO sample SELECT value, 0.25 FROM series;");
    executeSql(second, "PRAGMA wal_checkpoint(TRUNCATE)");

    applyMigration(second, "ALTER TABLE sample ADD COLUMN unit TEXT");

    assertThat(Path.of(second.getFile() + "-wal").toFile().length())
        .as("the table has over 3 MB")
        .isLessThan(200_000);
    assertConvergedRows("SELECT count(*), count(unit) FROM sample", "200000, 0");
    assertThat(List.of(first, second, third)).allMatch(site -> getBatches(site).isEmpty());
  }
}
