package io.syncline.sim.simulation.scale;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.SimulatedEnvironment;
import io.syncline.storage.Replica;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Enrolls a large fleet and creates its sites' directories without joining.
 *
 * <p>A join verifies every control record, which costs time quadratic in the fleet's size. Here the
 * records are verified once, and each site gets a link to that {@code control.db} and a snapshot of
 * headquarters: the state in which a join leaves it.
 */
public final class FleetProvisioner {
  private static final String CONTROL_FILE_NAME = "control.db";

  private final SimulatedFleet fleet;
  private final Path controlFile;
  private final Path snapshotFile;

  public FleetProvisioner(SimulatedFleet fleet) {
    this.fleet = fleet;
    controlFile = fleet.getRootDirectory().resolve("template").resolve(CONTROL_FILE_NAME);
    snapshotFile = fleet.getRootDirectory().resolve("snapshot.db");
  }

  /** Enrolls {@code count} sites of {@code role} at headquarters. */
  public List<CredentialsFile> enrollSites(Role role, int count) {
    List<EnrollmentRequest> requests =
        IntStream.rangeClosed(1, count)
            .mapToObj(number -> new EnrollmentRequest(role.toString() + number, role))
            .toList();
    SimulatedSite headquarters = fleet.getHeadquarters();
    return count == 0
        ? List.of()
        : fleet.awaitResult(
            headquarters.callSite(
                (environment, site) ->
                    new Headquarters(environment, site)
                        .enrollSites(requests, List.of(headquarters.getAddress()))));
  }

  /** Adds the depots, which are down, and gives every site the addresses of all of them. */
  void addDepots(List<CredentialsFile> credentials) {
    List<SimulatedSite> depots = announceDepots(credentials);
    refreshSnapshot();
    depots.forEach(this::installFiles);
  }

  /** Like {@link #addDepots}, but each depot has only a {@code control.db}, which is its own. */
  public List<SimulatedSite> addDepotsWithoutReplica(int count) throws IOException {
    List<SimulatedSite> depots = announceDepots(enrollSites(Role.DEPOT, count));
    for (SimulatedSite depot : depots) {
      Files.copy(
          controlFile,
          depot.getDirectory().resolve(CONTROL_FILE_NAME),
          StandardCopyOption.REPLACE_EXISTING);
    }
    return depots;
  }

  /** Adds the hosts, which are down, and gives headquarters their addresses. */
  public List<SimulatedSite> announceDepots(List<CredentialsFile> credentials) {
    ControlStore headquartersStore =
        fleet.getHeadquarters().findSite().orElseThrow().getControlStore();
    List<SimulatedSite> depots = credentials.stream().map(this::addHost).toList();
    List<byte[]> addressRecords = depots.stream().map(this::signAddress).toList();
    fleet.getHeadquarters().getHost().pause(); // Otherwise it dials the depots before they exist.
    addressRecords.forEach(headquartersStore::importRecords);

    createDirectory(DurableFiles.getParentDirectory(controlFile));
    try (Database control =
        Database.open(
            fleet.getHeadquarters().getDirectory().resolve(CONTROL_FILE_NAME), Clock.SYSTEM)) {
      control.execute("VACUUM INTO ?", controlFile.toString());
    }
    fleet.getHeadquarters().getHost().resume();
    return depots;
  }

  /** Makes later devices start from what headquarters has now. */
  void refreshSnapshot() {
    DurableFiles.deleteRecursively(snapshotFile);
    fleet.getHeadquarters().getReplica().writeSnapshot(snapshotFile);
  }

  /** Adds a site that is down and has only its identity. */
  SimulatedSite addHost(CredentialsFile credentials) {
    SimulatedSite site = fleet.addHost(credentials.getIdentity().name(), credentials);
    createDirectory(site.getDirectory());
    credentials.write(site.getDirectory().resolve(SimulatedSite.IDENTITY_FILE_NAME));
    return site;
  }

  /** Returns the records of a store that holds only the depot's certificate and address. */
  private byte[] signAddress(SimulatedSite depot) {
    SimulatedEnvironment environment =
        new SimulatedEnvironment(depot.getHost(), fleet.getNetwork());
    try (Site site = Site.open(depot.getDirectory(), depot.getHost());
        ControlService control = new ControlService(environment, site.getControlStore())) {
      control.announceAddress(depot.getAddress());
      fleet.waitUntil(
          depot + " has an address",
          () -> control.getView().getDepots().stream().anyMatch(info -> info.address() != null));
      return site.getControlStore().exportRecords();
    } finally {
      environment.terminate();
    }
  }

  /** Completes the directory of a site from {@link #addHost}. Thread-safe for different sites. */
  void installFiles(SimulatedSite target) {
    Path databaseFile = target.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME);
    Path controlLink = target.getDirectory().resolve(CONTROL_FILE_NAME);
    try {
      Files.deleteIfExists(controlLink);
      Files.createSymbolicLink(controlLink, controlFile);
      Files.copy(snapshotFile, databaseFile);
    } catch (IOException e) {
      throw FileFailures.describeFailure("create files in", target.getDirectory(), e);
    }
    Replica.createFromSnapshot(
            databaseFile, target.getCredentials().getIdentity().siteId(), target.getHost())
        .close();
  }

  private static void createDirectory(Path directory) {
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", directory, e);
    }
  }
}
