package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.workload.BaseDatabase;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.Replica;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.SnapshotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
      description =
          "Addresses of the depots; the first is headquarters. The lone syncs use the next ports.")
  private List<String> depotAddresses;

  @Option(names = "--laptops", required = true, description = "Number of laptops.")
  private int laptopCount;

  @Option(
      names = "--simulated-laptops",
      description =
          "Further laptops without a replica, whose edits follow the backlog in the log of headquarters from the start (default: 0).")
  private int simulatedLaptopCount;

  @Option(names = "--machines", required = true, description = "Number of laptop machines.")
  private int machineCount;

  @Option(
      names = "--scale",
      description = "Fraction of the 2 GB base and of the edits per site (default: 1).")
  private double scale = 1;

  @Option(
      names = "--aged-edits",
      description = "Earlier edits whose row clocks and tombstones every replica has (default: 0).")
  private long agedEditCount;

  @Option(names = "--seed", description = "Seed of the workload (default: 1).")
  private long seed = 1;

  @Override
  public Integer call() throws Exception {
    checkOptions();
    Bundle bundle = new Bundle(bundleDirectory);
    Workload workload =
        Workload.create(StormPlan.PROFILE, scale, seed, FleetBuilder.computeWeekStartMillis());
    createFleet(bundle, workload, Address.parse(depotAddresses.get(0)));
    Bundle uncontendedBundle = bundle.getUncontendedBundle();
    logBacklog(uncontendedBundle, createFleet(uncontendedBundle, workload, null));
    return 0;
  }

  private StormPlan createFleet(Bundle bundle, Workload workload, @Nullable Address address)
      throws IOException {
    Path emptyFile = Files.createDirectories(bundle.directory()).resolve("empty.db");
    BaseDatabase.writeSchema(workload, emptyFile, BaseDatabase.DEFAULT_PAGE_SIZE);
    FleetBuilder.adoptDatabase(
        bundle.getHeadquartersDirectory(), emptyFile, new AdoptionClock(workload));
    Files.delete(emptyFile);
    try (FleetBuilder fleet =
        new FleetBuilder(workload, bundle.getHeadquartersDirectory(), FleetBuilder.SETUP_CLOCK)) {
      StormPlan plan = enrollSites(bundle, fleet, workload);
      plan.write(bundle.directory());
      fleet.publishMigrations(Workload.LAPTOP_VERSION);
      if (address != null) {
        fleet.announceAddress(address);
      }
      SnapshotFile.exportSnapshot(fleet.getSite(), bundle.getSnapshotFile());
      return plan;
    }
  }

  /** Also marks the backlog as applied, since nobody reads this headquarters' tables. */
  private static void logBacklog(Bundle bundle, StormPlan plan) {
    try (FleetBuilder fleet =
        new FleetBuilder(
            plan.createWorkload(), bundle.getHeadquartersDirectory(), FleetBuilder.SETUP_CLOCK)) {
      fleet.publishMigrations(Workload.LATEST_VERSION);
      plan.appendBacklog(fleet);
      try (StreamLog log = StreamLog.open(fleet.getSite().getLogFile(), Clock.SYSTEM);
          Replica replica = fleet.getSite().openReplica()) {
        replica.mergeBatches(List.of(), log.getHeads().getOffsets());
      }
    }
  }

  private void checkOptions() {
    depotAddresses.forEach(Address::parse);
    if (laptopCount < depotAddresses.size() + 2
        || machineCount < 1
        || machineCount > laptopCount
        || !(scale > 0)) {
      throw new SynclineException(
          Text.format(
              "a storm needs two more laptops than depots, 1 to laptopCount machines and a positive scale; got depotCount=%d, laptopCount=%d, machineCount=%d, scale=%s",
              depotAddresses.size(), laptopCount, machineCount, scale));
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
        fleet.enrollSites(Bundle.UNCONTENDED_LAPTOP, machineCount, Role.DEVICE, headquarters));
    List<CredentialsFile> writers =
        fleet.enrollSites("writer", StormPlan.BACKLOG_WRITER_COUNT, Role.DEVICE, headquarters);
    List<CredentialsFile> laptops =
        fleet.enrollSites(Bundle.LAPTOP, laptopCount, Role.DEVICE, headquarters);
    bundle.writeCredentials(laptops);
    List<CredentialsFile> simulatedLaptops =
        simulatedLaptopCount <= 0
            ? List.of()
            : fleet.enrollSites("simulated", simulatedLaptopCount, Role.DEVICE, headquarters);
    return new StormPlan(
        scale,
        seed,
        workload.startMillis(),
        agedEditCount,
        depotAddresses,
        laptopCount,
        machineCount,
        FleetBuilder.listSiteIds(writers),
        FleetBuilder.listSiteIds(laptops),
        FleetBuilder.listSiteIds(simulatedLaptops));
  }
}
