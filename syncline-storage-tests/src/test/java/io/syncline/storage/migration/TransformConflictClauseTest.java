package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transforms of columns whose NOT NULL constraint declares a conflict action. */
class TransformConflictClauseTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "WHERE price > 0", "; ALTER TABLE job DROP details"})
  void failedAssignmentKeepsOtherAssignments(String suffixSql, @TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, due TEXT NOT NULL ON CONFLICT IGNORE, details, price INT);
          INSERT INTO job VALUES (1, 'a', '{}', 1), (2, 'b', '{}', 2)""");
      fleet.editRows(
          fleet.laptop,
          """
          UPDATE job SET details = 'not JSON' WHERE id = 2;
          INSERT INTO job VALUES (3, 'c', 'not JSON', 3), (4, 'd', '{}', 4), (5, 'e', '{"due":"f"}', 5)""");
      fleet.plain.executeScript("DELETE FROM job"); // Plain SQLite would abort the UPDATE.

      fleet.migrate("UPDATE job SET due = details ->> 'due', price = price * 100 " + suffixSql);

      fleet.joinFromSnapshot();
      for (Replica site : fleet.replicas) {
        assertThat(TestSite.queryRows(site.getDatabase(), "SELECT due || price FROM job"))
            .containsExactly("'a1'", "'200'", "'300'", "'d4'", "'f500'");
      }
      assertThat(fleet.headquarters.getQuarantine().listDroppedValues(0, 100)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET due = date(note)",
        "UPDATE job SET due = note; ALTER TABLE job DROP note",
        "UPDATE job SET due = date(due), visits = visits + 1 WHERE id = 1 OR id > 3",
        "UPDATE job AS j SET (visits, DUE) = (7, j.note)",
        "UPDATE job SET due = NULL, visits = 7",
        "UPDATE job SET due = 'never', visits = 7",
        "UPDATE job SET state = note, visits = 7",
        "ALTER TABLE job RENAME due TO day; UPDATE job SET day = note; UPDATE job SET note = day"
      })
  void lateRowsGetResultOfPlainSqlite(String sql, @TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, due TEXT NOT NULL ON CONFLICT IGNORE, note TEXT,
            visits INT, state TEXT NOT NULL ON CONFLICT REPLACE DEFAULT 'open');
          INSERT INTO job VALUES (1, 'soon', NULL, 1, 'a'), (2, '2026-01-01 08:00', '2026-02-02', 2, 'b')""");
      fleet.editRows(
          fleet.laptop, "INSERT INTO job SELECT id + 4, due, note, visits, state FROM job");
      fleet.editRows(fleet.laptop, "UPDATE job SET due = 'later', note = NULL WHERE id < 3");

      fleet.migrate(sql);

      fleet.assertEqualsPlainSqlite();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INT %s 1); INSERT INTO new_line SELECT * FROM line",
        "TEXT %s 'none'); INSERT INTO new_line SELECT l.id, l.quantity AS q FROM line l",
        "REAL %s (1 + 2)); REPLACE INTO new_line SELECT * FROM line",
        "INT %s -1); INSERT OR REPLACE INTO new_line SELECT id, NULL FROM line",
        "INT %s 1); CREATE TEMP TABLE saved AS SELECT * FROM line; INSERT INTO new_line SELECT * FROM saved"
      })
  void rebuildAddsReplaceClause(String template, @TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(
          "CREATE TABLE line(id INTEGER PRIMARY KEY, quantity INT); INSERT INTO line VALUES (1, NULL), (2, 5)");
      fleet.editRows(fleet.laptop, "INSERT INTO line VALUES (3, NULL), (4, 6)");
      fleet.editRows(fleet.laptop, "UPDATE line SET quantity = NULL WHERE id = 2");

      fleet.migrate(
          "CREATE TABLE new_line(id INTEGER PRIMARY KEY, quantity "
              + template.replace("%s", "NOT NULL ON CONFLICT REPLACE DEFAULT")
              + "; DROP TABLE line; ALTER TABLE new_line RENAME TO line");

      fleet.assertEqualsPlainSqlite();
    }
  }
}
