package io.syncline.sim.checker;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.checker.Event.AuditStage;
import io.syncline.sim.checker.Event.FaultKind;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Runs a depot, reads its tables and injects its faults. Headquarters also migrates and revokes.
 */
final class DepotDriver implements SiteDriver {
  private static final int READ_INTERVAL_MILLIS = 500;
  private static final List<String> RESTORED_FILE_NAMES =
      List.of("data.db", "log.db", "control.db");

  private final RecordedSite site;
  private final boolean isHeadquarters;
  private final boolean isRevoked;
  private final SupervisedProcess server;
  private final FaultSchedule faults;
  private final CollectionProbe collectionProbe;
  private final double upgradeFraction;

  /** Keeps an operator's command from running while the directory is being restored. */
  private final Object directoryLock = new Object();

  private int restoreCount;

  DepotDriver(RecordedSite site, int depotIndex, String listenHost) {
    this.site = site;
    collectionProbe = new CollectionProbe(site);
    isHeadquarters = depotIndex == 0;
    restoreCount = depotIndex;
    isRevoked = site.plan().isRevokedDepot(depotIndex);
    String address = site.plan().depotAddresses().get(depotIndex);
    String listenAddress = listenHost + address.substring(address.lastIndexOf(':'));
    server =
        new SupervisedProcess(
            site,
            isRevoked,
            "serve",
            site.directory(),
            "--listen",
            listenAddress,
            "--advertise",
            address);
    faults =
        new FaultSchedule(
            site,
            List.of(
                FaultKind.RESTORE,
                FaultKind.FILE_RESTORE,
                isHeadquarters || isRevoked ? FaultKind.KILL : FaultKind.EMPTY,
                FaultKind.KILL,
                isRevoked ? FaultKind.KILL : FaultKind.FLIPPED_BIT,
                FaultKind.PAUSE),
            2 * depotIndex);
    upgradeFraction = UpgradeSchedule.getDepotFraction(depotIndex);
  }

  @Override
  public void setUpSite() throws IOException, InterruptedException {
    if (!isHeadquarters) {
      site.bootstrapSite();
    } else if (!Files.exists(site.directory())) {
      restoreSite(site.planDirectory().resolve(PlanCommand.HEADQUARTERS_BACKUP));
    }
    server.ensureRunning();
    createBackup();
  }

  @Override
  public List<Task> listTasks() {
    return isHeadquarters ? List.of(this::runDepot, this::runOperator) : List.of(this::runDepot);
  }

  @Override
  public void keepRunning() throws IOException {
    server.ensureRunning();
  }

  private void runDepot() throws IOException, InterruptedException, SQLException {
    site.timeline().waitUntil(0);
    while (!checkCompletion()) {
      if (site.isUpgradeDue(upgradeFraction)) {
        upgradeDepot();
      }
      Optional<FaultKind> fault = faults.pollFault();
      if (fault.isPresent()) {
        injectFault(fault.get());
      }
      server.ensureRunning();
      collectionProbe.recordIfDue();
      Thread.sleep(READ_INTERVAL_MILLIS);
    }
    site.recordAudit(isRevoked ? AuditStage.REVOKED : AuditStage.FINAL);
  }

  private void upgradeDepot() throws IOException {
    synchronized (directoryLock) {
      server.killProcess();
      site.upgradeRelease();
    }
  }

  /** A revoked depot cannot converge. It is read until the load ends. */
  private boolean checkCompletion() throws IOException, SQLException {
    return (site.checkConvergence() && site.hasIntactReferenceRow())
        || (isRevoked && site.timeline().hasReached(1));
  }

  private void injectFault(FaultKind kind) throws IOException, InterruptedException {
    if (kind == FaultKind.PAUSE) {
      faults.pauseProcess(server.ensureRunning());
      createBackup();
      return;
    }
    server.killProcess();
    if (kind == FaultKind.FLIPPED_BIT) {
      synchronized (directoryLock) {
        site.flipReferenceBit();
      }
      return;
    }
    site.recordFault(kind);
    faults.waitForOutage();
    if (kind == FaultKind.EMPTY) {
      deleteSite();
      site.bootstrapSite();
    } else if (kind == FaultKind.RESTORE) {
      restoreSite(site.getBackupFile());
    } else if (kind == FaultKind.FILE_RESTORE) {
      restoreFile(RESTORED_FILE_NAMES.get(restoreCount++ % RESTORED_FILE_NAMES.size()));
    }
  }

