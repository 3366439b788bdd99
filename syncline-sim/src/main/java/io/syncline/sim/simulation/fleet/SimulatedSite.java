package io.syncline.sim.simulation.fleet;

import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.runtime.SimulatedEnvironment;
import io.syncline.sim.simulation.runtime.SimulatedHost;
import io.syncline.storage.Replica;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.control.ControlProto.RecordBody;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.ControlRecord;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.control.Messages;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.integrity.ComparisonResult;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One machine with a site's directory, an application's connection to {@code data.db}, and at most
 * one Syncline process.
 *
 * <p>A crash copies the directory at that instant and disconnects the process. The process then
 * stops in order, only to release its files, and the copy replaces whatever it left behind.
 */
public final class SimulatedSite {
  public static final String IDENTITY_FILE_NAME = "identity";
  public static final String DATABASE_FILE_NAME = "data.db";
  private static final int DEPOT_PORT = 7400;

  private final SimulatedFleet fleet;
  private final SimulatedHost host;
  private final SimulatedDisk disk;
  private final CredentialsFile credentials;
  private final Subscription enrolledSubscription;

  private @Nullable SiteProcess process;
  private @Nullable Replica replica;
  private int replicaOpenCount;
  private @Nullable PreviousRelease previousRelease;
  private @Nullable Database previousDatabase;
  private boolean isStopping;
  private CrashKind armedCrashKind = CrashKind.KILL;
  private int commitsUntilCrash;

  SimulatedSite(
      SimulatedFleet fleet, String hostName, Path directory, CredentialsFile credentials) {
    this.fleet = fleet;
    this.credentials = credentials;
    enrolledSubscription =
        credentials.initialRecords().stream()
            .map(
                encoded ->
                    ControlRecord.fromSigned(
                            Messages.parseMessage(Signed.parser(), encoded.toByteArray()))
                        .body())
            .filter(RecordBody::hasSubscription)
            .map(
                body ->
                    PartitionRecords.decodeSubscription(
                        body.getSubscription().getPartitionNamesList()))
            .findFirst()
            .orElse(Subscription.ALL);
    host = new SimulatedHost(hostName, fleet.getScheduler());
    disk = new SimulatedDisk(directory, fleet.getScheduler().createRandom());
  }

  /** Returns the host's name, which is the site's name unless this is a clone. */
  public String getName() {
    return host.getName();
  }

  public String getSiteName() {
    return credentials.getIdentity().name();
  }

  public SimulatedHost getHost() {
    return host;
  }

  public CredentialsFile getCredentials() {
    return credentials;
  }

  /** Returns the first subscription, which a depot keeps. */
  public Subscription getEnrolledSubscription() {
    return enrolledSubscription;
  }

  /** Returns the site that peers see, which is another one during an impersonation. */
  public SiteIdentity getPresentedIdentity() {
    return fleet
        .getNetwork()
        .resolveCredentials(getName(), credentials.credentials())
        .getIdentity();
  }

  public boolean isDepot() {
    return credentials.getIdentity().role().isDepot();
  }

  public Address getAddress() {
    return new Address(getName(), DEPOT_PORT);
  }

  public Path getDirectory() {
    return disk.getDirectory();
  }

  public int getLostCommitCount() {
    return disk.getLostCommitCount();
  }

  public boolean isRunning() {
    return process != null;
  }

  public boolean isStopping() {
    return isStopping;
  }

  /** Returns whether no process runs or is still releasing its files. */
  public boolean isDown() {
    return process == null && !isStopping;
  }

  /** Returns whether an application can open the database. */
  public boolean hasDatabase() {
    return !isStopping
        && (replica != null
            || (Files.exists(getDirectory().resolve(IDENTITY_FILE_NAME))
                && Files.exists(getDirectory().resolve(DATABASE_FILE_NAME))));
  }

  /** Returns whether {@link #getReplica} may be called, which upgrades the database. */
  public boolean hasReplica() {
    return hasDatabase() && !hasPreviousRelease();
  }

