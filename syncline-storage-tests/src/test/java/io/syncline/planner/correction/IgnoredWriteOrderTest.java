package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late value is listed exactly if a transform discards it, in any order of arrival. */
@Tag("full")
class IgnoredWriteOrderTest {
  private static final int ROW_COUNT = 12;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void listsValuesThatNoSiteShows(int seed, @TempDir Path directory) {
    Random random = new Random(seed);
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            4,
            seed % 2 == 0 ? WriterMode.SQL : WriterMode.PAGE,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INT)")) {
      List<Replica> laptops = new ArrayList<>(fleet.getReplicas().subList(1, 4));
      IntStream.range(0, ROW_COUNT)
          .forEach(
              id ->
                  fleet.editRows(
                      fleet.getHeadquarters(),
                      "INSERT INTO job VALUES (" + id + ", " + chooseState(random) + ", 1)"));
      fleet.syncAll();
      fleet.editRows(laptops.get(0), "UPDATE job SET hours = 8");
      for (int id = 0; id < 2 * ROW_COUNT; id++) {
        fleet.editRows(
            laptops.get(1 + id % 2),
            "UPDATE job SET state = " + chooseState(random) + " WHERE id = " + id / 2);
      }
      fleet.publishMigration("UPDATE job SET hours = 0 WHERE state = 'cancelled'");
      laptops.forEach(fleet::pushBatches);
      for (Replica site : fleet.getReplicas()) {
        Collections.shuffle(laptops, random);
        for (Replica author : laptops) {
          if (random.nextBoolean()) {
            fleet.migrateSite(site);
          }
          fleet.pullBatches(site, batch -> batch.header().siteId() == author.getSiteId());
        }
      }
      fleet.syncAll();

      List<String> expectedEntries =
          fleet
              .getHeadquarters()
              .getDatabase()
              .queryList(
                  "SELECT id FROM job WHERE hours = 0 ORDER BY id",
                  row -> "[" + row.getInt(0) + "] {hours=8}");
      assertThat(expectedEntries).hasSizeBetween(1, ROW_COUNT - 1);
      fleet.assertListedWrites(expectedEntries.toArray(String[]::new));
      assertThat(fleet.getHeadquarters().getStatus().droppedValueCount())
          .isEqualTo(expectedEntries.size());
    }
  }

  private static String chooseState(Random random) {
    return random.nextBoolean() ? "'open'" : "'cancelled'";
  }
}
