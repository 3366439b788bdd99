package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks that both writers show a migration's changes to local triggers. */
class MigrationTriggerTest {
  private static final String INDEX =
      """
      CREATE VIRTUAL TABLE local_text USING fts5(notes, code, label, content = job);
      INSERT INTO local_text(local_text) VALUES ('rebuild');""";

  /** A migration may not index a REAL column. */
  private static final String PUBLISHED_INDEX = INDEX.replace("code,", "code UNINDEXED,");

  private static final String TRIGGER =
      """
      CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN
        INSERT INTO local_text(local_text, rowid, notes, code, label)
          VALUES ('delete', old.rowid, old.notes, old.code, old.label);
        INSERT INTO local_text(rowid, notes, code, label)
          VALUES (new.rowid, new.notes, new.code, new.label);
      END;""";
  private static final String COLUMN_TRIGGER = TRIGGER.replace(" ON ", " OF notes, state ON ");
  private static final String TRANSFORM = "UPDATE job SET notes = notes || ' seal';";
  private static final String DROP_COLUMN = "ALTER TABLE job DROP unused;";
  private static final String COLUMNS =
      "id INT PRIMARY KEY, notes TEXT, state TEXT NOT NULL, code REAL, unused, label AS (notes || 's')";

  private ReplicaFixture fixture;
  private List<Replica> replicas;

  @BeforeEach
  void createReplicas(@TempDir Path directory) {
    fixture = new ReplicaFixture(directory);
    fixture.publishMigration(
        "CREATE TABLE job(" + COLUMNS + "); CREATE TABLE part(id INTEGER PRIMARY KEY, name)");
    replicas =
        Stream.of(WriterMode.SQL, WriterMode.PAGE)
            .map(mode -> fixture.createReplica().setWriterMode(mode))
            .toList();
    executeOnBoth(
        """
        INSERT INTO job VALUES (7, 'leaking valve', 'open', 150, 0), (8, NULL, '007', 2.5, 0);
        INSERT INTO part VALUES (1, 'pipe')""");
  }

  @AfterEach
  void closeReplicas() {
    fixture.close();
  }

  static Stream<String> streamTransforms() {
    return Stream.concat(
        Stream.of(
                TRANSFORM,
                "UPDATE job SET notes = state;",
                "UPDATE job SET notes = NULL;",
                "UPDATE job SET notes = code, code = notes;",
                "ALTER TABLE job ADD copy TEXT; UPDATE job SET copy = notes;")
            .flatMap(sql -> Stream.of(sql, sql + DROP_COLUMN)),
        Stream.of(
            "UPDATE job SET notes = state; ALTER TABLE job DROP state",
            formatRebuild("code REAL", "code TEXT", "printf('%04d', code)"),
            formatRebuild("code REAL", "code INTEGER", "code"),
            formatRebuild("|| 's'", "|| 'x'", "code")));
  }

  private static String formatRebuild(String oldText, String newText, String codeSql) {
    return "CREATE TABLE next("
        + COLUMNS.replace(oldText, newText)
        + "); INSERT INTO next SELECT id, notes, state, "
        + codeSql
        + ", unused FROM job; DROP TABLE job; ALTER TABLE next RENAME TO job";
  }

  @ParameterizedTest
  @MethodSource("streamTransforms")
  void maintainsFullTextIndexOfSite(String sql) {
    executeOnBoth(INDEX + TRIGGER);
    migrateBoth(sql);
    checkFullTextIndex();
  }

  static Stream<String> streamTriggerChanges() {
    String rename = "ALTER TABLE job RENAME state TO status;";
    String drop = "DROP TRIGGER local_update;";
    return Stream.of(
        rename + TRANSFORM,
        TRANSFORM + rename + DROP_COLUMN,
        TRANSFORM + drop + TRIGGER,
        TRANSFORM + drop + rename + TRIGGER,
        TRANSFORM + drop,
        drop + TRIGGER + TRANSFORM,
        drop + "DROP TABLE local_text;" + PUBLISHED_INDEX + TRIGGER + TRANSFORM);
  }

