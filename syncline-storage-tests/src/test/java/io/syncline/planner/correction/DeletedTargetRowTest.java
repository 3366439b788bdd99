package io.syncline.planner.correction;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The new schema deletes the row into which a file moves or copies a late value. */
class DeletedTargetRowTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DROP TABLE note            | UPDATE note SET body = 'late'       | false | [1] {body='late'}
          DROP TABLE note            | UPDATE note SET body = 'late'       | true  | [1] {body='late'}
          ALTER TABLE note DROP body | UPDATE note SET body = 'late'       | false | [1] {body='late'}
          DROP TABLE note            | INSERT INTO note VALUES (2, 'late') | false | [2] {body='late'}
          DROP TABLE note            | DELETE FROM note                    | false |
          ALTER TABLE note ADD extra | UPDATE note SET body = 'late'       | false |
          ALTER TABLE note ADD extra | INSERT INTO note VALUES (2, 'late') | false |
          """)
  void lateValueIsListedIfItsSourceIsDropped(
      String lastStatement,
      String lateSql,
      boolean isCorrectionFirst,
      @Nullable String expectedWrite,
      @TempDir Path directory) {
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TABLE note(job_id INTEGER PRIMARY KEY, body);
            INSERT INTO job VALUES (1), (2); INSERT INTO note VALUES (1, 'seed')""")) {
      Replica lateLaptop = fleet.getReplicas().get(1);
      Replica migratedLaptop = fleet.getReplicas().get(2);
      fleet.publishMigration(
          "ALTER TABLE job ADD text; UPDATE job SET text = (SELECT body FROM note WHERE job_id = job.id); "
              + lastStatement);
      fleet.migrateSite(migratedLaptop);
      fleet.editRows(migratedLaptop, "DELETE FROM job");
      fleet.editRows(lateLaptop, lateSql);
      if (isCorrectionFirst) {
        fleet.pushBatches(lateLaptop);
        fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
        fleet.correctLateEdits(() -> {});
      }
      fleet.syncAll();
      fleet.assertRows("SELECT * FROM job");
      fleet.assertListedWrites(
          expectedWrite == null ? new String[0] : new String[] {expectedWrite});
    }
  }
}
