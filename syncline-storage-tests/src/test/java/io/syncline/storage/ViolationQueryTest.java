package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.capture.Violations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViolationQueryTest {
  private ReplicaFixture fleet;
  private Replica ana;

  @BeforeEach
  void mergeConcurrentEdits(@TempDir Path directory) {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE, low, high, CHECK (low < high));
        CREATE TABLE part(job_id INT NOT NULL REFERENCES job, name TEXT NOT NULL,
          PRIMARY KEY(job_id, name))""");
    Replica ben = fleet.createReplica();
    fleet.executeSql(ben, "INSERT INTO job VALUES (1, 'a', 1, 9), (2, 'b', 1, 9)");
    ana = fleet.joinFrom(ben);
    fleet.commitBatch(
        ana,
        "UPDATE job SET code = 'c', low = 6 WHERE id = 1; INSERT INTO part VALUES (2, 'bolt')");
    mergeBatches(
        ana,
        fleet.commitBatch(
            ben,
            "UPDATE job SET high = 4; DELETE FROM job WHERE id = 2; INSERT INTO job(id, code) VALUES (3, 'c')"));
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void listsEachKindUntilAnEditResolvesIt() {
    assertThat(listViolations())
        .containsExactlyInAnyOrder(
            "'unique','job',1,'job.code'",
            "'unique','job',3,'job.code'",
            "'check','job',1,'low < high'",
            "'foreign_key','part','[2,\"bolt\"]','(job_id) REFERENCES job'");

    fleet.executeSql(ana, "DELETE FROM part; DELETE FROM job WHERE id = 1");

    assertThat(listViolations()).isEmpty();
  }

  @Test
  void followsAMigrationThatAddsMoreConstraintsThanACompoundSelectTakes() {
    fleet.publishMigration(
        "ALTER TABLE job RENAME TO task; DROP TABLE part; CREATE TABLE wide(id INT NOT NULL PRIMARY KEY"
            + ", CHECK (id > 0)".repeat(600)
            + ")");

    fleet.applyMigrations(ana);

    assertThat(listViolations()).hasSize(3).allMatch(row -> row.contains("'task'"));
  }

  @Test
  void listsTheRowsThatSqliteRejectsUnderGeneratedFailingChecks() {
    Random random = new Random(7);
    List<String> checks =
        Stream.generate(() -> generateCondition(random, 3)).distinct().limit(60).toList();
    fleet.publishMigration(
        "DROP TABLE part; DROP TABLE job; CREATE TABLE item(id TEXT PRIMARY KEY NOT NULL, a, b, CHECK ("
            + String.join("), CHECK (", checks)
            + "))");
    fleet.applyMigrations(ana);
    List<String> values =
        List.of("NULL", "0", "1", "''", "'{\"x\":1}'", "'{\"x\":0}'", "" + Long.MIN_VALUE);
    List<String> rows = new ArrayList<>();
    values.forEach(
        a -> values.forEach(b -> rows.add(Text.format("('%d', %s, %s)", rows.size(), a, b))));
    Database database = ana.getDatabase();
    database.executeScript("PRAGMA ignore_check_constraints = OFF");
    List<String> expected = new ArrayList<>();
    int errorCount = 0;
    for (String check : checks) {
      database.executeScript(
          "DROP TABLE IF EXISTS oracle; CREATE TEMP TABLE oracle(id, a, b, CHECK (" + check + "))");
      for (int index = 0; index < rows.size(); index++) {
        try {
          database.executeScript("INSERT INTO oracle VALUES " + rows.get(index));
        } catch (StorageException e) {
          errorCount += e.getMessage().contains("CHECK constraint failed") ? 0 : 1;
          expected.add(Text.format("'check','item','%d',%s", index, SqlText.quoteString(check)));
        }
      }
    }
    database.executeScript(
        "PRAGMA ignore_check_constraints = ON; INSERT INTO item VALUES " + String.join(",", rows));
    Violations violations = new Violations(database, ana.getSchema().getCatalog());

    assertThat(errorCount).isGreaterThan(100);
    assertThat(violations.countViolations()).isEqualTo(expected.size());
    assertThat(violations.listViolations(10_000)).doesNotHaveDuplicates().hasSameSizeAs(expected);
    assertThat(violations.listViolations(77)).hasSize(77);
    assertThat(listViolations()).containsExactlyInAnyOrderElementsOf(expected);
  }

  private static String generateCondition(Random random, int depth) {
    if (depth == 0 || random.nextInt(4) == 0) {
      return List.of(
              "c ->> 'x' > 0", "abs(c) > 0", "c = 1", "json_type(c) IS NULL", "json_valid(c)")
          .get(random.nextInt(5))
          .replace("c", random.nextBoolean() ? "a" : "b");
    }
    String template =
        List.of(
                "(# AND #)",
                "(# OR #)",
                "NOT #",
                "iif(#, #, #)",
                "CASE a WHEN 0 THEN # WHEN 1 THEN # END",
                "CASE WHEN # THEN # WHEN # THEN # END",
                "coalesce(#, #)")
            .get(random.nextInt(7));
    return Pattern.compile("#")
        .matcher(template)
        .replaceAll(match -> generateCondition(random, depth - 1));
  }

  private List<String> listViolations() {
    return queryRows(
        ana,
        ana.getDatabase()
            .queryFirst("SELECT sql FROM syncline_violation_query", row -> row.getString(0))
            .orElseThrow());
  }
}
