package io.syncline.sim.bench;

import io.syncline.cli.admin.AdminSource;
import io.syncline.cli.admin.DepotAdminSource;
import io.syncline.cli.admin.DeviceQuery;
import io.syncline.cli.output.JsonFormat;
import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.SimulatedEnvironment;
import io.syncline.sim.simulation.scale.FleetProvisioner;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.control.EnrolledSite;
import io.syncline.sync.depot.RoundHistory;
import io.syncline.sync.depot.RoundHistory.Round;
import io.syncline.sync.depot.RoundRecords;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures what can grow with the fleet, on the simulated network. Headquarters and one laptop are
 * whole nodes. The other depots run only their control service, and the other devices never join.
 */
@Command(
    name = "fleet",
    description =
        "Measures migrate, a laptop's control.db and the admin page at 1,000 depots and 40,000 devices.")
public final class FleetBenchmark extends BenchmarkCommand {
  private static final long DEPARTURE_INTERVAL_MILLIS = 10_000;
  private static final long RETENTION_MILLIS = 60_000;
  private static final int RETENTION_COUNT = 10;

  @Option(names = "--depots", description = "Depots besides headquarters (default: 1000).")
  private int depotCount = 1_000;

  @Option(names = "--devices", description = "Enrolled devices (default: 40000).")
  private int deviceCount = 40_000;

  private final ResultLine result = new ResultLine("fleet");

  @Override
  void runBenchmark() throws Exception {
    if (depotCount < 1 || deviceCount < 1) {
      throw new SynclineException(
          Text.format("depots=%d and devices=%d must be at least 1", depotCount, deviceCount));
    }
    result.addField("depots", depotCount).addField("devices", deviceCount);
    measureLogBesideDeadDepot();
    measurePublications();
    measureEnrollments();
    printLine(result.addField("contents", "ok"));
  }

