package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.SynclineException;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three depots has a wrong clock. */
class DepotClockTest extends SimulatedFleetTestBase {
  private SimulatedSite wrongDepot;
  private SimulatedSite firstLaptop;
  private SimulatedSite secondLaptop;

  @BeforeEach
  void addSites() {
    fleet.createHeadquarters(JOB_SCHEMA);
    fleet.addSite("north", Role.DEPOT);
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
    for (String peer : List.of(SimulatedFleet.HEADQUARTERS_NAME, "north")) {
      fleet.getNetwork().blockLink("south", peer);
      fleet.getNetwork().blockLink(peer, "south");
    }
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
}
