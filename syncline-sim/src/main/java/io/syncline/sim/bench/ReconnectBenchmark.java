package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.sim.bench.NodeWorker.Action;
import io.syncline.sim.bench.NodeWorker.Request;
import io.syncline.sim.bench.NodeWorker.SyncSample;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.Baseline;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.FullTextIndex;
import io.syncline.sim.bench.workload.Profile;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times one laptop's reconnect sync alternately with the plain-SQLite baseline. */
@Command(
    name = "reconnect",
    description =
        "Times a laptop that pushes 20,000 edits, migrates and pulls 500,000, against plain SQLite.")
public final class ReconnectBenchmark extends BenchmarkCommand {
  private static final int LAPTOP_HEAP_MEGABYTES = 512;
  private static final int LARGE_TRANSACTION_FACTOR = 5;

  /** The conditions of a sync. */
  enum Variant {
    /** A running process, on loopback. */
    WARM,
    /** Like WARM, with a feed of all tables on the laptop. It then times a read of that feed. */
    FEED,
    /** The first round of {@code syncline sync --watch}, which has started offline and is idle. */
    WATCH,
    /** The same with the JVM's default options, as the driver has them in an application. */
    WATCH_DEFAULT_JVM,
    /** Like WATCH, while another process commits ten times a second through plain SQLite. */
    WATCH_WRITER,
    /** A new {@code syncline sync} process, from its start to its exit. */
    COLD,
    /** The same, while another process commits ten times a second through plain SQLite. */
    COLD_WRITER,
    /** The first sync of a running JVM with default options, as in an application. */
    DEFAULT_JVM,
    /** Through a link of 35 Mbit/s down, 3 Mbit/s up and 50 ms round trip. */
    THROTTLED,
    /** While an application commits ten times a second through the JDBC driver. */
    JDBC_WRITER,
    /** While another process commits ten times a second through plain SQLite. */
    PROCESS_WRITER
  }

  @Option(
      names = "--variants",
      split = ",",
      description = "Conditions to time besides WARM: ${COMPLETION-CANDIDATES}.")
  private List<Variant> variants = new ArrayList<>();

  @Option(names = "--backlog", description = "Kind of writers: ${COMPLETION-CANDIDATES}.")
  private Fixture.Backlog backlog = Fixture.Backlog.OFFLINE;

  @Option(names = "--writers", description = "Sites that wrote the backlog (default: 25).")
  private int writerCount = Workload.BACKLOG_WRITER_COUNT;

  @Option(names = "--catch-up", description = "Source of the backlog: ${COMPLETION-CANDIDATES}.")
  private CatchUp catchUp = CatchUp.AUTOMATIC;

  @Option(
      names = "--cold-cache",
      description = "Evicts the database from the page cache before each run (needs GNU dd).")
  private boolean isCacheCold;

  @Option(
      names = "--no-warm-up",
      description = "Skips the untimed first run, for very large backlogs.")
  private boolean isWarmUpSkipped;

  @Option(
      names = "--reuse-sites",
      description = "Reuses the sites of the previous run in the work directory.")
  private boolean isReuseAllowed;

  @Option(
      names = "--aged-edits",
      description = "Edits whose row clocks the laptop has before the sync (default: 0).")
  private long agedEditCount;

  @Option(
      names = "--full-text-index",
      description =
          "Gives the laptop a local FTS5 index of its largest table, maintained by triggers.")
  private boolean hasFullTextIndex;

  private final List<Baseline.Timing> unsyncedBaselineTimings = new ArrayList<>();
  private final List<Baseline.Timing> baselineTimings = new ArrayList<>();
  private final Map<Variant, List<SyncSample>> samplesByVariant = new EnumMap<>(Variant.class);
  private double plainByteCount = Double.NaN;

  @Override
  void runBenchmark() throws Exception {
    if (writerCount < 1) {
      throw new SynclineException("writers=" + writerCount + " must be at least 1");
    }
    int factor = options.profile == Profile.LARGE_TRANSACTIONS ? LARGE_TRANSACTION_FACTOR : 1;
    Fixture.Configuration configuration =
        new Fixture.Configuration(
            backlog,
            Math.max(1, writerCount / factor),
            options.getEditCount() * factor,
            options.getEditCount(),
            agedEditCount,
            hasFullTextIndex);
    long startNanos = System.nanoTime();
    Fixture fixture = Fixture.prepareFiles(options, configuration, isReuseAllowed);
    Stream.concat(Stream.of(Variant.WARM), variants.stream())
        .forEach(variant -> samplesByVariant.put(variant, new ArrayList<>()));
    try (Testbed testbed = new Testbed(options, fixture, LAPTOP_HEAP_MEGABYTES)) {
      Baseline baseline = createBaseline(testbed, fixture);
      printLine(
          new ResultLine("setup")
              .addField("seconds", Timer.getSecondsSince(startNanos))
              .addField("checked_row_interval", testbed.expected.getSamplingInterval()));
      for (int runIndex = isWarmUpSkipped ? 1 : 0; runIndex <= options.repeatCount; runIndex++) {
        if (baseline != null) {
          if (runIndex > 0) {
            runUnsyncedBaseline(testbed, baseline);
          }
          runBaseline(testbed, baseline, runIndex);
        }
        for (Variant variant : samplesByVariant.keySet()) {
          if (runIndex > 0 || variant == Variant.WARM) {
            runSync(testbed, variant, runIndex);
          }
        }
      }
      printSummary(testbed);
    }
  }

