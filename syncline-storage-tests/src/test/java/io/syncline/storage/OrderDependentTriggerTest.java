package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.TriggerFailureLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sites with the same evidence can need different results of a trigger that depends on the order of
 * edits. {@code local_safe} is filled in the way that the manual advises, and is always right.
 */
class OrderDependentTriggerTest {
  private record Outcome(
      List<RowState> batchRows,
      List<String> authorRows,
      List<String> receiverRows,
      List<String> warnings) {}

  private static final String SCHEMA_SQL =
      """
    CREATE TABLE team(id INTEGER PRIMARY KEY, name); CREATE TABLE job(id INTEGER PRIMARY KEY, team_id REFERENCES team);
    CREATE TABLE local_result(value); CREATE TABLE local_safe(value PRIMARY KEY);""";
  private static final String TEAM_TRIGGER_SQL =
      """
    CREATE TRIGGER local_insert AFTER INSERT ON team BEGIN
      INSERT INTO local_result VALUES (new.name); INSERT INTO local_safe VALUES (new.id); END;
    CREATE TRIGGER local_delete AFTER DELETE ON team BEGIN
      DELETE FROM local_result WHERE value = old.name; DELETE FROM local_safe WHERE value = old.id; END;
    CREATE TRIGGER local_update AFTER UPDATE ON job WHEN old.id = 1 BEGIN
      INSERT INTO local_result SELECT 'left ' || name FROM team WHERE id = old.team_id; END""";
  private static final String MOVE_SQL =
      "INSERT INTO team VALUES (2, 'north'); UPDATE job SET team_id = 2;";
  private static final String DELETE_SQL = "DELETE FROM team WHERE id = 1;";

  private static final String INITIAL_ROWS_SQL =
      "INSERT INTO team VALUES (1, 'north'); INSERT INTO job VALUES (1, 1), (2, 1)";

  /**
   * The author detaches the jobs first, as an enforced foreign key requires. Those edits are
   * overwritten.
   */
  private static final String REPLACEMENT_SQL =
      "UPDATE job SET team_id = NULL;" + DELETE_SQL + MOVE_SQL;

