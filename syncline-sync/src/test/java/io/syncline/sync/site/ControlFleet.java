package io.syncline.sync.site;

import static io.syncline.sync.Polling.waitUntil;

import io.syncline.core.time.Clock;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.transport.NettyRuntime;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A fleet of {@link ControlNode}s on loopback sockets. */
public final class ControlFleet implements AutoCloseable {
  public static final String CREATE_JOB = "CREATE TABLE job(id INTEGER PRIMARY KEY, body BLOB)";
  private static final long TIMEOUT_SECONDS = 90;

  public final AdjustableClock clock = new AdjustableClock();
  public final ControlNode headquarters;
  private final Path root;
  private final NettyRuntime runtime = new NettyRuntime(2);
  private final List<ControlNode> nodes = new ArrayList<>();

  public ControlFleet(Path root) {
    this.root = root;
    Environment environment = createEnvironment(clock);
    Headquarters.createFleet(root.resolve("hq"), "hq", null, clock, environment.getRandom())
        .close();
    headquarters = openNode(root.resolve("hq"), clock);
  }

  public static <T> T awaitResult(CompletableFuture<T> future) {
    return Futures.awaitResult(future.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  public Environment createEnvironment(Clock nodeClock) {
    return runtime.createEnvironment(nodeClock);
  }

  public ControlNode openNode(Path directory, Clock nodeClock) {
    ControlNode node =
        new ControlNode(Site.open(directory, nodeClock), createEnvironment(nodeClock));
    nodes.add(node);
    return node;
  }

  public void closeNode(ControlNode node) {
    node.runOnLoop(node.getService()::close);
    node.site.close();
    nodes.remove(node);
  }

  public CredentialsFile enrollSite(String name, Role role, Address... addresses) {
    List<EnrollmentRequest> requests = List.of(new EnrollmentRequest(name, role));
    return awaitResult(headquarters.getHeadquarters().enrollSites(requests, List.of(addresses)))
        .get(0);
  }

  public ControlNode joinSite(CredentialsFile credentials, BootstrapOptions options) {
    Path directory = root.resolve(credentials.getIdentity().name());
    awaitResult(
            SiteBootstrapper.bootstrapSite(
                createEnvironment(clock), directory, credentials, options))
        .close();
    return openNode(directory, clock);
  }

  public ControlNode addDevice(String name, ControlNode depot) {
    return joinSite(enrollSite(name, Role.DEVICE, depot.getAddress()), BootstrapOptions.DEFAULT);
  }

  /** Adds a depot through the serving headquarters, and waits until it is a voter. */
  public ControlNode addVoter(String name) {
    CredentialsFile credentials = enrollSite(name, Role.DEPOT, headquarters.getAddress());
    ControlNode depot = joinSite(credentials, BootstrapOptions.DEFAULT).startServing();
    depot.exchangeWith(headquarters);
    waitUntil(
        "the depot is a voter", () -> depot.getView().getVoterIds().contains(depot.getSiteId()));
    return depot;
  }

  public Path createBackup(ControlNode node, String fileName) {
    Backup.createBackup(node.site, root.resolve(fileName));
    return root.resolve(fileName);
  }

  public ControlNode restoreNode(Path backupFile, String directoryName) {
    Backup.restoreBackup(root.resolve(directoryName), backupFile, clock);
    return openNode(root.resolve(directoryName), clock);
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.runOnLoop(node.getService()::close));
    runtime.close();
    nodes.forEach(node -> node.site.close());
  }
}
