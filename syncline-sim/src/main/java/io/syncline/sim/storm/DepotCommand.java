package io.syncline.sim.storm;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.time.Clock;
import io.syncline.sim.bench.ProcessMemory;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sim.storm.StormRecords.BatchRecord;
import io.syncline.sim.storm.StormRecords.ConvergenceRecord;
import io.syncline.sim.storm.StormRecords.DepotRecord;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one depot and records its state. After a crash, the same command restarts it. */
@Command(
    name = "depot",
    description = "Builds a depot unless it exists, and serves until it is killed.")
final class DepotCommand implements Callable<Integer> {
  static final String READY_FILE_NAME = "ready";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration NO_TIMEOUT = Duration.ofDays(365);

  @Mixin private MachineOptions options;

  @Option(
      names = "--listen-host",
      description = "Interface to listen on (default: that of the planned address).")
  private @Nullable String listenHost;

  @Option(
      names = "--build-only",
      description = "Exits after the build, whose memory then does not count as the depot's.")
  private boolean isBuildOnly;

  @Option(names = "--sample-millis", description = "Interval between samples (default: 2000).")
  private long sampleMillis = 2000;

  @Override
  public Integer call() throws Exception {
    StormPlan plan = StormPlan.read(options.bundleDirectory);
    options.checkIndex(plan.depotAddresses().size());
    Path directory = options.siteRoot.resolve(Bundle.DEPOT);
    UncontendedSyncDepots uncontendedDepots = new UncontendedSyncDepots(plan, options);
    if (!Files.exists(directory)) {
      uncontendedDepots.createSites();
      buildSite(plan, directory);
    }
    if (isBuildOnly) {
      return 0;
    }
    Address address = Address.parse(plan.depotAddresses().get(options.index));
    Address listenAddress =
        new Address(Objects.requireNonNullElse(listenHost, address.host()), address.port());
    try (NettyRuntime runtime = new NettyRuntime(1);
        Site site = Site.open(directory, Clock.SYSTEM);
        DepotNode depot =
            Futures.awaitResult(
                DepotNode.start(
                    runtime.createEnvironment(Clock.SYSTEM),
                    site,
                    StormPlan.SETTINGS,
                    listenAddress,
                    address));
        uncontendedDepots) {
      uncontendedDepots.startDepots(listenAddress.host(), runtime);
      FutureTask<Void> observer = new FutureTask<>(() -> observeProgress(plan, site, depot));
      new Thread(observer, "observer").start();
      while (true) {
        DepotStats stats = depot.getStats();
        options.appendRecord(sampleDepot(stats));
        if (stats.counters().acceptedEditCount() > 0) {
          uncontendedDepots.deleteDepots(); // The storm has begun.
        }
        Timer.sleepMillis(sampleMillis);
        if (observer.isDone()) {
          observer.get();
        }
      }
    }
  }

  /** Builds beside {@code directory}, so that an interrupted build is never served. */
  private void buildSite(StormPlan plan, Path directory) throws Exception {
    Path partialDirectory = Files.createDirectories(options.siteRoot).resolve("partial");
    DurableFiles.deleteRecursively(partialDirectory);
    try (SiteBuilder builder = new SiteBuilder(plan, options.siteRoot)) {
      if (options.index == 0) {
        builder.buildHeadquarters(options.getBundle(), partialDirectory);
      } else {
        builder.buildSite(
            options.getBundle(),
            Bundle.DEPOT + (options.index - 1),
            partialDirectory,
            Workload.LAPTOP_VERSION);
      }
    }
    Files.move(partialDirectory, directory);
  }

  private @Nullable Void observeProgress(StormPlan plan, Site site, DepotNode depot)
      throws Exception {
    waitForEdits(plan, site, plan.createBacklogAuthors());
    Timer.waitUntil(
        "the depot was ready", NO_TIMEOUT, POLL_INTERVAL, () -> depot.getStats().isReady());
    Files.writeString(
        Files.createDirectories(options.outputDirectory).resolve(READY_FILE_NAME), "");
    waitForEdits(plan, site, plan.createAllAuthors());
    long convergedMillis = System.currentTimeMillis();
    Saves.waitForAllSaves(plan, site.getDatabaseFile(), NO_TIMEOUT);
    if (options.index == 0) {
      recordBatches(plan, site);
    }
    options.appendRecord(ConvergenceRecord.create(site, options.index, convergedMillis));
    return null;
  }

  private static void waitForEdits(StormPlan plan, Site site, List<Author> authors)
      throws Exception {
    try (Visibility visibility =
        new Visibility(plan.createWorkload(), site.getDatabaseFile(), authors)) {
      Timer.waitUntil("the edits were applied", NO_TIMEOUT, POLL_INTERVAL, visibility::isComplete);
    }
  }

  /** Lists the stream positions at which authors' edits end, to check the laptops' vectors. */
  private void recordBatches(StormPlan plan, Site site) throws IOException {
    Map<BatchHeader, List<BatchRecord>> recordsByHeader =
        new TreeMap<>(
            Comparator.comparingInt(BatchHeader::siteId).thenComparingLong(BatchHeader::sequence));
    try (StreamLog log = StreamLog.open(site.getLogFile(), Clock.SYSTEM)) {
      BatchCursor cursor =
          log.getReader().openBatchCursor(new VersionVector().listMissing(log.getHeads()));
      for (LoggedBatch batch = cursor.readNextBatch();
          batch != null;
          batch = cursor.readNextBatch()) {
        BatchHeader header = Batch.decode(batch.encoded()).header();
        recordsByHeader
            .computeIfAbsent(header, unused -> new ArrayList<>())
            .add(new BatchRecord(batch.streamId(), batch.endOffset(), header.siteId()));
      }
    }
    Map<Integer, Long> editCountsBySiteId = new HashMap<>();
    for (Map.Entry<BatchHeader, List<BatchRecord>> entry : recordsByHeader.entrySet()) {
      BatchHeader header = entry.getKey();
      long editCount = editCountsBySiteId.merge(header.siteId(), header.editCount(), Long::sum);
      if (editCount >= plan.countEditsPerSite()
          && editCount - header.editCount() < plan.countEditsPerSite()) {
        for (BatchRecord record : entry.getValue()) {
          options.appendRecord(record);
        }
      }
    }
  }

  private DepotRecord sampleDepot(DepotStats stats) throws IOException {
    return new DepotRecord(
        options.index,
        System.currentTimeMillis(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000.0,
        ProcessMemory.readPrivateBytes(),
        stats.counters().sentByteCount(),
        stats.counters().receivedByteCount(),
        stats.logByteCount(),
        stats.unappliedByteCount(),
        stats.counters().appliedEditCount());
  }
}