  private static final String NEW_TEAM_TRIGGER_SQL =
      """
    CREATE TRIGGER local_new_team AFTER UPDATE ON job WHEN old.id = 1 BEGIN
      INSERT INTO local_result SELECT 'joined ' || name FROM team WHERE id = new.team_id; END;""";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {MOVE_SQL + DELETE_SQL, REPLACEMENT_SQL})
  void matchesAuthorThatReplacesParent(String sql) throws IOException {
    Outcome outcome = runHistory(TEAM_TRIGGER_SQL, sql);

    assertThat(outcome.receiverRows()).contains("'left north'").isEqualTo(outcome.authorRows());
    assertThat(outcome.warnings()).isEmpty();
  }

  @Test
  void findsOldParentWhicheverEditWasOverwritten() throws IOException {
    Outcome first =
        runHistory(
            TEAM_TRIGGER_SQL,
            "UPDATE job SET team_id = NULL WHERE id = 2;" + DELETE_SQL + MOVE_SQL);
    Outcome second =
        runHistory(
            TEAM_TRIGGER_SQL,
            "UPDATE job SET team_id = NULL WHERE id = 1;" + DELETE_SQL + MOVE_SQL);

    assertThat(second.batchRows()).isEqualTo(first.batchRows());
    assertThat(second.authorRows()).containsExactly("'left north'", "'north'");
    assertThat(List.of(first.receiverRows(), second.receiverRows()))
        .containsOnly(second.authorRows());
  }

  @Test
  void findsBothParentsThatShareUniqueName() throws IOException {
    String triggerSql =
        TEAM_TRIGGER_SQL
            .replace("INSERT INTO local_result VALUES (new.name);", "")
            .replace("DELETE FROM local_result WHERE value = old.name;", "");

    Outcome outcome =
        runHistory(
            "CREATE UNIQUE INDEX team_name ON team(name);" + NEW_TEAM_TRIGGER_SQL + triggerSql,
            REPLACEMENT_SQL);

    assertThat(outcome.receiverRows())
        .containsExactly("'joined north'", "'left north'")
        .isEqualTo(outcome.authorRows());
    assertThat(outcome.warnings()).isEmpty();
  }

  @Test
  void addsToLocalRowOfNewParent() throws IOException {
    Outcome outcome =
        runHistory(
            """
        CREATE UNIQUE INDEX team_name ON team(name); ALTER TABLE local_result RENAME value TO id;
            ALTER TABLE local_result ADD name; ALTER TABLE local_result ADD job_count;
        CREATE TRIGGER local_insert AFTER INSERT ON team BEGIN INSERT INTO local_result VALUES (new.id, new.name, 0); END;
        CREATE TRIGGER local_delete AFTER DELETE ON team BEGIN DELETE FROM local_result WHERE id = old.id; END;
        CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN
          UPDATE local_result SET job_count = job_count + 1 WHERE id = new.team_id;
          UPDATE local_result SET job_count = job_count - 1 WHERE name = (SELECT name FROM team WHERE id = old.team_id); END""",
            REPLACEMENT_SQL);

    assertThat(outcome.receiverRows())
        .containsExactly("2,'north',2")
        .isEqualTo(outcome.authorRows());
  }

  /** The triggers need both teams during the job's UPDATE, and never two teams of one name. */
  @Test
  void listsFiringIfNoOrderOfNetChangesSuitsTriggersInPlainSqlite() throws IOException {
    String triggerSql = NEW_TEAM_TRIGGER_SQL + TEAM_TRIGGER_SQL;
    Outcome outcome = runHistory(triggerSql, REPLACEMENT_SQL);
    List<String> changes =
        List.of(DELETE_SQL, "INSERT INTO team VALUES (2, 'north')", "UPDATE job SET team_id = 2");
    List<List<String>> plainResults = new ArrayList<>();
    for (String order : List.of("012", "021", "102", "120", "201", "210")) {
      try (Database plain = Database.createInMemory()) {
        plain.executeScript(SCHEMA_SQL + triggerSql + ";" + INITIAL_ROWS_SQL);
        order.chars().forEach(digit -> plain.executeScript(changes.get(digit - '0')));
        plainResults.add(
            plain.queryList(
                "SELECT quote(value) FROM local_result ORDER BY 1", row -> row.getString(0)));
      }
    }

    assertThat(plainResults).doesNotContain(outcome.authorRows()).contains(outcome.receiverRows());
    assertThat(outcome.receiverRows()).containsExactly("'joined north'", "'north'");
    assertThat(outcome.warnings())
        .singleElement()
        .asString()
        .contains("local_update", "key=1", "old parent was absent from team");
  }

  @Test
  void matchesOneOfTwoOfflineSitesThatEachInsertedFirstRow() {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          SCHEMA_SQL
              + """
      CREATE TRIGGER local_first AFTER INSERT ON job BEGIN
        INSERT INTO local_result SELECT new.id WHERE (SELECT count(*) FROM job WHERE team_id = new.team_id) = 1;
        INSERT OR IGNORE INTO local_safe VALUES (new.team_id); END""");
      Replica first = fleet.createReplica();
      Replica second = fleet.createReplica();
      Batch batch = fleet.commitBatch(first, "INSERT INTO job VALUES (1, 7)");
      ReplicaFixture.mergeBatches(
          first, fleet.commitBatch(second, "INSERT INTO job VALUES (2, 7)"));
      ReplicaFixture.mergeBatches(second, batch);

      assertThat(List.of(first, second, fleet.joinFrom(second)))
          .flatMap(site -> queryRows(site, "SELECT * FROM local_result, local_safe"))
          .containsExactly("1,7", "2,7", "1,7");
    }
  }

  private Outcome runHistory(String triggerSql, String editSql) throws IOException {
    try (ReplicaFixture fleet = new ReplicaFixture(Files.createTempDirectory(directory, "fleet"))) {
      fleet.publishMigration(SCHEMA_SQL);
      fleet.publishMigration(triggerSql);
      Replica author = fleet.createReplica();
      Replica receiver = fleet.createReplica();
      ReplicaFixture.mergeBatches(receiver, fleet.commitBatch(author, INITIAL_ROWS_SQL));
      Batch batch = fleet.commitBatch(author, "BEGIN;" + editSql + "COMMIT");
      ReplicaFixture.mergeBatches(receiver, batch);
      Replica joiner = fleet.joinFrom(author);
      for (Replica site : List.of(receiver, joiner)) {
        assertThat(site.computeDigest().hash()).isEqualTo(author.computeDigest().hash());
        assertThat(queryRows(site, "SELECT * FROM local_safe ORDER BY 1"))
            .isEqualTo(queryRows(author, "SELECT * FROM local_safe ORDER BY 1"));
      }
      String query = "SELECT * FROM local_result ORDER BY 1";
      List<RowState> batchRows = new ArrayList<>();
      batch.forEachRow((tableId, row) -> batchRows.add(row));
      return new Outcome(
          batchRows,
          queryRows(author, query),
          queryRows(receiver, query),
          TriggerFailureLog.listWarnings(receiver.getDatabase()));
    }
  }
}
