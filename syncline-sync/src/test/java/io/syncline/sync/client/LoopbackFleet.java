package io.syncline.sync.client;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/** Sites in one process, connected by TLS over the loopback interface. */
public final class LoopbackFleet implements AutoCloseable {
  public static final String SCHEMA = "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state)";
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);

  private final NettyRuntime runtime = new NettyRuntime(2);
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Path directory;
  private final SyncSettings settings;
  private final Site headquarters;
  private final DepotNode headquartersNode;

  public LoopbackFleet(Path directory, SyncSettings settings) {
    this.directory = directory;
    this.settings = settings;
    headquarters =
        registerResource(
            Headquarters.createFleet(
                directory.resolve("hq"), "hq", null, Clock.SYSTEM, new SplittableRandom(1)));
    Migration migration = MigrationPlanner.planNext(List.of(), SCHEMA, Clock.SYSTEM).migration();
    Futures.awaitResult(
        new Headquarters(createEnvironment(), headquarters).publishMigration(migration));
    try (Replica replica = headquarters.openReplica()) {
      headquarters.installMigrations(replica);
      replica.getSchema().applyPendingMigrations();
    }
    headquartersNode = startDepot(headquarters);
  }

  public Site getHeadquarters() {
    return headquarters;
  }

  public DepotNode getHeadquartersNode() {
    return headquartersNode;
  }

  public Environment createEnvironment() {
    return runtime.createEnvironment(Clock.SYSTEM);
  }

  public Site joinSite(String name, Role role) {
    Environment environment = createEnvironment();
    CredentialsFile credentials =
        Futures.awaitResult(
                new Headquarters(environment, headquarters)
                    .enrollSites(
                        List.of(new EnrollmentRequest(name, role)),
                        List.of(headquartersNode.getAddress())))
            .get(0);
    return registerResource(
        Futures.awaitResult(
            SiteBootstrapper.bootstrapSite(
                environment, directory.resolve(name), credentials, BootstrapOptions.DEFAULT)));
  }

  public DepotNode startDepot(Site site) {
    return registerResource(
        Futures.awaitResult(DepotNode.start(createEnvironment(), site, settings, ANY_PORT, null)));
  }

  public DeviceNode createDevice(Site site) {
    return registerResource(new DeviceNode(createEnvironment(), site, settings, SyncListener.NONE));
  }

  public Database openDatabase(Site site) {
    return registerResource(site.openReplica()).getDatabase();
  }

  public <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void close() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
    runtime.close();
  }
}
