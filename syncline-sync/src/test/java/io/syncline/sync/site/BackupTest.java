package io.syncline.sync.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.sync.consensus.WithdrawnBallots;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupTest extends ControlFleetTestBase {
  private Path backupFile;

  @BeforeEach
  void createBackup() {
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    headquarters.executeSql("INSERT INTO job VALUES (1, randomblob(100000))");
    backupFile = fleet.createBackup(headquarters.startServing(), "hq.backup");
  }

  @Test
  void keepsRevocationsThatAreNewerThanTheBackup() {
    int siteId = fleet.enrollSite("stolen", Role.DEVICE).getIdentity().siteId();
    Path file = fleet.createBackup(headquarters, "before-revocation");
    ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("stolen"));
    fleet.closeNode(headquarters);

    assertThat(fleet.restoreNode(file, "hq").getView().isRevoked(siteId)).isTrue();
  }

  @Test
  void keepsWithdrawnBallotsOfBothFiles() {
    withdrawBallot(headquarters, 1);
    ControlNode standby = fleet.restoreNode(fleet.createBackup(headquarters, "first"), "standby");
    withdrawBallot(standby, 2);
    fleet.closeNode(standby);
    withdrawBallot(headquarters, 3);

    standby = fleet.restoreNode(fleet.createBackup(headquarters, "second"), "standby");
    assertThat(listWithdrawnBallots(standby)).containsExactly(1L, 2L, 3L);
    fleet.closeNode(standby);

    headquarters.publishMigration("ALTER TABLE job ADD COLUMN note TEXT");
    withdrawBallot(headquarters, 4);
    standby = fleet.restoreNode(fleet.createBackup(headquarters, "third"), "standby");
    assertThat(listWithdrawnBallots(standby)).containsExactly(4L);
  }

  private static void withdrawBallot(ControlNode node, long number) {
    new WithdrawnBallots(node.site.getControlStore()).addNumbers(Set.of(number));
  }

  private static List<Long> listWithdrawnBallots(ControlNode node) {
    WithdrawnBallots ballots = new WithdrawnBallots(node.site.getControlStore());
    return Stream.of(1L, 2L, 3L, 4L).filter(ballots::containsNumber).toList();
  }

  @Test
  void restoresRowsUnsentEditsAndAuthority() {
    fleet.closeNode(headquarters);
    ControlNode restored = fleet.restoreNode(backupFile, "restored");
    assertThat(restored.queryLong("SELECT length(body) FROM job")).isEqualTo(100_000);
    try (Replica replica = restored.site.openReplica()) {
      assertThat(replica.getStatus().pendingEditCount()).isEqualTo(1);
    }
    ControlFleet.awaitResult(restored.getHeadquarters().assumeChainIsCurrent());
    restored.publishMigration("ALTER TABLE job ADD COLUMN note TEXT");
    assertThat(restored.getView().getSchemaVersion()).isEqualTo(2);
  }

  @Test
  void assignsKeysAboveCounterOfReplacedFile() {
    headquarters.executeSql("UPDATE sqlite_sequence SET seq = 1 << 50 WHERE name = 'job'");
    fleet.closeNode(headquarters);
    ControlNode restored = fleet.restoreNode(backupFile, "hq");
    restored.executeSql("INSERT INTO job DEFAULT VALUES");

    assertThat(restored.queryLong("SELECT max(id) FROM job")).isBetween(1L << 50, 1L << 51);
  }

  @Test
  void assignsSmallKeysAfterReplacingFileWithLargeCounter() {
    headquarters.executeSql("UPDATE sqlite_sequence SET seq = 1 << 60 WHERE name = 'job'");
    fleet.closeNode(headquarters);
    ControlNode restored = fleet.restoreNode(backupFile, "hq");
    restored.executeSql("INSERT INTO job DEFAULT VALUES");

    assertThat(restored.queryLong("SELECT max(id) FROM job")).isBetween(1L << 41, 1L << 43);
  }

  @Test
  void restoresDataThatMigrationsDropped() {
    headquarters.publishMigration("DROP TABLE job");
    headquarters.executeSql("SELECT 1");
    Path archive;
    try (Replica replica = headquarters.site.openReplica()) {
      ReplicaSchema schema = replica.getSchema();
      archive =
          new MigrationWorkflow(schema)
              .findArchive(schema.findMigration(2).orElseThrow())
              .orElseThrow();
    }
    fleet.createBackup(headquarters, "hq.backup");
    fleet.closeNode(headquarters);
    DurableFiles.deleteRecursively(archive);
    for (String name : List.of("restored", "hq")) {
      fleet.restoreNode(backupFile, name);
      try (Database restored =
          Database.openReadOnly(
              root.resolve(name).resolve("archive").resolve(archive.getFileName()))) {
        assertThat(restored.queryLong("SELECT length(body) FROM job")).isEqualTo(100_000);
      }
    }
  }

  @Test
  void keepsPinAndOwnTablesWhenApplicationHasRecreatedLostFile() {
    Site laptop = fleet.addDevice("laptop", headquarters).site;
    Path snapshotFile = root.resolve("laptop.snapshot");
    SnapshotFile.exportSnapshot(laptop, snapshotFile);
    try (Replica replica = laptop.openReplica()) {
      replica.getSchema().setPin(7);
    }
    Backup.createBackup(laptop, backupFile);
    Backup.restoreBackup(root.resolve("restored"), backupFile, fleet.clock);

    try (Site site = Site.open(root.resolve("restored"), fleet.clock)) {
      site.openReplica().close();
      DatabaseFiles.deleteDatabase(site.getDatabaseFile());
      try (Database database = Database.create(site.getDatabaseFile(), fleet.clock)) {
        database.executeScript(
            """
            CREATE TABLE job AS SELECT 5 AS id; CREATE TABLE local_draft AS SELECT zeroblob(200000) AS body;
            CREATE VIRTUAL TABLE local_search USING fts5(body); INSERT INTO local_search VALUES ('pump')""");
      }
      SnapshotFile.importSnapshot(site, snapshotFile);

      try (Replica replica = site.openReplica()) {
        Database database = replica.getDatabase();
        assertThat(replica.getSchema().getPin()).hasValue(7);
        assertThat(
                database.queryLong(
                    "SELECT length(local_draft.body) FROM local_draft, local_search('pump')"))
            .isEqualTo(200_000);
        assertThat(
                FileWarnings.listWarnings(
                    database, replica.getSchema().getCatalog(), fleet.clock.getEpochMillis()))
            .containsExactly(
                "of the previous data.db in corrupt-1, these were not kept: the rows of job");
      }
    }
  }

  @Test
  void excludesOpenTransaction() {
    try (Replica replica = headquarters.site.openReplica()) {
      replica.getDatabase().executeScript("BEGIN IMMEDIATE; INSERT INTO job VALUES (2, NULL)");
      fleet.createBackup(headquarters, "hq.backup");
      replica.getDatabase().executeScript("COMMIT");
    }
    assertThat(fleet.restoreNode(backupFile, "restored").queryLong("SELECT count(*) FROM job"))
        .isEqualTo(1);
  }

  @Test
  void restoresOverStoppedSiteAndKeepsUnsentEditsAndReplacedFiles() {
    headquarters.executeSql("CREATE TABLE local_note AS SELECT 1 AS id");
    Backup.createBackup(headquarters.site, backupFile);
    headquarters.executeSql("DELETE FROM local_note");
    headquarters.executeSql("INSERT INTO job VALUES (2, NULL)");
    assertThatThrownBy(() -> fleet.restoreNode(backupFile, "hq")).hasMessageContaining("in use");
    fleet.closeNode(headquarters);
    ControlNode restored = fleet.restoreNode(backupFile, "hq");
    assertThat(restored.queryLong("SELECT count(*) FROM job")).isEqualTo(2);
    assertThat(restored.queryLong("SELECT count(*) FROM local_note")).isEqualTo(1);
    ControlNode replaced = fleet.openNode(root.resolve("hq/replaced-1"), fleet.clock);
    assertThat(replaced.queryLong("SELECT count(*) FROM job")).isEqualTo(2);
  }

  @Test
  void refusesToRestoreOverAnotherSite() {
    fleet.closeNode(fleet.addDevice("laptop", headquarters));
    assertThatThrownBy(() -> fleet.restoreNode(backupFile, "laptop"))
        .hasMessageContaining("another site");
    assertThat(fleet.openNode(root.resolve("laptop"), fleet.clock).site.hasDatabase()).isTrue();
  }

  @Test
  void restoresKeysFromBackupOfCorruptFile() {
    ArchiveWriter.writeArchive(
        backupFile,
        ArchiveKind.BACKUP,
        writer -> {
          writer.addFile("identity", root.resolve("hq/identity"));
          writer.addBytes("data.db", new byte[8192]);
        });
    fleet.closeNode(headquarters);

    assertThatThrownBy(() -> fleet.restoreNode(backupFile, "hq"))
        .hasMessageContaining("holds a corrupt data.db");
    Backup.restoreBackup(root.resolve("restored"), backupFile, fleet.clock);
    try (Site site = Site.open(root.resolve("restored"), fleet.clock)) {
      assertThatThrownBy(site::openReplica).hasMessageContaining("is corrupt");
    }
  }

  @Test
  void refusesToReplaceFileThatIsNoBackup() {
    assertThatThrownBy(() -> fleet.createBackup(headquarters, "hq/data.db"))
        .hasMessageContaining("is not a syncline-backup file");
  }

  @Test
  void refusesDamagedBackupAndCreatesNothing() throws IOException {
    byte[] content = Files.readAllBytes(backupFile);
    SplittableRandom random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 20; attempt++) {
      int index = attempt < 4 ? content.length - 1 - attempt : random.nextInt(30, content.length);
      byte[] flipped = content.clone();
      flipped[index] ^= 0x10;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, index))) {
        Files.write(backupFile, damaged);
        assertThatThrownBy(() -> fleet.restoreNode(backupFile, "restored"))
            .hasMessageContaining("truncated or corrupt");
        assertThat(root.resolve("restored")).doesNotExist();
      }
    }
  }

  @Test
  void refusesOtherFilesAndNewerFormat() throws IOException {
    Files.writeString(backupFile, "syncline-snapshot 1\n");
    assertThatThrownBy(() -> fleet.restoreNode(backupFile, "restored"))
        .hasMessageContaining("not a Syncline backup");
    Files.writeString(backupFile, "syncline-backup 3\n");
    assertThatThrownBy(() -> fleet.restoreNode(backupFile, "restored"))
        .hasMessageContaining("upgrade Syncline");
  }
}
