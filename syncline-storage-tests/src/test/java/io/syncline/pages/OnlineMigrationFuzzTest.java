package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseSize;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.value.Value;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.merge.WriterMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs random migrations outside the write lock beside a stock client. The oracle is a replica that
 * gets the same saves and migrates under the lock. The properties {@code pages.firstSeed} and
 * {@code pages.migrationCount} select a longer run.
 */
@Tag("full")
class OnlineMigrationFuzzTest {
  @TempDir Path directory;
  private int onlineCount;
  private int concurrentSaveCount;

  @Test
  void matchesMigrationUnderLock() throws IOException {
    long firstSeed = Long.getLong("pages.firstSeed", 0);
    for (long seed = firstSeed;
        onlineCount < Integer.getInteger("pages.migrationCount", 60);
        seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      List<String> scripts = new ArrayList<>();
      try (ReplicaFixture fixture = new ReplicaFixture(directory)) {
        compareMigrations(fixture, random, scripts);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed + " " + scripts, e);
      }
      for (int index = 0; index < 3; index++) {
        DatabaseFiles.deleteDatabase(directory.resolve(index + ".db"));
      }
      assertThat(seed - firstSeed)
          .as("seeds for onlineCount=" + onlineCount)
          .isLessThan(20 + 3L * onlineCount);
    }
    System.out.println(
        "onlineCount=" + onlineCount + ", concurrentSaveCount=" + concurrentSaveCount);
    assertThat(concurrentSaveCount).isPositive();
  }

  private void compareMigrations(ReplicaFixture fixture, Random random, List<String> scripts) {
    RandomMigration generator = new RandomMigration(random);
    scripts.addAll(
        List.of(
            generator.createSchema(), generator.createAddedColumn(), generator.createMigration()));
    fixture.publishMigration(scripts.get(0));
    Replica late = fixture.createReplica();
    Replica locked = fixture.createReplica().setWriterMode(WriterMode.SQL);
    Replica online = fixture.createReplica().setWriterMode(WriterMode.PAGE);
    String rows = generator.createRows();
    String sealedSave = generator.createSave();
    for (Replica replica : List.of(late, locked, online)) {
      insertWithoutClocks(replica, rows);
      fixture.executeSql(replica, sealedSave);
      replica.sealEdits();
    }
    scripts.add(generator.createLocalObjects());
    for (Replica replica : List.of(locked, online)) {
      fixture.executeSql(replica, scripts.get(3));
    }
    List<Migration> migrations = new ArrayList<>(late.getSchema().getMigrations());
    migrations.add(MigrationPlanner.planNext(migrations, scripts.get(1), fixture).migration());
    if (random.nextBoolean()) {
      applyMigrations(locked, migrations);
      applyMigrations(online, migrations);
    }
    try {
      migrations.add(MigrationPlanner.planNext(migrations, scripts.get(2), fixture).migration());
    } catch (SynclineException refusal) {
      return;
    }
    migrateBesideClient(online, locked, migrations, generator, random);
    fixture.executeSql(
        locked, "CREATE TEMP TABLE previous AS SELECT k || '' AS k, quote(a) AS a FROM t");
    applyMigrations(locked, migrations);
    assertSameContents(online, locked);
    if (scripts.get(3).contains("TRIGGER")) {
      assertChangesAreLogged(locked);
    }
    fixture.advanceClock(1_000_000_000_000L); // Later than the client's saves, which use real time.
    Batch lateEdits =
        fixture.commitBatch(
            late, "UPDATE t SET b = 77 WHERE k % 3 = 0; REPLACE INTO t(k, a) VALUES (1, 1)");
    for (Replica replica : List.of(locked, online)) {
      replica.skipPredecessor(late.getSiteId(), lateEdits.header().predecessor());
      assertThat(replica.mergeBatches(List.of(lateEdits), Map.of()).getAppliedEditCount())
          .isPositive();
    }
    assertSameContents(online, locked);
  }

  private static void assertChangesAreLogged(Replica replica) {
    String name = replica.getSchema().getCatalog().getLiveTables().get(0).getName();
    String sql =
        "SELECT p.k, p.a, quote(n.a) FROM "
            + name
            + " n JOIN previous p ON p.k = n.k || '' WHERE p.a <> quote(n.a)"
            + " EXCEPT SELECT k || '', quote(old_value), quote(new_value) FROM local_log";
    assertThat(replica.getDatabase().queryList(sql, RandomTable::readValues)).isEmpty();
  }

  private void migrateBesideClient(
      Replica online,
      Replica locked,
      List<Migration> migrations,
      RandomMigration generator,
      Random random) {
    Path file = online.getDatabase().getFile();
    try (SqlClient client =
        random.nextInt(3) == 0 ? SqlClient.startProcess(file) : SqlClient.connectInProcess(file)) {
      client.runScript("PRAGMA synchronous = OFF; PRAGMA secure_delete = OFF");
      int interval = 1 + chooseSize(random, 30);
      int[] remainingSaveCount = {6};
      boolean[] hasWritten = {false};
      ObservedFile.Observer observer =
          (step, position) -> {
            hasWritten[0] |= step == ObservedFile.Step.WRITE_WAL;
            boolean mayAct = step == ObservedFile.Step.READ || step == ObservedFile.Step.SYNC;
            if (mayAct
                && remainingSaveCount[0] > 0
                && random.nextInt(interval) == 0
                && online.getSchema().getVersion() < migrations.size()) {
              remainingSaveCount[0] -= tryClientAction(client, locked, generator, random) ? 1 : 0;
            }
          };
      WalSettings settings =
          new WalSettings(
              4096 * (32 + chooseSize(random, 500)),
              4096 * (1 + chooseSize(random, 2000)),
              10,
              (path, opened) -> new ObservedFile(path, opened, observer));
      int taskSize = 1 + chooseSize(random, 200);
      online
          .getSchema()
          .getOnlineMigrator()
          .setWriterFactory(
              () -> new PageWriter(file, new CountingClock(), Runnable::run, settings, taskSize));
      applyMigrations(online, migrations);
      onlineCount += hasWritten[0] ? 1 : 0;
    }
  }

  private boolean tryClientAction(
      SqlClient client, Replica locked, RandomMigration generator, Random random) {
    String script =
        random.nextInt(10) == 0
            ? "PRAGMA wal_checkpoint"
            : "BEGIN IMMEDIATE; "
                + generator.createSave()
                + (random.nextInt(8) == 0 ? "; ROLLBACK" : "; COMMIT");
    String result = client.tryScript(script);
    if (!result.equals(SqlClient.OK)) {
      assertThat(result).contains("database is locked");
      return false;
    }

    locked.getDatabase().executeScript(script);
    concurrentSaveCount++;
    return true;
  }

  /** Adds rows like those of an adopted database. */
  static void insertWithoutClocks(Replica replica, String sql) {
    Database database = replica.getDatabase();
    database.runInTransaction(
        () -> {
          Capture.removeTriggers(database);
          database.executeScript(sql);
          replica.getSchema().reinstallCapture();
        });
  }

  private static void applyMigrations(Replica replica, List<Migration> migrations) {
    migrations.forEach(replica.getSchema()::addMigration);
    replica.applyPendingMigrations();
    assertThat(replica.getSchema().getMigrationFailure()).isEmpty();
    assertThat(replica.getSchema().getVersion()).isEqualTo(migrations.size());
    assertThat(replica.getSchema().findDrift()).isEmpty();
  }

  private static void assertSameContents(Replica online, Replica locked) {
    LiveFile.checkIntegrity(online.getDatabase());
    String name = locked.getSchema().getCatalog().getLiveTables().get(0).getName();
    boolean hasRowid =
        locked.getDatabase().queryLong("SELECT wr FROM pragma_table_list(?)", name) == 0;
    for (String sql :
        List.of(
            "SELECT name FROM sqlite_schema ORDER BY name",
            "SELECT name, sql FROM sqlite_schema WHERE name NOT GLOB '_syncline*' ORDER BY name",
            "SELECT count(*) FROM _syncline_missed",
            "SELECT quote(k), quote(old_value), quote(new_value) FROM local_log ORDER BY 1, 2, 3",
            "SELECT " + (hasRowid ? "rowid, " : "") + "* FROM " + name + " ORDER BY k")) {
      List<List<Value>> expected = locked.getDatabase().queryList(sql, RandomTable::readValues);
      List<List<Value>> actual = online.getDatabase().queryList(sql, RandomTable::readValues);
      assertThat(actual.size()).as(sql).isEqualTo(expected.size());
      for (int index = 0; index < actual.size(); index++) {
        if (!actual.get(index).equals(expected.get(index))) {
          assertThat(actual.get(index)).as(sql).isEqualTo(expected.get(index));
        }
      }
    }
  }
}
