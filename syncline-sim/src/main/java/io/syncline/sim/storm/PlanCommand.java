package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.ResultLine;
import io.syncline.sim.bench.workload.BaseDatabase;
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
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Creates the fleet with empty tables, and writes what the machines need to a small bundle. */
@Command(
    name = "plan",
    description =
        "Creates the fleet, writes the bundle that every machine needs, and prints when each measured laptop connects.")
final class PlanCommand implements Callable<Integer> {
  /** The backlog has 540,000 edits, which is no multiple of a part of the pull. */
  static final int DEFAULT_WRITER_COUNT = 27;

  @Spec private CommandSpec specification;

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

  @Option(
      names = "--laptops",
      required = true,
      description =
          "Number of laptops. One per depot and two more are measured, and the others are simulated.")
  private int laptopCount;

  @Option(
      names = "--client-machines",
      description = "Number of machines for the simulated laptops (default: 1).")
  private int clientMachineCount = 1;

  @Option(
      names = "--backlog-writers",
      description = "Authors of the backlog, each with a week's edits (default: 27).")
  private int writerCount = DEFAULT_WRITER_COUNT;

  @Option(
      names = "--window",
      paramLabel = "SECONDS",
      description = "Period over which the laptops connect (default: 600).")
  private int windowSeconds = 600;

  @Option(
      names = "--lead-time",
      paramLabel = "SECONDS",
      description = "Time from the start of the depots to that of the storm (default: 120).")
  private int leadSeconds = 120;

  @Option(
      names = "--scale",
      description = "Fraction of the 2 GB base and of the edits per site (default: 1).")
  private double scale = 1;

  @Option(
      names = "--aged-edits",
      description = "Earlier edits whose row clocks and tombstones every replica has (default: 0).")
  private long agedEditCount;

  @Option(
      names = "--seed",
      description = "Seed of the workload and the connect times (default: 1).")
  private long seed = 1;

  @Override
  public Integer call() throws Exception {
    checkOptions();
    Workload workload =
        Workload.create(StormPlan.PROFILE, scale, seed, FleetBuilder.computeWeekStartMillis());
    StormPlan plan = createFleet(new Bundle(bundleDirectory), workload);
    for (int laptopIndex = 0; laptopIndex < plan.countMeasuredLaptops(); laptopIndex++) {
      new ResultLine(Bundle.getLaptopName(laptopIndex))
          .addField("machine_index", depotAddresses.size() + laptopIndex)
          .addField("depot_index", plan.listDepotIndexes(laptopIndex).get(0))
          .addField("connect_s", plan.drawConnectDelayMillis(laptopIndex) / 1e3)
          .print(specification.commandLine().getOut());
    }
    new ResultLine("plan")
        .addField("machine_count", plan.countMachines())
        .print(specification.commandLine().getOut());
    return 0;
  }

  private StormPlan createFleet(Bundle bundle, Workload workload) throws IOException {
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
      fleet.announceAddress(Address.parse(depotAddresses.get(0)));
      SnapshotFile.exportSnapshot(fleet.getSite(), bundle.getSnapshotFile());
      return plan;
    }
  }

  private void checkOptions() {
    depotAddresses.forEach(Address::parse);
    if (laptopCount < depotAddresses.size() + 2) {
      throw new SynclineException(
          Text.format(
              "a storm needs two more laptops than depots; got depotCount=%d, laptopCount=%d",
              depotAddresses.size(), laptopCount));
    }
    if (clientMachineCount < 1 || writerCount < 1 || windowSeconds < 1 || !(scale > 0)) {
      throw new SynclineException(
          Text.format(
              "clientMachineCount=%d, writerCount=%d, windowSeconds=%d and scale=%s must be positive",
              clientMachineCount, writerCount, windowSeconds, scale));
    }
    if (Files.exists(bundleDirectory)) {
      throw new SynclineException(bundleDirectory + " exists; name a new directory for the bundle");
    }
  }

  private StormPlan enrollSites(Bundle bundle, FleetBuilder fleet, Workload workload)
      throws IOException {
    Address headquarters = Address.parse(depotAddresses.get(0));
    int depotCount = depotAddresses.size();
    bundle.writeCredentials(
        fleet.enrollSites(
            IntStream.range(1, depotCount).mapToObj(Bundle::getDepotName).toList(),
            Role.DEPOT,
            List.of(headquarters)));
    List<CredentialsFile> writers =
        fleet.enrollSites("writer", writerCount, Role.DEVICE, headquarters);
    for (int depotIndex = 0; depotIndex < depotCount; depotIndex++) {
      bundle.writeCredentials(
          fleet.enrollSites(
              IntStream.iterate(
                      depotIndex, index -> index < laptopCount, index -> index + depotCount)
                  .mapToObj(Bundle::getLaptopName)
                  .toList(),
              Role.DEVICE,
              StormPlan.listDepotIndexes(depotIndex, depotCount).stream()
                  .map(depotAddresses::get)
                  .map(Address::parse)
                  .toList()));
    }
    List<CredentialsFile> laptops =
        IntStream.range(0, laptopCount)
            .parallel()
            .mapToObj(Bundle::getLaptopName)
            .map(bundle::readCredentials)
            .toList();
    return new StormPlan(
        scale,
        seed,
        workload.startMillis(),
        agedEditCount,
        leadSeconds * 1000L,
        windowSeconds * 1000L,
        depotAddresses,
        clientMachineCount,
        FleetBuilder.listSiteIds(writers),
        FleetBuilder.listSiteIds(laptops));
  }
}
