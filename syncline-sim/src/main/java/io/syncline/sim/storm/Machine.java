package io.syncline.sim.storm;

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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.LoggerFactory;

/** One machine's part in a storm: first the preparation of its sites, then their run. */
abstract class Machine {
  static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The index among the machines of this kind. */
  final int index;

  final Path siteRoot;
  final Path outputDirectory;
  private final Duration timeout;

  /** What every kind of machine takes from the command line. */
  record Options(Path siteRoot, Path outputDirectory, Duration timeout) {}

  Machine(int index, Options options) {
    this.index = index;
    siteRoot = options.siteRoot();
    outputDirectory = options.outputDirectory();
    timeout = options.timeout();
  }

  /** Returns the name of this machine's site, under which its resources are recorded. */
  abstract String getName();

  abstract void prepareSites(StormPlan plan, Bundle bundle) throws Exception;

  abstract void runSites(StormPlan plan, long startMillis) throws Exception;

  Duration getTimeout() {
    return timeout;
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
                LoggerFactory.getLogger(Machine.class).error("task={} failed", name, e);
                throw e;
              }
            });
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return task;
  }
}
