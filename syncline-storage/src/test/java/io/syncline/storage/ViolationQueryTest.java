package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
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

  private List<String> listViolations() {
    return queryRows(
        ana,
        ana.getDatabase()
            .queryFirst("SELECT sql FROM syncline_violation_query", row -> row.getString(0))
            .orElseThrow());
  }
}
