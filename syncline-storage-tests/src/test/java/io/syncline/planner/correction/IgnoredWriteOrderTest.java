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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late value is listed exactly if a transform discards it, in any order of arrival. */
@Tag("full")
class IgnoredWriteOrderTest {
  private static final int ROW_COUNT = 12;
  private static final String LABEL_SQL =
      "ALTER TABLE job ADD label TEXT; UPDATE job SET label = region || '/' || state; ALTER TABLE job DROP region; ALTER TABLE job DROP state";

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

  /** The transform reads a column that the previous file backfills. Job 2 has no customer. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void listsValueOnlyIfTransformDiscardsItAfterCorrection(
      boolean awaitsCorrections, boolean hasOtherStatement, @TempDir Path directory) {
    try (CorrectionFleet fleet = createBackfilledFleet(directory)) {
      fleet.setAwaitsCorrections(awaitsCorrections);
      fleet.publishMigration(
          LABEL_SQL
              + (hasOtherStatement
                  ? "; ALTER TABLE job ADD peer_id INT; UPDATE job SET peer_id = (SELECT max(id) FROM customer WHERE id <= customer_id)"
                  : ""));
      fleet.editRows(
          fleet.getReplicas().get(1), "INSERT INTO job VALUES (1, 1, 'done'), (2, NULL, 'open')");
      fleet.syncAll();

      fleet.assertRows("SELECT id, label FROM job", "1|'north/done'", "2|NULL");
      fleet.assertListedWrites("[2] {state='open'}");
    }
  }

  /** The transform ignores the hours until the state changes, and the first file fails on them. */
  @Test
  void keepsEntryThatCorrectionHasAlsoListed(@TempDir Path directory) {
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INT);
            CREATE TABLE report(id INTEGER PRIMARY KEY, hours INT CHECK (hours < 8));
            INSERT INTO job VALUES (1, 'cancelled', 1)""")) {
      fleet.exchangeBatches();
      fleet.publishMigration("INSERT INTO report SELECT id, hours FROM job");
      fleet.publishMigration("UPDATE job SET hours = 0 WHERE state = 'cancelled'");
      Replica author = fleet.getReplicas().get(1);
      Replica colleague = fleet.getReplicas().get(2);
      fleet.editRows(author, "UPDATE job SET hours = 8");
      fleet.editRows(colleague, "UPDATE job SET state = 'open'");
      fleet.migrateSite(author);
      fleet.pushBatches(author);
      fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
      fleet.correctLateEdits(() -> {});
      fleet.pushBatches(fleet.getHeadquarters());
      fleet.pullBatches(author, batch -> true);
      fleet.syncAll();

      fleet.assertRows("SELECT job.hours, report.hours FROM job, report", "8|1");
      fleet.assertListedWrites("[1] {hours=8}");
    }
  }

  private static CorrectionFleet createBackfilledFleet(Path directory) {
    CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            """
            CREATE TABLE customer(id INTEGER PRIMARY KEY, region TEXT); INSERT INTO customer VALUES (1, 'north');
            CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT, state TEXT)""");
    fleet.exchangeBatches();
    fleet.publishMigration(
        "ALTER TABLE job ADD region TEXT; UPDATE job SET region = (SELECT region FROM customer WHERE id = customer_id)");
    return fleet;
  }

  private static String chooseState(Random random) {
    return random.nextBoolean() ? "'open'" : "'cancelled'";
  }
}
