package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A file copies a table. The last late value of each row shows in the copy or is listed, whatever
 * migrated sites write to both tables, and in any order of delivery.
 */
class YieldedCopyHistoryTest {
  private static final String MOVE_SQL =
      "CREATE TABLE moved(id INTEGER PRIMARY KEY, note); INSERT INTO moved SELECT id, note FROM copy; ALTER TABLE copy DROP note";
  private static final int ROW_COUNT = 2;
  private static final int STEP_COUNT = 40;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 10));
  }

  @Test
  void lateValueIsListedIfCopyWasWrittenTwice(@TempDir Path directory) {
    try (CorrectionFleet fleet = createFleet(directory)) {
      fleet.editRows(fleet.getHeadquarters(), "UPDATE copy SET note = 'first' WHERE id = 0");
      fleet.editRows(fleet.getHeadquarters(), "UPDATE copy SET note = 'second' WHERE id = 0");
      fleet.editRows(fleet.getReplicas().get(1), "UPDATE job SET note = 'late' WHERE id = 0");
      fleet.syncAll();
      fleet.assertRows("SELECT note FROM copy WHERE id = 0", "'second'");
      fleet.assertListedWrites("[0] {note='late'}");
    }
  }

  @Test
  void lateValueIsListedIfLaterFileHasMovedCopy(@TempDir Path directory) {
    try (CorrectionFleet fleet = createFleet(directory)) {
      fleet.editRows(fleet.getHeadquarters(), "UPDATE copy SET note = 'first' WHERE id = 0");
      fleet.publishMigration(MOVE_SQL);
      fleet.editRows(fleet.getReplicas().get(1), "UPDATE job SET note = 'late' WHERE id = 0");
      fleet.syncAll();
      fleet.assertRows("SELECT note FROM moved WHERE id = 0", "'first'");
      fleet.assertListedWrites("[0] {note='late'}");
    }
  }

  @Test
  void lateValueIsNotListedIfMovedCopyWasReplacedKnowingly(@TempDir Path directory) {
    try (CorrectionFleet fleet = createFleet(directory)) {
      Replica laptop = fleet.getReplicas().get(2);
      fleet.migrateSite(laptop);
      fleet.publishMigration(MOVE_SQL);
      fleet.editRows(fleet.getReplicas().get(1), "UPDATE job SET note = 'late' WHERE id = 0");
      fleet.pushBatches(fleet.getReplicas().get(1));
      fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
      fleet.correctLateEdits(() -> {});
      fleet.pushBatches(fleet.getHeadquarters());
      fleet.pullBatches(laptop, batch -> true);
      assertThat(fleet.editRows(laptop, "UPDATE copy SET note = 'first' WHERE note = 'late'"))
          .isTrue();
      fleet.editRows(laptop, "UPDATE copy SET note = 'second' WHERE id = 0");
      fleet.syncAll();
      fleet.assertRows("SELECT note FROM moved WHERE id = 0", "'second'");
      fleet.assertListedWrites();
    }
  }

  /** With an odd seed, a second file moves the copied column during the history. */
  @Tag("full")
  @ParameterizedTest
  @MethodSource("listSeeds")
  void lateValueShowsInCopyOrIsListed(long seed, @TempDir Path directory) {
    try (CorrectionFleet fleet = createFleet(directory)) {
      Replica headquarters = fleet.getHeadquarters();
      Replica lateLaptop = fleet.getReplicas().get(1);
      List<Replica> migratedSites = new ArrayList<>(fleet.getReplicas());
      migratedSites.remove(lateLaptop);
      migratedSites.forEach(fleet::migrateSite);
      Random random = new Random(seed);
      int moveStep = seed % 2 == 1 ? random.nextInt(STEP_COUNT) : -1;
      Map<Integer, String> lateValues = new HashMap<>();
      List<String> trace = new ArrayList<>();
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step == moveStep) {
          fleet.publishMigration(MOVE_SQL);
          trace.add("move");
        }
        Replica site = migratedSites.get(random.nextInt(migratedSites.size()));
        int id = random.nextInt(ROW_COUNT);
        int action = random.nextInt(12);
        trace.add("action=" + action + " siteId=" + site.getSiteId() + " id=" + id);
        String condition = " WHERE id = " + id;
        String assignment = " SET note = 'value-" + step + "'" + condition;
        // A write whose author sees the late value ends the need to list it.
        Consumer<String> replacer =
            table ->
                CorrectionFleet.queryRows(
                        site.getDatabase(), "SELECT note FROM " + table + condition)
                    .forEach(value -> lateValues.remove(id, value));
        switch (action) {
          case 0, 1 -> {
            if (fleet.editRows(lateLaptop, "UPDATE job" + assignment)) {
              lateValues.put(id, "'value-" + step + "'");
            }
          }
          case 2, 3 -> {
            replacer.accept(getCopyName(site));
            fleet.editRows(site, "UPDATE " + getCopyName(site) + assignment);
          }
          case 4 -> fleet.editRows(site, "UPDATE job" + assignment);
          case 5 -> {
            replacer.accept("job");
            fleet.editRows(site, "DELETE FROM job" + condition);
          }
          case 6 -> fleet.pushBatches(lateLaptop);
          case 7 -> fleet.pushBatches(site);
          case 8 -> fleet.pullBatches(site, batch -> true);
          case 9 -> fleet.pullBatches(headquarters, batch -> true);
          default -> fleet.runCorrectionStep(() -> {});
        }
      }
      fleet.syncAll();
      String query =
          "SELECT note FROM "
              + getCopyName(headquarters)
              + " UNION SELECT value FROM _syncline_missed";
      assertThat(lateValues.values())
          .as("trace=%s", trace)
          .isSubsetOf(CorrectionFleet.queryRows(headquarters.getDatabase(), query));
    }
  }

  private static String getCopyName(Replica site) {
    return site.getSchema().getVersion() == 2 ? "copy" : "moved";
  }

  private static CorrectionFleet createFleet(Path directory) {
    CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            4,
            WriterMode.SQL,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, note); INSERT INTO job VALUES (0, 'seed'), (1, 'seed')");
    fleet.publishMigration(
        "CREATE TABLE copy(id INTEGER PRIMARY KEY, note); INSERT INTO copy SELECT id, note FROM job");
    return fleet;
  }
}
