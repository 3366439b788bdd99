package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.planner.publish.Adoption;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.SiteFiles;
import io.syncline.sim.bench.workload.BaseDatabase;
import io.syncline.sim.bench.workload.ReplicaAging;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.Replica;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * Builds one full-size site without a download. It joins the bundle's empty fleet, then replaces
 * its database by an adopted and aged copy of the base, which this machine generates from the seed.
 * The rows are thus adopted rows, as if headquarters had been created from the base.
 */
final class SiteBuilder implements AutoCloseable {
  private static final Clock CLOCK = FleetBuilder.SETUP_CLOCK;

  private final StormPlan plan;
  private final Workload workload;
  private final Path scratchDirectory;
  private final Path baseFile;
  private final Path templateFile;
  private final NettyRuntime runtime = new NettyRuntime(1);

  SiteBuilder(StormPlan plan, Path siteRoot) throws IOException {
    this.plan = plan;
    workload = plan.createWorkload();
    scratchDirectory = siteRoot.resolve("scratch");
    DurableFiles.deleteRecursively(scratchDirectory);
    baseFile = Files.createDirectories(scratchDirectory).resolve("base.db");
    templateFile = scratchDirectory.resolve("template.db");
    BaseDatabase.writeDatabase(workload, baseFile, BaseDatabase.DEFAULT_PAGE_SIZE);
  }

  /** Returns the plain SQLite file, which exists until the site is built. */
  Path getBaseFile() {
    return baseFile;
  }

  void buildHeadquarters(Bundle bundle, Path directory) throws IOException {
    SiteFiles.restoreFiles(bundle.getHeadquartersDirectory(), directory);
    try (FleetBuilder fleet = new FleetBuilder(workload, directory, CLOCK)) {
      replaceDatabase(fleet.getSite(), Workload.LAPTOP_VERSION);
      fleet.publishMigrations(Workload.LATEST_VERSION);
      plan.appendBacklog(fleet);
    }
    // The first base predates the rows, and no site requests a snapshot of an earlier version.
    DurableFiles.deleteRecursively(directory.resolve("bases"));
  }

  /** Builds a site that knows version 2. One that is on an older {@code version} stays pinned. */
  void buildSite(Bundle bundle, String name, Path directory, int version) throws IOException {
    try (Site site = bundle.joinSite(runtime, name, directory)) {
      replaceDatabase(site, version);
    }
  }

  private void replaceDatabase(Site site, int version) throws IOException {
    Path file = site.getDatabaseFile();
    createTemplate();
    Files.move(templateFile, file, StandardCopyOption.REPLACE_EXISTING);
    try (Replica replica = Replica.createFromSnapshot(file, site.getIdentity().siteId(), CLOCK)) {
      if (version < Workload.LAPTOP_VERSION) {
        replica.getSchema().setPin(version);
      }
      site.applyMigrations(replica);
      if (replica.getSchema().getVersion() != version) {
        throw new SynclineException(
            Text.format(
                "%s did not reach version=%d: %s",
                file, version, replica.getSchema().getMigrationFailure()));
      }
    }
    SiteFiles.forceFile(file);
  }

  private void createTemplate() throws IOException {
    List<Migration> migrations =
        Adoption.adoptDatabase(baseFile, templateFile, 1, new AdoptionClock(workload));
    Files.delete(baseFile);
    try (Replica replica = Replica.create(templateFile, SiteIdentity.HEADQUARTERS_SITE_ID, CLOCK)) {
      migrations.forEach(replica.getSchema()::addMigration);
      replica.applyPendingMigrations();
    }
    ReplicaAging.ageReplica(workload, templateFile, plan.agedEditCount(), CLOCK);
  }

  @Override
  public void close() {
    runtime.close();
    DurableFiles.deleteRecursively(scratchDirectory);
  }
}
