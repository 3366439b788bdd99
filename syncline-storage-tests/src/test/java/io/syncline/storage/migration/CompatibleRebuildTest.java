package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.MigrationPlanner;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild is compatible exactly if every write of the old application still works. */
class CompatibleRebuildTest {
  private static final String OLD_COLUMNS = "id INTEGER PRIMARY KEY, title TEXT";
  private static final String OLD_CHECK = "CHECK (title <> '')";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(%s, note TEXT, %s)",
        "(%s, priority INTEGER NOT NULL DEFAULT 3, %s)",
        "(%s, parent_id INTEGER, CONSTRAINT parent FOREIGN KEY(parent_id) REFERENCES job(id), %s)"
      })
  void acceptsPragmaOfThisAndTheNextFile(String definition) {
    List<Migration> history = planRebuild(definition);
    String sql = "PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD other";

    Migration next = MigrationPlanner.planNext(history, sql, Clock.SYSTEM).migration();

    assertThat(next.getHeader().compatibleVersion()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(%s NOT NULL, note TEXT, %s)",
        "(%s COLLATE NOCASE, note TEXT, %s)",
        "(%s, note TEXT)",
        "(%s, note TEXT UNIQUE, %s)",
        "(%s, note TEXT, %s, CHECK (length(title) < 9))",
        "(%s, note TEXT, %s, FOREIGN KEY(title) REFERENCES job(id))",
        "(%s, note TEXT, %s) STRICT",
        "(note TEXT, %s, %s)"
      })
  void refusesPragma(String definition) {
    assertThatThrownBy(() -> planRebuild(definition)).hasMessageContaining("does more than add");
  }

  private static List<Migration> planRebuild(String definition) {
    String firstSql =
        "CREATE TABLE job("
            + OLD_COLUMNS
            + ", "
            + OLD_CHECK
            + "); CREATE INDEX job_title ON job(title)";
    String secondSql =
        "PRAGMA syncline_compatible_from = 1; CREATE TABLE new_job"
            + Text.format(definition, OLD_COLUMNS, OLD_CHECK)
            + "; INSERT INTO new_job(id, title) SELECT id, title FROM job; DROP TABLE job;"
            + " ALTER TABLE new_job RENAME TO job; CREATE INDEX job_title ON job(title)";
    Migration first = MigrationPlanner.planNext(List.of(), firstSql, Clock.SYSTEM).migration();
    return List.of(
        first, MigrationPlanner.planNext(List.of(first), secondSql, Clock.SYSTEM).migration());
  }
}