  private void restoreFile(String fileName) throws IOException, InterruptedException {
    Path extracted = site.directory().resolveSibling(site.name() + ".extracted");
    DurableFiles.deleteRecursively(extracted);
    synchronized (directoryLock) {
      site.runner().requireSuccess("restore", extracted, site.getBackupFile());
      DatabaseFiles.deleteDatabase(site.directory().resolve(fileName));
      DatabaseFiles.moveDatabase(extracted.resolve(fileName), site.directory());
    }
  }

  private void createBackup() throws IOException, InterruptedException {
    synchronized (directoryLock) {
      site.createBackup();
    }
  }

  private void restoreSite(Path sourceFile) throws IOException, InterruptedException {
    synchronized (directoryLock) {
      deleteSite();
      site.runner().requireSuccess("restore", site.directory(), sourceFile);
    }
  }

  /** Renames first, so that a power loss cannot leave part of the site behind. */
  private void deleteSite() throws IOException {
    if (Files.exists(site.directory())) {
      Path deletedDirectory = site.directory().resolveSibling(site.name() + ".deleted");
      DurableFiles.deleteRecursively(deletedDirectory);
      DurableFiles.deleteRecursively(Files.move(site.directory(), deletedDirectory));
    }
  }

  /** Publishes the migrations at even intervals. A restarted recorder repeats the commands. */
  private void runOperator() throws IOException, InterruptedException, SQLException {
    Path migrationDirectory = site.directory().resolveSibling("migrations");
    DurableFiles.deleteRecursively(migrationDirectory);
    Files.createDirectories(migrationDirectory);
    for (int version = 2; version <= Workload.LAST_VERSION; version++) {
      site.timeline().waitUntil((version - 1.0) / (Workload.LAST_VERSION + 1));
      Files.writeString(
          migrationDirectory.resolve("V" + version + "__step.sql"),
          Workload.formatMigration(version));
      publishMigration(version, migrationDirectory);
      if (version == CheckPlan.REVOCATION_VERSION) {
        revokeSite(FaultKind.REVOCATION, CheckPlan.getDeviceName(CheckPlan.REVOKED_DEVICE));
      }
      if (version == CheckPlan.DEPOT_REVOCATION_VERSION && site.plan().revokesDepot()) {
        revokeSite(
            FaultKind.DEPOT_REVOCATION,
            CheckPlan.getDepotName(site.plan().depotAddresses().size() - 1));
      }
    }
  }

  private void publishMigration(int version, Path migrationDirectory)
      throws IOException, InterruptedException, SQLException {
    runOperatorCommand(
        FaultKind.MIGRATION,
        () -> {
          boolean isPublished =
              site.runner().runCommand("migrate", site.directory(), migrationDirectory, "--yes")
                  == 0;
          Optional<Event.Read> read = site.tryRead();
          while (read.isEmpty()) {
            read = site.tryRead();
          }
          site.log()
              .appendEvent(
                  new Event.MigrationAttempt(version, isPublished, read.get().sequences()));
          return isPublished;
        });
  }

  private void revokeSite(FaultKind kind, String siteName)
      throws IOException, InterruptedException, SQLException {
    runOperatorCommand(
        kind, () -> site.runner().runCommand("revoke", site.directory(), siteName) == 0);
  }

  private interface OperatorCommand {
    /** Returns whether the command succeeded. */
    boolean tryRun() throws IOException, InterruptedException, SQLException;
  }

  private void runOperatorCommand(FaultKind kind, OperatorCommand command)
      throws IOException, InterruptedException, SQLException {
    while (true) {
      synchronized (directoryLock) {
        if (command.tryRun()) {
          site.recordFault(kind);
          if (site.plan().depotAddresses().size() == 1) {
            // The manual requires this where no other depot keeps the publication.
            site.createBackup();
          }
          return;
        }
      }
      Thread.sleep(1000);
    }
  }
}
