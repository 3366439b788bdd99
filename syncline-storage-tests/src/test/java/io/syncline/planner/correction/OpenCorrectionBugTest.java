package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.ExpectedFailure;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test asserts a promise that a known issue of corrections breaks. */
class OpenCorrectionBugTest {
  private static final String TOTAL_SQL =
      "CREATE TABLE total(id INTEGER PRIMARY KEY, size); INSERT INTO total SELECT 1, sum(size) FROM job";
  private static final String FILTERED_COPY_SQL =
      "CREATE TABLE urgent_job(id INTEGER PRIMARY KEY, size); INSERT INTO urgent_job SELECT id, size FROM job WHERE is_urgent; DROP TABLE job";

  private CorrectionFleet fleet;
  private Replica laptop;
  private Replica otherLaptop;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, size INT, is_urgent INT); INSERT INTO job VALUES (1, 100, 1), (2, 10, 0)");
    laptop = fleet.getReplicas().get(1);
    otherLaptop = fleet.getReplicas().get(2);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  @ExpectedFailure("corr70")
  void restoredHeadquartersKeepsCorrectionThatItHasNotRegained() {
    fleet.publishMigration(TOTAL_SQL);
    Path backup = fleet.backUpHeadquarters();
    fleet.editRows(laptop, "DELETE FROM job WHERE id = 1");
    syncLaptop();
    assertThat(laptop.getDatabase().queryLong("SELECT size FROM total")).isEqualTo(10);

    fleet.restoreHeadquarters(backup);
    fleet.editRows(otherLaptop, "UPDATE job SET size = 11 WHERE id = 2");
    fleet
        .getHeadquarters()
        .mergeBatches(otherLaptop.getSealedBatches().listBatches(0, 9), Map.of());
    fleet.correctLateEdits(() -> {});
    fleet.exchangeBatches();

    assertThat(laptop.getDatabase().queryLong("SELECT size FROM total")).isIn(10L, 11L);
  }

  @Test
  @ExpectedFailure("corr72")
  void failingEditsDoNotDelayCorrectionOfOtherSite() {
    fleet.publishMigration(
        "CREATE TABLE copy(id INTEGER PRIMARY KEY, size NOT NULL); INSERT INTO copy SELECT id, size FROM job");
    fleet.editRows(
        laptop,
        "WITH RECURSIVE series(id) AS (VALUES (10) UNION ALL SELECT id + 1 FROM series LIMIT 600) INSERT INTO job(id) SELECT id FROM series");
    fleet.editRows(otherLaptop, "UPDATE job SET size = 11 WHERE id = 2");
    fleet.exchangeBatches();
    AtomicInteger remainingRunCount = new AtomicInteger(32);
    try {
      fleet.correctLateEdits(
          () -> {
            if (remainingRunCount.decrementAndGet() < 0) {
              throw new CancellationException();
            }
          });
    } catch (CancellationException e) {
      assertThat(
              fleet.getHeadquarters().getDatabase().queryLong("SELECT size FROM copy WHERE id = 2"))
          .isEqualTo(11);
    }
  }

  @Test
  @ExpectedFailure("corr73")
  void valueThatRemovesRowFromFilteredCopyIsNotListed() {
    fleet.publishMigration(FILTERED_COPY_SQL);
    fleet.editRows(laptop, "UPDATE job SET is_urgent = 0 WHERE id = 1");
    fleet.syncAll();
    fleet.assertRows("SELECT * FROM urgent_job");
    fleet.assertListedWrites();
  }

  @Test
  @ExpectedFailure("corr73")
  void valueThatLaterEditMakesEffectiveIsNotListed() {
    fleet.publishMigration(FILTERED_COPY_SQL);
    fleet.editRows(laptop, "UPDATE job SET size = 11 WHERE id = 2");
    fleet.editRows(otherLaptop, "UPDATE job SET is_urgent = 1 WHERE id = 2");
    syncLaptop();
    fleet.syncAll();
    fleet.assertRows("SELECT * FROM urgent_job", "1|100", "2|11");
    fleet.assertListedWrites();
  }

  private void syncLaptop() {
    fleet.pushBatches(laptop);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});
    fleet.pushBatches(fleet.getHeadquarters());
    fleet.migrateSite(laptop);
    fleet.pullBatches(laptop, batch -> true);
  }
}
