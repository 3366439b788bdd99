package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockSkewException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Depots reboot, so that no uptime connects their clocks to a confirmed time. */
@Tag("full")
class RebootedClockTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite tablet;
  private SimulatedSite laptop;

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    tablet = addDevice("tablet");
    laptop = addDevice("laptop");
    commitSql(laptop, "INSERT INTO job VALUES ('pump', 'new')");
    settleFleet();
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "4, 2", "5, 2"})
  void depotsAndDeviceThatBootFastSealNothing(int depotCount, int fastCount) {
    addDepots(depotCount);
    List<SimulatedSite> fastDepots = fleet.getDepots().subList(0, fastCount);
    fleet.getDepots().forEach(fleet::stopSite);
    fastDepots.forEach(depot -> rebootSite(depot, TWO_HOURS));
    rebootSite(tablet, TWO_HOURS);
    commitSql(fastDepots.get(0), "UPDATE job SET state = 'fast depot'");
    commitSql(tablet, "UPDATE job SET state = 'fast tablet'");
    fleet.getScheduler().runFor(60_000);
    assertThatThrownBy(() -> syncDevice(tablet, fastDepots.get(0))).hasMessageContaining("clock");

    fleet.getDepots().subList(fastCount, depotCount).forEach(SimulatedSite::start);
    fleet.getScheduler().runFor(60_000);
    commitSql(laptop, "UPDATE job SET state = 'late'");
    fleet.getSites().forEach(site -> setClockOffset(site, Duration.ZERO));
    settleFleet();

    assertThat(readJobs(headquarters)).containsExactly("pump=late");
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "-2, 0", "-100000, 0", "0, 12", "2, 12", "-2, 12", "-100000, 12"})
  void rebootedFleetAcceptsEditsDespiteOneWrongDepot(int errorHours, int outageHours) {
    SimulatedSite wrongDepot = addDepots(3);
    fleet.getSites().forEach(fleet::stopSite);
    fleet.skipTime(Duration.ofHours(outageHours));
    fleet
        .getSites()
        .forEach(
            site -> rebootSite(site, Duration.ofHours(site.equals(wrongDepot) ? errorHours : 0)));
    commitSql(laptop, "UPDATE job SET state = 'late'");

    syncDevice(laptop, headquarters);
    syncDevice(tablet, headquarters);

    assertThat(readJobs(tablet)).containsExactly("pump=late");
  }

  /**
   * Any number of depots and tablets boot with one error, while every authority is right or down.
   */
  @ParameterizedTest
  @Tag("full")
  @MethodSource("listSeeds")
  void sitesThatBootFastWithoutAnAuthorityWinNothing(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    addDepots(random.nextInt(2, 6));
    List<SimulatedSite> tablets = List.of(tablet, addDevice("second"), addDevice("third"));
    settleFleet();
    List<SimulatedSite> depots = fleet.getDepots();
    int rightCount = random.nextInt(1, Math.min(3, depots.size()));
    List<SimulatedSite> fastDepots = depots.subList(rightCount, depots.size());
    Duration error = Duration.ofMinutes(random.nextInt(30, 3_000));
    depots.forEach(fleet::stopSite);
    fastDepots.forEach(depot -> rebootSite(depot, error));
    commitSql(fastDepots.get(0), "UPDATE job SET state = 'fast depot'");
    for (SimulatedSite depot : depots.subList(0, rightCount)) {
      if (random.nextBoolean()) {
        rebootSite(depot, Duration.ZERO);
      }
    }
    for (SimulatedSite device : tablets) {
      rebootSite(device, error);
      commitSql(device, "UPDATE job SET state = 'fast tablet'");
      assertThatThrownBy(() -> syncDevice(device, fastDepots.get(0))).hasMessageContaining("clock");
    }
    commitSql(laptop, "UPDATE job SET state = 'late'");

    fleet.getSites().forEach(site -> setClockOffset(site, Duration.ZERO));
    depots.stream().filter(SimulatedSite::isDown).forEach(SimulatedSite::start);
    settleFleet();

    assertThat(readJobs(headquarters)).containsExactly("pump=late");
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("seedCount", 4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Tag("full")
  void trustedTimeReachesEveryDepotOfARebootedFleet(boolean isHeadquartersUp) {
    SimulatedSite lastDepot = addDepots(10);
    fleet.getDepots().forEach(fleet::stopSite);
    List<SimulatedSite> depots = fleet.getDepots().subList(1, 10);
    depots.forEach(depot -> rebootSite(depot, Duration.ZERO));
    depots.forEach(
        depot -> commitSql(depot, "INSERT INTO job VALUES ('" + depot.getName() + "', 'new')"));
    fleet.getScheduler().runFor(60_000);
    assertThat(readJobs(lastDepot)).hasSize(2);
    assertThat(lastDepot.findDepot().orElseThrow().getStats().problem()).contains("confirm-clock");

    if (isHeadquartersUp) {
      rebootSite(headquarters, Duration.ZERO);
    } else {
      lastDepot.getHost().setSynchronized(true);
    }
    fleet.getScheduler().runFor(60_000);

    assertThat(readJobs(lastDepot)).hasSize(1 + depots.size());
  }

  @Test
  void refusalCountsAtAnotherDepotOnceItsDepotIsConfirmed() {
    SimulatedSite depot = addDepots(2);
    fleet.stopSite(headquarters);
    rebootSite(depot, Duration.ZERO);
    refuseFastTablet(depot);
    fleet.startSite(headquarters);
    fleet.getScheduler().runFor(60_000);

    assertLaterEditWinsAfterTabletReboots();
  }

  @Test
  void refusalOfConfirmedOnlyDepotCountsAfterItsNextReboot() {
    rebootSite(headquarters, Duration.ZERO);
    refuseFastTablet(headquarters);
    syncDevice(laptop);
    fleet.getScheduler().runFor(10_000);
    rebootSite(headquarters, Duration.ZERO);

    assertLaterEditWinsAfterTabletReboots();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusalOfUnconfirmedOnlyDepotMovesNothing(boolean restartsProcess) {
    fleet.skipTime(Duration.ofHours(3));
    rebootSite(tablet, Duration.ZERO);
    rebootSite(headquarters, TWO_HOURS.negated());
    if (restartsProcess) {
      fleet.stopSite(headquarters);
      fleet.startSite(headquarters);
    }
    assertThatThrownBy(() -> syncDevice(tablet)).isInstanceOf(ClockSkewException.class);
    rebootSite(headquarters, Duration.ZERO);
    commitSql(laptop, "UPDATE job SET state = 'early'");
    commitSql(tablet, "UPDATE job SET state = 'late'");

    assertLaterEditWinsAfterTabletReboots();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void undisputedRefusalCountsWithoutConfirmation(int depotCount) {
    SimulatedSite depot = addDepots(depotCount);
    fleet.getDepots().forEach(fleet::stopSite);
    rebootSite(depot, Duration.ZERO);
    refuseFastTablet(depot);
    commitSql(tablet, "UPDATE job SET state = 'after the refusal'");
    commitSql(laptop, "UPDATE job SET state = 'other'");
    commitSql(laptop, "UPDATE job SET state = 'late'");
    fleet.stopSite(depot);
    fleet.skipTime(Duration.ofHours(12));
    rebootSite(headquarters, Duration.ZERO);
    if (depotCount > 1) {
      fleet.startSite(fleet.getDepots().get(1));
    }
    rebootSite(tablet, Duration.ZERO);
    fleet.getScheduler().runFor(60_000);

    syncDevice(tablet, headquarters);
    syncDevice(laptop, headquarters);

    assertThat(readJobs(laptop)).containsExactly("pump=late");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reboot", "step", "second device"})
  void disputedRefusalMovesNothing(String evidence) {
    fleet.skipTime(Duration.ofHours(12));
    rebootSite(tablet, Duration.ZERO);
    rebootSite(laptop, Duration.ZERO);
    rebootSite(headquarters, TWO_HOURS.negated());
    commitSql(laptop, "UPDATE job SET state = 'early'");
    commitSql(tablet, "UPDATE job SET state = 'late'");
    assertThatThrownBy(() -> syncDevice(tablet)).isInstanceOf(ClockSkewException.class);
    if (evidence.equals("reboot")) {
      fleet.getScheduler().runFor(10_000);
      fleet.stopSite(headquarters);
      fleet.startSite(headquarters);
      fleet.skipTime(Duration.ofHours(5));
    } else if (evidence.equals("step")) {
      setClockOffset(headquarters, Duration.ZERO);
    } else {
      assertThatThrownBy(() -> syncDevice(laptop)).isInstanceOf(ClockSkewException.class);
    }
    fleet.getScheduler().runFor(10_000);
    fleet.stopSite(headquarters);
    fleet.skipTime(Duration.ofMinutes(evidence.equals("reboot") ? 3 : 720));
    rebootSite(headquarters, Duration.ZERO);

    assertLaterEditWinsAfterTabletReboots();
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "reboot"})
  void secondDeviceDisputesRefusalOfEarlierProcess(String fault) {
    fleet.skipTime(Duration.ofHours(12));
    rebootSite(tablet, Duration.ZERO);
    rebootSite(laptop, Duration.ZERO);
    rebootSite(headquarters, TWO_HOURS.negated());
    commitSql(laptop, "UPDATE job SET state = 'early'");
    commitSql(tablet, "UPDATE job SET state = 'late'");
    assertThatThrownBy(() -> syncDevice(tablet)).isInstanceOf(ClockSkewException.class);
    fleet.getScheduler().runFor(10_000);
    fleet.stopSite(headquarters);
    fleet.skipTime(TWO_HOURS);
    if (fault.equals("restart")) {
      fleet.startSite(headquarters);
    } else {
      fleet.skipTime(TWO_HOURS);
      rebootSite(headquarters, TWO_HOURS.negated());
    }
    assertThatThrownBy(() -> syncDevice(laptop)).isInstanceOf(ClockSkewException.class);
    fleet.getScheduler().runFor(10_000);
    rebootHeadquartersAfterOutage();

    assertLaterEditWinsAfterTabletReboots();
    assertThat(queryStrings(tablet, "SELECT 1 FROM syncline_restamping")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"same device", "other offset", "agreement"})
  void unrelatedSecondRefusalDisputesNothing(String reason) {
    SimulatedSite phone = addDevice("phone");
    settleFleet();
    rebootSite(headquarters, Duration.ZERO);
    SimulatedSite firstDevice = reason.equals("same device") ? tablet : phone;
    rebootSite(firstDevice, Duration.ofHours(reason.equals("other offset") ? 3 : 2));
    assertThatThrownBy(() -> syncDevice(firstDevice)).isInstanceOf(ClockSkewException.class);
    setClockOffset(phone, Duration.ZERO);
    if (reason.equals("agreement")) {
      syncDevice(phone);
    }
    fleet.getScheduler().runFor(10_000);
    rebootHeadquartersAfterOutage();
    refuseFastTablet(headquarters);
    fleet.getScheduler().runFor(10_000);
    rebootHeadquartersAfterOutage();

    assertLaterEditWinsAfterTabletReboots();
  }

  private void rebootHeadquartersAfterOutage() {
    fleet.stopSite(headquarters);
    fleet.skipTime(Duration.ofHours(12));
    rebootSite(headquarters, Duration.ZERO);
  }

  private void refuseFastTablet(SimulatedSite depot) {
    rebootSite(tablet, TWO_HOURS);
    commitSql(tablet, "UPDATE job SET state = 'early'");
    assertThatThrownBy(() -> syncDevice(tablet, depot)).isInstanceOf(ClockSkewException.class);
    commitSql(laptop, "UPDATE job SET state = 'late'");
  }

  private void assertLaterEditWinsAfterTabletReboots() {
    fleet.skipTime(Duration.ofHours(3));
    rebootSite(tablet, Duration.ZERO);
    syncDevice(tablet, headquarters);
    settleFleet();
    assertThat(readJobs(headquarters)).containsExactly("pump=late");
  }

  /** Adds depots until the fleet has {@code depotCount}, and returns the last one. */
  private SimulatedSite addDepots(int depotCount) {
    for (int index = 1; index < depotCount; index++) {
      fleet.addSite("depot" + index, Role.DEPOT);
    }
    settleFleet();
    return fleet.getDepots().get(depotCount - 1);
  }

  private void rebootSite(SimulatedSite site, Duration clockOffset) {
    if (!site.isDown()) {
      fleet.stopSite(site);
    }
    site.getHost().reboot();
    setClockOffset(site, clockOffset);
    site.start();
    fleet.getScheduler().runFor(10_000);
  }
}
