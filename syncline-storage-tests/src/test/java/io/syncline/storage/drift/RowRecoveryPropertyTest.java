package io.syncline.storage.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.SynclineException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.migration.RepairReport;
import io.syncline.storage.migration.TestSite;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random edits and syncs, then writes without capture, then a repair against an old or new
 * reference.
 */
@Tag("full")
class RowRecoveryPropertyTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 40);
  private static final String ROWS = "SELECT * FROM t ORDER BY id";

  private static final List<String> MIGRATIONS =
      List.of(
          "UPDATE t SET a = a * 10 + 1",
          "UPDATE t SET b = b * 10 + a",
          "UPDATE t SET a = b, b = a",
          "UPDATE t SET b = b + 7");

  private RepairFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new RepairFleet(
            directory,
            "CREATE TABLE t(id TEXT PRIMARY KEY COLLATE NOCASE, a, b); INSERT INTO t VALUES ('k0', 0, 0), ('k1', 0, 0), ('k2', 0, 0)");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static LongStream listSeeds() {
    // Seed 493 seals a conflicting edit of a dropped table.
    return LongStream.concat(LongStream.range(0, SEED_COUNT), LongStream.of(493));
  }

  /** The reference can lag, be ahead by late edits, and be ahead by transforms. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void recordsNoEditIfNoWriteWasMissed(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Replica> replicas = List.of(fleet.depot, fleet.device, fleet.otherDevice);
    for (int count = random.nextInt(4, 16); count > 0; count--) {
      Replica replica = replicas.get(random.nextInt(3));
      switch (random.nextInt(7)) {
        case 0 -> fleet.publishMigration(MIGRATIONS.get(random.nextInt(MIGRATIONS.size())));
        case 1 -> fleet.device.applyPendingMigrations();
        case 2, 3 -> writeRows(replica, random);
        default -> SchemaRepairTest.sendEdits(replica, replicas.get(random.nextInt(2)));
      }
    }
    Database database = fleet.device.getDatabase();
    database.runInTransaction(
        () -> fleet.device.getOutbox().reconcileRows(fleet.device.getSchema().getCatalog()));
    switch (random.nextInt(3)) {
      case 0 -> SchemaRepairTest.dropCaptureTriggers(fleet.device);
      case 1 -> database.executeScript("DROP TABLE t");
      default ->
          database.executeScript(
              "CREATE TABLE u AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t AS SELECT * FROM u");
    }

    RepairReport report = repairDevice(fleet.writeReference());

    assertThat(report.problems()).isEmpty();
    assertThat(report.actions()).contains("recorded 0 missed edits to t");
    fleet.queryConvergedRows(ROWS);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesAndKeepsWritesThatNoOtherSiteContests(long seed) {
    Replica depot = fleet.depot;
    Replica device = fleet.device;
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = random.nextInt(6); count > 0; count--) {
      Replica author = random.nextBoolean() ? depot : device;
      writeRows(author, random);
      if (random.nextBoolean()) {
        SchemaRepairTest.sendEdits(author, author.equals(depot) ? device : depot);
      }
    }
    Path reference = fleet.writeReference();
    boolean isContested = random.nextBoolean();
    if (!isContested) {
      SchemaRepairTest.sendEdits(depot, device);
    }
    SchemaRepairTest.dropCaptureTriggers(device);
    writeRows(device, random);
    if (isContested) {
      writeRows(depot, random);
    }
    if (random.nextBoolean()) {
      SchemaRepairTest.sendEdits(device, depot);
      depot.writeSnapshot(reference);
    }
    List<String> localRows = TestSite.queryRows(device.getDatabase(), ROWS);

    repairDevice(reference);

    List<String> rows = fleet.queryConvergedRows(ROWS);
    if (!isContested) {
      assertThat(rows).isEqualTo(localRows);
    }
  }

  /** If {@code reference} is refused, the depot first gets both devices' edits. */
  private RepairReport repairDevice(Path reference) {
    try {
      return fleet.repairDevice(reference);
    } catch (SynclineException e) {
      assertThat(e).hasMessageContaining("newer reference");
      try (Database refused = Database.openReadOnly(reference)) {
        Map<Integer, Long> referenceClocks = new AppliedBatches(refused).getMaxClocks();
        assertThat(new AppliedBatches(fleet.device.getDatabase()).getMaxClocks().entrySet())
            .anyMatch(site -> site.getValue() > referenceClocks.getOrDefault(site.getKey(), 0L));
      }
      assertThat(fleet.device.getSchema().findDrift()).isNotEmpty();
      SchemaRepairTest.sendEdits(fleet.device, fleet.depot);
      SchemaRepairTest.sendEdits(fleet.otherDevice, fleet.depot);
      return fleet.repairDevice(fleet.writeReference());
    }
  }

  private static void writeRows(Replica replica, SplittableRandom random) {
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      String sql =
          switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM t WHERE id = ?1 AND ?2 >= 0";
            case 1 -> "REPLACE INTO t VALUES (?1, ?2, ?2)";
            case 2 -> "UPDATE t SET a = ?2 WHERE id = ?1";
            default -> "UPDATE t SET b = ?2 WHERE id = ?1";
          };
      replica
          .getDatabase()
          .execute(
              sql, (random.nextInt(4) == 0 ? "K" : "k") + random.nextInt(5), random.nextInt(3));
    }
  }
}
