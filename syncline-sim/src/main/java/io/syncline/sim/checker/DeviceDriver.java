package io.syncline.sim.checker;

import io.syncline.sim.checker.Event.Audit;
import io.syncline.sim.checker.Event.AuditStage;
import io.syncline.sim.checker.Event.FaultKind;
import io.syncline.sim.checker.Event.Round;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs a device: one thread commits transactions, and another syncs and injects faults. */
final class DeviceDriver implements SiteDriver {
  private static final int MAX_TRANSACTION_INTERVAL_MILLIS = 1000;
  private static final int POLL_INTERVAL_MILLIS = 500;

  /**
   * The last is accepted, and then steps forward as the clock of a resumed virtual machine does.
   */
  private static final List<Duration> CLOCK_OFFSETS =
      List.of(
          Duration.ofHours(2),
          Duration.ofDays(-12 * 365),
          Duration.ofMinutes(6),
          Duration.ofMinutes(-4));

  private static final Duration MIGRATION_TIMEOUT = Duration.ofSeconds(60);

  private final RecordedSite site;
  private final int deviceIndex;
  private final TransactionWriter writer;
  private final SupervisedProcess watcher;
  private final FaultSchedule faults;
  private final CollectionProbe collectionProbe;
  private final DeviceRestorer restorer;
  private final Random random;
  private final CountDownLatch joinLatch = new CountDownLatch(1);
  private final CountDownLatch lastCommitLatch = new CountDownLatch(1);
  private long roundDurationMillis = 1000;
  private long rebuildCount;
  private int clockFaultCount;
  private boolean hasConfirmedHeadquarters;
  private volatile boolean isRefusedByAllDepots;
  private volatile boolean hasFinishedFaults;

  DeviceDriver(RecordedSite site, int deviceIndex) {
    this.site = site;
    collectionProbe = new CollectionProbe(site);
    this.deviceIndex = deviceIndex;
    writer = new TransactionWriter(site, deviceIndex);
    watcher = new SupervisedProcess(site, false, "sync", site.directory(), "--watch");
    random = site.createRandom("rounds");
    FaultKind firstKind =
        CheckPlan.hasClockFaults(deviceIndex) && !isRevoked()
            ? FaultKind.CLOCK_OFFSET
            : FaultKind.KILL;
    List<FaultKind> kinds = new ArrayList<>(List.of(firstKind, FaultKind.PAUSE, FaultKind.KILL));
    if (CheckPlan.hasRestores(deviceIndex)) {
      kinds.add(0, FaultKind.RESTORE);
    } else if (CheckPlan.hasFlippedBits(deviceIndex)) {
      kinds.add(0, FaultKind.FLIPPED_BIT);
    }
    if (site.plan().hasOfflinePeriods(deviceIndex)) {
      kinds.add(1, FaultKind.OFFLINE);
    }
    faults = new FaultSchedule(site, kinds, 0);
    restorer = new DeviceRestorer(site, deviceIndex, writer);
  }

  @Override
  public void setUpSite() throws IOException, InterruptedException {
    restorer.resumeRestore();
    if (!CheckPlan.joinsLate(deviceIndex)) {
      site.bootstrapSite(
          CheckPlan.findPinnedVersion(deviceIndex).stream()
              .map(version -> "--pin=" + version)
              .toArray(String[]::new));
    } else if (site.runner().usesPreviousRelease()) {
      site.upgradeRelease();
    }
    if (CheckPlan.hasRestores(deviceIndex)) {
      site.createBackup();
    }
  }

  @Override
  public List<Task> listTasks() {
    return List.of(this::runWriter, this::runSync);
  }

  /** A device that keeps syncing can push again what a destroyed depot had acknowledged. */
  @Override
  public void keepRunning() throws IOException {
    if (!isRevoked()) {
      watcher.ensureRunning();
    }
  }

  private boolean isRevoked() {
    return deviceIndex == CheckPlan.REVOKED_DEVICE;
  }

  private void runWriter() throws IOException, InterruptedException, SQLException {
    Random intervals = site.createRandom("intervals");
    joinLatch.await();
    try {
      while (!isLoadComplete()) {
        writer.commitTransaction(false);
        Thread.sleep(intervals.nextInt(MAX_TRANSACTION_INTERVAL_MILLIS));
      }
      while (!writer.commitTransaction(true)) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    } finally {
      lastCommitLatch.countDown();
      writer.closeClient();
    }
  }

  /** On a slow machine the faults, migrations and revocation can outlast the planned load phase. */
  private boolean isLoadComplete() {
    if (isRevoked()) {
      return isRefusedByAllDepots;
    }
    return hasFinishedFaults
        && (CheckPlan.findPinnedVersion(deviceIndex).isPresent()
            || writer.getSchemaVersion() == Workload.LAST_VERSION);
  }