  private SimulatedFleet createFleet(SyncSettings settings) throws IOException {
    SimulatedFleet fleet =
        new SimulatedFleet(options.recreateDirectory("run"), options.seed, settings);
    fleet.createHeadquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB)");
    return fleet;
  }

  private void measureLogBesideDeadDepot() throws IOException {
    try (SimulatedFleet fleet =
        createFleet(
            SyncSettings.DEFAULT.toBuilder()
                .setRetentionMillis(RETENTION_MILLIS)
                .setLocalPollMillis(1_000)
                .build())) {
      SimulatedSite headquarters = fleet.getHeadquarters();
      SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
      fleet.stopSite(depot);
      long maxLogBytes = 0;
      for (int index = 0; index < 10 * RETENTION_COUNT; index++) {
        headquarters.getDatabase().execute("INSERT INTO photo(image) VALUES (randomblob(10000))");
        fleet.getScheduler().runFor(RETENTION_MILLIS / 10);
        maxLogBytes =
            Math.max(maxLogBytes, headquarters.findDepot().orElseThrow().getStats().logByteCount());
      }
      result
          .addField("written_kb", 100 * RETENTION_COUNT)
          .addField("max_log_kb_beside_dead_depot", maxLogBytes / 1000);
      fleet.startSite(depot);
      fleet.waitUntil(
          "the depot has every row",
          () ->
              depot.getReplica().computeDigest().equals(headquarters.getReplica().computeDigest()));
    }
  }

  private void measurePublications() throws IOException {
    List<Site> sites = new ArrayList<>();
    try (SimulatedFleet fleet = createFleet(SyncSettings.DEFAULT)) {
      List<SimulatedSite> depots = new FleetProvisioner(fleet).addDepotsWithoutReplica(depotCount);
      fleet.stopSite(fleet.getHeadquarters());
      List<ControlService> services = new ArrayList<>();
      for (SimulatedSite depot : depots) {
        sites.add(Site.open(depot.getDirectory(), depot.getHost()));
        services.add(startControlService(fleet, depot, sites.get(sites.size() - 1)));
      }
      Site headquarters =
          Site.open(fleet.getHeadquarters().getDirectory(), fleet.getHeadquarters().getHost());
      sites.add(headquarters);
      startControlService(fleet, fleet.getHeadquarters(), headquarters);
      fleet.getScheduler().runFor(DEPARTURE_INTERVAL_MILLIS);
      measurePublication(fleet, headquarters, "publish");
      Collections.shuffle(services, new Random(options.seed));
      for (ControlService service : services.subList(0, depotCount / 2)) {
        service.close();
        fleet.getScheduler().runFor(DEPARTURE_INTERVAL_MILLIS);
      }
      measurePublication(fleet, headquarters, "publish_after_half_left");
    } finally {
      sites.forEach(Site::close);
    }
  }

  private static ControlService startControlService(
      SimulatedFleet fleet, SimulatedSite host, Site site) {
    ControlService service =
        new ControlService(
            new SimulatedEnvironment(host.getHost(), fleet.getNetwork()),
            site.getControlStore(),
            Duration.ofDays(1).toMillis());
    fleet.awaitResult(
        service.listen(
            host.getAddress(),
            () -> {
              throw new IllegalStateException(host + " serves only control frames");
            }));
    service.enableVoting();
    return service;
  }

  /** The simulated time has the network's delays, and the wall time the work of all nodes. */
  private void measurePublication(SimulatedFleet fleet, Site site, String name) {
    String sql = Text.format("ALTER TABLE photo ADD %s TEXT", name);
    Migration migration =
        MigrationPlanner.planNext(site.getControlStore().listMigrations(0), sql, site.getClock())
            .migration();
    Headquarters headquarters =
        new Headquarters(
            new SimulatedEnvironment(fleet.getHeadquarters().getHost(), fleet.getNetwork()), site);
    long startMillis = site.getClock().getEpochMillis();
    long startNanos = System.nanoTime();
    fleet.awaitResult(
        headquarters
            .exchangeRecords()
            .thenCompose(unused -> headquarters.publishMigration(migration)));
    result
        .addField(name + "_simulated_s", (site.getClock().getEpochMillis() - startMillis) / 1e3)
        .addField(name + "_wall_s", Timer.getSecondsSince(startNanos));
  }

  private void measureEnrollments() throws IOException {
    try (SimulatedFleet fleet = createFleet(SyncSettings.DEFAULT)) {
      SimulatedSite headquarters = fleet.getHeadquarters();
      FleetProvisioner provisioner = new FleetProvisioner(fleet);
      SiteIdentity device =
          provisioner.enrollSites(Role.DEVICE, deviceCount).get(deviceCount / 2).getIdentity();
      SimulatedSite laptop = fleet.addSite("laptop", Role.DEVICE);
      if (!laptop
          .findSite()
          .orElseThrow()
          .getControlStore()
          .listSiteIds(device.name())
          .contains(device.siteId())) {
        throw new IllegalStateException("the laptop lacks the name of " + device);
      }
      result.addField(
          "laptop_control_kb_without_depots", measureControlBytes(fleet, laptop) / 1000);
      provisioner.announceDepots(provisioner.enrollSites(Role.DEPOT, depotCount));
      fleet.startSite(laptop);
      result.addField("laptop_control_kb", measureControlBytes(fleet, laptop) / 1000);
      Site site = headquarters.findSite().orElseThrow();
      measureRoundHistories(site);
      AdminSource source =
          new DepotAdminSource(site, headquarters.findDepot().orElseThrow()::getStats);
      measureAdminResponse(source, "", "admin_response");
      measureAdminResponse(source, "rounds=all&from=" + Instant.EPOCH, "admin_all_rounds");
    }
  }

  /** Stores for each device the history of nine days with ten rounds a day, at random times. */
  private void measureRoundHistories(Site site) {
    Random random = new Random(options.seed);
    long nowMillis = site.getClock().getEpochMillis();
    Supplier<Round> roundGenerator =
        () ->
            new Round(
                nowMillis - random.nextLong(Duration.ofDays(9).toMillis()),
                random.nextInt(20_000),
                deviceCount + random.nextInt(depotCount));
    List<SiteRecord> records =
        site.getControlStore().listSites().stream()
            .map(EnrolledSite::identity)
            .filter(identity -> !identity.role().isDepot())
            .map(
                identity ->
                    RoundHistory.selectRounds(
                        identity.siteId(), Stream.generate(roundGenerator).limit(90).toList()))
            .map(RoundRecords::encodeRecord)
            .toList();
    try (StreamLog log = site.openLog()) {
      long startNanos = System.nanoTime();
      long byteCount =
          log.callInTransaction(
              () ->
                  records.stream()
                      .filter(item -> RoundRecords.mergeRecord(log.getSiteRecords(), item, 0))
                      .mapToLong(SiteRecord::getSerializedSize)
                      .sum());
      result
          .addField("round_histories_kb", byteCount / 1000)
          .addField("round_histories_merge_s", Timer.getSecondsSince(startNanos));
    }
  }

  private void measureAdminResponse(AdminSource source, String rawQuery, String name) {
    long startNanos = System.nanoTime();
    String response =
        JsonFormat.formatJson(source.createFleetReport(DeviceQuery.parseQuery(rawQuery)));
    result
        .addField(name + "_kb", response.length() / 1000)
        .addField(name + "_s", Timer.getSecondsSince(startNanos));
  }

  private static long measureControlBytes(SimulatedFleet fleet, SimulatedSite laptop)
      throws IOException {
    fleet.awaitResult(laptop.sync(fleet.getHeadquarters()));
    fleet.stopSite(laptop);
    return Files.size(new SiteLayout(laptop.getDirectory()).getControlFile());
  }
}
