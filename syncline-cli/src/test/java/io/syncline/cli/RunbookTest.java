package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.process.CommandResult;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.OffsetClock;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of {@code docs/runbook.md}, except for the full disk. */
class RunbookTest {
  @TempDir Path root;
  private TestFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new TestFleet(root, "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT)");
    fleet.addDevices("ana", "ben");
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  @Tag("full")
  void deadDepotIsReplacedAndGetsItsLastEditsAgain() {
    fleet.addDepot("north");
    waitUntilSynced("ana", "north");
    fleet.killNode(HEADQUARTERS);
    insertJob("ana", "only-on-north");
    TestFleet.waitUntil(
        "north reports isolation",
        () -> fleet.tryCommand("sync", "ana").exitCode() == ExitCode.ISOLATED);
    fleet.killNode("north");
    DurableFiles.deleteRecursively(root.resolve("north"));
    fleet.tryCommand("sync", "ana").checkExitCode(ExitCode.NO_DEPOT_REACHABLE);

    fleet.getCluster().startDepot(HEADQUARTERS);
    fleet.runCommand("revoke", HEADQUARTERS, "north");
    fleet.addDepot("north-2");
    waitUntilSynced("ana", "north-2");
    waitUntilJobCount("ben", 1);
  }

  @Test
  void migrateRefusesAnUnknownUnreplicatedTable() throws IOException {
    Path directory = root.resolve("migrations");
    Files.writeString(
        directory.resolve("V2__salary.sql"), "CREATE TABLE salary(id INTEGER PRIMARY KEY);");

    assertThat(
            fleet
                .tryCommand(
                    "migrate", HEADQUARTERS, directory.toString(), "--yes", "--unreplicated=salry")
                .checkExitCode(1)
                .standardError())
        .contains("'salry' names no new table");
    fleet.runCommand(
        "migrate", HEADQUARTERS, directory.toString(), "--yes", "--unreplicated=Salary");
    fleet.runCommand("sql", HEADQUARTERS, "INSERT INTO salary VALUES (1)");
    fleet.syncDevices("ana");
    assertThat(fleet.queryValue("ana", "SELECT count(*) FROM salary")).isEqualTo("0");
  }

  @Test
  void restoreKeepsUnsentEdits() {
    String backupFile = root.resolve("ana.backup").toString();
    fleet.runCommand("backup", "ana", backupFile);
    insertJob("ana", "unsent");

    assertThat(fleet.runCommand("restore", "ana", backupFile).standardError())
        .contains(root.resolve("ana/replaced-1").toString(), "kept their unsent edits");
    fleet.syncDevices("ana", "ben");
    assertThat(countJobs("ben")).isOne();
    fleet.syncDevices("ana/replaced-1", "ana");
    assertThat(countJobs("ana")).isOne();
  }

  @Test
  @Tag("full")
  void skippingALostBatchReleasesItsSuccessor() {
    String backupFile = root.resolve("headquarters.backup").toString();
    fleet.runCommand("backup", HEADQUARTERS, backupFile);
    insertJob("ana", "lost");
    fleet.syncDevices("ana");
    fleet.killNode(HEADQUARTERS);
    DatabaseFiles.deleteDatabase(root.resolve(HEADQUARTERS).resolve("log.db"));
    fleet.runCommand("restore", HEADQUARTERS, backupFile);
    fleet.executeDirectly("ana", "DELETE FROM _syncline_sealed");
    DurableFiles.deleteRecursively(root.resolve("ana/log.db"));
    fleet.getCluster().startDepot(HEADQUARTERS);
    insertJob("ana", "successor");
    assertThat(fleet.tryCommand("sync", "ana").checkExitCode(1).standardError())
        .contains("table job at key ['lost']");
    fleet.syncDevices("ben");

    JsonNode missing = fleet.readReport("quarantine", "ben").requiredAt("/missing_predecessors/0");
    fleet.runCommand(
        "skip", HEADQUARTERS, "--site=ana", "--batch=" + missing.get("batch").asText());
    waitUntilJobCount("ben", 1);
    assertThat(listJobs("ben")).isEqualTo("successor");
  }

  @Test
  void skipWarnsOfHashThatNoHeldBatchAwaits() {
    assertThat(
            fleet
                .runCommand(
                    "skip", HEADQUARTERS, "--site=ana", "--batch=" + "ab".repeat(Hash.BYTE_COUNT))
                .standardError())
        .contains("no batch that headquarters holds");
  }

