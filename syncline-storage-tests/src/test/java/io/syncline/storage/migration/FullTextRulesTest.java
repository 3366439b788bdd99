package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.planner.plan.MigrationPlanner;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No file breaks a published external-content full-text index, or adds one that can corrupt. */
class FullTextRulesTest {
  private static final String SCHEMA_SQL =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT, state TEXT, hours REAL);
      CREATE VIRTUAL TABLE local_search USING fts5(notes, content='job', content_rowid='id');
      CREATE VIRTUAL TABLE local_state USING fts4(state, content='job')""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job RENAME notes TO report",
        "ALTER TABLE job RENAME state TO status",
        "ALTER TABLE job RENAME id TO number",
        "ALTER TABLE job RENAME TO task",
        "ALTER TABLE job DROP notes",
        "DROP TABLE job",
        "CREATE VIRTUAL TABLE local_hours USING fts5(notes, HOURS, content=job)",
        "CREATE VIRTUAL TABLE local_hours USING fts4(notes, hours, content=job, notindexed=notes)"
      })
  void refusesFile(String sql) {
    assertThatThrownBy(() -> planSecondFile(sql)).hasMessageContaining("full-text index");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job RENAME hours TO duration",
        "DROP TABLE local_search; ALTER TABLE job RENAME notes TO report; CREATE VIRTUAL TABLE local_search USING fts5(report, content='job', content_rowid='id'); INSERT INTO local_search(local_search) VALUES ('rebuild')",
        "CREATE VIRTUAL TABLE local_hours USING fts5(notes, hours UNINDEXED, content=job)",
        "CREATE VIRTUAL TABLE local_hours USING fts4(notes, hours, content=job, notindexed=hours)"
      })
  void publishesFile(String sql) {
    assertThat(planSecondFile(sql).getVersion()).isEqualTo(2);
  }

  private static Migration planSecondFile(String sql) {
    Migration first = MigrationPlanner.planNext(List.of(), SCHEMA_SQL, Clock.SYSTEM).migration();
    return MigrationPlanner.planNext(List.of(first), sql, Clock.SYSTEM).migration();
  }
}