  /** Returns null if the backlog is too large to fold in memory. */
  private static @Nullable Baseline createBaseline(Testbed testbed, Fixture fixture) {
    if (testbed.expected.getSamplingInterval() > 1) {
      return null;
    }
    ExpectedContents before =
        ExpectedContents.of(
            testbed.workload, List.of(fixture.createLaptopAuthor(testbed.workload)));
    return new Baseline(before, Workload.LAPTOP_VERSION, testbed.expected, Workload.LATEST_VERSION);
  }

  private void runUnsyncedBaseline(Testbed testbed, Baseline baseline) throws Exception {
    Path file = testbed.restoreDatabase(Fixture.PLAIN);
    prepareMemory(file);
    Baseline.Timing timing = baseline.applyChanges(file, false);
    unsyncedBaselineTimings.add(timing);
    printLine(
        new ResultLine("run baseline_without_fsync").addField("seconds", timing.getSeconds()));
  }

  private void runBaseline(Testbed testbed, Baseline baseline, int runIndex) throws Exception {
    Path file = testbed.restoreDatabase(Fixture.PLAIN);
    prepareMemory(file);
    Baseline.Timing timing = baseline.applyChanges(file, true);
    if (runIndex > 0) {
      baselineTimings.add(timing);
    }
    if (runIndex == options.repeatCount) {
      testbed.checkContents(Fixture.PLAIN);
      plainByteCount = (double) Files.size(file);
    }
    printLine(
        new ResultLine(runIndex == 0 ? "warm_up baseline" : "run baseline")
            .addField("seconds", timing.getSeconds())
            .addField("sql_s", timing.sqlSeconds())
            .addField("commit_s", timing.commitSeconds())
            .addField("checkpoint_s", timing.checkpointSeconds())
            .addField("rows", baseline.getRowCount()));
  }

  private void runSync(Testbed testbed, Variant variant, int runIndex) throws Exception {
    Address depot = testbed.startRun(catchUp);
    FeedProbe feed =
        variant == Variant.FEED ? new FeedProbe(testbed.getDirectory(Fixture.LAPTOP)) : null;
    prepareMemory(testbed.getDatabaseFile(Fixture.LAPTOP));
    SyncSample sample = measureSync(testbed, variant, depot);
    testbed.awaitPushApplied();
    testbed.stopDepot();
    ResultLine line =
        new ResultLine((runIndex == 0 ? "warm_up " : "run ") + formatName(variant))
            .addField("seconds", sample.seconds());
    sample.secondsByEvent().forEach(line::addField);
    printLine(
        line.addField("checkpoint_s", sample.checkpointSeconds())
            .addField("peak_private_mb", sample.privateBytes() / 1_000_000));
    if (feed != null) {
      printLine(feed.measureRead());
    }
    if (runIndex > 0) {
      checkPush(testbed, sample);
      testbed.checkContents(Fixture.LAPTOP);
      testbed.checkContents(Fixture.DEPOT);
      if (hasFullTextIndex) {
        FullTextIndex.checkIndex(testbed.getDatabaseFile(Fixture.LAPTOP));
      }
      getSamples(variant).add(sample);
    }
  }

  private SyncSample measureSync(Testbed testbed, Variant variant, Address depot) throws Exception {
    String directory = testbed.getDirectory(Fixture.LAPTOP).toString();
    Function<Address, Request> createRequest =
        address ->
            new Request(Action.SYNC, directory, address, catchUp, variant == Variant.JDBC_WRITER);
    return switch (variant) {
      case WARM, FEED, JDBC_WRITER ->
          testbed.laptop.sendRequest(createRequest.apply(depot), SyncSample.class);
      case WATCH -> WatchSync.measureSync(directory, depot, "device", false);
      case WATCH_DEFAULT_JVM -> WatchSync.measureSync(directory, depot, "bench", false);
      case WATCH_WRITER -> WatchSync.measureSync(directory, depot, "device", true);
      case COLD -> ColdSync.measureSync(directory, depot);
      case DEFAULT_JVM -> {
        try (WorkerProcess worker = WorkerProcess.startWithDefaultOptions()) {
          yield worker.sendRequest(createRequest.apply(depot), SyncSample.class);
        }
      }
      case THROTTLED -> {
        try (ThrottlingProxy proxy = new ThrottlingProxy(depot, ThrottlingProxy.Link.DSL)) {
          yield testbed.laptop.sendRequest(
              createRequest.apply(proxy.getAddress()), SyncSample.class);
        }
      }
      case PROCESS_WRITER, COLD_WRITER -> {
        ProbeWriter writer =
            ProbeWriter.startOnPlainConnection(testbed.getDatabaseFile(Fixture.LAPTOP));
        SyncSample sample =
            variant == Variant.COLD_WRITER
                ? ColdSync.measureSync(directory, depot)
                : testbed.laptop.sendRequest(createRequest.apply(depot), SyncSample.class);
        yield new SyncSample(
            sample.seconds(),
            sample.checkpointSeconds(),
            sample.privateBytes(),
            sample.result(),
            sample.secondsByEvent(),
            writer.stop());
      }
    };
  }

