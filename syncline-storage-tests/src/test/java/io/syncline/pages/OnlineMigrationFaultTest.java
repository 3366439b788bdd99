package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import io.syncline.storage.merge.WriterMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Interrupts a migration that runs outside the write lock, and then completes it. The properties
 * {@code pages.everyStep} and {@code pages.imageCount} select a longer run.
 */
@Tag("full")
class OnlineMigrationFaultTest {
  private static final int ROW_COUNT = 600;
  private static final String SAVE =
      "BEGIN IMMEDIATE; UPDATE job SET euros = euros + 1 WHERE id IN (1, 600); COMMIT";

  @TempDir Path directory;
  private final Random random = new Random(1);
  private byte[] template;
  private int saveCount;

  private interface Fault {
    void migrateWithFault(Path file, int stepIndex) throws IOException;
  }

  @BeforeEach
  void createTemplate() throws IOException {
    Path file;
    try (ReplicaFixture fixture = new ReplicaFixture(directory)) {
      fixture.publishMigration(
          "CREATE TABLE job(id INTEGER PRIMARY KEY, euros INT, note TEXT); CREATE INDEX job_note ON job(note)");
      fixture.createReplica(); // Headquarters would also write an archive.
      Replica replica = fixture.createReplica();
      OnlineMigrationFuzzTest.insertWithoutClocks(
          replica,
          "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 600) INSERT INTO job SELECT i, i, i || hex(zeroblob(iif(i % 200, 100, 3000))) FROM n");
      String sql =
          """
          ALTER TABLE job ADD COLUMN cents INT; UPDATE job SET cents = euros * 100;
          ALTER TABLE job DROP COLUMN euros; CREATE INDEX job_cents ON job(cents)""";
      replica
          .getSchema()
          .addMigration(
              MigrationPlanner.planNext(replica.getSchema().getMigrations(), sql, fixture)
                  .migration());
      file = replica.getDatabase().getFile();
    }
    template = Files.readAllBytes(file);
  }

  @Test
  void survivesKill() throws IOException {
    runAtSteps(
        4,
        (file, stepIndex) -> {
          try (PausingProcess process =
              new PausingProcess(
                  OnlineMigrationFaultTest.class, file, Integer.toString(stepIndex))) {
            assertThat(process.exchangeLines("")).isEqualTo(PausingProcess.PAUSED);
          }
        });
  }

  @Test
  void survivesIoErrorAndFullDisk() throws IOException {
    runAtSteps(
        10,
        (file, stepIndex) -> {
          int[] remainingStepCount = {stepIndex};
          migrateFile(
              file,
              (step, position) -> {
                if (remainingStepCount[0]-- == 0) {
                  throw new IOException("No space left on device");
                }
              });
        });
  }

  @Test
  void survivesRealFullDisk() throws IOException {
    DiskFiller.assumeSmallFileSystem(directory);
    runAtSteps(
        10,
        (file, stepIndex) -> {
          int[] remainingStepCount = {stepIndex};
          try (DiskFiller filler = new DiskFiller(directory)) {
            migrateFile(
                file,
                (step, position) -> {
                  if (remainingStepCount[0]-- == 0) {
                    filler.fillDisk();
                  }
                });
          } catch (SynclineException e) {
            assertThat(e.getMessage()).containsAnyOf("full", "space");
          }
        });
  }

  /** No checkpoint runs during so small a migration, so only the WAL has unsynced sectors. */
  @Test
  void survivesPowerLoss() throws IOException {
    int[] imageCount = {0};
    while (imageCount[0] < Integer.getInteger("pages.imageCount", 15)) {
      try (LiveFile file = openTemplate();
          SqlClient client = SqlClient.connectInProcess(file.path)) {
        client.runScript("PRAGMA synchronous = OFF");
        saveRows(client);
        List<byte[]> versions = new ArrayList<>(List.of(file.readWal()));
        int[] durableSaveCount = {saveCount};
        ObservedFile.Observer observer =
            (step, position) -> {
              boolean isUnmigrated = step == ObservedFile.Step.READ && !isMigrated(file.database);
              if (isUnmigrated
                  && random.nextInt(40) == 0
                  && client.tryScript(SAVE).equals(SqlClient.OK)) {
                saveCount++;
              }
              PageWriterPowerLossTest.addVersion(versions, file.readWal());
              if (step == ObservedFile.Step.FINISH_SYNC) {
                PageWriterPowerLossTest.markDurable(versions);
                durableSaveCount[0] = saveCount;
              }
              if (random.nextInt(25) == 0 || position < 0) {
                imageCount[0]++;
                file.checkImage(
                    file.readMainFile(),
                    PageWriterPowerLossTest.mixVersions(versions, random),
                    recovered -> completeMigration(recovered, durableSaveCount[0]));
              }
            };
        migrateFile(file.path, observer);
        observer.observeStep(ObservedFile.Step.SYNC, -1);
      }
    }
  }