  public boolean hasPreviousRelease() {
    return previousRelease != null;
  }

  /** Makes the site's processes run {@code release}, which wrote its files. */
  public void setPreviousRelease(PreviousRelease release) {
    previousRelease = release;
  }

  /** Stops the process. The next one runs this release. */
  public void upgradeRelease() {
    stop();
    closeReplica();
    previousRelease = null;
  }

  /** Returns the application's connection, under either release. */
  public Database getDatabase() {
    if (!hasPreviousRelease()) {
      return getReplica().getDatabase();
    } else if (previousDatabase == null) {
      previousDatabase =
          Database.open(getDirectory().resolve(DATABASE_FILE_NAME), getApplicationClock());
    }
    return previousDatabase;
  }

  /**
   * Returns the clock for connections outside the process, which tells the disk of their commits.
   */
  public Clock getApplicationClock() {
    return new ProcessEnvironment(
        new SimulatedEnvironment(host, fleet.getNetwork()), disk::recordCommit);
  }

  /** Returns whether the process has opened the site and knows the revocation of {@code other}. */
  public boolean hasRevocation(SimulatedSite other) {
    return findSite()
        .filter(
            site ->
                site.getControlStore()
                    .getView()
                    .isRevoked(other.credentials.getIdentity().siteId()))
        .isPresent();
  }

  /** Returns the application's connection. A crash or a stop closes it. */
  public Replica getReplica() {
    if (replica == null) {
      replica = Replica.open(getDirectory().resolve(DATABASE_FILE_NAME), getApplicationClock());
      new SeededRandomBlob(Objects.hash(getName(), ++replicaOpenCount))
          .registerFunction(replica.getDatabase());
    }
    return replica;
  }

  public Optional<Site> findSite() {
    return Optional.ofNullable(process).flatMap(SiteProcess::findSite);
  }

  public Optional<DepotNode> findDepot() {
    return Optional.ofNullable(process).flatMap(SiteProcess::findDepot);
  }

  /** Starts a process, which joins first if the directory is not a site. It stops if that fails. */
  public void start() {
    startProcess(getAddress());
  }

  /** Starts a process that runs commands and, even on a depot, does not serve. */
  public void startWithoutServing() {
    startProcess(null);
  }

  /** Completes when the latest process has started, or has failed to. */
  public CompletableFuture<?> getStartup() {
    return requireProcess().getStartup();
  }

  private void startProcess(@Nullable Address listenAddress) {
    if (!isDown()) {
      throw new IllegalStateException(getName() + " is not down");
    }
    SimulatedEnvironment simulated = new SimulatedEnvironment(host, fleet.getNetwork());
    ProcessEnvironment environment = new ProcessEnvironment(simulated, this::handleCommit);
    SiteProcess started =
        previousRelease != null
            ? new SiteProcess(
                environment, getDirectory(), previousRelease, isDepot() ? listenAddress : null)
            : new SiteProcess(
                environment, getDirectory(), credentials, fleet.getSettings(), listenAddress);
    process = started;
    Futures.handleOutcome(
        started.getStartup(),
        node -> {},
        failure -> {
          if (started.equals(process)) {

            stop();
          }
        });
  }

  /** Runs one round with the first of {@code depots} that answers; without any, with any depot. */
  public CompletableFuture<SyncResult> sync(SimulatedSite... depots) {
    return callDevice(
        device -> device.syncOnce(Stream.of(depots).map(SimulatedSite::getAddress).toList()));
  }

  /** Stays connected to any depot until the process ends. */
  public CompletableFuture<?> watch() {
    return callDevice(
        device -> {
          device.watchDepots(List.of());
          return CompletableFuture.completedFuture(true);
        });
  }

