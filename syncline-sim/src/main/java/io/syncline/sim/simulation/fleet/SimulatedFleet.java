package io.syncline.sim.simulation.fleet;

import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Subscription;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.Adoption;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.sim.simulation.runtime.Scheduler;
import io.syncline.sim.simulation.runtime.SimulatedHost;
import io.syncline.sim.simulation.runtime.SimulatedNetwork;
import io.syncline.storage.Replica;
import io.syncline.sync.connection.AuthorityOperations;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A fleet of production nodes in one thread. Methods that return a result run the scheduler until
 * they have it.
 *
 * <pre>{@code
 * try (SimulatedFleet fleet = new SimulatedFleet(directory, seed, SyncSettings.DEFAULT)) {
 *   fleet.createHeadquarters("CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL)");
 *   SimulatedSite laptop = fleet.addSite("laptop", Role.DEVICE);
 *   laptop.getReplica().getDatabase().execute("INSERT INTO job VALUES ('j1')");
 *   fleet.awaitResult(laptop.sync());
 * }
 * }</pre>
 */
public final class SimulatedFleet implements AutoCloseable {
  /** 2027-01-04T08:00:00Z. */
  public static final long START_EPOCH_MILLIS = 1_799_049_600_000L;

  public static final String HEADQUARTERS_NAME = "headquarters";
  private static final long TIMEOUT_MILLIS = Duration.ofMinutes(20).toMillis();

  private final Path rootDirectory;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final SyncSettings settings;
  private final Map<String, SimulatedSite> sites = new LinkedHashMap<>();
  private SiteListener listener = SiteListener.NONE;

  public SimulatedFleet(Path rootDirectory, long seed, SyncSettings settings) {
    this.rootDirectory = rootDirectory.toAbsolutePath();
    this.settings = settings;
    scheduler = new Scheduler(seed, START_EPOCH_MILLIS);
    network = new SimulatedNetwork(scheduler);
  }