  @Test
  @Tag("full")
  void fleetMarksVoters() {
    assertThat(listVoters()).isEmpty();

    fleet.addDepot("north");

    TestFleet.waitUntil("headquarters has appointed a voter", () -> !listVoters().isEmpty());
    assertThat(listVoters()).containsExactly("north");
  }

  private List<String> listVoters() {
    return fleet.readReport("fleet", HEADQUARTERS).findParents("is_voter").stream()
        .filter(site -> site.get("is_voter").asBoolean())
        .map(site -> site.get("name").asText())
        .toList();
  }

  @Test
  @Tag("full")
  void lostHeadquartersIsRestoredAndCatchesUp() throws IOException {
    fleet.addDepot("north");
    String backupFile = root.resolve("headquarters.backup").toString();
    fleet.runCommand("backup", HEADQUARTERS, backupFile);
    fleet.publishMigration("ALTER TABLE job ADD hours REAL");
    insertJob("ana", "after-backup");
    waitUntilSynced("ana", "north");
    fleet.killNode(HEADQUARTERS);
    DurableFiles.deleteRecursively(root.resolve(HEADQUARTERS));

    fleet.runCommand("restore", HEADQUARTERS, backupFile);
    fleet.getCluster().startDepot(HEADQUARTERS);
    TestFleet.waitUntil("headquarters catches up", () -> countJobs(HEADQUARTERS) == 1);
    fleet.publishMigration("ALTER TABLE job ADD note TEXT");
    waitUntilSynced("ben", HEADQUARTERS);
    assertThat(fleet.readReport("status", "ben").required("schema_version").asInt()).isEqualTo(3);
  }

  @Test
  @Tag("full")
  void restoredHeadquartersWithoutVoterPublishesOnlyAfterEverySiteHasSynced() throws IOException {
    String backupFile = root.resolve("headquarters.backup").toString();
    fleet.runCommand("backup", HEADQUARTERS, backupFile);
    fleet.publishMigration("ALTER TABLE job ADD hours REAL");
    fleet.syncDevices("ana");
    fleet.killNode(HEADQUARTERS);
    fleet.runCommand("restore", HEADQUARTERS, backupFile);
    fleet.runCommand("restore", "copy", backupFile);
    fleet.getCluster().startDepot(HEADQUARTERS);
    Path otherDirectory = Files.createDirectory(root.resolve("other-migrations"));
    Files.writeString(otherDirectory.resolve("V2__other.sql"), "ALTER TABLE job ADD other");

    CommandResult refusal =
        fleet.tryCommand("migrate", HEADQUARTERS, otherDirectory.toString(), "--yes");
    assertThat(refusal.checkExitCode(ExitCode.FAILED).standardError()).contains("--assume-current");
    fleet.syncDevices("ben");
    refusal = fleet.tryCommand("migrate", HEADQUARTERS, otherDirectory.toString(), "--yes");
    assertThat(refusal.checkExitCode(ExitCode.FAILED).standardError()).contains("lost: ana");
    fleet.syncDevices("ana");
    fleet.publishMigration("ALTER TABLE job ADD note TEXT");
    fleet.syncDevices("ben");
    assertThat(fleet.readReport("status", "ben").required("schema_version").asInt()).isEqualTo(3);

    fleet.killNode(HEADQUARTERS);
    for (String option : List.of("--assume-current", "--yes")) { // Neither publishes by itself.
      fleet
          .tryCommand("migrate", "copy", otherDirectory.toString(), option)
          .checkExitCode(ExitCode.FAILED);
    }
    fleet.runCommand("migrate", "copy", otherDirectory.toString(), "--yes", "--assume-current");
  }

  @Test
  @Tag("full")
  void snapshotOfDepotWithUnloggedEditsComesFromServingDepot() {
    fleet.addDepot("north");
    waitUntilSynced("ana", "north");
    fleet.killNode("north");
    insertJob("north", "unlogged");
    String snapshotFile = root.resolve("fleet.snapshot").toString();
    fleet.runCommand("snapshot", "north", snapshotFile);

    fleet.runCommand("join", "cy", fleet.enrollSite("cy", "device"), "--snapshot=" + snapshotFile);
    assertThat(countJobs("cy")).isZero();
  }

