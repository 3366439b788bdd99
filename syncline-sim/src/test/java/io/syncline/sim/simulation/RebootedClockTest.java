package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockSkewException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Depots reboot, so that no uptime connects their clocks to a confirmed time. */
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
  @ValueSource(ints = {0, 2, -2, -100_000})
  void rebootedFleetAcceptsEditsDespiteOneWrongDepot(int errorHours) {
    SimulatedSite wrongDepot = addDepots(3);
    fleet.getSites().forEach(fleet::stopSite);
    fleet.skipTime(Duration.ofHours(12));
    fleet
        .getSites()
        .forEach(
            site -> rebootSite(site, Duration.ofHours(site.equals(wrongDepot) ? errorHours : 0)));
    commitSql(laptop, "UPDATE job SET state = 'late'");

    syncDevice(laptop, headquarters);
    syncDevice(tablet, headquarters);

    assertThat(readJobs(tablet)).containsExactly("pump=late");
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
