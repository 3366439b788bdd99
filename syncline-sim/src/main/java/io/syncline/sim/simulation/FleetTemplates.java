package io.syncline.sim.simulation;

import io.syncline.sim.simulation.fleet.ReferenceRow;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.MigrationGenerator;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The directories of newly joined fleets, one for each size. A run copies one instead of issuing
 * certificates and joining again. Each is built under a fixed seed. Thread-safe.
 */
final class FleetTemplates {
  private static final long SEED = 0;

  /** A run starts this long after its template was built. */
  private static final long AGE_MILLIS = Duration.ofHours(1).toMillis();

  private final Path directory;
  private final Map<Path, List<String>> siteNamesByTemplate = new ConcurrentHashMap<>();

  FleetTemplates(Path directory) {
    this.directory = directory;
  }

  /** Adds the sites of a template to an empty {@code fleet}. They are down. */
  void populateFleet(SimulatedFleet fleet, int depotCount, int deviceCount) {
    Path template = directory.resolve("template-" + depotCount + "-" + deviceCount);
    fleet.getScheduler().runFor(AGE_MILLIS);
    for (String name :
        siteNamesByTemplate.computeIfAbsent(
            template, path -> buildTemplate(path, depotCount, deviceCount))) {
      fleet.addClone(name, template.resolve(name));
    }
  }

  private static List<String> buildTemplate(Path template, int depotCount, int deviceCount) {
    try (SimulatedFleet fleet = new SimulatedFleet(template, SEED, SyncSettings.DEFAULT)) {
      fleet
          .createHeadquarters(MigrationGenerator.INITIAL_SCHEMA + ReferenceRow.CREATE_SQL)
          .getReplica()
          .getDatabase()
          .execute(ReferenceRow.INSERT_SQL);
      for (int number = 2; number <= depotCount; number++) {
        fleet.addSite("depot" + number, Role.DEPOT);
      }
      for (int number = 1; number <= deviceCount; number++) {
        fleet.awaitResult(fleet.addSite("device" + number, Role.DEVICE).sync());
      }
      return fleet.getSites().stream().map(SimulatedSite::getName).toList();
    }
  }
}
