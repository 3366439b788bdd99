package io.syncline.sim.storm;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.OffsetClock;
import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.bench.Json;
import io.syncline.sim.bench.ProbeWriter;
import io.syncline.sim.bench.SiteFiles;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.Baseline;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.EditWriter;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sim.storm.StormPlan.LaptopKind;
import io.syncline.sim.storm.StormRecords.AppliedRecord;
import io.syncline.sim.storm.StormRecords.BaselineRecord;
import io.syncline.sim.storm.StormRecords.CheckRecord;
import io.syncline.sim.storm.StormRecords.Milestone;
import io.syncline.sim.storm.StormRecords.QuarantineRecord;
import io.syncline.sim.storm.StormRecords.RoundRecord;
import io.syncline.sim.storm.StormRecords.SaveRecord;
import io.syncline.storage.Replica;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeStart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs the shipped watcher on one full replica, beside an application that saves and queries. */
final class LaptopMachine extends Machine {
  static final Duration FAST_CLOCK_ERROR = Duration.ofHours(2);

  /** With 120 laptops, this gives the transaction rate of the whole fleet on a working day. */
  static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  private static final Duration QUERY_INTERVAL = Duration.ofMillis(20);
  private static final int BASELINE_RUN_COUNT = 2;

  LaptopMachine(int index, Options options) {
    super(index, options);
  }

  @Override
  void prepareSites(StormPlan plan, Bundle bundle) throws IOException, InterruptedException {
    Author author = plan.createLaptopAuthor(index);
    try (SiteBuilder builder = new SiteBuilder(plan, siteRoot)) {
      appendRecord(measureBaseline(plan, builder));
      builder.buildSite(bundle, getName(), getDirectory(), author.schemaVersion());
    }
    Duration clockError =
        plan.findKind(index) == LaptopKind.FAST_CLOCK ? FAST_CLOCK_ERROR : Duration.ZERO;
    EditWriter.writeEdits(plan.createWorkload(), author, getDatabaseFile(getName()), clockError);
    SiteFiles.forceFile(getDatabaseFile(getName()));
    SiteFiles.evictFromPageCache(getDatabaseFile(getName())); // As after a boot.
  }

  /** The warm time is the better of two runs, the first of which warms up the JVM. */
  private BaselineRecord measureBaseline(StormPlan plan, SiteBuilder builder)
      throws IOException, InterruptedException {
    Workload workload = plan.createWorkload();
    Baseline baseline =
        new Baseline(
            ExpectedContents.of(workload, List.of()),
            1,
            ExpectedContents.of(workload, plan.createBacklogAuthors()),
            Workload.LATEST_VERSION);
    Path file = siteRoot.resolve("plain.db");
    double seconds = Double.MAX_VALUE;
    for (int runIndex = 0; runIndex < BASELINE_RUN_COUNT; runIndex++) {
      SiteFiles.restoreFiles(builder.getBaseFile(), file);
      seconds = Math.min(seconds, baseline.applyChanges(file, true).getSeconds());
    }
    SiteFiles.restoreFiles(builder.getBaseFile(), file);
    SiteFiles.evictFromPageCache(file);
    double coldSeconds = baseline.applyChanges(file, true).getSeconds();
    Files.delete(file);
    return new BaselineRecord(
        getName(), Runtime.getRuntime().availableProcessors(), seconds, coldSeconds);
  }

  @Override
  void runSites(StormPlan plan, long startMillis) throws Exception {
    sleepUntilEpochMillis(startMillis);
    if (plan.findKind(index) == LaptopKind.PINNED) {
      fillQuarantineAndUnpin(plan);
    } else if (plan.findKind(index) == LaptopKind.FAST_CLOCK) {
      ProcessBuilder sync = SiteProcess.createBuilder("sync", getDirectory());
      sync.environment().put("JAVA_OPTS", new OffsetClock(FAST_CLOCK_ERROR).toJvmOption());
      SiteProcess.runCommand(sync, ExitCode.CLOCK_SKEW);
    }
    reconnectLaptop(plan, startMillis);
    recordDigest(getName());
    ExpectedContents expected = ExpectedContents.of(plan.createWorkload(), plan.createAllAuthors());
    appendRecord(
        new CheckRecord(
            getName(),
            expected.getSamplingInterval(),
            new ContentsChecker(expected, Workload.LATEST_VERSION)
                .findDifferences(getDatabaseFile(getName()))));
  }

  private void fillQuarantineAndUnpin(StormPlan plan) throws Exception {
    try (Replica replica = Replica.open(getDatabaseFile(getName()), Clock.SYSTEM)) {
      SiteProcess watcher = startWatcher(CompletableFuture.completedFuture(true));
      try (watcher) {
        Timer.waitUntil(
            "the quarantine had editCount=" + plan.countHeldEdits(),
            getTimeout(),
            POLL_INTERVAL,
            () -> replica.getStatus().quarantinedEditCount() >= plan.countHeldEdits());
      }
      appendRecord(new QuarantineRecord(replica.getStatus().quarantinedEditCount()));
    }
    SiteProcess.runCommand(SiteProcess.createBuilder("unpin", getDirectory()), ExitCode.DONE);
  }

