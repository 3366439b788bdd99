package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.correction.CorrectionCache.Mode;
import io.syncline.planner.correction.CorrectionCache.RunKind;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs generated histories with late edits, writes on the new schema, restarts and restores. Each
 * run that uses the kept rows or a slice must equal the full run of the same edits, and a last full
 * run and search must find nothing. Set {@code -Dsyncline.fuzz.seedCount} for a long run.
 */
@Tag("full")
class FastCorrectionTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 12);
  private static final long FIRST_SEED = Long.getLong("syncline.fuzz.firstSeed", 0);
  private static final int STEP_COUNT = 24;
  private static final Map<RunKind, Long> RUN_COUNTS = new EnumMap<>(RunKind.class);

  private static long yieldingRunCount;

  private final StringBuilder description = new StringBuilder();
  private final List<Path> backups = new ArrayList<>();
  private SplittableRandom random;
  private SliceFileGenerator generator;
  private CorrectionFleet fleet;

  static LongStream listSeeds() {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT);
  }

  @AfterAll
  static void checkRunCounts() {
    System.out.println("runCounts=" + RUN_COUNTS + " yieldingRunCount=" + yieldingRunCount);
    if (SEED_COUNT >= 12) {
      assertThat(RUN_COUNTS.get(RunKind.SLICE)).isGreaterThan(SEED_COUNT);
      assertThat(RUN_COUNTS.get(RunKind.KEPT_ROWS)).isGreaterThan(SEED_COUNT);
      assertThat(yieldingRunCount).isPositive();
    }
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void fastRunsEqualFullRuns(long seed, @TempDir Path directory) {
    random = new SplittableRandom(seed);
    generator = new SliceFileGenerator(random);
    description
        .append("seed=")
        .append(seed)
        .append('\n')
        .append(generator.getSchema())
        .append('\n');
    try (CorrectionFleet openFleet =
        new CorrectionFleet(directory, 5, WriterMode.SQL, generator.getSchema())) {
      fleet = openFleet;
      fleet.setAwaitsCorrections(true);
      fleet.restartCorrections(Mode.VERIFIED_SLICES);
      try {
        runHistory(/* reviewsFirst= */ seed % 3 > 0);
        checkFixpoint();
      } catch (SynclineException e) {
        throw new AssertionError(e.getMessage() + " in " + description, e);
      }
    }
  }

  private void runHistory(boolean reviewsFirst) {
    editSite(1);
    publishFile();
    for (int step = 0; step < STEP_COUNT; step++) {
      int choice = random.nextInt(30);
      if (choice == 0) {
        description.append("restart\n");
        restartCorrections(Mode.VERIFIED_SLICES);
      } else if (choice == 1 && !backups.isEmpty()) {
        description.append("restore\n");
        restartCorrections(Mode.VERIFIED_SLICES);
        fleet.restoreHeadquarters(backups.get(random.nextInt(backups.size())));
      } else if (choice == 2 && fleet.getHeadquarters().getSchema().getVersion() == 2) {
        publishFile();
      } else if (choice < 6) {
        description.append("backup\n");
        backups.add(fleet.backUpHeadquarters());
      }
      deliverEdits();
      if (reviewsFirst) {
        fleet.runReviews(() -> {});
      }
      runCorrections();
      if (!reviewsFirst && random.nextInt(3) == 0) {
        reviewDuringRun();
      }
    }
    fleet.exchangeBatches();
    for (int round = 0; round < 3; round++) {
      fleet.correctLateEdits(() -> {});
      fleet.exchangeBatches();
    }
    fleet.syncAll();
    // With two files, a further run can find what no review requests. A fast one must find it too.
    repeatRunsAndSearches();
    fleet.syncAll();
  }

  private void repeatRunsAndSearches() {
    Replica headquarters = fleet.getHeadquarters();
    LateEditQueue queue = new LateEditQueue(headquarters.getDatabase());
    for (int version : queue.listVersions()) {
      if (fleet.getCache() != null) {
        fleet
            .getCache()
            .addRequest(headquarters.getSchema().findMigration(version).orElseThrow(), Set.of());
      }
      queue.recordReview(version, -1, /* needsRun= */ true);
      queue.setUntracedCount(version, LateEditQueue.Search.DISCARDED, 1);
    }
    fleet.correctLateEdits(() -> {});
  }

  private void publishFile() {
    while (true) {
      String sql = generator.generateFile();
      try {
        fleet.publishMigration(sql);
        description.append("publish ").append(sql).append('\n');
        return;
      } catch (SynclineException e) {
        description.append("refused: ").append(e.getMessage()).append('\n');
      }
    }
  }

  /**
   * The sites 2 and 3 stay on version 1. The sites 4 and 5 migrate, and pull and push at random.
   */
  private void deliverEdits() {
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      editSite(random.nextInt(1, 3));
    }
    int migratedIndex = random.nextInt(3, 5);
    Replica migrated = fleet.getReplicas().get(migratedIndex);
    fleet.migrateSite(migrated);
    if (random.nextInt(3) == 0) {
      description.append("pull ").append(migratedIndex + 1).append('\n');
      fleet.pullBatches(migrated, batch -> true);
    }
    if (random.nextBoolean()) {
      editSite(migratedIndex);
    }
    for (Replica site : fleet.getReplicas().subList(1, 5)) {
      if (random.nextInt(3) > 0) {
        description.append("push ").append(site.getSiteId()).append('\n');
        fleet.pushBatches(site);
      }
    }
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
  }

  private void editSite(int index) {
    Replica site = fleet.getReplicas().get(index);
    String sql = new RandomEditor(random, site).generateStatement();
    boolean enforcesForeignKeys = random.nextInt(3) == 0;
    site.getDatabase().executeScript("PRAGMA foreign_keys = " + enforcesForeignKeys);
    try {
      fleet.editRows(site, sql);
      description.append(
          Text.format(
              "site %d, foreign_keys=%b: %s\n", site.getSiteId(), enforcesForeignKeys, sql));
    } catch (StorageException e) {
      assertThat(e.isStatementError()).as("%s", e).isTrue();
    }
    site.getDatabase().executeScript("PRAGMA foreign_keys = OFF");
  }

  private void runCorrections() {
    description.append("run\n");
    fleet.runCorrections();
    fleet.pushBatches(fleet.getHeadquarters());
    LateEditQueue queue = new LateEditQueue(fleet.getHeadquarters().getDatabase());
    yieldingRunCount += queue.getUntracedCount(2, LateEditQueue.Search.WITHHELD) > 0 ? 1 : 0;
  }

  /** Replaces the shadow while a review's search reads it. */
  private void reviewDuringRun() {
    description.append("review\n");
    int[] remainingCheckCount = {random.nextInt(4)};
    fleet.runReviews(
        () -> {
          if (remainingCheckCount[0]-- == 0) {
            deliverEdits();
            runCorrections();
          }
        });
  }

  private void restartCorrections(@Nullable Mode mode) {
    for (RunKind kind : RunKind.values()) {
      RUN_COUNTS.merge(kind, fleet.getCache().getRunCount(kind), Long::sum);
    }
    fleet.restartCorrections(mode);
  }

  private void checkFixpoint() {
    Database headquarters = fleet.getHeadquarters().getDatabase();
    LateEditQueue queue = new LateEditQueue(headquarters);
    assertThat(queue.getWaitingEditCount()).as("%s", description).isZero();
    assertThat(queue.listClosings(0)).as("%s", description).isEmpty();
    List<String> rows = readRows(fleet.getHeadquarters());
    List<String> listedWrites =
        CorrectionFleet.queryRows(headquarters, "SELECT * FROM _syncline_missed");
    restartCorrections(null);
    repeatRunsAndSearches();

    assertThat(CorrectionFleet.queryRows(headquarters, "SELECT * FROM _syncline_missed"))
        .as("%s", description)
        .containsExactlyElementsOf(listedWrites);
    fleet.syncAll();
    for (Replica site : fleet.getReplicas()) {
      assertThat(readRows(site))
          .as("siteId=%d in %s", site.getSiteId(), description)
          .containsExactlyElementsOf(rows);
    }
  }

  private static List<String> readRows(Replica site) {
    return site.getSchema().getCatalog().getLiveTables().stream()
        .flatMap(
            table ->
                CorrectionFleet.queryRows(
                    site.getDatabase(),
                    "SELECT '" + table.getName() + "', * FROM " + table.getName())
                    .stream())
        .toList();
  }
}
