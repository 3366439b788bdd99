package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.partition.Subscription;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.Adoption;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.SimulatedHost;
import io.syncline.storage.Replica;
import io.syncline.storage.report.Digest;
import io.syncline.sync.connection.AuthorityOperations;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A simulated fleet with three regions. Each value in a region's rows contains the region's name.
 */
abstract class PartitionedFleetTestBase extends SimulatedFleetTestBase {
  static final String NORTH = "northland";
  static final String SOUTH = "southland";
  static final String EAST = "eastland";
  static final List<String> REGIONS = List.of(NORTH, SOUTH, EAST);

  private static final String SCHEMA_SQL =
      """
      CREATE TABLE job(region TEXT NOT NULL, id INTEGER NOT NULL, a TEXT, b TEXT, PRIMARY KEY(region, id));
      CREATE INDEX job_a ON job(a);
      CREATE TABLE note(id INTEGER NOT NULL, region TEXT NOT NULL, a TEXT, b TEXT, PRIMARY KEY(id, region)) WITHOUT ROWID;
      CREATE TABLE part(id INTEGER PRIMARY KEY, a TEXT, b TEXT);
      CREATE TABLE marker(region TEXT NOT NULL, id INTEGER NOT NULL, PRIMARY KEY(region, id));
      CREATE TABLE shared_marker(id INTEGER PRIMARY KEY);
      """;

  private final DisclosureDetector disclosures = new DisclosureDetector();

  /** Adopts the schema, with the further statements of {@code adoptedSql}. */
  SimulatedSite createHeadquarters(String adoptedSql) {
    Path file = directory.resolve("adopted.db");
    try (Database database = Database.createWithRollbackJournal(file)) {
      database.executeScript(SCHEMA_SQL + adoptedSql);
    }
    Path image = directory.resolve("image");
    Headquarters.adoptOrCreateFleet(
            image,
            SimulatedFleet.HEADQUARTERS_NAME,
            new Adoption.Request(file, 1, List.of(), "region"),
            new SimulatedHost(SimulatedFleet.HEADQUARTERS_NAME, fleet.getScheduler()),
            fleet.getScheduler().createRandom())
        .close();
    SimulatedSite headquarters = fleet.addClone(SimulatedFleet.HEADQUARTERS_NAME, image);
    fleet.startSite(headquarters);
    fleet.getNetwork().addSendObserver(disclosures);
    callAuthority(operations -> operations.addPartitions(REGIONS));
    fleet.waitUntil(
        "headquarters has the regions",
        () ->
            queryStrings(headquarters, "SELECT name FROM syncline_subscription")
                .containsAll(REGIONS));
    return headquarters;
  }

  /** Without {@code regions}, the device holds all. */
  SimulatedSite addSubscribedDevice(String name, String... regions) {
    Subscription subscription = PartitionRecords.decodeSubscription(List.of(regions));
    disclosures.addDevice(name, REGIONS);
    disclosures.permitRegions(name, subscription);
    List<Address> addresses = fleet.getDepots().stream().map(SimulatedSite::getAddress).toList();
    SimulatedSite device =
        fleet.addHost(
            name,
            callAuthority(
                    operations ->
                        operations.enrollSites(
                            List.of(new EnrollmentRequest(name, Role.DEVICE, subscription)),
                            addresses,
                            files -> {}))
                .get(0));
    fleet.startSite(device);
    return device;
  }

  void subscribeDevice(SimulatedSite device, String... regions) {
    Subscription subscription = PartitionRecords.decodeSubscription(List.of(regions));
    disclosures.permitRegions(device.getName(), subscription);
    callAuthority(operations -> operations.subscribeDevice(device.getName(), subscription));
  }

  void publishMigration(String sql) {
    callAuthority(AuthorityOperations::assumeChainIsCurrent);
    fleet.awaitResult(fleet.publishMigration(fleet.getHeadquarters(), replica -> sql));
  }

  <T> T callAuthority(Function<AuthorityOperations, CompletableFuture<T>> operation) {
    return fleet.awaitResult(
        fleet
            .getHeadquarters()
            .callSite(
                (environment, site) ->
                    operation.apply(new AuthorityOperations(environment, site.getControlStore()))));
  }

  /**
   * Checks that each site ends with exactly its part of the rows of headquarters, and has never had
   * another.
   */
  @Override
  void settleFleet() {
    List<SimulatedSite> devices =
        fleet.getSites().stream().filter(site -> !site.isDepot()).toList();
    for (int passIndex = 0; passIndex < 2; passIndex++) {
      fleet.getScheduler().runFor(40_000);
      devices.forEach(this::syncDevice);
    }
    fleet.getScheduler().runFor(10_000);
    for (SimulatedSite device : devices) {
      SyncResult result = syncDevice(device);
      assertThat(result.pullProblem()).as(device.getName()).isNull();
      assertThat(result.pushedEditCount()).as("the edits that %s pushes again", device).isZero();
    }
    fleet.getSites().forEach(this::checkSettledSite);
    devices.forEach(disclosures::searchFiles);
    assertThat(disclosures.getDisclosures()).as("confidentiality").isEmpty();
  }

  private void checkSettledSite(SimulatedSite site) {
    Replica replica = site.getReplica();
    Replica reference = fleet.getHeadquarters().getReplica();
    Subscription subscription =
        fleet
            .getHeadquarters()
            .findSite()
            .orElseThrow()
            .getControlStore()
            .getView()
            .getSubscription(site.getCredentials().getIdentity());
    assertThat(replica.getSubscription())
        .as("the subscription of %s", site)
        .isEqualTo(subscription);

    assertThat(replica.getStatus().pendingEditCount()).as("the unsent edits of %s", site).isZero();
    assertThat(replica.getStatus().quarantinedEditCount())
        .as("the held edits of %s", site)
        .isZero();
    assertThat(replica.getAppliedVector().listHeads())
        .as("whole streams at %s", site)
        .isEqualTo(reference.getAppliedVector().restrictTo(subscription).listHeads());
    assertThat(replica.computeDigest().tables())
        .as("convergence of %s", site)
        .isEqualTo(
            Digest.compute(reference.getDatabase(), reference.getSchema(), subscription).tables());
  }
}