  private void runSync() throws IOException, InterruptedException, SQLException {
    site.timeline().waitUntil(0);
    if (CheckPlan.joinsLate(deviceIndex)) {
      site.timeline().waitUntil(0.5);
      site.bootstrapSite();
    }
    joinLatch.countDown();
    while (!faults.isFinished()) {
      upgradeIfDue();
      Optional<FaultKind> fault = faults.pollFault();
      if (fault.isPresent()) {
        injectFault(fault.get());
      }
      continueSync();
    }
    hasFinishedFaults = true;
    upgradeIfDue();
    drainSite();
  }

  private void upgradeIfDue() throws IOException, SQLException {
    if (site.isUpgradeDue(UpgradeSchedule.getDeviceFraction(deviceIndex))
        && !site.plan().keepsPreviousRelease(deviceIndex)) {
      watcher.killProcess();
      synchronized (writer) {
        site.upgradeRelease();
        // A plain client stays connected while the file is converted.
        if (CheckPlan.usesDriver(deviceIndex)) {
          writer.closeClient();
        }
      }
    }
  }

  private void drainSite() throws IOException, InterruptedException, SQLException {

    if (isRevoked()) {
      auditRevokedSite();
      return;
    }
    if (CheckPlan.findPinnedVersion(deviceIndex).isPresent()) {
      releasePin();
    } else {
      while (!checkConvergence() || (site.plan().revokesDepot() && !confirmRebuild())) {
        confirmHeadquarters();
        continueSync();
      }
    }
    // The background comparison of a large database takes days.
    while (!site.hasIntactReferenceRow()) {
      site.runner().runCommand("compare", site.directory());
    }
    recordRebuild();
    site.recordAudit(AuditStage.FINAL);
  }

  /** Records a rebuild that a sync process has reported since the last call. */
  private void recordRebuild() throws IOException {
    if (site.plan().revokesDepot()) {
      long reportedCount = site.runner().countOutputLines("rebuilt the replica");
      if (reportedCount > rebuildCount) {
        rebuildCount = reportedCount;
        site.recordFault(FaultKind.REBUILD);
      }
    }
  }

  /**
   * After headquarters and all depots have lost their disks together, {@code migrate} refuses until
   * every site has synced with headquarters. A device does so if the last migration is overdue.
   */
  private void confirmHeadquarters() throws IOException, InterruptedException {
    if (!hasConfirmedHeadquarters
        && site.timeline().hasDrainedFor(MIGRATION_TIMEOUT)
        && queryLatestVersion() < Workload.LAST_VERSION) {
      site.recordFault(FaultKind.HEADQUARTERS_ROUND);
      hasConfirmedHeadquarters = runHeadquartersRound() == 0;
    }
  }

  private int queryLatestVersion() throws IOException, InterruptedException {
    return site.runner()
        .queryJson("status", site.directory(), "--json")
        .required("latest_schema_version")
        .asInt();
  }

  private int runHeadquartersRound() throws IOException, InterruptedException {
    return runRound(Duration.ZERO, formatHeadquartersOption());
  }

  private String formatHeadquartersOption() {
    return "--depot=" + site.plan().depotAddresses().get(0);
  }

  /**
   * A device that cannot rebuild its replica still converges, but each round reports a problem. A
   * rebuild can remove transactions until the next pull, so convergence is checked again.
   */
  private boolean confirmRebuild() throws IOException, InterruptedException, SQLException {
    return site.runner()
            .tryQueryJson("sync", site.directory(), "--json")
            .filter(result -> result.required("pull_problem").isNull())
            .isPresent()
        && checkConvergence();
  }

  /** Excludes the writer, so that the record has this site's reads and commits in their order. */
  private boolean checkConvergence() throws IOException, SQLException {
    synchronized (writer) {
      return site.checkConvergence();
    }
  }

