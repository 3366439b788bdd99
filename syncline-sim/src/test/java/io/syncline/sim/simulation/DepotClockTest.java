package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.SynclineException;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.depot.ConfirmedClockRecords;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockSkewException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One or two of three depots have a wrong clock. */
@Tag("full")
class DepotClockTest extends SimulatedFleetTestBase {
  private SimulatedSite wrongDepot;
  private SimulatedSite otherDepot;
  private SimulatedSite firstLaptop;
  private SimulatedSite secondLaptop;

  @BeforeEach
  void addSites() {
    fleet.createHeadquarters(JOB_SCHEMA);
    otherDepot = fleet.addSite("north", Role.DEPOT);
    wrongDepot = fleet.addSite("south", Role.DEPOT);
    firstLaptop = addDevice("first");
    secondLaptop = addDevice("second");
    commitSql(firstLaptop, "INSERT INTO job VALUES ('pump', 'new')");
    settleFleet();
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void outvotedDepotStopsServingUntilItsClockIsCorrected(int offsetHours) {
    setClockOffset(wrongDepot, Duration.ofHours(offsetHours));
    commitSql(wrongDepot, "UPDATE job SET state = 'early'");
    fleet.getScheduler().runFor(30_000);
    assertThat(wrongDepot.findDepot().orElseThrow().getStats().unavailableReason())
        .contains("clock");

    commitSql(firstLaptop, "UPDATE job SET state = 'late'");
    assertThat(syncDevice(firstLaptop, wrongDepot, fleet.getHeadquarters()).depotName())
        .isEqualTo(SimulatedFleet.HEADQUARTERS_NAME);

    setClockOffset(wrongDepot, Duration.ZERO);
    settleFleet();
    assertThat(syncDevice(firstLaptop, wrongDepot).depotName()).isEqualTo("south");
    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void isolatedSlowDepotDoesNotRestampARightDevice() {
    commitSql(secondLaptop, "UPDATE job SET state = 'early'");
    commitSql(firstLaptop, "UPDATE job SET state = 'late'");
    isolateWrongDepot();
    setClockOffset(wrongDepot, TWO_HOURS.negated());
    fleet.getScheduler().runFor(60_000);

    assertThatThrownBy(() -> syncDevice(firstLaptop, wrongDepot))
        .isInstanceOf(SynclineException.class);
    setClockOffset(wrongDepot, Duration.ZERO);
    fleet.getNetwork().unblockAllLinks();
    settleFleet();

    assertThat(firstLaptop.getReplica().getOutbox().listRestampings()).isEmpty();
    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void depotJudgesDevicesByTheAgreedTime(boolean isIsolated) {
    if (isIsolated) {
      isolateWrongDepot();
    }
    setClockOffset(wrongDepot, Duration.parse("PT4M59S"));
    setClockOffset(firstLaptop, Duration.parse("PT9M50S"));
    setClockOffset(secondLaptop, Duration.ofMinutes(-1));
    fleet.getScheduler().runFor(60_000);

    assertThatThrownBy(() -> syncDevice(firstLaptop, wrongDepot))
        .isInstanceOfSatisfying(
            ClockSkewException.class,
            refusal -> assertThat(refusal.getOffsetMillis()).isBetween(589_000L, 591_000L));
    assertThat(syncDevice(secondLaptop, wrongDepot).depotName()).isEqualTo("south");
  }

  @ParameterizedTest
  @CsvSource({"2, false", "720, false", "2, true"})
  void isolatedDepotThatRestartsFastAcceptsNoDeviceWithTheSameError(int hours, boolean isRebooted) {
    isolateWrongDepot();
    fleet.stopSite(wrongDepot);
    if (isRebooted) {
      wrongDepot.getHost().reboot();
    }
    setClockOffset(wrongDepot, Duration.ofHours(hours));
    setClockOffset(firstLaptop, Duration.ofHours(hours));
    fleet.startSite(wrongDepot);
    commitSql(firstLaptop, "UPDATE job SET state = 'early'");
    assertThatThrownBy(() -> syncDevice(firstLaptop, wrongDepot)).hasMessageContaining("clock");
    commitSql(secondLaptop, "UPDATE job SET state = 'late'");

    setClockOffset(wrongDepot, Duration.ZERO);
    setClockOffset(firstLaptop, Duration.ZERO);
    fleet.getNetwork().unblockAllLinks();
    settleFleet();

    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void twoDepotsThatStepTogetherDoNotOutvoteTheThird() {
    commitSql(secondLaptop, "UPDATE job SET state = 'early'");
    commitSql(firstLaptop, "UPDATE job SET state = 'late'");
    setClockOffset(wrongDepot, TWO_HOURS.negated());
    fleet.getScheduler().runFor(3_000);
    setClockOffset(otherDepot, TWO_HOURS.negated());
    fleet.getScheduler().runFor(60_000);

    assertThatThrownBy(() -> syncDevice(firstLaptop, wrongDepot))
        .hasMessageContaining("the depot's clock");
    assertThat(fleet.getHeadquarters().findDepot().orElseThrow().getStats().isReady()).isTrue();
    setClockOffset(wrongDepot, Duration.ZERO);
    setClockOffset(otherDepot, Duration.ZERO);
    settleFleet();

    assertThat(firstLaptop.getReplica().getOutbox().listRestampings()).isEmpty();
    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void depotsThatAllStepBrieflySealNothing() {
    fleet.getDepots().forEach(site -> setClockOffset(site, TWO_HOURS));
    commitSql(wrongDepot, "UPDATE job SET state = 'early'");
    fleet.getDepots().forEach(site -> setClockOffset(site, Duration.ZERO));
    commitSql(firstLaptop, "UPDATE job SET state = 'late'");
    settleFleet();

    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void fleetWhoseClocksAllStepGoesOn() {
    fleet.getSites().forEach(site -> setClockOffset(site, TWO_HOURS));
    commitSql(firstLaptop, "UPDATE job SET state = 'late'");
    settleFleet();

    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void unsentEditStaysAfterSentOneWhenTheFleetStepsBack() {
    commitSql(secondLaptop, "UPDATE job SET state = 'early'");
    syncDevice(secondLaptop, otherDepot);
    commitSql(firstLaptop, "UPDATE job SET state = 'late'");
    fleet.getSites().forEach(site -> setClockOffset(site, TWO_HOURS.negated()));
    settleFleet();

    assertThat(firstLaptop.getReplica().getOutbox().listRestampings()).isEmpty();
    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void unsentEditMovesBackWhenTheFleetReturnsToItsEarlierTime() {
    fleet.getSites().forEach(site -> setClockOffset(site, TWO_HOURS));
    settleFleet();
    commitSql(firstLaptop, "UPDATE job SET state = 'early'");
    fleet.getSites().forEach(site -> setClockOffset(site, Duration.ZERO));
    commitSql(secondLaptop, "UPDATE job SET state = 'late'");
    settleFleet();

    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void stepOfOneDepotIsNoStepOfTheFleet() {
    isolateWrongDepot();
    fleet.stopSite(wrongDepot);
    wrongDepot.getHost().reboot();
    setClockOffset(wrongDepot, TWO_HOURS);
    setClockOffset(firstLaptop, TWO_HOURS);
    fleet.startSite(wrongDepot);
    ConfirmedClockRecords.confirmClock(
        wrongDepot.findSite().orElseThrow(),
        Instant.ofEpochMilli(wrongDepot.getHost().getEpochMillis()));
    fleet.getScheduler().runFor(60_000);
    syncDevice(firstLaptop, wrongDepot);
    commitSql(firstLaptop, "UPDATE job SET state = 'early'");
    commitSql(secondLaptop, "UPDATE job SET state = 'late'");

    setClockOffset(wrongDepot, Duration.ZERO);
    setClockOffset(firstLaptop, Duration.ZERO);
    fleet.getNetwork().unblockAllLinks();
    fleet.getScheduler().runFor(60_000);
    syncDevice(firstLaptop, wrongDepot);
    settleFleet();

    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  @Test
  void restoredDepotDoesNotReviveItsRestampedEdit() {
    fleet.stopSite(wrongDepot);
    setClockOffset(wrongDepot, TWO_HOURS);
    commitSql(wrongDepot, "UPDATE job SET state = 'early'");
    Path image = directory.resolve("image");
    wrongDepot.writeImage(image);
    setClockOffset(wrongDepot, Duration.ZERO);
    fleet.startSite(wrongDepot);
    settleFleet();
    commitSql(firstLaptop, "UPDATE job SET state = 'late'");
    fleet.skipTime(Duration.ofHours(3));

    fleet.stopSite(wrongDepot);
    wrongDepot.restoreImage(image);
    fleet.startSite(wrongDepot);
    settleFleet();

    assertThat(readJobs(wrongDepot)).containsExactly("pump=late");
  }

  private void isolateWrongDepot() {
    for (String peer : List.of(SimulatedFleet.HEADQUARTERS_NAME, "north")) {
      fleet.getNetwork().blockLink("south", peer);
      fleet.getNetwork().blockLink(peer, "south");
    }
  }
}
