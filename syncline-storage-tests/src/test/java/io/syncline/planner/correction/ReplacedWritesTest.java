package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A write loses unseen to a late edit. Its author lists it once, also if a file deletes the row.
 */
class ReplacedWritesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UPDATE job SET note = 'late' WHERE id = 1 | 1 | false
          UPDATE job SET note = 'late' WHERE id = 1 | 1 | true
          UPDATE job SET note = 'late' WHERE id = 1 | 2 | true
          DELETE FROM job WHERE id = 1              | 1 | false
          DELETE FROM job WHERE id = 1              | 1 | true
          DELETE FROM job WHERE id = 1              | 2 | true
          """)
  void authorListsLostValueOnce(
      String lateSql, int archivedId, boolean followsPublication, @TempDir Path directory) {
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, note); INSERT INTO job VALUES (1, 'seed'), (2, 'seed')")) {
      Replica author = fleet.getReplicas().get(1);
      Replica lateLaptop = fleet.getReplicas().get(2);
      fleet.editRows(author, "UPDATE job SET note = 'lost' WHERE id = 1");
      fleet.pushBatches(author);
      fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
      if (!followsPublication) {
        fleet.editRows(lateLaptop, lateSql);
      }
      fleet.publishMigration(
          """
          CREATE TABLE archive(id INTEGER PRIMARY KEY, note);
          INSERT INTO archive SELECT * FROM job WHERE id = ?; DELETE FROM job WHERE id = ?"""
              .replace("?", String.valueOf(archivedId)));
      if (followsPublication) {
        fleet.editRows(lateLaptop, lateSql);
      }
      fleet.syncAll();
      assertThat(
              CorrectionFleet.queryRows(
                  author.getDatabase(),
                  "SELECT value FROM _syncline_missed UNION ALL SELECT lost_value FROM syncline_conflicts"))
          .containsExactly("'lost'");
    }
  }

  /**
   * In {@code history}, A is the author's write of a moved column; B, C and D are another laptop's
   * writes and DELETE; m is the migration. With h and b, headquarters and that laptop receive A,
   * and with H headquarters receives that laptop's edits.
   */
  @ParameterizedTest
  @CsvSource({
    "A h m B C, 'A'",
    "A h m B C D, 'A'",
    "A m B C, 'A'",
    "A B C m, 'A'",
    "A B C H m, 'A'",
    "A h b m B C, ",
    "A b m B C, ",
    "A b m B C D, "
  })
  void earliestLaterWriteDecides(
      String history, @Nullable String expectedValue, @TempDir Path directory) {
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, note); INSERT INTO job VALUES (1, 'seed')")) {
      Replica author = fleet.getReplicas().get(1);
      Replica lateLaptop = fleet.getReplicas().get(2);
      for (String step : history.split(" ", -1)) {
        switch (step) {
          case "A" -> fleet.editRows(author, "UPDATE job SET note = 'A'");
          case "D" -> fleet.editRows(lateLaptop, "DELETE FROM job");
          case "H", "h", "b" -> {
            fleet.pushBatches(step.equals("H") ? lateLaptop : author);
            fleet.pullBatches(
                step.equals("b") ? lateLaptop : fleet.getHeadquarters(), batch -> true);
          }
          case "m" ->
              fleet.publishMigration(
                  "CREATE TABLE note(id INTEGER PRIMARY KEY, body); INSERT INTO note SELECT * FROM job; ALTER TABLE job DROP note");
          default -> fleet.editRows(lateLaptop, "UPDATE job SET note = '" + step + "'");
        }
      }
      fleet.syncAll();
      assertThat(
              author
                  .getDatabase()
                  .queryList("SELECT value FROM _syncline_missed", row -> row.getString(0)))
          .isEqualTo(expectedValue == null ? List.of() : List.of(expectedValue));
    }
  }
}
