package io.syncline.storage.localtrigger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.migration.CatalogDerivationTest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDataFlowTest {
  private static final String COPY_TO_JOB = "INSERT INTO job SELECT * FROM local_note;\n";
  private static final List<Migration> HISTORY =
      CatalogDerivationTest.planMigrations(
          "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE local_note(id, note); CREATE VIEW notes AS SELECT id, note FROM job");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE local_note",
        "DELETE FROM local_note",
        "ALTER TABLE local_note DROP note"
      })
  void refusesRemovalOfLocalRowsThatOnlyHeadquartersCopies(String sql) {
    assertThatThrownBy(() -> MigrationPlanner.planNext(HISTORY, COPY_TO_JOB + sql, Clock.SYSTEM))
        .hasMessageContainingAll("line 2", "only headquarters' rows");
  }

  @Test
  void warnsOfCopyFromLocalTable() {
    assertThat(MigrationPlanner.planNext(HISTORY, COPY_TO_JOB, Clock.SYSTEM).notes())
        .anyMatch(note -> note.contains("only headquarters' rows of local_note"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job; UPDATE job SET note = NULL",
        "notes; UPDATE job SET note = ''",
        "job; DROP VIEW notes; ALTER TABLE job DROP note; ALTER TABLE job ADD note TEXT"
      })
  void refusesLocalCopyOfValuesThatLaterStatementChanges(String suffix) {
    String sql = "ALTER TABLE job ADD rank;\nINSERT INTO local_note SELECT id, note FROM " + suffix;
    assertThatThrownBy(() -> MigrationPlanner.planNext(HISTORY, sql, Clock.SYSTEM))
        .hasMessageContainingAll("line 2", "changes job.note");
  }
}
