package io.syncline.sim.simulation;

import io.syncline.core.partition.Subscription;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/**
 * Headquarters, one depot for the north and one for the south, and a laptop in the north. Only
 * headquarters holds the east.
 */
abstract class RegionalFleetTestBase extends PartitionedFleetTestBase {
  SimulatedSite headquarters;
  SimulatedSite north;
  SimulatedSite south;
  SimulatedSite laptop;

  @BeforeEach
  void createRegionalFleet() {
    headquarters =
        createHeadquarters(
            "INSERT INTO job(region, id, a) VALUES ('northland', 1, 'new'), ('southland', 1, 'new'), ('eastland', 1, 'new');");
    north = addRegionalDepot("north", NORTH);
    south = addRegionalDepot("south", SOUTH);
    laptop = addSubscribedDevice("laptop", NORTH);
    syncDevice(laptop);
  }

  SimulatedSite addRegionalDepot(String name, String... regions) {
    SimulatedSite depot =
        fleet.addSubscribedSite(name, Role.DEPOT, Subscription.of(List.of(regions)));
    fleet.getScheduler().runFor(10_000);
    return depot;
  }

  /** Revokes {@code depot}, and deletes its directory. */
  void destroyDepot(SimulatedSite depot) {
    fleet.stopSite(depot);
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) ->
                new Headquarters(environment, site).revokeSite(depot.getName())));
    fleet.removeSite(depot);
  }

  void blockLinks(SimulatedSite site, SimulatedSite other) {
    fleet.getNetwork().blockLink(site.getName(), other.getName());
    fleet.getNetwork().blockLink(other.getName(), site.getName());
  }

  static List<String> readRegions(SimulatedSite site) {
    return queryStrings(site, "SELECT region || '=' || a FROM job ORDER BY region, id");
  }

  static DepotStats getStats(SimulatedSite depot) {
    return depot.findDepot().orElseThrow().getStats();
  }
}
