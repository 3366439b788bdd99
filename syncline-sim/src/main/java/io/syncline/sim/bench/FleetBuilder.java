package io.syncline.sim.bench;

import io.syncline.cli.process.OffsetClock;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.BatchEncoder;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.Replica;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.depot.OwnStream;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the fleet of a workload, before the offline week, around its headquarters. */
public final class FleetBuilder implements AutoCloseable {
  /** The clock under which sites are created: every edit of the workload is later. */
  public static final Clock SETUP_CLOCK = new OffsetClock(Duration.ofDays(-8));

  static final Address ANY_LOOPBACK_PORT = new Address("127.0.0.1", 0);
  private static final int AUTHORS_PER_APPEND = 50;

  private final Workload workload;
  private final Clock clock;

  /** A depot, an enrollment and a joining site each get an event loop, as separate processes do. */
  private final NettyRuntime runtime = new NettyRuntime(3);

  private final Site site;

  /** Opens the headquarters in {@code directory}. */
  public FleetBuilder(Workload workload, Path directory, Clock clock) {
    this.workload = workload;
    this.clock = clock;
    site = Site.open(directory, clock);
  }

  /** Returns the start of an offline week that ended three hours ago. */
  public static long computeWeekStartMillis() {
    return System.currentTimeMillis() - Workload.OFFLINE_MILLIS - Duration.ofHours(3).toMillis();
  }

  /** Creates headquarters with the schema and the rows of {@code baseFile} as version 1. */
  public static void adoptDatabase(Path directory, Path baseFile, Clock clock) {
    Headquarters.createFleet(directory, "headquarters", baseFile, clock, new SecureRandom())
        .close();
  }

  public static Path getDatabaseFile(Path siteDirectory) {
    return siteDirectory.resolve("data.db");
  }

  public Site getSite() {
    return site;
  }

  /** Publishes the workload's migrations up to {@code version}. */
  public void publishMigrations(int version) {
    Futures.awaitResult(createHeadquarters().assumeChainIsCurrent()); // It is a copy of a template.
    try (Replica replica = site.openReplica()) {
      ReplicaSchema schema = replica.getSchema();
      for (int nextVersion = schema.getVersion() + 1; nextVersion <= version; nextVersion++) {
        String script = String.join(";\n", workload.createDdl(nextVersion));
        Migration migration =
            MigrationPlanner.planNext(schema.getMigrations(), script, clock).migration();
        Futures.awaitResult(createHeadquarters().publishMigration(migration));
        site.applyMigrations(replica);
      }
    }
  }

  /** Enrolls sites named {@code namePrefix} and an index from 0. */
  public List<CredentialsFile> enrollSites(String namePrefix, int count, Role role, Address depot) {
    return enrollSites(
        IntStream.range(0, count).mapToObj(index -> namePrefix + index).toList(),
        role,
        List.of(depot));
  }

  public List<CredentialsFile> enrollSites(List<String> names, Role role, List<Address> depots) {
    List<EnrollmentRequest> requests =
        names.stream().map(name -> new EnrollmentRequest(name, role)).toList();
    return Futures.awaitResult(createHeadquarters().enrollSites(requests, depots));
  }

  /** Opens sites beside headquarters that have only a copy of its control records. */
  List<Site> createSitesWithoutReplica(List<CredentialsFile> identities) throws IOException {
    List<Site> sites = new ArrayList<>();
    try (Database control =
        Database.open(new SiteLayout(site.getDirectory()).getControlFile(), clock)) {
      for (CredentialsFile identity : identities) {
        Path directory =
            Files.createDirectory(
                site.getDirectory().resolveSibling(identity.getIdentity().name()));
        SiteLayout layout = new SiteLayout(directory);
        identity.write(layout.getIdentityFile());
        control.execute("VACUUM INTO ?", layout.getControlFile().toString());
        sites.add(Site.open(directory, Clock.SYSTEM));
      }
    }
    return sites;
  }

