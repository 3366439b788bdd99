package io.syncline.sim.simulation;

import io.syncline.sim.simulation.fleet.PreviousRelease;
import io.syncline.sim.simulation.fleet.ReferenceRow;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.regional.RegionalLayout;
import io.syncline.sim.simulation.workload.MigrationGenerator;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directories of newly joined fleets, one for each size. A run copies one instead of issuing
 * certificates and joining again. Each is built under a fixed seed. Thread-safe.
 */
final class FleetTemplates {
  private static final long SEED = 0;
  private static final String SCHEMA_SQL =
      MigrationGenerator.INITIAL_SCHEMA + ReferenceRow.CREATE_SQL;

  private static final String PARTITIONED_SCHEMA_SQL =
      WorkloadPartitions.convertDefinitions(MigrationGenerator.INITIAL_SCHEMA)
          + ReferenceRow.CREATE_SQL;

  /** A run starts this long after its template was built. */
  private static final long AGE_MILLIS = Duration.ofHours(1).toMillis();

  private final Path directory;
  private final @Nullable PreviousRelease previousRelease;
  private final boolean isPartitioned;
  private final Map<Path, List<String>> siteNamesByTemplate = new ConcurrentHashMap<>();

  FleetTemplates(Path directory, @Nullable PreviousRelease previousRelease, boolean isPartitioned) {
    this.isPartitioned = isPartitioned;
    this.previousRelease = previousRelease;
    this.directory = directory;
  }

  boolean isPartitioned() {
    return isPartitioned;
  }

  /** Adds the sites of a template to an empty {@code fleet}. They are down. */
  void populateFleet(SimulatedFleet fleet, int depotCount, int deviceCount) {
    addSites(
        fleet,
        "template-" + depotCount + "-" + deviceCount,
        path -> buildTemplate(path, depotCount, deviceCount));
  }

  void populateFleet(SimulatedFleet fleet, RegionalLayout layout) {
    addSites(fleet, "template-regional-" + layout.index(), path -> buildTemplate(path, layout));
  }

  private void addSites(
      SimulatedFleet fleet, String templateName, Function<Path, List<String>> builder) {
    Path template = directory.resolve(templateName);
    fleet.getScheduler().runFor(AGE_MILLIS);
    for (String name : siteNamesByTemplate.computeIfAbsent(template, builder)) {
      SimulatedSite site = fleet.addClone(name, template.resolve(name));
      if (previousRelease != null) {
        site.setPreviousRelease(previousRelease);
      }
    }
  }

  private List<String> buildTemplate(Path template, int depotCount, int deviceCount) {
    Map<String, Role> rolesByName = new LinkedHashMap<>();
    IntStream.rangeClosed(2, depotCount)
        .forEach(number -> rolesByName.put("depot" + number, Role.DEPOT));
    IntStream.rangeClosed(1, deviceCount)
        .forEach(number -> rolesByName.put("device" + number, Role.DEVICE));
    if (previousRelease != null) {
      previousRelease.createFleet(template, SCHEMA_SQL, ReferenceRow.INSERT_SQL, rolesByName);
    } else {
      createFleet(template, rolesByName);
    }
    return Stream.concat(Stream.of(SimulatedFleet.HEADQUARTERS_NAME), rolesByName.keySet().stream())
        .toList();
  }

  private static List<String> buildTemplate(Path template, RegionalLayout layout) {
    try (SimulatedFleet fleet = new SimulatedFleet(template, SEED, SyncSettings.DEFAULT)) {
      fleet
          .createPartitionedHeadquarters(PARTITIONED_SCHEMA_SQL, RegionalLayout.REGIONS)
          .getDatabase()
          .execute(ReferenceRow.INSERT_SQL);
      layout
          .depots()
          .forEach((name, subscription) -> fleet.addSubscribedSite(name, Role.DEPOT, subscription));
      layout
          .devices()
          .forEach(
              (name, subscription) ->
                  fleet.awaitResult(
                      fleet.addSubscribedSite(name, Role.DEVICE, subscription).sync()));
      return fleet.getSites().stream().map(SimulatedSite::getName).toList();
    }
  }

  private void createFleet(Path template, Map<String, Role> rolesByName) {
    try (SimulatedFleet fleet = new SimulatedFleet(template, SEED, SyncSettings.DEFAULT)) {
      SimulatedSite headquarters =
          isPartitioned
              ? fleet.createPartitionedHeadquarters(
                  PARTITIONED_SCHEMA_SQL, WorkloadPartitions.REGIONS)
              : fleet.createHeadquarters(SCHEMA_SQL);
      Random random = new Random(rolesByName.size());
      headquarters.getDatabase().execute(ReferenceRow.INSERT_SQL);
      rolesByName.forEach(
          (name, role) -> {
            SimulatedSite site = fleet.addSite(name, role);
            if (!role.isDepot()) {
              if (isPartitioned) {
                fleet.awaitResult(
                    fleet.subscribeDevice(name, WorkloadPartitions.generateSubscription(random)));
              }
              fleet.awaitResult(site.sync());
            }
          });
    }
  }
}
