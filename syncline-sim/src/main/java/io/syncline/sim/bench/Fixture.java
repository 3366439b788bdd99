package io.syncline.sim.bench;

import io.syncline.core.time.Clock;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.BaseDatabase;
import io.syncline.sim.bench.workload.EditMix;
import io.syncline.sim.bench.workload.EditWriter;
import io.syncline.sim.bench.workload.FullTextIndex;
import io.syncline.sim.bench.workload.ReplicaAging;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The state before a reconnect, as files that each run restores: headquarters at the latest version
 * with the backlog logged and applied, a laptop two versions behind with unsent edits, and a plain
 * SQLite file with the laptop's rows.
 *
 * @param configuration what the files were built for, besides the base
 */
record Fixture(
    Configuration configuration,
    long weekStartMillis,
    int laptopSiteId,
    List<Integer> writerSiteIds) {
  static final String DEPOT = "depot";
  static final String LAPTOP = "laptop";
  static final String PLAIN = "plain";
  static final String TEMPLATES = "templates";
  private static final String FILE_NAME = "fixture.json";

  /** Who wrote the backlog. */
  enum Backlog {
    /** Offline sites on all four versions, with one batch each. */
    OFFLINE,
    /** Online sites, with one batch per transaction. */
    SMALL_BATCHES,
    /** Offline sites that delete as many rows as they insert, as in the storm. */
    BALANCED,
    /** Offline sites on the latest version, whose batches a pinned laptop holds. */
    NEWER_SCHEMA
  }

  record Configuration(
      Backlog backlog,
      int writerCount,
      int writerEditCount,
      int laptopEditCount,
      long agedEditCount,
      boolean hasFullTextIndex) {
    Configuration(Backlog backlog, int writerCount, int writerEditCount, int laptopEditCount) {
      this(backlog, writerCount, writerEditCount, laptopEditCount, 0, false);
    }
  }

  /** Builds the files, unless {@code isReuseAllowed} and an earlier run has built the same. */
  static Fixture prepareFiles(
      WorkloadOptions options, Configuration configuration, boolean isReuseAllowed)
      throws Exception {
    Path file = options.getDirectory().resolve(TEMPLATES).resolve(FILE_NAME);
    if (isReuseAllowed && Files.exists(file)) {
      Fixture fixture = Json.parse(Files.readString(file), Fixture.class);
      if (fixture.configuration().equals(configuration)) {
        return fixture;
      }
    }
    Fixture fixture = createFiles(options, configuration);
    Files.writeString(file, Json.format(fixture));
    return fixture;
  }

  private static Fixture createFiles(WorkloadOptions options, Configuration configuration)
      throws Exception {
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    Path baseFile = options.getBaseFile(workload);
    Path directory = options.recreateDirectory(TEMPLATES);
    FleetBuilder.adoptDatabase(directory.resolve(DEPOT), baseFile, FleetBuilder.SETUP_CLOCK);
    Fixture fixture;
    try (FleetBuilder fleet =
        new FleetBuilder(workload, directory.resolve(DEPOT), FleetBuilder.SETUP_CLOCK)) {
      fleet.publishMigrations(Workload.LAPTOP_VERSION);
      try (DepotNode depot = fleet.startDepot(fleet.getSite());
          Site laptop = fleet.joinSite(directory.resolve(LAPTOP), Role.DEVICE, depot)) {
        List<CredentialsFile> writers =
            fleet.enrollSites(
                "writer", configuration.writerCount(), Role.DEVICE, depot.getAddress());
        fixture =
            new Fixture(
                configuration,
                workload.startMillis(),
                laptop.getIdentity().siteId(),
                FleetBuilder.listSiteIds(writers));
      }
      DurableFiles.deleteRecursively(fleet.getSite().getSnapshotDirectory());
      // The sync command compares row clocks, and exits with 1 if only the laptop has these.
      for (String siteName : List.of(DEPOT, LAPTOP)) {
        ReplicaAging.ageReplica(
            workload,
            FleetBuilder.getDatabaseFile(directory.resolve(siteName)),
            configuration.agedEditCount(),
            FleetBuilder.SETUP_CLOCK);
      }
      fleet.publishMigrations(Workload.LATEST_VERSION);
    }
    // A depot that has run all week has no comparison of its contents overdue.
    Files.deleteIfExists(directory.resolve(DEPOT).resolve("comparison"));
    fixture.loadBacklog(workload, directory.resolve(DEPOT));
    Path plainFile = FleetBuilder.getDatabaseFile(Files.createDirectory(directory.resolve(PLAIN)));
    BaseDatabase.runMigrations(workload, Files.copy(baseFile, plainFile), Workload.LAPTOP_VERSION);
    for (Path file : List.of(plainFile, FleetBuilder.getDatabaseFile(directory.resolve(LAPTOP)))) {
      EditWriter.writeEdits(workload, fixture.createLaptopAuthor(workload), file, Duration.ZERO);
    }
    if (configuration.hasFullTextIndex()) {
      FullTextIndex.createIndex(FleetBuilder.getDatabaseFile(directory.resolve(LAPTOP)));
    }
    return fixture;
  }

  private void loadBacklog(Workload workload, Path depotDirectory) throws Exception {
    List<Author> writers = createWriters(workload);
    try (FleetBuilder fleet = new FleetBuilder(workload, depotDirectory, Clock.SYSTEM)) {
      fleet.appendBacklog(
          writers, configuration.backlog() == Backlog.SMALL_BATCHES ? 1 : Integer.MAX_VALUE);
      DepotNode depot = fleet.startDepot(fleet.getSite());
      try (depot;
          Visibility visibility =
              new Visibility(workload, fleet.getSite().getDatabaseFile(), writers)) {
        Timer.waitUntil(
            "the depot applied the backlog",
            Duration.ofHours(2),
            Duration.ofMillis(50),
            visibility::isComplete);
      }
    }
  }

  Author createLaptopAuthor(Workload workload) {
    return workload.createAuthor(
        laptopSiteId, Workload.LAPTOP_VERSION, configuration.laptopEditCount());
  }

  List<Author> createWriters(Workload workload) {
    return workload.createWriters(writerSiteIds, configuration.writerEditCount()).stream()
        .map(
            writer ->
                switch (configuration.backlog()) {
                  case BALANCED ->
                      new Author(
                          writer.siteId(),
                          writer.schemaVersion(),
                          writer.editCount(),
                          EditMix.BALANCED);
                  case NEWER_SCHEMA ->
                      workload.createAuthor(
                          writer.siteId(), Workload.LATEST_VERSION, writer.editCount());
                  default -> writer;
                })
        .toList();
  }
}