  /** Once every depot has refused the device, it commits its last transaction and syncs again. */
  private void auditRevokedSite() throws IOException, InterruptedException, SQLException {
    for (String address : site.plan().listUnrevokedAddresses()) {
      while (site.runner().runCommand("sync", site.directory(), "--depot", address)
          != HistoryVerifier.EXIT_FAILED) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
    isRefusedByAllDepots = true;
    lastCommitLatch.await();
    runRound(Duration.ZERO);
    site.recordAudit(AuditStage.REVOKED);
  }

  /** Audits the site once everything is applied or held, then allows it one round after unpin. */
  private void releasePin() throws IOException, InterruptedException, SQLException {
    watcher.killProcess();
    while (!tryPinnedAudit()) {
      confirmHeadquarters();
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    site.runner().requireSuccess("unpin", site.directory());
    while (runRound(Duration.ZERO) != 0) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** Returns whether the round succeeded, or failed only because the pin prevents a rebuild. */
  private boolean runPinnedRound() throws IOException, InterruptedException {
    String warning = "cannot rebuild its replica: snapshots have schemaVersion=";
    long warningCount = site.runner().countOutputLines(warning);
    int exitCode = runRound(Duration.ZERO);
    return exitCode == 0
        || (exitCode == HistoryVerifier.EXIT_FAILED
            && site.plan().revokesDepot()
            && site.runner().countOutputLines(warning) > warningCount);
  }

  private boolean tryPinnedAudit() throws IOException, InterruptedException, SQLException {
    if (!runPinnedRound() || queryLatestVersion() < Workload.LAST_VERSION) {
      return false;
    }
    RecordedSite.Quarantine quarantine = site.readQuarantine();
    Audit audit = site.readAudit(AuditStage.PINNED, quarantine);
    Set<Integer> finishedAuthors = new HashSet<>(quarantine.finishedAuthors());
    finishedAuthors.addAll(audit.read().finishedAuthors());
    if (!site.plan().containsAllAuthors(finishedAuthors)) {
      return false;
    }
    recordRebuild();
    site.log().appendEvent(audit);
    return true;
  }

  /** While the machine's clock is wrong a watching device also runs rounds, to record refusals. */
  private void continueSync() throws IOException, InterruptedException {
    restorer.syncReplacedDirectories();
    collectionProbe.recordIfDue();
    if (!usesWatch()
        || site.timeline().measureClockOffsetMillis() > Transaction.MAX_CLOCK_SKEW_MILLIS) {
      runRound(Duration.ZERO);
      Thread.sleep(random.nextLong(3 * roundDurationMillis) % 5000);
    }
    if (usesWatch()) {
      watcher.ensureRunning();
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    recordRebuild();
  }

  /** The revoked device runs single rounds, whose exit codes show whether it was served. */
  private boolean usesWatch() {
    return CheckPlan.usesWatch(deviceIndex) && !isRevoked();
  }

  private int runRound(Duration clockOffset, String... options)
      throws IOException, InterruptedException {
    long startMillis = site.timeline().getTimeMillis();
    long initialOffsetMillis = site.timeline().measureClockOffsetMillis();
    Object[] arguments =
        Stream.concat(Stream.of("sync", site.directory()), Stream.of(options)).toArray();
    int exitCode = site.runner().startCommand(clockOffset, arguments).waitFor();
    long machineOffsetMillis =
        Math.min(initialOffsetMillis, site.timeline().measureClockOffsetMillis());
    // Other processes, whose rounds are not recorded, also measure an error of the machine's clock.
    long maxRoundTripMillis =
        clockOffset.isZero() ? Long.MAX_VALUE : site.timeline().getTimeMillis() - startMillis;
    site.log()
        .appendEvent(
            new Round(
                startMillis,
                exitCode,
                clockOffset.toMillis() + machineOffsetMillis,
                maxRoundTripMillis));
    if (exitCode == 0) {
      roundDurationMillis = Math.max(1, site.timeline().getTimeMillis() - startMillis);
    }
    return exitCode;
  }

  private void injectFault(FaultKind kind) throws IOException, InterruptedException, SQLException {
    if (kind == FaultKind.CLOCK_OFFSET) {
      runWithWrongClock(
          CLOCK_OFFSETS.get((deviceIndex / 7 + clockFaultCount++) % CLOCK_OFFSETS.size()));
      return;
    }
    if (kind == FaultKind.OFFLINE) {
      watcher.killProcess();
      site.recordFault(kind);
      Thread.sleep(site.plan().historySeconds() * 3000L);
      return;
    }
    if (kind == FaultKind.RESTORE) {
      watcher.killProcess();
      restorer.restoreDevice();
      return;
    }
    if (kind == FaultKind.FLIPPED_BIT) {
      watcher.killProcess();
      synchronized (writer) {
        writer.closeClient();
        site.flipReferenceBit();
      }
      return;
    }
    Process process = usesWatch() ? watcher.ensureRunning() : startPartialRound();
    if (kind == FaultKind.PAUSE) {
      faults.pauseProcess(process);
      if (!usesWatch()) {
        process.waitFor();
      }
      if (CheckPlan.hasRestores(deviceIndex)) {
        site.createBackup();
      }
    } else if (process.isAlive()) {
      watcher.killProcess();
      CommandRunner.killProcess(process);
      site.recordFault(kind);
      faults.waitForOutage();
    }
  }

  /** Starts a round and returns at a random point in its second half, which follows JVM start. */
  private Process startPartialRound() throws IOException, InterruptedException {
    Process process = site.runner().startCommand(Duration.ZERO, "sync", site.directory());
    process.waitFor(
        (long) (roundDurationMillis * random.nextDouble(0.5, 1)), TimeUnit.MILLISECONDS);
    return process;
  }

  /** Writes with a wrong clock, syncs until a depot answers, and stays offline for a while. */
  private void runWithWrongClock(Duration clockOffset)
      throws IOException, InterruptedException, SQLException {
    watcher.killProcess();
    site.recordFault(FaultKind.CLOCK_OFFSET);
    synchronized (writer) {
      writer.commitWithClockOffset(clockOffset);
      writer.commitWithClockOffset(clockOffset);
      while (runRound(clockOffset) == HistoryVerifier.EXIT_UNREACHABLE) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
    faults.waitForOutage();
  }
}
