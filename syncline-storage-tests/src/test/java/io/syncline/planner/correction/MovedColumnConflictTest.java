package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A site lists the same lost values whether it merges the earlier edits before or after a migration
 * that moves their column.
 */
class MovedColumnConflictTest {
  private static final String COPY_SQL =
      "CREATE TABLE moved(id TEXT PRIMARY KEY, note); INSERT INTO moved SELECT 'x' || id || length(id), note FROM job; ";
  private static final List<String> MIGRATIONS =
      List.of(
          COPY_SQL + "ALTER TABLE job DROP note",
          COPY_SQL + "DROP TABLE job",
          "ALTER TABLE job ADD text; UPDATE job SET text = (SELECT count(*) FROM job) || note; ALTER TABLE job DROP note");
  private static final List<String> EDITS =
      List.of(
          "UPDATE job SET note = '$value' WHERE id = '$id'",
          "UPDATE job SET note = '$value', state = '$value' WHERE id = '$id'",
          "UPDATE job SET note = '$value' WHERE id = '$id'",
          "DELETE FROM job WHERE id = '$id'");
  private static final int STEP_COUNT = 14;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lostValuesDoNotDependOnOrderOfMigrationAndMerge(long seed, @TempDir Path directory) {
    assertThat(listLostNotes(seed, directory.resolve("after"), /* migratesFirst= */ true))
        .isEqualTo(listLostNotes(seed, directory.resolve("before"), /* migratesFirst= */ false));
  }

  private static List<String> listLostNotes(long seed, Path directory, boolean migratesFirst) {
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            4,
            seed % 2 == 0 ? WriterMode.PAGE : WriterMode.SQL,
            """
            CREATE TABLE job(id TEXT PRIMARY KEY COLLATE NOCASE, state, note);
            INSERT INTO job VALUES ('A', 'open', 'seed'), ('B', 'open', 'seed')""")) {
      Random random = new Random(seed);
      List<Replica> laptops = fleet.getReplicas().subList(1, 4);
      for (int step = 0; step < STEP_COUNT; step++) {
        Replica laptop = laptops.get(random.nextInt(laptops.size()));
        if (random.nextInt(3) == 0) {
          fleet.pullBatches(laptop, batch -> true);
        }
        String edit = EDITS.get(random.nextInt(EDITS.size() - (step < STEP_COUNT / 2 ? 1 : 0)));
        fleet.editRows(
            laptop,
            edit.replace("$id", random.nextBoolean() ? "A" : "B")
                .replace("$value", "value-" + step));
        fleet.pushBatches(laptop);
      }
      fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
      if (!migratesFirst) {
        fleet.exchangeBatches();
      }
      fleet.publishMigration(MIGRATIONS.get((int) (seed % MIGRATIONS.size())));
      fleet.syncAll();
      List<String> lostNotes = new ArrayList<>();
      for (Replica laptop : laptops) {
        lostNotes.addAll(
            CorrectionFleet.queryRows(
                laptop.getDatabase(),
                "SELECT row_key, kind, lost_value FROM syncline_conflicts WHERE column_name = 'note'"));
        assertThat(
                laptop
                    .getDatabase()
                    .queryLong(
                        "SELECT 1 FROM _syncline_conflict WHERE table_id < 0 AND column_id > 0"))
            .as("tracked writes of siteId=%d", laptop.getSiteId())
            .isZero();
      }
      return lostNotes;
    }
  }
}