  /**
   * The application saves from the reconnect until both the first round and the window have ended.
   */
  private void reconnectLaptop(StormPlan plan, long startMillis) throws Exception {
    Path file = getDatabaseFile(getName());
    try (Visibility backlog =
            new Visibility(plan.createWorkload(), file, plan.createBacklogAuthors());
        Database database = Database.openReadOnly(file);
        SqlClient finalClient = SqlClient.open(file)) {
      SqlClient client = SqlClient.openWithDefaults(file);
      sleepUntilEpochMillis(startMillis + plan.drawConnectDelayMillis(index));
      recordMilestone(getName(), Milestone.CONNECT);
      CompletableFuture<Boolean> hasBacklog = new CompletableFuture<>();
      try (SiteProcess watcher = startWatcher(hasBacklog)) {
        List<Long> commitMillis = new ArrayList<>();
        ProbeWriter application =
            new ProbeWriter(
                client,
                plan.getFinalSaveId(index) + 1,
                SAVE_INTERVAL,
                id -> commitMillis.add(System.currentTimeMillis()));
        Future<Boolean> round = startTask("round", () -> recordFirstRound(watcher));
        Timer.waitUntil(
            getName() + " had the backlog", getTimeout(), QUERY_INTERVAL, backlog::isComplete);
        recordMilestone(getName(), Milestone.BACKLOG);
        hasBacklog.complete(true);
        Future<Boolean> merges = startTask("merges", () -> recordMerges(database, round));
        VisibilityRecorder recorder = new VisibilityRecorder(plan, index, file, outputDirectory);
        Future<Boolean> visibility =
            startTask("visibility", () -> recorder.recordUntilFinalSaves(startMillis));
        Future<Boolean> convergence =
            startTask(
                "convergence",
                () -> {
                  waitForEdits(plan, getName(), plan.createAllAuthors());
                  recordMilestone(getName(), Milestone.CONVERGENCE);
                });
        round.get(getTimeout().toSeconds(), TimeUnit.SECONDS);
        merges.get();
        var unused =
            startTask(
                "output", () -> watcher.getOutputReader().lines().forEach(System.out::println));
        sleepUntilEpochMillis(startMillis + plan.windowMillis());
        appendRecord(
            new SaveRecord(
                getName(), application.stop(), commitMillis, application.getFailureCount()));
        convergence.get();
        // Digests follow the last final save, so that they slow no laptop that is still pulling.
        finalClient.insertProbe(plan.getFinalSaveId(index));
        waitForFinalState(plan, getName());
        visibility.get(getTimeout().toSeconds(), TimeUnit.SECONDS);
        waitForAcknowledgement();
      }
    }
  }

  private void recordFirstRound(SiteProcess watcher) throws IOException {
    JsonNode round;
    do {
      String line = watcher.getOutputReader().readLine();
      if (line == null) {
        throw new SynclineException("the watcher of " + getName() + " exited; its error is above");
      }
      System.out.println(line);
      round = Json.parse(line, JsonNode.class);
    } while (round.hasNonNull("pull_problem"));
    appendRecord(
        new RoundRecord(
            getName(),
            System.currentTimeMillis(),
            round.required("depot").asText(),
            round.required("is_snapshot_loaded").asBoolean(),
            round.required("received_byte_count").asLong()));
  }

  private void recordMerges(Database database, Future<Boolean> round) {
    VersionVector recorded = new VersionVector();
    while (!round.isDone()) {
      VersionVector applied = MergeStart.readState(database).getVector();
      if (!applied.equals(recorded)) {
        appendRecord(new AppliedRecord(getName(), System.currentTimeMillis(), applied));
        recorded = applied;
      }
      Timer.sleepMillis(POLL_INTERVAL.toMillis());
    }
  }

  private void waitForAcknowledgement() throws Exception {
    try (Replica replica = Replica.open(getDatabaseFile(getName()), Clock.SYSTEM)) {
      Timer.waitUntil(
          getName() + " had no pending edit",
          getTimeout(),
          POLL_INTERVAL,
          () -> replica.getStatus().pendingEditCount() == 0);
    }
  }

  private SiteProcess startWatcher(Future<?> isQueryAllowed) throws IOException {
    return new SiteProcess(
        outputDirectory, isQueryAllowed, "sync", getDirectory(), "--watch", "--json");
  }

  @Override
  String getName() {
    return Bundle.getLaptopName(index);
  }

  private Path getDirectory() {
    return siteRoot.resolve(getName());
  }
}