  public Path getRootDirectory() {
    return rootDirectory;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public void setListener(SiteListener listener) {
    this.listener = listener;
  }

  /** Returns every site in the order of addition. */
  public List<SimulatedSite> getSites() {
    return List.copyOf(sites.values());
  }

  /** Returns the depots, headquarters included, without their clones. */
  public List<SimulatedSite> getDepots() {
    return sites.values().stream()
        .filter(
            site ->
                site.isDepot() && site.getName().equals(site.getCredentials().getIdentity().name()))
        .toList();
  }

  public SimulatedSite getHeadquarters() {
    return getSite(HEADQUARTERS_NAME);
  }

  public SimulatedSite getSite(String hostName) {
    return Objects.requireNonNull(sites.get(hostName), () -> "the fleet has no host " + hostName);
  }

  /** Creates and starts headquarters, and publishes {@code schemaSql} as version 1. */
  public SimulatedSite createHeadquarters(String schemaSql) {
    Path directory = rootDirectory.resolve(HEADQUARTERS_NAME);
    Headquarters.createFleet(
            directory,
            HEADQUARTERS_NAME,
            null,
            new SimulatedHost(HEADQUARTERS_NAME, scheduler),
            scheduler.createRandom())
        .close();
    SimulatedSite headquarters = addHost(HEADQUARTERS_NAME, readCredentials(directory));
    startSite(headquarters);
    awaitResult(publishMigration(headquarters, replica -> schemaSql));
    return headquarters;
  }

  /**
   * Adopts a database with {@code schemaSql}, partitioned by its column "region", and starts
   * headquarters.
   */
  public SimulatedSite createPartitionedHeadquarters(String schemaSql, List<String> regions) {
    Path directory = rootDirectory.resolve(HEADQUARTERS_NAME);
    Clock clock = new SimulatedHost(HEADQUARTERS_NAME, scheduler);
    try {
      Files.createDirectories(rootDirectory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Path sourceFile = rootDirectory.resolve("adopted.db");
    try (Database source = Database.create(sourceFile, clock)) {
      source.executeScript(schemaSql);
    }
    Headquarters.adoptOrCreateFleet(
            directory,
            HEADQUARTERS_NAME,
            new Adoption.Request(sourceFile, 1, List.of(), "region"),
            clock,
            scheduler.createRandom())
        .close();
    SimulatedSite headquarters = addHost(HEADQUARTERS_NAME, readCredentials(directory));
    startSite(headquarters);
    awaitResult(
        headquarters.callSite(
            (environment, site) ->
                new AuthorityOperations(environment, site.getControlStore())
                    .addPartitions(regions)));
    return headquarters;
  }

  public CompletableFuture<Integer> subscribeDevice(String name, Subscription subscription) {
    return getHeadquarters()
        .callSite(
            (environment, site) ->
                new AuthorityOperations(environment, site.getControlStore())
                    .subscribeDevice(name, subscription));
  }

  /** Enrolls, joins and starts a site. */
  public SimulatedSite addSite(String name, Role role) {
    return addSite(name, awaitResult(enrollSite(name, role)));
  }

  /** Like {@link #addSite(String, Role)}, with the addresses of {@link #enrollSubscribedSite}. */
  public SimulatedSite addSubscribedSite(String name, Role role, Subscription subscription) {
    return addSite(name, awaitResult(enrollSubscribedSite(name, role, subscription)));
  }

  private SimulatedSite addSite(String name, CredentialsFile credentials) {
    SimulatedSite site = addHost(name, credentials);
    startSite(site);
    return site;
  }

  /** Adds a machine with an empty directory. It joins when it is started. */
  public SimulatedSite addHost(String hostName, CredentialsFile credentials) {
    SimulatedSite site =
        new SimulatedSite(this, hostName, rootDirectory.resolve(hostName), credentials);
    sites.put(hostName, site);
    return site;
  }

  /** Adds a machine that is down and has a copy of {@code imageDirectory}. */
  public SimulatedSite addClone(String hostName, Path imageDirectory) {
    SimulatedSite clone = addHost(hostName, readCredentials(imageDirectory));
    clone.restoreImage(imageDirectory);
    return clone;
  }

  /** Starts a site and, for a depot, waits until it serves. */
  public void startSite(SimulatedSite site) {
    site.start();
    awaitResult(site.getStartup());
    waitUntil(
        site + " serves",
        () -> site.findDepot().map(depot -> depot.getStats().isReady()).orElse(true));
  }

  /** Stops a site in order, unless it has crashed, and waits until it is down. */
  public void stopSite(SimulatedSite site) {
    site.stop();
    waitUntil(site + " is down", site::isDown);
    site.closeReplica();
  }

  /** Deletes a site that is down, with its directory. */
  public void removeSite(SimulatedSite site) {
    sites.remove(site.getName());
    DurableFiles.deleteRecursively(site.getDirectory());
  }

  public CompletableFuture<CredentialsFile> enrollSite(String name, Role role) {
    return enrollSite(new EnrollmentRequest(name, role), getDepots());
  }

  /**
   * The site tries the newest depot first and headquarters last, whichever partitions they hold.
   */
  public CompletableFuture<CredentialsFile> enrollSubscribedSite(
      String name, Role role, Subscription subscription) {
    List<SimulatedSite> depots = new ArrayList<>(getDepots());
    Collections.reverse(depots);
    return enrollSite(new EnrollmentRequest(name, role, subscription), depots);
  }

  private CompletableFuture<CredentialsFile> enrollSite(
      EnrollmentRequest request, List<SimulatedSite> depots) {
    List<Address> addresses = depots.stream().map(SimulatedSite::getAddress).toList();
    return getHeadquarters()
        .callSite(
            (environment, site) ->
                new Headquarters(environment, site)
                    .enrollSites(List.of(request), addresses)
                    .thenApply(files -> files.get(0)));
  }

  /**
   * Publishes one migration as {@code syncline migrate} does, with {@code --assume-current} if
   * headquarters is the only depot.
   *
   * @param sqlFactory returns the DDL, given a replica at the newest known version
   */
  public CompletableFuture<Void> publishMigration(
      SimulatedSite headquarters, Function<Replica, String> sqlFactory) {
    return headquarters.callSite(
        (environment, site) -> {
          Headquarters authority = new Headquarters(environment, site);
          return authority
              .exchangeRecords()
              .thenCompose(
                  depotCount ->
                      getDepots().size() == 1
                          ? authority.assumeChainIsCurrent()
                          : CompletableFuture.completedFuture(false))
              .thenCompose(unused -> authority.publishMigration(planMigration(site, sqlFactory)))
              .thenRun(() -> openMigratedReplica(site).close());
        });
  }

  /**
   * Lets {@code duration} pass with every host paused, so that no heartbeat has to be simulated.
   */
  public void skipTime(Duration duration) {
    sites.values().forEach(site -> site.getHost().pause());
    scheduler.runFor(duration.toMillis());
    getSites().forEach(site -> site.getHost().resume());
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    waitUntil("an operation ends", future::isDone);
    return Futures.awaitResult(future);
  }

  /** Runs the scheduler until {@code condition} holds, and fails after 20 virtual minutes. */
  public void waitUntil(String description, BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, TIMEOUT_MILLIS)) {
      throw new IllegalStateException("timeout while waiting until " + description);
    }
  }

  /** Stops every process and closes every file. The directories stay. */
  @Override
  public void close() {
    listener = SiteListener.NONE;
    sites.values().forEach(SimulatedSite::stop);
    getSites().forEach(this::stopSite);
  }

  SyncSettings getSettings() {
    return settings;
  }

  SiteListener getListener() {
    return listener;
  }

  private static CredentialsFile readCredentials(Path directory) {
    return CredentialsFile.read(directory.resolve(SimulatedSite.IDENTITY_FILE_NAME));
  }

  /**
   * Plans and stages the file that {@code sqlFactory} returns for the newest version that {@code
   * site} knows.
   */
  public static Migration planMigration(Site site, Function<Replica, String> sqlFactory) {
    try (Replica replica = openMigratedReplica(site)) {
      MigrationPlan plan =
          MigrationPlanner.planNext(
              replica.getSchema().getMigrations(), sqlFactory.apply(replica), site.getClock());
      if (plan.dataScript() == null) {
        return plan.migration();
      }
      try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
        return new MigrationWorkflow(replica.getSchema())
            .prepareToPublish(List.of(plan), scratch.path())
            .get(0);
      }
    }
  }

  private static Replica openMigratedReplica(Site site) {
    Replica replica = site.openReplica();
    site.applyMigrations(replica);
    return replica;
  }
}
