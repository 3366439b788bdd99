package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.depot.DepotNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A depot reports a problem exactly while most of its watching devices lag. */
class WatcherLagTest extends SimulatedFleetTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reportsLagUntilTheWatchersHaveCaughtUp(int slowDeviceCount) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    List<SimulatedSite> devices = Stream.of("a", "b", "c").map(this::addDevice).toList();
    devices.stream()
        .limit(slowDeviceCount)
        .forEach(device -> fleet.getNetwork().limitBandwidth(device.getName(), 250_000));
    devices.forEach(device -> fleet.awaitResult(device.watch()));
    fleet.getScheduler().runFor(5_000);
    DepotNode depot = headquarters.findDepot().orElseThrow();

    commitSql(headquarters, "INSERT INTO job VALUES ('a', randomblob(6000000))");
    fleet.getScheduler().runFor(5_000);

    assertThat(depot.getStats().maxWatcherLagMillis())
        .isBetween(slowDeviceCount == 0 ? 0L : 12_000L, slowDeviceCount == 0 ? 0L : 15_000L);
    assertThat(String.valueOf(depot.getStats().problem()).contains("10 seconds late"))
        .isEqualTo(slowDeviceCount == 2);

    fleet.getScheduler().runFor(20_000);

    assertThat(devices)
        .allSatisfy(
            device -> assertThat(queryStrings(device, "SELECT id FROM job")).containsExactly("a"));
    assertThat(depot.getStats().maxWatcherLagMillis()).isZero();
    assertThat(depot.getStats().problem()).isNull();
  }
}