  /** Runs {@code syncline compare}, on a device or a depot. */
  public CompletableFuture<ComparisonResult> compareContents(
      Resolution resolution, SimulatedSite... depots) {
    Function<DeviceNode, CompletableFuture<ComparisonResult>> operation =
        client ->
            client.compareContents(
                Stream.of(depots).map(SimulatedSite::getAddress).toList(), resolution);
    return isDepot() ? requireProcess().callNewClient(operation) : callDevice(operation);
  }

  public <T> CompletableFuture<T> callDevice(Function<DeviceNode, CompletableFuture<T>> operation) {
    return requireProcess().callDevice(operation);
  }

  public CompletableFuture<?> callPreviousNode(
      Function<PreviousNode, CompletableFuture<?>> operation) {
    return requireProcess().callPreviousNode(operation);
  }

  /** Runs {@code operation} inside the site's process. */
  public <T> CompletableFuture<T> callSite(
      BiFunction<Environment, Site, CompletableFuture<T>> operation) {
    return requireProcess().callSite(operation);
  }

  /** Stops the process in order. The site is down once its files are closed. */
  public void stop() {
    stopProcess(() -> {});
  }

  public void crash(CrashKind kind) {
    if (process == null) {
      return;
    }
    Path imageDirectory = getDirectory().resolveSibling(getName() + ".crash");
    disk.writeImage(imageDirectory, kind == CrashKind.POWER_LOSS);
    process.disconnect(kind == CrashKind.KILL);
    stopProcess(() -> disk.recoverFromImage(imageDirectory));
  }

  /** Crashes directly after the process's {@code commitCount}th next commit; 0 disarms. */
  public void armCrash(CrashKind kind, int commitCount) {
    armedCrashKind = kind;
    commitsUntilCrash = commitCount;
  }

  /** Copies the directory as an atomic snapshot of the file system would. */
  public void writeImage(Path imageDirectory) {
    disk.writeImage(imageDirectory, false);
  }

  /** Replaces the directory of a site that is down. */
  public void restoreImage(Path imageDirectory) {
    closeReplica();
    disk.replaceFiles(imageDirectory);
  }

  /** Call after deleting or replacing files, whose successors could reuse a WAL position. */
  public void clearUnsyncedWrites() {
    disk.clearUnsyncedWrites();
  }

  /** Closes the application's connection, so that the files can be replaced. */
  public void closeReplica() {
    if (replica != null) {
      replica.close();
      replica = null;
    }
    if (previousDatabase != null) {
      previousDatabase.close();
      previousDatabase = null;
    }
  }

  @Override
  public String toString() {
    return getName();
  }

  private SiteProcess requireProcess() {
    return Objects.requireNonNull(process, () -> getName() + " is not running");
  }

  private void stopProcess(Runnable afterClose) {
    SiteProcess stopped = process;
    if (stopped == null) {
      return;
    }
    process = null;
    isStopping = true;
    commitsUntilCrash = 0;
    // A crash can come from inside the node's own task, so the stop is a separate event.
    fleet
        .getScheduler()
        .scheduleAfterMillis(
            0,
            () -> {
              host.resume();
              Futures.handleOutcome(
                  stopped.stop(),
                  unused -> {
                    closeReplica();
                    afterClose.run();
                    isStopping = false;
                  },
                  failure ->
                      fleet
                          .getScheduler()
                          .scheduleAfterMillis(
                              0,
                              () -> {
                                throw failure;
                              }));
            });
  }

  private void handleCommit(Path file, boolean isDurable) {
    if (process == null) {
      return;
    }
    disk.recordCommit(file, isDurable);
    if (file.equals(getDirectory().resolve(DATABASE_FILE_NAME)) && hasDatabase()) {
      fleet.getListener().onReplicaCommit(this);
    } else if (file.equals(new SiteLayout(getDirectory()).getLogFile())) {
      fleet.getListener().onLogCommit(this);
    }
    if (commitsUntilCrash > 0 && --commitsUntilCrash == 0) {
      fleet
          .getScheduler()
          .getTrace()
          .recordStep(getName() + " crashes after a commit to " + file.getFileName());
      crash(armedCrashKind);
    }
  }
}
