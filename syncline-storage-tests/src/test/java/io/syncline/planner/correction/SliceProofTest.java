package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.plan.SlicePlan;
import io.syncline.planner.plan.SliceProof;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.ReplicaSchema;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Which files have a slice. {@link FastCorrectionTest} checks that their slices give the right
 * rows.
 */
class SliceProofTest {
  private static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, region TEXT, code TEXT UNIQUE);
      CREATE TABLE site(region TEXT NOT NULL, code TEXT NOT NULL, name TEXT, PRIMARY KEY(region, code)) WITHOUT ROWID;
      CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT, state TEXT, worker TEXT COLLATE NOCASE, serial TEXT UNIQUE, x);
      CREATE TABLE note(id TEXT PRIMARY KEY NOT NULL, job_id INT, size INT);
      CREATE TRIGGER note_update AFTER UPDATE ON note BEGIN DELETE FROM site; END""";
  private static final String LOOKUP_SQL =
      "CREATE TABLE s(id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO s(name) SELECT %s; ALTER TABLE job ADD s_id INT REFERENCES s; UPDATE job SET s_id = (SELECT id FROM s WHERE %s)";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      UPDATE job SET x = (SELECT region FROM customer WHERE id = customer_id) | job customer
      update "JOB" as j set [x] = c.region from Customer c where j.customer_id == c.id and c.code > '' | job customer
      UPDATE job SET x = (SELECT name FROM site WHERE code = job.serial AND job.state = region) | job site
      CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); INSERT INTO t(a, b) SELECT id, size FROM note WHERE size > 0; INSERT INTO t(a, b) SELECT id, x FROM job | note job
      CREATE TABLE t(a TEXT NOT NULL, b INT NOT NULL, PRIMARY KEY(a, b)); INSERT INTO t SELECT n.id, j.customer_id FROM note n LEFT JOIN job j ON j.id = job_id | note job
      CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t(a) VALUES ('a'), ('b'); UPDATE job SET x = (SELECT id FROM t WHERE a LIKE state) | job
      """)
  void acceptsRowLocalFile(String sql, String expectedTableNames) {
    assertThat(derivePlan(sql).listTables())
        .map(Table::getName)
        .containsExactly(expectedTableNames.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      DISTINCT state FROM job | name = state |
      state FROM job WHERE state != '' GROUP BY state | job.state = s.name |
      DISTINCT trim(state) FROM job WHERE state IS NOT NULL ORDER BY 1 | name = trim(job.state) |
      DISTINCT trim(state) FROM job WHERE state != ' a' | name = trim(job.state) | filters distinct values
      DISTINCT state FROM job WHERE x | name = state | filters distinct values
      DISTINCT state FROM job | name = serial | other values than those that its row has supplied
      DISTINCT state FROM job | name = state OR name = 'a' | other values than those that its row has supplied
      DISTINCT worker FROM job | name = worker | several spellings
      DISTINCT x FROM job | name = x | several spellings
      DISTINCT state FROM job LIMIT 3 | name = state | limits or combines rows
      DISTINCT state FROM job; UPDATE job SET state = serial | name = state | other values than those that its row has supplied
      """)
  void acceptsLookupOfOwnValue(String select, String condition, @Nullable String expectedObstacle) {
    String sql = Text.format(LOOKUP_SQL, select, condition);
    if (expectedObstacle == null) {
      assertThat(derivePlan(sql).distinctTables()).hasSize(1);
    } else {
      namesObstacle(sql, expectedObstacle);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      UPDATE job SET x = (SELECT sum(size) FROM note WHERE job_id = job.id) | line 1 has an aggregate
      UPDATE job SET x = (SELECT region FROM customer WHERE code = serial) | customer by other values than its key
      UPDATE job SET x = (SELECT name FROM site WHERE code = serial) | site by other values than its key
      UPDATE job SET x = (SELECT region FROM customer WHERE id = id) | customer by other values than its key
      UPDATE job SET x = (SELECT size FROM note WHERE note.id = customer_id) | note by other values than its key
      UPDATE job SET customer_id = 1 + customer_id; UPDATE job SET x = (SELECT region FROM customer WHERE id = customer_id) | by other values than its key
      UPDATE job SET x = (SELECT state FROM job AS other WHERE other.id = job.customer_id) | also updates or copies
      UPDATE job SET serial = (SELECT region FROM customer WHERE id = customer_id) | a UNIQUE value
      UPDATE note SET size = (SELECT x FROM job WHERE job.id = job_id) | can fire a trigger
      DELETE FROM job WHERE x | no plain INSERT or UPDATE
      INSERT INTO customer(region) SELECT state FROM job | precedes the file
      CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE); INSERT INTO t SELECT id, state FROM job | without its source's key
      CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t(a) SELECT size FROM note; CREATE UNIQUE INDEX u ON t(a) | adds a UNIQUE index
      CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t(a) SELECT rowid FROM note | their order, at rowid
      CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t(a) SELECT size FROM job JOIN note ON job_id = job.id | note by other values than its key
      CREATE TABLE t(id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t(a) SELECT DISTINCT state FROM job | nothing refers to the distinct values in t
      """)
  void namesObstacle(String sql, String expectedObstacle) {
    assertThatThrownBy(() -> derivePlan(sql))
        .isInstanceOf(SliceProof.ObstacleException.class)
        .hasMessageContaining(expectedObstacle);
  }

  private SlicePlan derivePlan(String sql) {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 1, WriterMode.SQL, SCHEMA)) {
      ReplicaSchema schema = fleet.getHeadquarters().getSchema();
      MigrationPlan plan = MigrationPlanner.planNext(schema.getMigrations(), sql, fleet);
      return SliceProof.derivePlan(
          sql,
          plan.dataScript().writtenTables().stream().map(Table::getId).toList(),
          plan.dataScript().correctionRules().lookupTableIds(),
          schema.getDatabase(),
          schema.getCatalog(),
          plan.migration().getCatalog());
    }
  }
}
