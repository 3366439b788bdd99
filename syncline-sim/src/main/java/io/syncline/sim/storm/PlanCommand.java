package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.workload.BaseDatabase;
import io.syncline.sim.bench.workload.Profile;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.SnapshotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates the fleet with empty tables, and writes what the machines need to a small bundle. */
@Command(
    name = "plan",
    description = "Creates the fleet and writes the bundle that every machine needs.")
final class PlanCommand implements Callable<Integer> {
  @Option(
      names = "--bundle",
      required = true,
      paramLabel = "DIR",
      description = "New directory for the plan and the fleet's private keys.")
  private Path bundleDirectory;

  @Option(
      names = "--depots",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Addresses of the depots; the first is headquarters.")
  private List<String> depotAddresses;

  @Option(names = "--laptops", required = true, description = "Number of laptops.")
  private int laptopCount;

  @Option(names = "--machines", required = true, description = "Number of laptop machines.")
  private int machineCount;

  @Option(
      names = "--scale",
      description = "Fraction of the 2 GB base and of the edits per site (default: 1).")
  private double scale = 1;

  @Option(names = "--seed", description = "Seed of the workload (default: 1).")
  private long seed = 1;

  @Override
  public Integer call() throws Exception {
    checkOptions();
    Bundle bundle = new Bundle(Files.createDirectories(bundleDirectory));
    Workload workload =
        Workload.create(Profile.REFERENCE, scale, seed, FleetBuilder.computeWeekStartMillis());
    Path emptyFile = bundleDirectory.resolve("empty.db");
    BaseDatabase.writeSchema(workload, emptyFile, BaseDatabase.DEFAULT_PAGE_SIZE);
    FleetBuilder.adoptDatabase(
        bundle.getHeadquartersDirectory(), emptyFile, FleetBuilder.SETUP_CLOCK);
    Files.delete(emptyFile);
    try (FleetBuilder fleet =
        new FleetBuilder(workload, bundle.getHeadquartersDirectory(), FleetBuilder.SETUP_CLOCK)) {
      enrollSites(bundle, fleet, workload).write(bundleDirectory);

      fleet.publishMigrations(Workload.LAPTOP_VERSION);
      fleet.announceAddress(Address.parse(depotAddresses.get(0)));
      SnapshotFile.export(fleet.getSite(), bundle.getSnapshotFile());
    }
    return 0;
  }

  private void checkOptions() {
    depotAddresses.forEach(Address::parse);
    if (laptopCount < depotAddresses.size() + 2
        || machineCount < 1
        || machineCount > laptopCount
        || !(scale > 0)) {
      throw new SynclineException(
          "a storm needs two more laptops than depots, 1 to laptopCount machines and a positive scale; got depotCount=%d, laptopCount=%d, machineCount=%d, scale=%s"
              .formatted(depotAddresses.size(), laptopCount, machineCount, scale));
    }
    if (Files.exists(bundleDirectory)) {
      throw new SynclineException(bundleDirectory + " exists; name a new directory for the bundle");
    }
  }

  private StormPlan enrollSites(Bundle bundle, FleetBuilder fleet, Workload workload)
      throws IOException {
    Address headquarters = Address.parse(depotAddresses.get(0));
    bundle.writeCredentials(
        fleet.enrollSites(Bundle.DEPOT, depotAddresses.size() - 1, Role.DEPOT, headquarters));
    bundle.writeCredentials(
        fleet.enrollSites(Bundle.LONE_LAPTOP, machineCount, Role.DEVICE, headquarters));
    List<CredentialsFile> writers =
        fleet.enrollSites("writer", Workload.BACKLOG_WRITER_COUNT, Role.DEVICE, headquarters);
    List<CredentialsFile> laptops =
        fleet.enrollSites(Bundle.LAPTOP, laptopCount, Role.DEVICE, headquarters);
    bundle.writeCredentials(laptops);
    return new StormPlan(
        scale,
        seed,
        workload.startMillis(),
        depotAddresses,
        laptopCount,
        machineCount,
        FleetBuilder.listSiteIds(writers),
        FleetBuilder.listSiteIds(laptops));
  }
}
