package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.control.OmittedBlocks;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A site that joins after a drop receives none of the dropped values. */
class JoinAfterDropTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;

  @BeforeEach
  void createHeadquarters() {
    headquarters =
        fleet.createHeadquarters(
            "CREATE TABLE customer(id INTEGER PRIMARY KEY, account TEXT, note TEXT)");
    commitSql(headquarters, "INSERT INTO customer VALUES (1, 'SECRET-1111', '')");
  }

  @ParameterizedTest
  @EnumSource(names = {"DEVICE", "DEPOT"})
  void noSnapshotHasDroppedValue(Role role) throws IOException {
    maskAccount();
    commitSql(headquarters, "UPDATE customer SET note = 'after-drop'");

    SimulatedSite site = fleet.addSite("joined", role);
    assertValueAbsent(site);

    for (String fileName : List.of("data.db", "control.db", "data.db")) {
      fleet.stopSite(site);
      DatabaseFiles.deleteDatabase(site.getDirectory().resolve(fileName));
      fleet.startSite(site);
      settleFleet();
      assertValueAbsent(site);
    }
    assertThat(OmittedBlocks.readJoinVersion(site.findSite().orElseThrow().getControlStore()))
        .isEqualTo(role.isDepot() ? 0 : 2);
  }

  @Test
  void depotThatHasNotAppliedDropServesNoJoin() {
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    depot.getReplica().getSchema().setPin(1);
    settleFleet();
    maskAccount();
    SimulatedSite site =
        fleet.addHost("joined", fleet.awaitResult(fleet.enrollSite("joined", Role.DEVICE)));
    fleet.getScheduler().runFor(10_000);
    fleet.stopSite(headquarters);

    assertThatThrownBy(() -> fleet.startSite(site))
        .hasMessageContaining("values that version 2 drops");
  }

  @Test
  void earlierDevicesSyncThroughNewDepot() {
    SimulatedSite pinned = addDevice("pinned");
    SimulatedSite offline = addDevice("offline");
    pinned.getReplica().getSchema().setPin(1);
    commitSql(offline, "UPDATE customer SET note = 'late'");
    commitSql(headquarters, "UPDATE customer SET account = 'SECRET-2222'");
    maskAccount();
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    fleet.getScheduler().runFor(10_000);

    syncDevice(offline, depot);
    fleet.getScheduler().runFor(10_000);
    syncDevice(pinned, depot, headquarters);

    assertThat(queryStrings(offline, "SELECT label || note FROM customer"))
        .containsExactly("2222late");
    assertThat(queryStrings(pinned, "SELECT account || note FROM customer"))
        .containsExactly("SECRET-2222late");
  }

  private void maskAccount() {
    fleet.awaitResult(
        fleet.publishMigration(
            headquarters,
            replica ->
                "ALTER TABLE customer ADD label TEXT; UPDATE customer SET label = substr(account, -4); ALTER TABLE customer DROP account"));
    fleet.getScheduler().runFor(10_000);
  }

  private void assertValueAbsent(SimulatedSite site) throws IOException {
    List<Path> files =
        new ArrayList<>(
            DurableFiles.listDirectory(
                headquarters.findSite().orElseThrow().getSnapshotDirectory()));
    assertThat(files).anyMatch(file -> file.toString().endsWith(".db"));
    site.getReplica().writeSnapshot(directory.resolve("joined.db"));
    files.add(directory.resolve("joined.db"));
    for (Path file : files) {
      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("SECRET"))
          .as(file.toString())
          .isFalse();
    }
    StringBuilder loggedRows = new StringBuilder();
    try (StreamLog log = site.findSite().orElseThrow().openLog()) {
      log.forEachBatch(
          log.getHeads(), batch -> batch.forEachRow((tableId, row) -> loggedRows.append(row)));
    }
    assertThat(loggedRows).doesNotContain("SECRET");
    assertThat(queryStrings(site, "SELECT label || note FROM customer"))
        .containsExactly("1111after-drop");
  }
}
