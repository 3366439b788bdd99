package io.syncline.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.schema.publish.Adoption;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random edits and syncs, then writes without capture, then a repair against an old or new
 * reference.
 */
class RowRecoveryPropertyTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 40);
  private static final String ROWS = "SELECT * FROM t ORDER BY id";

  @TempDir Path directory;

  @Test
  void convergesAndKeepsWritesThatNoOtherSiteContests() {
    Path source = directory.resolve("source.db");
    try (Database database = Database.create(source, Clock.SYSTEM)) {
      database.executeScript(
          "CREATE TABLE t(id TEXT PRIMARY KEY COLLATE NOCASE, a, b); INSERT INTO t VALUES ('k0', 0, 0), ('k1', 0, 0), ('k2', 0, 0)");
    }
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Path depotFile = directory.resolve("depot.db");
      Path deviceFile = directory.resolve("device.db");
      List<Migration> migrations = Adoption.adoptDatabase(source, depotFile, 1, Clock.SYSTEM);
      try (Replica depot = Replica.create(depotFile, 1, Clock.SYSTEM)) {
        migrations.forEach(depot.getSchema()::addMigration);
        depot.getSchema().applyPendingMigrations();
        depot.writeSnapshot(deviceFile);
        try (Replica device = Replica.createFromSnapshot(deviceFile, 2, Clock.SYSTEM)) {
          checkHistory(seed, depot, device);
        }
      }
      List.of(depotFile, deviceFile).forEach(DatabaseFiles::deleteDatabase);
    }
  }

  private void checkHistory(long seed, Replica depot, Replica device) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = random.nextInt(6); count > 0; count--) {
      Replica author = random.nextBoolean() ? depot : device;
      writeRows(author, random);
      if (random.nextBoolean()) {
        SchemaRepairTest.sendEdits(author, author.equals(depot) ? device : depot);
      }
    }
    Path reference = directory.resolve("reference.db");
    depot.writeSnapshot(reference);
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

    new SchemaRepair(device.getSchema()).repairSchema(reference);
    SchemaRepairTest.sendEdits(device, depot);
    SchemaRepairTest.sendEdits(depot, device);

    List<String> depotRows = TestSite.queryRows(depot.getDatabase(), ROWS);
    assertThat(TestSite.queryRows(device.getDatabase(), ROWS))
        .as("seed=%d", seed)
        .isEqualTo(depotRows);
    if (!isContested) {
      assertThat(depotRows).as("seed=%d", seed).isEqualTo(localRows);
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
