package io.syncline.sim.simulation;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.device.SyncResult;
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
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One depot and its devices on real threads and loopback sockets, for scenarios about locks. */
final class ThreadedFleet implements AutoCloseable {
  private final NettyRuntime runtime = new NettyRuntime(2);
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Path directory;
  private final Site headquarters;
  private final DepotNode depot;

  ThreadedFleet(Path directory, String schemaSql) {
    this.directory = directory;
    headquarters =
        registerResource(
            Headquarters.createFleet(
                directory.resolve("depot"), "depot", null, Clock.SYSTEM, new SplittableRandom(1)));
    publishMigration(schemaSql);
    depot =
        registerResource(
            Futures.awaitResult(
                DepotNode.start(
                    createEnvironment(),
                    headquarters,
                    SyncSettings.DEFAULT,
                    new Address("127.0.0.1", 0),
                    null)));
  }

  Site getDepotSite() {
    return headquarters;
  }

  void publishMigration(String sql) {
    Migration migration = SimulatedFleet.planMigration(headquarters, replica -> sql);
    Futures.awaitResult(
        new Headquarters(createEnvironment(), headquarters).publishMigration(migration));
  }

  Site joinDevice(String name) {
    Environment environment = createEnvironment();
    List<CredentialsFile> credentials =
        Futures.awaitResult(
            new Headquarters(environment, headquarters)
                .enrollSites(
                    List.of(new EnrollmentRequest(name, Role.DEVICE)),
                    List.of(depot.getAddress())));
    return registerResource(
        Futures.awaitResult(
            SiteBootstrapper.bootstrapSite(
                environment,
                directory.resolve(name),
                credentials.get(0),
                BootstrapOptions.DEFAULT)));
  }

  CompletableFuture<SyncResult> startRound(Site device) {
    return registerResource(
            new DeviceNode(createEnvironment(), device, SyncSettings.DEFAULT, SyncListener.NONE))
        .syncOnce();
  }

  /** Opens a {@code jdbc:syncline:} connection. */
  Connection openApplication(Site site) throws SQLException {
    return registerResource(DriverManager.getConnection("jdbc:syncline:" + site.getDirectory()));
  }

  @Override
  public void close() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
    runtime.close();
  }

  private Environment createEnvironment() {
    return runtime.createEnvironment(Clock.SYSTEM);
  }

  private <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }
}
