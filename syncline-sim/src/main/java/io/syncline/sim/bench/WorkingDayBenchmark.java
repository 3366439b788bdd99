package io.syncline.sim.bench;

import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures a watching laptop and its depot, each in its own process, under a {@link FleetFeed}. */
@Command(
    name = "working-day",
    description =
        "Measures a connected laptop while the fleet commits small transactions. Needs Linux.")
public final class WorkingDayBenchmark extends BenchmarkCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Option(names = "--seconds", description = "Length of the main measurement (default: 60).")
  private double seconds = 60;

  @Option(names = "--rate", description = "The fleet's edits a second (default: 550).")
  private int editsPerSecond = 550;

  @Option(names = "--authors", description = "Sites that write (default: 3000).")
  private int authorCount = 3_000;

  @Option(names = "--depots", description = "Streams that carry their edits (default: 120).")
  private int depotCount = 120;

  @Option(names = "--count-fsyncs", description = "Runs the laptop under strace to count fsyncs.")
  private boolean countsFsyncs;

  @Option(
      names = "--driver",
      description = "Syncs through the JDBC driver, with default JVM options.")
  private boolean usesDriver;

  private final ResultLine result = new ResultLine("working-day");
  private final Deque<Batch> unsentBatches = new ArrayDeque<>();
  private int sentBatchCount;

  @Override
  void runBenchmark() throws Exception {
    if (!(seconds > 0) || editsPerSecond < 1 || authorCount < 1 || depotCount < 1) {
      throw new SynclineException(
          Text.format(
              "seconds=%s, rate=%d, authors=%d and depots=%d must be positive",
              seconds, editsPerSecond, authorCount, depotCount));
    }
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    options.recreateDirectory("run");
    Fleet fleet = createFleet(workload);
    long backlogEditCount = (long) Workload.BACKLOG_WRITER_COUNT * options.getEditCount();
    // The warm-up and the deferred client each take half of the main measurement's time.
    int editCount =
        (int) Math.ceil((backlogEditCount + 2 * seconds * editsPerSecond) / authorCount);
    List<Author> authors =
        fleet.authorIds().stream().map(id -> workload.createAuthor(id, 1, editCount)).toList();
    createBatches(workload, authors);
    DeferredClient client = new DeferredClient(getDatabaseFile(Fixture.LAPTOP));
    List<String> serve =
        List.of(
            "serve",
            getDirectory(Fixture.DEPOT).toString(),
            "--listen",
            fleet.address().toString());
    try (MeteredProcess depot =
        new MeteredProcess(
            SynclineLauncher.createProcessBuilder(WorkerProcess.listExtraOptions("serve"), serve),
            null)) {
      List<String> sync = List.of("sync", getDirectory(Fixture.LAPTOP).toString());
      Timer.waitUntil(
          "the depot served",
          TIMEOUT,
          POLL_INTERVAL,
          () -> SynclineLauncher.runCommand(List.of(), sync).exitCode() == 0);
      try (FleetFeed feed =
          new FleetFeed(
              Site.open(getDirectory(fleet.depots().get(0).getIdentity().name()), Clock.SYSTEM),
              fleet.depots(),
              fleet.address())) {
        measureReconnect(feed, fleet.address(), backlogEditCount);
        measureWatch(feed, depot, client);
      }
      ColdSync.measureSync(getDirectory(Fixture.LAPTOP).toString(), fleet.address());
      awaitApplied(Fixture.DEPOT);
    }
    result.addField(
        "depot_log_bytes_per_edit", (double) measureLogBytes() / editCount / authorCount);
    ContentsChecker checker = new ContentsChecker(ExpectedContents.of(workload, authors), 1);
    for (String name : List.of(Fixture.LAPTOP, Fixture.DEPOT)) {
      checker.checkContents(getDatabaseFile(name));
      ProbeWriter.checkRowCount(getDatabaseFile(name), client.getCommitCount());
    }
    printLine(
        result
            .addField("database_bytes", Files.size(getDatabaseFile(Fixture.LAPTOP)))
            .addField("contents", "ok"));
  }

  private record Fleet(Address address, List<CredentialsFile> depots, List<Integer> authorIds) {}

  private Fleet createFleet(Workload workload) throws IOException {
    FleetBuilder.adoptDatabase(
        getDirectory(Fixture.DEPOT), options.getBaseFile(workload), FleetBuilder.SETUP_CLOCK);
    try (FleetBuilder fleet =
            new FleetBuilder(workload, getDirectory(Fixture.DEPOT), FleetBuilder.SETUP_CLOCK);
        DepotNode depot = fleet.startDepot(fleet.getSite())) {
      Address address = depot.getAddress();
      List<CredentialsFile> depots = fleet.enrollSites("depot", depotCount, Role.DEPOT, address);
      List<CredentialsFile> authors =
          fleet.enrollSites("author", authorCount, Role.DEVICE, address);
      fleet.joinSite(getDirectory(Fixture.LAPTOP), Role.DEVICE, depot).close();
      fleet.createSitesWithoutReplica(depots.subList(0, 1)).get(0).close();
      return new Fleet(address, depots, FleetBuilder.listSiteIds(authors));
    }
  }

  private void createBatches(Workload workload, List<Author> authors) throws IOException {
    try (FleetBuilder fleet =
        new FleetBuilder(workload, getDirectory(Fixture.DEPOT), Clock.SYSTEM)) {
      unsentBatches.addAll(fleet.sealEachTransaction(authors));
    }
  }

  private void measureReconnect(FleetFeed feed, Address address, long editCount) throws Exception {
    feed.sendBatches(takeBatches((double) editCount), Double.POSITIVE_INFINITY);
    awaitApplied(Fixture.DEPOT);
    NodeWorker.SyncSample sample =
        ColdSync.measureSync(getDirectory(Fixture.LAPTOP).toString(), address);
    result
        .addField("backlog_edits", editCount)
        .addField("reconnect_s", sample.seconds() - sample.checkpointSeconds());
  }

  private void measureWatch(FleetFeed feed, MeteredProcess depot, DeferredClient client)
      throws Exception {
    try (MeteredProcess laptop =
        new MeteredProcess(
            createLaptopCommand(), countsFsyncs ? getDirectory("fsyncs.txt") : null)) {
      startFeed(feed, seconds / 2 * editsPerSecond).join();
      measureLoad(feed, depot, laptop);
      CompletableFuture<Void> sent = startFeed(feed, Double.POSITIVE_INFINITY);
      result.addField(
          "busy_deferred_failed_percent", client.measureFailurePercent(seconds / 2, () -> 0));
      sent.join();
      awaitApplied(Fixture.LAPTOP);
      for (long pauseMillis : new long[] {0, 10, 100}) {
        result.addField(
            "quiet_deferred_pause" + pauseMillis + "ms_failed_percent",
            client.measureFailurePercent(seconds / 4, () -> pauseMillis));
      }
      Random random = new Random(options.seed);
      result.addField(
          "quiet_deferred_random_pause_failed_percent",
          client.measureFailurePercent(seconds / 4, () -> random.nextInt(100)));
      Timer.sleepMillis((long) (seconds * 50));
      MeteredProcess.Usage start = laptop.readUsage();
      Timer.sleepMillis((long) (seconds * 100));
      MeteredProcess.Usage idle = laptop.readUsage().subtractUsage(start);
      result
          .addField("idle_wakeups_per_s", idle.getWakeupsPerSecond())
          .addField("idle_cpu_percent", idle.getCpuPercent());
    }
  }

  private ProcessBuilder createLaptopCommand() throws IOException {
    String directory = getDirectory(Fixture.LAPTOP).toString();
    List<String> jvmOptions = WorkerProcess.listExtraOptions("device");
    return usesDriver
        ? SynclineLauncher.createJavaProcessBuilder(
            "application", jvmOptions, IdleApplication.class.getName(), List.of(directory))
        : SynclineLauncher.createProcessBuilder(jvmOptions, List.of("sync", directory, "--watch"));
  }

  private void measureLoad(FleetFeed feed, MeteredProcess depot, MeteredProcess laptop)
      throws Exception {
    MeteredProcess.Usage laptopStart = laptop.readUsage();
    MeteredProcess.Usage depotStart = depot.readUsage();
    CompletableFuture<Void> sent = startFeed(feed, seconds * editsPerSecond);
    List<Double> delays =
        new LiveEditProbe(getDatabaseFile(Fixture.DEPOT), getDatabaseFile(Fixture.LAPTOP))
            .measureUntil(visibleCount -> sent.isDone());
    sent.join();
    MeteredProcess.Usage usage = laptop.readUsage().subtractUsage(laptopStart);
    result
        .addField(
            "written_kb_per_edit",
            usage.writtenBytes() / 1e3 / (seconds * editsPerSecond + delays.size()))
        .addField("cpu_percent", usage.getCpuPercent())
        .addField("depot_cpu_percent", depot.readUsage().subtractUsage(depotStart).getCpuPercent());
    if (countsFsyncs) {
      result.addField("fsyncs_per_s", usage.fsyncCount() / usage.seconds());
    }
    Latencies.of(delays, List::of).addPercentiles(result, "visible");
  }

  private CompletableFuture<Void> startFeed(FleetFeed feed, double editCount) {
    List<Batch> batches = takeBatches(editCount);
    double editsPerBatch =
        batches.stream().mapToLong(batch -> batch.header().editCount()).average().orElse(1);
    return CompletableFuture.runAsync(
        () -> feed.sendBatches(batches, editsPerSecond / editsPerBatch));
  }

  private List<Batch> takeBatches(double editCount) {
    List<Batch> batches = new ArrayList<>();
    for (long takenCount = 0;
        takenCount < editCount && !unsentBatches.isEmpty();
        sentBatchCount++) {
      takenCount += unsentBatches.getFirst().header().editCount();
      batches.add(unsentBatches.remove());
    }
    return batches;
  }

  /**
   * Waits until the depot has every batch sent so far, and site {@code name} has merged its log.
   */
  private void awaitApplied(String name) throws Exception {
    try (StreamLog log = StreamLog.open(getLogFile(), Clock.SYSTEM);
        Database database = Database.openReadOnly(getDatabaseFile(name))) {
      Timer.waitUntil(
          "the " + name + " merged every batch",
          TIMEOUT,
          POLL_INTERVAL,
          () -> {
            VersionVector heads = log.getHeads();
            long receivedCount =
                heads.getStreamIds().stream()
                    .filter(id -> StreamIds.getDepotId(id) != Migration.AUTHOR_SITE_ID)
                    .mapToLong(heads::getOffset)
                    .sum();
            return receivedCount == sentBatchCount
                && new VersionVector(new AppliedBatches(database).getVector()).covers(heads);
          });
    }
  }

  /** Returns the size of the pages that the depot's log uses. */
  private long measureLogBytes() throws IOException {
    try (Database log = Database.openReadOnly(getLogFile())) {
      return (log.queryLong("PRAGMA page_count") - log.queryLong("PRAGMA freelist_count"))
          * log.queryLong("PRAGMA page_size");
    }
  }

  private Path getLogFile() throws IOException {
    return new SiteLayout(getDirectory(Fixture.DEPOT)).getLogFile();
  }

  private Path getDirectory(String name) throws IOException {
    return options.getDirectory().resolve("run").resolve(name);
  }

  private Path getDatabaseFile(String name) throws IOException {
    return FleetBuilder.getDatabaseFile(getDirectory(name));
  }

  /** Keeps a JDBC connection to the site in {@code arguments[0]} open until its input ends. */
  static final class IdleApplication {
    private IdleApplication() {}

    public static void main(String[] arguments) throws IOException, SQLException {
      SqlClient client = SqlClient.openThroughDriver(Path.of(arguments[0] + "?sync=true"));
      try (client) {
        System.in.readAllBytes();
      }
    }
  }
}
