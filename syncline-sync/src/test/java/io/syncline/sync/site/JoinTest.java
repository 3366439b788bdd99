package io.syncline.sync.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.SynclineException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SnapshotFetcher;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.security.Role;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JoinTest extends ControlFleetTestBase {
  @BeforeEach
  void createRows() {
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    headquarters.executeSql("INSERT INTO job VALUES (1, randomblob(3000000)), (2, x'00')");
    headquarters.startServing();
  }

  @Test
  void joinsWithRowsAndRecordsOfDepot() {
    ControlNode laptop = fleet.addDevice("laptop", headquarters);
    assertThat(laptop.queryLong("SELECT sum(length(body)) FROM job")).isEqualTo(3_000_001);
    assertThat(laptop.getView().getSchemaVersion()).isEqualTo(1);
    assertThat(root.resolve("laptop/setup.incomplete")).doesNotExist();
    try (Replica replica = laptop.site.openReplica()) {
      assertThat(replica.getSiteId()).isEqualTo(laptop.getSiteId());
      assertThat(replica.getStatus().pendingEditCount()).isZero();
    }
  }

  @Test
  void joinsWithRowsWrittenAfterPreviousJoin() throws InterruptedException {
    long startNanos = System.nanoTime();
    fleet.addDevice("first", headquarters);
    // SnapshotCache reuses a build of a second or more for ten times its duration.
    long joinMillis = (System.nanoTime() - startNanos) / 1_000_000;
    Thread.sleep(joinMillis < 1_000 ? 0 : 10 * joinMillis);
    headquarters.executeSql("INSERT INTO job VALUES (3, NULL)");
    assertThat(fleet.addDevice("second", headquarters).queryLong("SELECT count(*) FROM job"))
        .isEqualTo(3);
  }

  @Test
  void joinsAtDepotThatLacksEnrollmentRecord() {
    ControlNode depot = fleet.addVoter("depot");
    headquarters.stopServing();
    CredentialsFile credentials =
        fleet.enrollSite("laptop", Role.DEVICE, headquarters.getAddress(), depot.getAddress());
    assertThat(depot.site.getControlStore().findSite("laptop")).isEmpty();
    ControlNode laptop = fleet.joinSite(credentials, BootstrapOptions.DEFAULT);
    assertThat(laptop.queryLong("SELECT count(*) FROM job")).isEqualTo(2);
    assertThat(depot.site.getControlStore().findSite("laptop")).isPresent();
  }

  @Test
  void ignoresJournalOfInterruptedInstallation() throws IOException {
    for (BootstrapOptions options : List.of(BootstrapOptions.DEFAULT, exportSnapshot())) {
      Path snapshots = Files.createDirectories(root.resolve("laptop/snapshots"));
      Files.createFile(root.resolve("laptop/setup.incomplete"));
      try (Database stale = Database.create(root.resolve("stale.db"), fleet.clock)) {
        stale.executeScript("CREATE TABLE stale(value)");
        Files.copy(root.resolve("stale.db"), snapshots.resolve("download.db"));
        Files.copy(root.resolve("stale.db-wal"), snapshots.resolve("download.db-wal"));
      }
      ControlNode laptop = fleet.joinSite(enrollLaptop(), options);
      assertThat(laptop.queryLong("SELECT count(*) FROM job")).isEqualTo(2);
      fleet.closeNode(laptop);
      ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("laptop"));
      List.of("laptop", "stale.db")
          .forEach(name -> DurableFiles.deleteRecursively(root.resolve(name)));
    }
  }

  @Test
  void pinsBeforeMigrating() {
    headquarters.publishMigration("ALTER TABLE job ADD COLUMN note TEXT");
    CredentialsFile credentials = enrollLaptop();
    ControlNode laptop =
        fleet.joinSite(credentials, new BootstrapOptions(1, null, TransferProgress.NONE));
    try (Replica replica = laptop.site.openReplica()) {
      assertThat(replica.getSchema().getVersion()).isEqualTo(1);
      assertThat(replica.getSchema().getLatestVersion()).isEqualTo(2);
    }
  }

  @Test
  void refusesPinBelowSnapshot() {
    headquarters.publishMigration("ALTER TABLE job ADD COLUMN note TEXT");
    headquarters.executeSql("SELECT 1");
    CredentialsFile credentials = enrollLaptop();
    assertThatThrownBy(
            () -> fleet.joinSite(credentials, new BootstrapOptions(1, null, TransferProgress.NONE)))
        .isInstanceOf(SynclineException.class)
        .hasMessageContaining("version");
    assertThat(root.resolve("laptop")).doesNotExist();
  }

  @Test
  void reportsUnreachableDepotAndCreatesNothing() {
    CredentialsFile credentials = enrollLaptop();
    headquarters.stopServing();
    assertThatThrownBy(() -> fleet.joinSite(credentials, BootstrapOptions.DEFAULT))
        .isInstanceOfSatisfying(
            TransportException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(Reason.UNREACHABLE))
        .hasMessageContaining(headquarters.getAddress().toString());
    assertThat(root.resolve("laptop")).doesNotExist();
  }

  @Test
  void refusesCredentialsOfAnotherFleetAndCreatesNothing() {
    try (ControlFleet other = new ControlFleet(root.resolve("other"))) {
      CredentialsFile foreign = other.enrollSite("laptop", Role.DEVICE, headquarters.getAddress());
      assertThatThrownBy(() -> fleet.joinSite(foreign, BootstrapOptions.DEFAULT))
          .hasMessageContaining("not issued by this fleet's authority");
    }
    assertThat(root.resolve("laptop")).doesNotExist();
    assertThat(headquarters.site.getControlStore().listSites()).hasSize(1);
  }

  @Test
  void joinsFromSnapshotFileWithoutDepot() {
    BootstrapOptions options = exportSnapshot();
    CredentialsFile credentials = enrollLaptop();
    headquarters.stopServing();
    ControlNode laptop = fleet.joinSite(credentials, options);
    assertThat(laptop.queryLong("SELECT count(*) FROM job")).isEqualTo(2);
    assertThat(laptop.getView().getSchemaVersion()).isEqualTo(1);
  }

  @Test
  void refusesToExportEditsThatAreInNoStream() {
    Path file = root.resolve("image.snapshot");
    assertThatThrownBy(() -> SnapshotFile.exportSnapshot(headquarters.site, file))
        .hasMessageContaining("not in its log");
    Site laptop = fleet.addDevice("laptop", headquarters).site;
    try (Replica replica = laptop.openReplica()) {
      replica.getDatabase().execute("DELETE FROM job");
    }
    assertThatThrownBy(() -> SnapshotFile.exportSnapshot(laptop, file))
        .hasMessageContaining("has unsent edits");
    assertThat(file).doesNotExist();
  }

  @Test
  void refusesSnapshotFileOfAnotherFleet() {
    BootstrapOptions options = exportSnapshot();
    try (ControlFleet other = new ControlFleet(root.resolve("other"))) {
      CredentialsFile foreign = other.enrollSite("laptop", Role.DEVICE);
      assertThatThrownBy(() -> fleet.joinSite(foreign, options))
          .hasMessageContaining("another fleet");
    }
    assertThat(root.resolve("laptop")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "rwxrwx---, rwxrwx---",
    "rwxr-x---, rwxr-x---",
    "rwxr-xr-x, rwx------",
    "rwxrwxr-x, rwxrwx---"
  })
  @DisabledOnOs(OS.WINDOWS)
  void keepsOnlyDeliberateAccessToDirectory(String initialMode, String expectedMode)
      throws IOException {
    Path existingDirectory = Files.createDirectory(root.resolve("existing"));
    Files.setPosixFilePermissions(existingDirectory, PosixFilePermissions.fromString(initialMode));
    fleet.addDevice("existing", headquarters);
    fleet.addDevice("new", headquarters);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(existingDirectory)))
        .isEqualTo(expectedMode);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("new"))))
        .isEqualTo("rwx------");
  }

  @Test
  void refusesDatabaseOfAnotherSite() throws IOException {
    Site first = fleet.addDevice("first", headquarters).site;
    Site second = fleet.addDevice("second", headquarters).site;
    Files.copy(
        first.getDatabaseFile(), second.getDatabaseFile(), StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(second::openReplica)
        .hasMessageContaining("belongs to siteId=" + first.getIdentity().siteId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesLostDatabaseOfDepotFromSnapshot(boolean isRecreatedEmpty) throws IOException {
    ControlNode depot = fleet.addVoter("depot");
    Files.delete(depot.site.getDatabaseFile());
    if (isRecreatedEmpty) {
      Files.createFile(depot.site.getDatabaseFile());
    }
    assertThatThrownBy(depot.site::openReplica).hasMessageContaining("is missing");
    depot.site.installSnapshot(
        ControlFleet.awaitResult(
            SnapshotFetcher.downloadSnapshot(
                depot.environment, depot.site, TransferProgress.NONE)));
    assertThat(depot.queryLong("SELECT count(*) FROM job")).isEqualTo(2);
  }

  private CredentialsFile enrollLaptop() {
    return fleet.enrollSite("laptop", Role.DEVICE, headquarters.getAddress());
  }

  private BootstrapOptions exportSnapshot() {
    SnapshotFile.exportSnapshot(fleet.addVoter("depot").site, root.resolve("image.snapshot"));
    return new BootstrapOptions(null, root.resolve("image.snapshot"), TransferProgress.NONE);
  }
}