  private void runAtSteps(int sampleCount, Fault fault) throws IOException {
    int[] stepCount = {0};
    runFault((file, unused) -> migrateFile(file, (step, position) -> stepCount[0]++), 0);
    int stride = Boolean.getBoolean("pages.everyStep") ? 1 : stepCount[0] / sampleCount + 1;
    for (int stepIndex = stepCount[0] - 1; stepIndex >= 0; stepIndex -= stride) {
      runFault(fault, stepIndex);
    }
    System.out.println("online migration: stepCount=" + stepCount[0]);
    assertThat(stepCount[0]).isGreaterThan(100);
  }

  private void runFault(Fault fault, int stepIndex) throws IOException {
    try (LiveFile file = openTemplate();
        SqlClient client = SqlClient.startProcess(file.path)) {
      client.runScript("PRAGMA synchronous = OFF");
      saveRows(client);
      fault.migrateWithFault(file.path, stepIndex);
      file.checkLiveAndRecovered(database -> checkRows(database, saveCount));
      saveRows(client);
      if (random.nextBoolean()) {
        client.runScript("PRAGMA wal_checkpoint(TRUNCATE)");
      }
      file.checkLiveAndRecovered(database -> checkRows(database, saveCount));
      completeMigration(file.database, saveCount);
    }
  }

  private LiveFile openTemplate() throws IOException {
    saveCount = 0;
    return new LiveFile(directory, template);
  }

  private void saveRows(SqlClient client) {
    boolean isMigrated =
        client.tryScript("SELECT count(*) FROM job; SELECT cents FROM job").equals(SqlClient.OK);
    client.runScript(isMigrated ? SAVE.replace("euros = euros + 1", "cents = cents + 100") : SAVE);
    saveCount++;
  }

  private void completeMigration(Database database, int minSaveCount) {
    checkRows(database, minSaveCount);
    migrateFile(database.getFile(), (step, position) -> {});
    assertThat(isMigrated(database)).isTrue();
    assertThat(
            database.queryLong(
                "SELECT count(*) FROM sqlite_schema WHERE name GLOB '_syncline_copy_*'"))
        .isZero();
    LiveFile.checkIntegrity(database);
    checkRows(database, minSaveCount);
  }

  private void checkRows(Database database, int minSaveCount) {
    String excess = (isMigrated(database) ? "cents / 100.0" : "euros") + " - id";
    long storedCount = database.queryLong("SELECT " + excess + " FROM job WHERE id = 1");
    assertThat(storedCount).isBetween((long) minSaveCount, (long) saveCount);
    assertThat(
            database.queryLong(
                "SELECT count(*) FROM job WHERE note = id || hex(zeroblob(iif(id % 200, 100, 3000))) AND "
                    + excess
                    + " = iif(id IN (1, 600), ?, 0)",
                storedCount))
        .isEqualTo(ROW_COUNT);
  }

  private static boolean isMigrated(Database database) {
    return database.queryLong("SELECT is_applied FROM _syncline_migration WHERE version = 2") != 0;
  }

  private static void migrateFile(Path file, ObservedFile.Observer observer) {
    WalSettings settings =
        new WalSettings(
            32 * 4096, 24 * 4096, 10, (path, opened) -> new ObservedFile(path, opened, observer));
    try (Replica replica = Replica.open(file, Clock.SYSTEM).setWriterMode(WriterMode.PAGE)) {
      replica
          .getSchema()
          .getOnlineMigrator()
          .setWriterFactory(
              () -> new PageWriter(file, new CountingClock(), Runnable::run, settings, 20));
      replica.applyPendingMigrations();
      assertThat(replica.getSchema().findDrift()).isEmpty();
    }
  }

  /** Migrates the file in the first argument until the step with the index in the second. */
  public static void main(String[] arguments) {
    int[] remainingStepCount = {Integer.parseInt(arguments[1])};
    migrateFile(
        Path.of(arguments[0]),
        (step, position) -> {
          if (remainingStepCount[0]-- == 0) {
            System.out.println(PausingProcess.PAUSED);
            System.in.readAllBytes();
          }
        });
  }
}
