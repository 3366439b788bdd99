package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.storm.StormRecords.DigestRecord;
import io.syncline.sim.storm.StormRecords.Milestone;
import io.syncline.sim.storm.StormRecords.MilestoneRecord;
import io.syncline.storage.Replica;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** One machine's part in a storm: first the preparation of its sites, then their run. */
abstract class MachineCommand implements Callable<Integer> {
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Option(
      names = "--bundle",
      required = true,
      paramLabel = "DIR",
      description = "The output of 'plan'.")
  private Path bundleDirectory;

  @Option(
      names = "--index",
      required = true,
      description = "Index among the machines of this kind, from 0.")
  int index;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the sites.")
  Path siteRoot;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the measurements.")
  Path outputDirectory;

  @Option(
      names = "--start-time",
      paramLabel = "EPOCH_SECONDS",
      description = "Start of the storm. Without it, the command builds its sites and exits.")
  private long startEpochSeconds;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Limit for each wait (default: 3600).")
  private long timeoutSeconds = 3600;

  abstract int countMachines(StormPlan plan);

  abstract void prepareSites(StormPlan plan, Bundle bundle) throws Exception;

  abstract void runSites(StormPlan plan, long startMillis) throws Exception;

  @Override
  public final Integer call() throws Exception {
    StormPlan plan = StormPlan.read(bundleDirectory);
    if (index < 0 || index >= countMachines(plan)) {
      throw new SynclineException(
          "index=" + index + " is outside the plan's 0.." + (countMachines(plan) - 1));
    }
    if (startEpochSeconds == 0) {
      Files.createDirectories(siteRoot);
      prepareSites(plan, new Bundle(bundleDirectory));
    } else {
      runSites(plan, startEpochSeconds * 1000);
    }
    return 0;
  }

  Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  void appendRecord(Record record) {
    StormRecords.appendRecord(outputDirectory, record);
  }

  void recordMilestone(String siteName, Milestone milestone) {
    appendRecord(new MilestoneRecord(siteName, milestone, System.currentTimeMillis()));
  }

  Path getDatabaseFile(String siteName) {
    return FleetBuilder.getDatabaseFile(siteRoot.resolve(siteName));
  }

  void waitForEdits(StormPlan plan, String siteName, List<Author> authors) throws Exception {
    try (Visibility visibility =
        new Visibility(plan.createWorkload(), getDatabaseFile(siteName), authors)) {
      Timer.waitUntil(
          siteName + " had the edits of authorCount=" + authors.size(),
          getTimeout(),
          POLL_INTERVAL,
          visibility::isComplete);
    }
  }

  /** Waits for the final save of every measured laptop, and for the final schema version. */
  void waitForFinalState(StormPlan plan, String siteName) throws Exception {
    try (SqlClient client = SqlClient.open(getDatabaseFile(siteName))) {
      for (int laptopIndex = 0; laptopIndex < plan.countMeasuredLaptops(); laptopIndex++) {
        long id = plan.getFinalSaveId(laptopIndex);
        Timer.waitUntil(
            siteName + " had the save id=" + id,
            getTimeout(),
            POLL_INTERVAL,
            () -> client.queryLong("SELECT 1 FROM latency_probe WHERE id = ?", id) == 1);
      }
    }
    try (Replica replica = Replica.open(getDatabaseFile(siteName), Clock.SYSTEM)) {
      Timer.waitUntil(
          siteName + " had schemaVersion=" + StormPlan.FINAL_SCHEMA_VERSION,
          getTimeout(),
          POLL_INTERVAL,
          () -> replica.getStatus().schemaVersion() == StormPlan.FINAL_SCHEMA_VERSION);
    }
  }

  void recordDigest(String siteName) {
    try (Replica replica = Replica.open(getDatabaseFile(siteName), Clock.SYSTEM)) {
      appendRecord(
          new DigestRecord(
              siteName,
              replica.computeDigest().hash().toString(),
              replica.getDatabase().queryLong("SELECT count(*) FROM latency_probe")));
    }
  }

  static void sleepUntilEpochMillis(long epochMillis) {
    Timer.sleepMillis(epochMillis - System.currentTimeMillis());
  }

  /** Runs {@code operation} on a daemon thread. A failure is also logged at once. */
  static Future<Boolean> startTask(String name, Timer.Operation operation) {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              try {
                operation.run();
                return true;
              } catch (Exception e) {
                LoggerFactory.getLogger(MachineCommand.class).error("task={} failed", name, e);
                throw e;
              }
            });
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return task;
  }
}
