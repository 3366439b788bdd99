package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.wal.WalManager;
import io.syncline.pages.wal.WritePause;
import io.syncline.storage.ExpectedFailure;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.WritePauseController.State;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site migrates although its application saves whenever it gets the write lock. */
@Tag("full")
class WritePauseTest {
  private static final int MAX_ROUND_COUNT = 6;

  /**
   * A pause starts in one round, pushes in the next, and then awaits its own and the other site's
   * correction.
   */
  private static final int MAX_BLOCKED_ROUND_COUNT = 3;

  private static final int LONG_MIGRATION_ROUND_COUNT = 6;
  private static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, region TEXT); INSERT INTO customer VALUES (1, 'north');
      CREATE TABLE visit(id INTEGER PRIMARY KEY, customer_id INT);
      CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT)""";
  private static final String INSERT_VISIT_SQL = "INSERT INTO visit(id, customer_id) VALUES (?, 1)";
  private static final String BACKFILL_SQL =
      "ALTER TABLE job ADD region{version} TEXT; UPDATE job SET region{version} = (SELECT region FROM customer WHERE id = customer_id); CREATE INDEX job_{version} ON job(customer_id, id)";

  @TempDir Path directory;
  private String saveSql = "INSERT INTO job(id, customer_id) VALUES (?, 1)";
  private int savedRowCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("syncline.fuzz.seedCount", 6));
  }

  /** Both laptops write, so each also awaits the confirmation of the other's edits. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void siteMigratesWhileItKeepsWritingUsedColumn(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    WriterMode writerMode = seed % 2 == 0 ? WriterMode.SQL : WriterMode.PAGE;
    int roundCount =
        MAX_ROUND_COUNT + (writerMode == WriterMode.PAGE ? LONG_MIGRATION_ROUND_COUNT : 0);
    try (CorrectionFleet fleet = createFleet(writerMode)) {
      Map<Integer, Integer> blockedRoundCounts = new HashMap<>();
      int lastVersion = random.nextInt(2, 4);
      if (lastVersion == 3) {
        fleet.publishMigration(BACKFILL_SQL.replace("{version}", "3"));
      }
      for (int round = 0; round < roundCount; round++) {
        for (Replica laptop : fleet.getReplicas().subList(1, 3)) {
          if (laptop.getSchema().getVersion() < lastVersion) {
            trySave(fleet, laptop);
            pushEdits(fleet, laptop);
            if (random.nextBoolean()) {
              correctEdits(fleet);
            }
            trySave(fleet, laptop);
            pullAndUpdatePause(fleet, laptop);
            if (!trySave(fleet, laptop)) {
              assertThat(blockedRoundCounts.merge(laptop.getSiteId(), 1, Integer::sum))
                  .as("blocked rounds of siteId=%d", laptop.getSiteId())
                  .isLessThanOrEqualTo(MAX_BLOCKED_ROUND_COUNT);
            }
          }
        }
        correctEdits(fleet);
        if (writerMode == WriterMode.PAGE) { // Every migration is then a long one.
          fleet.advanceTime(Duration.ofSeconds(110));
        }
      }

      for (Replica laptop : fleet.getReplicas().subList(1, 3)) {
        assertThat(laptop.getSchema().getVersion()).isEqualTo(lastVersion);
        assertThat(trySave(fleet, laptop)).isTrue();
        laptop.sealEdits();
      }
      fleet.syncAll();
      fleet.assertRows("SELECT count(*) FROM job", String.valueOf(savedRowCount));
    }
  }

  @Test
  void siteMigratesWhileItKeepsUpdatingUsedColumn() {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL)) {
      Replica laptop = fleet.getReplicas().get(1);
      trySave(fleet, laptop);
      saveSql = "UPDATE job SET customer_id = ?";
      pullAndUpdatePause(fleet, laptop);
      assertThat(confirmAndSave(fleet, laptop, Duration.ZERO)).isEqualTo(State.PAUSED);
      pushEdits(fleet, laptop);
      correctEdits(fleet);
      assertThat(trySave(fleet, laptop)).isFalse();

      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.NOT_WAITING);
      assertThat(
              CorrectionFleet.queryRows(
                  laptop.getDatabase(), "SELECT customer_id, region2 FROM job"))
          .containsExactly("2|NULL");
      assertThat(trySave(fleet, laptop)).isTrue();
    }
  }

  /** Headquarters first confirms the edits before the queued ones, and then each run's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialConfirmationStartsNoPauseWithoutFurtherLateEdit(boolean sealsUnusedEdits) {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL)) {
      Replica laptop = fleet.getReplicas().get(1);
      fleet.editRows(laptop, "INSERT INTO job VALUES (-1, 1)");
      fleet.pushBatches(laptop);
      fleet.editRows(laptop, "INSERT INTO job VALUES (-2, 1)");
      fleet.advanceTime(Duration.ofSeconds(1));
      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.WAITING);
      saveSql = INSERT_VISIT_SQL;
      trySave(fleet, laptop);
      if (sealsUnusedEdits) {
        laptop.sealEdits();
      }
      correctEdits(fleet);
      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.WAITING);
      assertThat(trySave(fleet, laptop)).isTrue();
      pushEdits(fleet, laptop);
      correctEdits(fleet);
      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.NOT_WAITING);
    }
  }

  @Test
  void sealedLateEditDuringWaitStartsPause() {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL)) {
      Replica laptop = fleet.getReplicas().get(1);
      trySave(fleet, laptop);
      pushEdits(fleet, laptop);
      pullAndUpdatePause(fleet, laptop);
      fleet.editRows(laptop, "INSERT INTO job VALUES (-1, 1)");
      correctEdits(fleet);
      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.PAUSED);
    }
  }

  @Test
  void pauseNeedsNewConfirmationOfRecentEdit() {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL)) {
      Replica laptop = fleet.getReplicas().get(1);
      trySave(fleet, laptop);
      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.WAITING);
      assertThat(confirmAndSave(fleet, laptop, Duration.ofMinutes(3))).isEqualTo(State.RESTARTED);
      assertThat(confirmAndSave(fleet, laptop, Duration.ZERO)).isEqualTo(State.PAUSED);
      assertThat(trySave(fleet, laptop)).isFalse();

      laptop.getWritePauseController().stopPause();
      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.WAITING);
      fleet.advanceTime(Duration.ofSeconds(30));
      assertThat(trySave(fleet, laptop)).isTrue();
      assertThat(pullAndUpdatePause(fleet, laptop)).isEqualTo(State.WAITING);
    }
  }

  @Test
  @ExpectedFailure("late22")
  void siteMigratesWhileCorrectionsTakeMinutes() {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL)) {
      Replica laptop = fleet.getReplicas().get(1);
      for (int round = 0; round < MAX_ROUND_COUNT; round++) {
        pushEdits(fleet, laptop);
        correctEdits(fleet);
        fleet.advanceTime(Duration.ofMinutes(3));
        trySave(fleet, laptop);
        pullAndUpdatePause(fleet, laptop);
      }

      assertThat(laptop.getSchema().getVersion()).isEqualTo(2);
    }
  }

  @Test
  void failedPauseDelaysTheNext() {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL)) {
      Replica laptop = fleet.getReplicas().get(1);
      trySave(fleet, laptop);
      pullAndUpdatePause(fleet, laptop);
      assertThat(confirmAndSave(fleet, laptop, Duration.ZERO)).isEqualTo(State.PAUSED);
      fleet.advanceTime(Duration.ofSeconds(10));
      laptop.getWritePauseController().stopPause();

      assertThat(confirmAndSave(fleet, laptop, Duration.ZERO)).isEqualTo(State.RESTARTED);
      assertThat(confirmAndSave(fleet, laptop, Duration.ofSeconds(41))).isEqualTo(State.PAUSED);
    }
  }

  @Test
  void longMigrationDelaysThePause() {
    try (CorrectionFleet fleet = createFleet(WriterMode.PAGE)) {
      Replica laptop = fleet.getReplicas().get(1);
      trySave(fleet, laptop);
      pullAndUpdatePause(fleet, laptop);
      assertThat(confirmAndSave(fleet, laptop, Duration.ZERO)).isEqualTo(State.RESTARTED);
      assertThat(laptop.getSchema().hasLongMigration()).isTrue();
      restartWaitEachMinute(fleet, laptop, 9);
      assertThat(confirmAndSave(fleet, laptop, Duration.ofMinutes(1))).isEqualTo(State.PAUSED);
    }
  }

  /** Each gap counts as two minutes, so a site that syncs only once an hour also migrates. */
  @Test
  void offlineHourDoesNotEndDelayOfLongMigration() {
    try (CorrectionFleet fleet = createFleet(WriterMode.PAGE)) {
      Replica laptop = fleet.getReplicas().get(1);
      trySave(fleet, laptop);
      pullAndUpdatePause(fleet, laptop);
      for (int hour = 0; hour < 5; hour++) {
        assertThat(confirmAndSave(fleet, laptop, Duration.ZERO)).isEqualTo(State.RESTARTED);
        fleet.advanceTime(Duration.ofHours(1));
        trySave(fleet, laptop);
      }

      assertThat(confirmAndSave(fleet, laptop, Duration.ZERO)).isEqualTo(State.PAUSED);
    }
  }

  @Test
  void pinnedSitePausesWhileEarlierVersionAwaitsOtherSite() {
    try (CorrectionFleet fleet = createPinnedFleet()) {
      Replica laptop = fleet.getReplicas().get(1);
      Replica other = fleet.getReplicas().get(2);
      saveSql = INSERT_VISIT_SQL;
      trySave(fleet, laptop);
      for (int round = 0; round < MAX_ROUND_COUNT; round++) {
        pushEdits(fleet, laptop);
        correctEdits(fleet);
        fleet.editRows(other, "INSERT INTO job(customer_id) VALUES (1)");
        pushEdits(fleet, other);
        trySave(fleet, laptop);
        fleet.pullBatches(laptop, batch -> true);
        pullAndUpdatePause(fleet, laptop);
      }

      assertThat(laptop.getSchema().getVersion()).isEqualTo(3);
    }
  }

  @Test
  void pinnedSitePausesWhileItsWaitAlternatesBetweenVersions() {
    try (CorrectionFleet fleet = createPinnedFleet()) {
      Replica laptop = fleet.getReplicas().get(1);
      String insertJobSql = saveSql;
      trySave(fleet, laptop);
      pullAndUpdatePause(fleet, laptop);
      for (int round = 0; round < MAX_ROUND_COUNT && laptop.getSchema().getVersion() < 3; round++) {
        saveSql = round % 2 == 0 ? INSERT_VISIT_SQL : insertJobSql;
        pushEdits(fleet, laptop);
        correctEdits(fleet);
        trySave(fleet, laptop);
        pullAndUpdatePause(fleet, laptop);
      }

      assertThat(laptop.getSchema().getVersion()).isEqualTo(3);
    }
  }

  /** The applications of versions 1 and 3 do not open version 2. */
  @Test
  @ExpectedFailure("jdbc81")
  void pinnedSiteKeepsItsVersionWhileLaterMigrationIsMissing() {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL)) {
      Replica laptop = fleet.getReplicas().get(1);
      laptop.getSchema().setPin(3);
      pullAndUpdatePause(fleet, laptop);

      assertThat(laptop.getSchema().getVersion()).isOne();
    }
  }

  @Test
  @ExpectedFailure("fix13")
  void longMigrationOfWritingSiteRunsOutsideTheLock() {
    try (CorrectionFleet fleet = createFleet(WriterMode.PAGE)) {
      Replica laptop = fleet.getReplicas().get(1);
      trySave(fleet, laptop);
      pullAndUpdatePause(fleet, laptop);
      confirmAndSave(fleet, laptop, Duration.ZERO);
      restartWaitEachMinute(fleet, laptop, 9);
      confirmAndSave(fleet, laptop, Duration.ofMinutes(1));

      assertThat(laptop.getSchema().hasLongMigration())
          .as("the page writer builds the copies")
          .isTrue();
    }
  }

  @Test
  void timeoutReleasesLockWithoutTheReplicaThread() {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL);
        WalManager walManager =
            new WalManager(fleet.getHeadquarters().getDatabase().getFile(), Runnable::run)) {
      WritePause pause = walManager.getWritePause();
      pause.startPause(200, Clock.SYSTEM);

      fleet.editRows(fleet.getHeadquarters(), "DELETE FROM customer");

      assertThat(pause.isActive()).isFalse();
    }
  }

  /** Otherwise a slow machine would end the pauses of the tests above. */
  @Test
  void timeoutFollowsTheInjectedClock() throws InterruptedException {
    try (CorrectionFleet fleet = createFleet(WriterMode.SQL);
        WalManager walManager =
            new WalManager(fleet.getHeadquarters().getDatabase().getFile(), Runnable::run)) {
      WritePause pause = walManager.getWritePause();
      pause.startPause(10, fleet);
      Thread.sleep(200);
      assertThat(pause.isActive()).isTrue();
      fleet.editRows(fleet.getHeadquarters(), "DELETE FROM customer"); // Advances the clock first.
      assertThat(pause.isActive()).isFalse();
    }
  }

  private CorrectionFleet createFleet(WriterMode writerMode) {
    CorrectionFleet fleet = new CorrectionFleet(directory, 3, writerMode, SCHEMA);
    fleet.exchangeBatches();
    fleet.setAwaitsCorrections(true);
    fleet.publishMigration(BACKFILL_SQL.replace("{version}", "2"));
    return fleet;
  }

  /** Version 2 uses {@code job}, version 3 uses {@code visit}, and the first laptop has pin 3. */
  private CorrectionFleet createPinnedFleet() {
    CorrectionFleet fleet = createFleet(WriterMode.SQL);
    fleet.publishMigration(BACKFILL_SQL.replace("{version}", "3").replace("job", "visit"));
    fleet.getReplicas().get(1).getSchema().setPin(3);
    return fleet;
  }

  private void restartWaitEachMinute(CorrectionFleet fleet, Replica laptop, int minuteCount) {
    for (int minute = 0; minute < minuteCount; minute++) {
      assertThat(confirmAndSave(fleet, laptop, Duration.ofMinutes(1))).isEqualTo(State.RESTARTED);
    }
  }

  /** Saves a row while the confirmation of the earlier ones is in transit for {@code delay}. */
  private State confirmAndSave(CorrectionFleet fleet, Replica laptop, Duration delay) {
    pushEdits(fleet, laptop);
    correctEdits(fleet);
    fleet.advanceTime(delay);
    assertThat(trySave(fleet, laptop)).isTrue();
    return pullAndUpdatePause(fleet, laptop);
  }

  /** Runs {@link #saveSql} through an application's connection, unless the write lock is held. */
  private boolean trySave(CorrectionFleet fleet, Replica laptop) {
    int previousCount = savedRowCount;
    try (Database application = Database.open(laptop.getDatabase().getFile(), fleet)) {
      application.runOptionalTransaction(() -> application.execute(saveSql, ++savedRowCount));
    }
    fleet.advanceTime(Duration.ofMillis(10));
    return savedRowCount > previousCount;
  }

  private static void pushEdits(CorrectionFleet fleet, Replica laptop) {
    laptop.sealEdits();
    fleet.pushBatches(laptop);
  }

  private static void correctEdits(CorrectionFleet fleet) {
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});
    fleet.pushBatches(fleet.getHeadquarters());
  }

  private static State pullAndUpdatePause(CorrectionFleet fleet, Replica laptop) {
    fleet.migrateSite(laptop);
    fleet.pullBatches(laptop, batch -> true);
    return laptop.getWritePauseController().updatePause(/* canStart= */ true);
  }
}