  @Test
  void stolenLaptopNeitherReadsNorWritesAfterRevocation() {
    insertJob("ana", "before");
    fleet.syncDevices("ana");
    fleet.runCommand("revoke", HEADQUARTERS, "ana");
    insertJob("ben", "secret");
    insertJob("ana", "forged");
    fleet.syncDevices("ben");

    CommandResult refusal = fleet.tryCommand("sync", "ana").checkExitCode(ExitCode.FAILED);
    assertThat(refusal.standardError()).contains("revoked");
    fleet.syncDevices("ben");
    assertThat(listJobs("ana")).isEqualTo("before,forged");
    assertThat(listJobs("ben")).isEqualTo("before,secret");
  }

  @Test
  void refusedClockIsReportedAndItsEditsArriveAfterCorrection() {
    Clock fastClock = new OffsetClock(Duration.ofHours(2));
    fleet.tryCommand(fastClock, "sql", "ana", "INSERT INTO job(id) VALUES ('a')").checkExitCode(0);
    fleet.tryCommand(fastClock, "sync", "ana").checkExitCode(ExitCode.CLOCK_SKEW);
    assertThat(fleet.readReport("status", "ana").at("/clock_refusal/offset_millis").asLong())
        .isBetween(7_100_000L, 7_300_000L);
    TestFleet.waitUntil(
        "the fleet shows the refusal",
        () -> fleet.runCommand("fleet", HEADQUARTERS).standardOutput().contains("clock refused"));

    fleet.syncDevices("ana");
    JsonNode status = fleet.readReport("status", "ana");
    assertThat(status.required("clock_refusal").isNull()).isTrue();
    assertThat(status.at("/restampings/0/edit_count").asInt()).isEqualTo(1);
    waitUntilJobCount("ben", 1);
  }

  @Test
  @Tag("full")
  void laptopsAreEnrolledInBulkAndImagedWithoutNetwork() throws IOException {
    insertJob("ana", "imaged");
    fleet.syncDevices("ana");
    TestFleet.waitUntil("headquarters applies the job", () -> countJobs(HEADQUARTERS) == 1);
    Path csvFile = Files.writeString(root.resolve("sites.csv"), "name\ncho\ndev\n");
    Path outputDirectory = root.resolve("credentials");
    String depot = "--depot=" + fleet.getCluster().getAddress(HEADQUARTERS);
    fleet.runCommand(
        "enroll", HEADQUARTERS, "--csv=" + csvFile, depot, "--output=" + outputDirectory);
    String snapshotFile = root.resolve("fleet.snapshot").toString();
    fleet.runCommand("snapshot", HEADQUARTERS, snapshotFile);
    fleet.killNode(HEADQUARTERS);

    String credentials = "--credentials=" + outputDirectory.resolve("dev.credentials");
    fleet.tryCommand("join", "dev", credentials).checkExitCode(ExitCode.NO_DEPOT_REACHABLE);
    JsonNode status =
        fleet.readReport("join", "dev", credentials, "--snapshot", snapshotFile, "--pin=1");
    assertThat(status.required("pinned_version").asInt()).isEqualTo(1);
    assertThat(listJobs("dev")).isEqualTo("imaged");
  }

  private void insertJob(String name, String id) {
    fleet.runCommand("sql", name, "INSERT INTO job(id) VALUES ('" + id + "')");
  }

  private int countJobs(String name) {
    return Integer.parseInt(fleet.queryValue(name, "SELECT count(*) FROM job"));
  }

  private String listJobs(String name) {
    return fleet.queryValue(name, "SELECT group_concat(id) FROM (SELECT id FROM job ORDER BY id)");
  }

  private void waitUntilSynced(String name, String depotName) {
    String depot = "--depot=" + fleet.getCluster().getAddress(depotName);
    TestFleet.waitUntil(
        name + " syncs with " + depotName,
        () -> fleet.tryCommand("sync", name, depot).exitCode() == ExitCode.DONE);
  }

  private void waitUntilJobCount(String name, int expectedCount) {
    TestFleet.waitUntil(
        name + " receives the jobs",
        () -> fleet.tryCommand("sync", name).exitCode() == 0 && countJobs(name) == expectedCount);
  }
}