  @ParameterizedTest
  @MethodSource("streamTriggerChanges")
  void firesTriggerThatSameFileChanges(String sql) {
    migrateBoth(PUBLISHED_INDEX + COLUMN_TRIGGER);
    migrateBoth(sql);
    checkFullTextIndex();
  }

  @Test
  void firesTriggerThatSameFileCreates() {
    migrateBoth(PUBLISHED_INDEX + TRIGGER + TRANSFORM);
    checkFullTextIndex();
  }

  @Test
  void copiesValueFromBeforeTransform() {
    executeOnBoth(INDEX + TRIGGER);
    migrateBoth(
        "ALTER TABLE job ADD copy TEXT; UPDATE job SET copy = notes;" + TRANSFORM + DROP_COLUMN);
    assertBothHave(
        "SELECT copy, notes FROM job WHERE id = 7", "'leaking valve','leaking valve seal'");
  }

  @Test
  void showsOldTableToBeforeTriggerAndFiresOnlyForChangedRows() {
    executeOnBoth("CREATE TABLE local_log(notes)");
    for (String timing : List.of("BEFORE", "AFTER")) {
      executeOnBoth(
          "CREATE TRIGGER local_"
              + timing
              + " "
              + timing
              + " UPDATE ON job BEGIN INSERT INTO local_log SELECT notes FROM job WHERE id = old.id; END");
    }
    migrateBoth(TRANSFORM + DROP_COLUMN);
    assertBothHave("SELECT notes FROM local_log", "'leaking valve'", "'leaking valve seal'");
  }

  @Test
  void showsChangedKeyAndRowid() {
    migrateBoth("CREATE TABLE van(id INT PRIMARY KEY) STRICT");
    executeOnBoth(
        """
        INSERT INTO van VALUES (5);
        CREATE TABLE local_log(old_rowid, new_rowid, new_id);
        CREATE TRIGGER local_van AFTER UPDATE ON van BEGIN
          INSERT INTO local_log VALUES (old.rowid, new.rowid, new.id);
        END""");
    String rename = " FROM van; DROP TABLE van; ALTER TABLE next RENAME TO van";
    migrateBoth("CREATE TABLE next(id INTEGER PRIMARY KEY); INSERT INTO next SELECT id" + rename);
    migrateBoth(
        "CREATE TABLE next(id TEXT PRIMARY KEY); INSERT INTO next SELECT 'V' || id" + rename);
    assertBothHave("SELECT * FROM local_log", "1,5,5", "5,5,'V5'");
  }

  @Test
  void showsRowsOfAnotherMigratedTable() {
    executeOnBoth(
        """
        CREATE TABLE local_log(row_count);
        CREATE TRIGGER local_part AFTER UPDATE ON part BEGIN
          INSERT INTO local_log SELECT count(*) FROM job;
        END""");
    migrateBoth("UPDATE part SET name = upper(name); CREATE INDEX job_state ON job(state)");
    assertBothHave("SELECT row_count FROM local_log", "2");
  }

  private void migrateBoth(String sql) {
    fixture.publishMigration(sql);
    for (Replica replica : replicas) {
      fixture.applyMigrations(replica);
      assertThat(replica.getSchema().getMigrationFailure()).isEmpty();
      assertThat(replica.getSchema().findDrift()).isEmpty();
    }
  }

  /** The statement fails unless the index matches the table. */
  private void checkFullTextIndex() {
    executeOnBoth("INSERT INTO local_text(local_text, rank) VALUES ('integrity-check', 1)");
  }

  private void executeOnBoth(String sql) {
    replicas.forEach(replica -> fixture.executeSql(replica, sql));
  }

  private void assertBothHave(String query, String... expectedRows) {
    replicas.forEach(
        replica -> assertThat(queryRows(replica, query)).containsExactly(expectedRows));
  }
}
