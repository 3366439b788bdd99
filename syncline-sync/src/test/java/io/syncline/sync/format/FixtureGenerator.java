package io.syncline.sync.format;

import static io.syncline.sync.Polling.waitUntil;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.SnapshotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/** Writes a file of every stored format, and one recorded round, for a disposable fleet. */
final class FixtureGenerator {
  private static final List<String> STORED_SITE_NAMES = List.of("hq", "depot", "laptop", "spare");
  private static final List<String> DATABASE_FILE_NAMES =
      List.of("data.db", "log.db", "control.db");

  private final FixtureFleet fleet;
  private final Path fleetDirectory;
  private final Headquarters headquarters;

  private FixtureGenerator(FixtureFleet fleet, Path fleetDirectory) {
    this.fleet = fleet;
    this.fleetDirectory = fleetDirectory;
    Headquarters.createFleet(
            fleetDirectory.resolve("hq"), "hq", null, fleet.getClock(), new SecureRandom())
        .close();
    headquarters = new Headquarters(fleet.createEnvironment(), fleet.getSite("hq"));
  }

  /** Creates {@code outputDirectory}, which must not exist: a released fixture never changes. */
  static void generateFixtures(Path outputDirectory, Path scratchDirectory) throws IOException {
    Files.createDirectory(outputDirectory);
    try (FixtureFleet fleet = new FixtureFleet(scratchDirectory, FixtureFleet.CREATION_TIME)) {
      FixtureGenerator generator = new FixtureGenerator(fleet, scratchDirectory);
      generator.createSites();
      generator
          .enrollSite("tablet", Role.DEVICE)
          .write(outputDirectory.resolve("tablet.credentials"));
      generator.writeEdits();
      generator.exportFiles(outputDirectory);
    }
    for (String siteName : STORED_SITE_NAMES) {
      copySite(scratchDirectory.resolve(siteName), outputDirectory.resolve(siteName));
    }
    recordRound(scratchDirectory, outputDirectory);
  }

  private void createSites() {
    publishMigration("job", "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state, fax TEXT)");
    fleet.startDepots("hq");
    joinSite("depot", Role.DEPOT);
    fleet.startDepots("depot");
    joinSite("laptop", Role.DEVICE);
    joinSite("phone", Role.DEVICE);
    joinSite("spare", Role.DEVICE);
  }

  /** Leaves the laptop with an edit in each state. {@link StoredFormatTest} lists the rows. */
  private void writeEdits() {
    executeSql(
        "laptop",
        """
        INSERT INTO job(id, state) VALUES ('blob', x'00ff'), ('deleted', 0), ('integer', -7),
          ('null', NULL), ('real', 1.5), ('text', 'Grüße')""");
    fleet.syncDevice("laptop");
    fleet.syncDevice("phone");

    executeSql(
        "phone",
        "UPDATE job SET fax = 'dropped' WHERE id = 'text'; DELETE FROM job WHERE state = 0");
    publishMigration("drop_fax", "ALTER TABLE job DROP COLUMN fax");
    fleet.syncDevice("laptop");
    waitUntil("depot migrates", () -> fleet.getReplica("depot").getSchema().getVersion() == 2);
    fleet.syncDevice("phone");

    fleet.getReplica("laptop").getSchema().setPin(2);
    publishMigration("add_priority", "ALTER TABLE job ADD COLUMN priority INTEGER DEFAULT 3");
    fleet.syncDevice("phone");
    executeSql("phone", "INSERT INTO job VALUES ('held', 'new', 1)");
    fleet.syncDevice("phone");
    fleet.syncDevice("laptop");

    executeSql("laptop", "INSERT INTO job VALUES ('sealed', 'new')");
    fleet.getReplica("laptop").sealEdits();
    executeSql("laptop", "INSERT INTO job VALUES ('unsealed', 'new')");
    for (String name : List.of("hq", "depot")) {
      waitUntil(
          name + " applies every pushed edit",
          () -> fleet.queryStrings(name, "SELECT id FROM job").contains("held"));
    }
  }

  private void exportFiles(Path directory) throws IOException {
    SnapshotFile.exportSnapshot(fleet.getSite("hq"), directory.resolve("fleet.snapshot"));
    Backup.createBackup(fleet.getSite("laptop"), directory.resolve("laptop.backup"));
    Files.write(
        directory.resolve("first.batch"),
        fleet
            .getReplica("laptop")
            .getSealedBatches()
            .listBatches(0, 1)
            .get(0)
            .getEncoded()
            .readAll());
    Replica replica = fleet.getReplica("hq");
    Files.write(
        directory.resolve("V2.migration"),
        replica.getSchema().findMigration(2).orElseThrow().encode());
    Files.writeString(directory.resolve("hq.digest"), replica.computeDigest().hash().toString());
  }

  /** Records the round that the stored laptop runs next. */
  private static void recordRound(Path fleetDirectory, Path outputDirectory) throws IOException {
    try (FixtureFleet fleet = new FixtureFleet(fleetDirectory, FixtureFleet.RESTART_TIME)) {
      fleet.startDepots("hq", "depot");
      fleet.getDatabase("depot").execute("UPDATE job SET state = 'pulled' WHERE id = 'null'");
      waitUntil(
          "hq applies the edit",
          () -> fleet.queryStrings("hq", "SELECT id FROM job WHERE state = 'pulled'").size() == 1);
      fleet.syncDevice("laptop");
      RecordingNetwork network = fleet.getNetwork();
      FrameFile.writeFrames(
          outputDirectory.resolve("laptop-to-hq.frames"), network.getFrames("laptop", "hq"));
      FrameFile.writeFrames(
          outputDirectory.resolve("hq-to-laptop.frames"), network.getFrames("hq", "laptop"));
    }
  }

  /** Omits lock files and cached snapshots. */
  private static void copySite(Path source, Path target) throws IOException {
    Files.copy(source.resolve("identity"), Files.createDirectory(target).resolve("identity"));
    for (String fileName : DATABASE_FILE_NAMES) {
      Path file = source.resolve(fileName);
      if (Files.exists(file)) {
        // Connections that close concurrently can leave a WAL, which the main file alone lacks.
        try (Database database = Database.open(file, Clock.SYSTEM)) {
          DatabaseFiles.copyPages(database, target.resolve(fileName));
        }
      }
    }
  }

  private void publishMigration(String name, String sql) {
    Replica replica = fleet.getReplica("hq");
    try (MigrationPlanner planner =
        new MigrationPlanner(replica.getSchema().getMigrations(), fleet.getClock())) {
      Futures.awaitResult(
          headquarters.publishMigration(planner.planMigration(name, sql).migration()));
    }
    fleet.getSite("hq").installMigrations(replica);
    replica.getSchema().applyPendingMigrations();
  }

  private CredentialsFile enrollSite(String name, Role role) {
    return Futures.awaitResult(
            headquarters.enrollSites(
                List.of(new EnrollmentRequest(name, role)),
                List.of(FixtureFleet.HEADQUARTERS_ADDRESS)))
        .get(0);
  }

  private void joinSite(String name, Role role) {
    Futures.awaitResult(
            SiteBootstrapper.bootstrapSite(
                fleet.createEnvironment(),
                fleetDirectory.resolve(name),
                enrollSite(name, role),
                BootstrapOptions.DEFAULT))
        .close();
  }

  private void executeSql(String siteName, String sql) {
    fleet.getDatabase(siteName).executeScript(sql);
  }
}
