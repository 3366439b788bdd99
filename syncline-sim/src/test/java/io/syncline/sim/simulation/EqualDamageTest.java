package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.BitFlips;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Depots with the same damage never confirm each other while another depot has the intact row. */
class EqualDamageTest extends SimulatedFleetTestBase {
  private static final long TWO_RUNS_MILLIS = 130_000;

  private SimulatedSite headquarters;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setRetentionMillis(5_000)
        .setRingCount(1)
        .setLocalPollMillis(2_000)
        .build();
  }

  @BeforeEach
  void addDepotsAndTruncateLogs() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    IntStream.range(0, 3).forEach(index -> fleet.addSite("depot" + index, Role.DEPOT));
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'value-0')");
    fleet.waitUntil(
        "the logs are empty",
        () ->
            fleet.getDepots().stream()
                .allMatch(depot -> depot.findDepot().orElseThrow().getStats().logByteCount() == 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0b0011, 0b1110})
  void listsDifferenceAtEveryDepotThatDiffersFromHeadquarters(int damagedDepotBits) {
    Random random = new Random(damagedDepotBits);
    List<SimulatedSite> depots = fleet.getDepots();
    List<SimulatedSite> damagedDepots = new ArrayList<>(depots);
    damagedDepots.removeIf(depot -> (damagedDepotBits >> depots.indexOf(depot) & 1) == 0);
    Collections.shuffle(damagedDepots, random);
    for (SimulatedSite depot : damagedDepots) {
      flipBit(depot);
      fleet.getScheduler().runFor(random.nextInt(10_000));
    }
    fleet.getScheduler().runFor(TWO_RUNS_MILLIS);

    assertThat(depots)
        .filteredOn(depot -> !readJobs(depot).equals(readJobs(headquarters)))
        .isNotEmpty()
        .allSatisfy(depot -> assertThat(listOtherSites(depot)).containsExactly("headquarters"));

    SimulatedSite intactDepot =
        depots.stream().filter(depot -> !damagedDepots.contains(depot)).findFirst().orElseThrow();
    fleet.awaitResult(intactDepot.compareContents(Resolution.KEEP_SITE));
    fleet.getScheduler().runFor(TWO_RUNS_MILLIS);

    for (SimulatedSite depot : depots) {
      assertThat(readJobs(depot)).containsExactly("a=value-0");
      assertThat(listOtherSites(depot)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  @Tag("full")
  void listsDifferenceForEveryOtherSetOfDamagedDepots(int damagedDepotBits) {
    listsDifferenceAtEveryDepotThatDiffersFromHeadquarters(damagedDepotBits);
  }

  @Test
  void repairAtHeadquartersVoidsItsEarlierAgreement() {
    flipBit(headquarters);
    SimulatedSite joinedDepot = fleet.addSite("joined", Role.DEPOT);
    fleet.getScheduler().runFor(TWO_RUNS_MILLIS);
    assertThat(readJobs(joinedDepot)).containsExactly("a=value-1");

    fleet.awaitResult(headquarters.compareContents(Resolution.KEEP_DEPOT, fleet.getSite("depot0")));
    fleet.getScheduler().runFor(TWO_RUNS_MILLIS);

    assertThat(readJobs(headquarters)).containsExactly("a=value-0");
    assertThat(listOtherSites(joinedDepot)).containsExactly("headquarters");
  }

  @Test
  @Tag("full")
  void repeatsPassOnceHeadquartersIsReachable() {
    List<SimulatedSite> depots = fleet.getDepots().subList(1, 4);
    headquarters.getHost().pause();
    depots.forEach(fleet::stopSite);
    depots.forEach(this::flipBit);
    fleet.getScheduler().runFor(TWO_RUNS_MILLIS);
    headquarters.getHost().resume();
    fleet.getScheduler().runFor(TWO_RUNS_MILLIS);

    assertThat(depots)
        .allSatisfy(depot -> assertThat(listOtherSites(depot)).containsExactly("headquarters"));
  }

  @Test
  void deviceKeepsDifferenceWhenEquallyDamagedDepotAgrees() {
    SimulatedSite device = addDevice("device");
    fleet.stopSite(headquarters);
    flipBit(device);
    flipBit(fleet.getSite("depot1"));

    for (String depotName : List.of("depot0", "depot1")) {
      fleet.awaitResult(device.compareContents(Resolution.AUTOMATIC, fleet.getSite(depotName)));

      assertThat(listOtherSites(device)).containsExactly("depot0");
    }
  }

  private void flipBit(SimulatedSite site) {
    fleet.stopSite(site);
    Path file = site.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME);
    assertThat(BitFlips.flipLastBit(file, "value-0".getBytes(StandardCharsets.UTF_8))).isPositive();
    fleet.startSite(site);
  }

  private static List<String> listOtherSites(SimulatedSite site) {
    return queryStrings(site, "SELECT other_site FROM syncline_differences WHERE NOT is_repaired");
  }
}
