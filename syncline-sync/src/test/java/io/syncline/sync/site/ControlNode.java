package io.syncline.sync.site;

import static io.syncline.sync.Polling.waitUntil;

import io.syncline.core.migration.Migration;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.snapshot.SnapshotServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A site with a control service and no sync protocol. */
public final class ControlNode {
  public final Site site;
  public final Environment environment;
  private final BlockingQueue<RecordingHandler> acceptedHandlers = new LinkedBlockingQueue<>();
  private ControlService service;
  private Address address = new Address("127.0.0.1", 0);

  ControlNode(Site site, Environment environment) {
    this.site = site;
    this.environment = environment;
    this.service = new ControlService(environment, site.getControlStore(), 50);
  }

  public ControlService getService() {
    return service;
  }

  public Address getAddress() {
    return address;
  }

  public FleetView getView() {
    return site.getControlStore().refreshView();
  }

  public int getSiteId() {
    return site.getIdentity().siteId();
  }

  public Headquarters getHeadquarters() {
    return new Headquarters(environment, site);
  }

  /** Serves on a free port the first time, and on the same one afterwards. */
  public ControlNode startServing() {
    address = runOperation(() -> service.listen(address, this::acceptConnection)).getAddress();
    runOnLoop(
        () -> {
          service.announceAddress(address);
          service.enableVoting();
          service.serveSnapshots(
              new SnapshotServer(
                  environment,
                  site.getSnapshotDirectory(),
                  (variant, file) -> writeSnapshot(file)));
        });
    waitUntil(
        "the address is announced",
        () -> service.getView().getDepots().stream().anyMatch(d -> address.equals(d.address())));
    return this;
  }

  public void stopServing() {
    runOnLoop(service::close);
    service = new ControlService(environment, site.getControlStore(), 50);
    waitUntil("the port is free", this::isPortFree);
  }

  /** Exchanges records in both directions and returns the open connection. */
  public Connection connectTo(ControlNode depot) {
    Connection connection = runOperation(() -> service.openSession(depot.address));
    int siteCount = site.getControlStore().listSites().size();
    waitUntil(
        "the depot has the records",
        () ->
            depot.site.getControlStore().listSites().size() >= siteCount
                && depot.getView().getDepots().containsAll(getView().getDepots())
                && depot.getView().getSchemaVersion() >= getView().getSchemaVersion());
    return connection;
  }

  public void exchangeWith(ControlNode depot) {
    runOnLoop(connectTo(depot)::close);
  }

  public RecordingHandler awaitAcceptedHandler() throws InterruptedException {
    return Objects.requireNonNull(acceptedHandlers.poll(60, TimeUnit.SECONDS), "no connection");
  }

  public boolean hasAcceptedHandler() {
    return !acceptedHandlers.isEmpty();
  }

  public <T> T runOperation(Supplier<CompletableFuture<T>> operation) {
    return ControlFleet.awaitResult(environment.getEventLoop().startOperation(operation));
  }

  public <T> T callOnLoop(Supplier<T> task) {
    return runOperation(() -> CompletableFuture.completedFuture(task.get()));
  }

  public void runOnLoop(Runnable task) {
    ControlFleet.awaitResult(CompletableFuture.runAsync(task, environment.getEventLoop()));
  }

  /** Plans the next migration on what this site's records hold. */
  public Migration planMigration(String sql) {
    List<Migration> history = site.getControlStore().listMigrations(0);
    return MigrationPlanner.planNext(history, sql, site.getClock()).migration();
  }

  public void publishMigration(String sql) {
    ControlFleet.awaitResult(getHeadquarters().publishMigration(planMigration(sql)));
  }

  public void executeSql(String sql) {
    try (Replica replica = site.openReplica()) {
      site.installMigrations(replica);
      replica.getSchema().applyPendingMigrations();
      replica.getDatabase().executeScript(sql);
    }
  }

  public long queryLong(String sql) {
    try (Replica replica = site.openReplica()) {
      return replica.getDatabase().queryLong(sql);
    }
  }

  private CompletableFuture<Void> writeSnapshot(Path file) {
    return environment
        .createWorker("snapshot")
        .submitAction(
            () -> {
              try (Replica replica = site.openReplica()) {
                replica.writeSnapshot(file);
              }
            });
  }

  private ConnectionHandler acceptConnection() {
    return new RecordingHandler() {
      @Override
      public void onFrame(byte[] frame) {
        if (frame.length > 1) { // The clock probe of a join, which no protocol answers here.
          awaitOpen().close();
        } else {
          super.onFrame(frame);
          acceptedHandlers.add(this);
        }
      }
    };
  }

  private boolean isPortFree() {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(address.host(), address.port()));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