  /**
   * Returns one batch for each transaction of {@code authors}, who are at version 1, in time order.
   */
  List<Batch> sealEachTransaction(List<Author> authors) {
    try (Replica replica = site.openReplica()) {
      long schemaHash = replica.getSchema().getSchemaHash(1);
      BatchEncoder encoder =
          new BatchEncoder(workload, replica.getSchema().getCatalog(), version -> schemaHash);
      return authors.parallelStream()
          .flatMap(author -> encoder.createBatches(author, 1).stream())
          .sorted(Comparator.comparingLong(batch -> batch.header().maxClock()))
          .toList();
    }
  }

  public static List<Integer> listSiteIds(List<CredentialsFile> credentials) {
    return credentials.stream().map(file -> file.getIdentity().siteId()).toList();
  }

  /** Serves on a free loopback port until the caller closes the node. */
  DepotNode startDepot(Site depotSite) {
    return startDepot(depotSite, null);
  }

  /** Records the address at which headquarters will serve, as its first start would. */
  public void announceAddress(Address address) {
    startDepot(site, address).close();
  }

  private DepotNode startDepot(Site depotSite, @Nullable Address advertisedAddress) {
    return Futures.awaitResult(
        DepotNode.start(
            runtime.createEnvironment(clock),
            depotSite,
            SyncSettings.DEFAULT,
            ANY_LOOPBACK_PORT,
            advertisedAddress));
  }

  DeviceNode createDevice(Site deviceSite) {
    return new DeviceNode(
        runtime.createEnvironment(clock), deviceSite, SyncSettings.DEFAULT, SyncListener.NONE);
  }

  /** Enrolls a site and creates it in {@code directory} from the running depot's snapshot. */
  Site joinSite(Path directory, Role role, DepotNode depot) {
    CredentialsFile credentials =
        enrollSites(directory.getFileName().toString(), 1, role, depot.getAddress()).get(0);
    return Futures.awaitResult(
        SiteBootstrapper.bootstrapSite(
            runtime.createEnvironment(clock), directory, credentials, BootstrapOptions.DEFAULT));
  }

  /**
   * Appends the writers' batches to the stream of headquarters, which is stopped, as if the writers
   * had pushed them: in time order within each group of writers.
   */
  public void appendBacklog(List<Author> writers, int minBatchEditCount) {
    appendBacklog(writers, minBatchEditCount, site.getLogFile());
  }

  /** Like {@link #appendBacklog(List, int)}, into the log of any stopped site. */
  void appendBacklog(List<Author> writers, int minBatchEditCount, Path logFile) {
    long[] schemaHashes;
    Catalog catalog;
    try (Replica replica = site.openReplica()) {
      catalog = replica.getSchema().getCatalog();
      schemaHashes =
          IntStream.rangeClosed(1, catalog.getVersion())
              .mapToLong(replica.getSchema()::getSchemaHash)
              .toArray();
    }
    BatchEncoder encoder =
        new BatchEncoder(workload, catalog, version -> schemaHashes[version - 1]);
    OwnStream stream =
        new OwnStream(site.getCredentials(), new SecureRandom(), SyncSettings.DEFAULT);
    try (StreamLog log = StreamLog.open(logFile, Clock.SYSTEM)) {
      for (int startIndex = 0; startIndex < writers.size(); startIndex += AUTHORS_PER_APPEND) {
        List<Batch> batches =
            writers
                .subList(startIndex, Math.min(writers.size(), startIndex + AUTHORS_PER_APPEND))
                .parallelStream()
                .flatMap(writer -> encoder.createBatches(writer, minBatchEditCount).stream())
                .sorted(Comparator.comparingLong(batch -> batch.header().maxClock()))
                .toList();
        log.callInTransaction(
            () -> stream.appendBatches(log, batches.stream().map(Batch::getEncoded).toList()));
      }
    }
  }

  private Headquarters createHeadquarters() {
    return new Headquarters(runtime.createEnvironment(clock), site);
  }

  @Override
  public void close() {
    runtime.close();
    site.close();
  }
}