  private void checkPush(Testbed testbed, SyncSample sample) {
    SyncResult result = sample.result();
    if (result != null && result.pushedEditCount() < options.getEditCount()) {
      throw new SynclineException(
          "expected pushedEditCount=" + options.getEditCount() + " in " + result);
    }
    ProbeWriter.checkRowCount(
        testbed.getDatabaseFile(Fixture.LAPTOP), sample.commitSeconds().size());
  }

  private void prepareMemory(Path file) throws Exception {
    System.gc();
    if (isCacheCold) {
      SiteFiles.evictFromPageCache(file);
    }
  }

  private void printSummary(Testbed testbed) throws IOException {
    double baselineSeconds = computeBaselineMedian(Baseline.Timing::getSeconds);
    double warmSeconds = ResultLine.computeMedian(getSamples(Variant.WARM), SyncSample::seconds);
    double unsyncedSeconds =
        unsyncedBaselineTimings.isEmpty()
            ? Double.NaN
            : ResultLine.computeMedian(unsyncedBaselineTimings, Baseline.Timing::getSeconds);
    printLine(
        new ResultLine("median baseline")
            .addField("seconds", baselineSeconds)
            .addField("without_fsync_s", unsyncedSeconds));
    samplesByVariant.forEach(
        (variant, samples) -> {
          double seconds = ResultLine.computeMedian(samples, SyncSample::seconds);
          ResultLine line =
              new ResultLine("median " + formatName(variant))
                  .addField("seconds", seconds)
                  .addField("over_baseline", seconds / baselineSeconds)
                  .addField("over_baseline_without_fsync", seconds / unsyncedSeconds)
                  .addField("over_warm", seconds / warmSeconds);
          if (variant == Variant.COLD || variant == Variant.COLD_WRITER) {
            addColdRatios(line, samples, seconds);
          }
          printLine(
              Latencies.of(samples, SyncSample::commitSeconds).addPercentiles(line, "commit"));
        });
    SyncResult result = Objects.requireNonNull(getSamples(Variant.WARM).get(0).result());
    printLaptopState(testbed, result);
    long editCount = testbed.writers.stream().mapToLong(Author::editCount).sum();
    printLine(
        new ResultLine("reconnect")
            .addField("edits", editCount)
            .addField("sync_s", warmSeconds)
            .addField("baseline_s", baselineSeconds)
            .addField("ratio", warmSeconds / baselineSeconds)
            .addField("bytes_per_edit", (double) result.receivedByteCount() / editCount)
            .addField("contents", "ok"));
  }

  private double computeBaselineMedian(ToDoubleFunction<Baseline.Timing> figure) {
    return baselineTimings.isEmpty()
        ? Double.NaN
        : ResultLine.computeMedian(baselineTimings, figure);
  }

  /** The baseline ends when its rows can be queried, and the process after its checkpoint. */
  private void addColdRatios(ResultLine line, List<SyncSample> samples, double exitSeconds) {
    double queryableSeconds =
        ResultLine.computeMedian(samples, sample -> sample.seconds() - sample.checkpointSeconds());
    double checkpointedSeconds =
        computeBaselineMedian(timing -> timing.getSeconds() + timing.checkpointSeconds());
    line.addField("over_checkpointed_baseline", exitSeconds / checkpointedSeconds)
        .addField(ColdSync.QUERYABLE_EVENT, queryableSeconds)
        .addField(
            "queryable_over_baseline",
            queryableSeconds / computeBaselineMedian(Baseline.Timing::getSeconds));
  }

  private void printLaptopState(Testbed testbed, SyncResult result) throws IOException {
    long privateBytes =
        samplesByVariant.values().stream()
            .flatMap(List::stream)
            .mapToLong(SyncSample::privateBytes)
            .max()
            .orElseThrow();
    long replicaByteCount = Files.size(testbed.getDatabaseFile(Fixture.LAPTOP));
    printLine(
        new ResultLine("laptop")
            .addField("snapshot_loaded", Boolean.toString(result.isSnapshotLoaded()))
            .addField("peak_private_mb", privateBytes / 1_000_000)
            .addField("replica_bytes", replicaByteCount)
            .addField("over_plain", replicaByteCount / plainByteCount));
  }

  private List<SyncSample> getSamples(Variant variant) {
    return Objects.requireNonNull(samplesByVariant.get(variant));
  }

  private static String formatName(Variant variant) {
    return variant.name().toLowerCase(Locale.ROOT);
  }
}
