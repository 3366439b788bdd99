package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.migration.MigrationHistoryCheck.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Set {@code -Dsyncline.migrations=DIRECTORY} to check an application's own files. */
class MigrationHistoryTest {
  private static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE NOT NULL, mail TEXT UNIQUE);
      CREATE TABLE job(id TEXT NOT NULL PRIMARY KEY, customer INTEGER REFERENCES customer ON DELETE CASCADE,
        hours TEXT, euros REAL, state TEXT NOT NULL CHECK (state IN ('new', 'open', 'done')));
      CREATE INDEX job_state ON job(state);
      CREATE TABLE tag(job TEXT NOT NULL, label TEXT NOT NULL, weight INT, UNIQUE(job, label));
      """;

  @TempDir Path directory;
  private int fleetCount;

  private Outcome checkFile(String sql, long seed) throws IOException {
    try (MigrationFleet fleet =
        new MigrationFleet(Files.createDirectory(directory.resolve("fleet" + fleetCount++)))) {
      fleet.migrate(SCHEMA);
      return new MigrationHistoryCheck(fleet).checkFile(sql, seed);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET hours = (SELECT name FROM customer WHERE id = job.customer)",
        "UPDATE job SET hours = name FROM customer WHERE customer.id = job.customer",
        "UPDATE tag SET weight = (SELECT count(*) FROM job WHERE euros > 0); UPDATE tag SET weight = weight * 2",
        "UPDATE tag SET label = upper(label)",
        "DELETE FROM tag",
        "PRAGMA foreign_keys = ON; DELETE FROM customer",
        "PRAGMA foreign_keys = ON; DROP TABLE customer",
        "CREATE VIEW v AS SELECT sum(euros) AS n FROM job; UPDATE tag SET weight = (SELECT n FROM v)",
        "CREATE TABLE bill(job TEXT PRIMARY KEY, euros); INSERT INTO bill SELECT id, euros FROM job",
        "CREATE TRIGGER g AFTER UPDATE ON job BEGIN UPDATE tag SET weight = weight + old.euros; END; UPDATE job SET euros = 1",
        "CREATE TABLE t(id TEXT PRIMARY KEY, weight); INSERT INTO t SELECT job || label, weight FROM tag; DROP TABLE tag; ALTER TABLE t RENAME TO tag",
        "CREATE TABLE t(id TEXT PRIMARY KEY, n); INSERT INTO t SELECT id, sum(euros) OVER () FROM job; DROP TABLE job; ALTER TABLE t RENAME TO job",
        "CREATE TABLE t(id TEXT PRIMARY KEY); INSERT INTO t SELECT id FROM job WHERE state = 'none'; DROP TABLE job; ALTER TABLE t RENAME TO job",
        "CREATE TABLE t(id TEXT PRIMARY KEY, name); INSERT INTO t SELECT j.id, name FROM job j LEFT JOIN customer c ON c.id = j.customer; DROP TABLE job; ALTER TABLE t RENAME TO job"
      })
  @Tag("full")
  void correctsOrListsEachLateEditThatResidualStatementMisses(String correctedSql)
      throws IOException {
    assertThat(List.of(checkFile(correctedSql, 0), checkFile(correctedSql, 1)))
        .isSubsetOf(Outcome.LISTED, Outcome.EXACT);
    String sql = correctedSql + "; PRAGMA syncline_corrections = OFF";

    // Some generated edits happen not to affect the statement.
    assertThat(List.of(checkFile(sql, 0), checkFile(sql, 1), checkFile(sql, 2)))
        .contains(Outcome.LISTED)
        .isSubsetOf(Outcome.LISTED, Outcome.EXACT);
  }

  @Test
  @EnabledIfSystemProperty(named = "syncline.migrations", matches = ".+")
  void acceptsApplicationHistoryWithoutSilentDifference() {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      assertThat(
              new MigrationHistoryCheck(fleet)
                  .checkDirectory(Path.of(System.getProperty("syncline.migrations"))))
          .doesNotContain(Outcome.REFUSED, Outcome.SILENTLY_WRONG);
    }
  }
}
