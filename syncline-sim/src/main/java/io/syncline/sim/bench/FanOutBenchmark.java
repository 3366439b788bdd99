package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamIds;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures how late many {@link BacklogPuller}s get the transactions of a {@link FleetFeed}. */
@Command(
    name = "fan-out",
    description =
        "Measures the delay with which 1,000 watchers of one depot get the fleet's transactions.")
public final class FanOutBenchmark extends BenchmarkCommand {
  private static final int CLIENT_THREAD_COUNT = 4;

  /**
   * Recording the delay of every entry at every watcher would load the machine more than the depot.
   */
  private static final int STREAMS_PER_SAMPLE = 16;

  @Option(names = "--watchers", description = "Devices that stay connected (default: 1000).")
  private int watcherCount = 1_000;

  @Option(names = "--depots", description = "Streams that carry the transactions (default: 1000).")
  private int depotCount = 1_000;

  @Option(names = "--rate", description = "The fleet's transactions a second (default: 1200).")
  private int batchesPerSecond = 1_200;

  @Option(names = "--seconds", description = "Length of the load (default: 30).")
  private int seconds = 30;

  @Override
  void runBenchmark() throws Exception {
    if (IntStream.of(watcherCount, depotCount, batchesPerSecond, seconds)
        .anyMatch(value -> value < 1)) {
      throw new SynclineException(
          Text.format(
              "watchers=%d, depots=%d, rate=%d and seconds=%d must be at least 1",
              watcherCount, depotCount, batchesPerSecond, seconds));
    }
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    Path directory = options.recreateDirectory("run").resolve(Fixture.DEPOT);
    FleetBuilder.adoptDatabase(directory, options.getBaseFile(workload), FleetBuilder.SETUP_CLOCK);
    List<Site> watchers = new ArrayList<>();
    try (FleetBuilder fleet = new FleetBuilder(workload, directory, FleetBuilder.SETUP_CLOCK);
        WorkerProcess depot = new WorkerProcess("serve", Testbed.DEPOT_HEAP_MEGABYTES)) {
      List<CredentialsFile> depots =
          fleet.enrollSites("depot", depotCount, Role.DEPOT, FleetBuilder.ANY_LOOPBACK_PORT);
      List<Batch> batches = createBatches(workload, fleet);
      watchers.addAll(
          fleet.createSitesWithoutReplica(
              fleet.enrollSites(
                  "watcher", watcherCount, Role.DEVICE, FleetBuilder.ANY_LOOPBACK_PORT)));
      Site feedSite = fleet.createSitesWithoutReplica(depots.subList(0, 1)).get(0);
      Address address =
          depot.sendRequest(
              new NodeWorker.Request(
                  NodeWorker.Action.SERVE, directory.toString(), null, CatchUp.LOG, false),
              Address.class);
      try (FleetFeed feed = new FleetFeed(feedSite, depots, address)) {
        measureDelays(watchers, depot.getHandle(), address, feed, batches);
      }
    } finally {
      watchers.forEach(Site::close);
    }
  }

  private List<Batch> createBatches(Workload workload, FleetBuilder fleet) {
    long batchCount = (long) batchesPerSecond * seconds;
    int editCount = Math.toIntExact(10 * batchCount / depotCount + 10); // A transaction has a few.
    List<Integer> authorIds =
        FleetBuilder.listSiteIds(
            fleet.enrollSites("author", depotCount, Role.DEVICE, FleetBuilder.ANY_LOOPBACK_PORT));
    return fleet
        .sealEachTransaction(
            authorIds.stream().map(siteId -> workload.createAuthor(siteId, 1, editCount)).toList())
        .stream()
        .limit(batchCount)
        .toList();
  }

  private void measureDelays(
      List<Site> sites, ProcessHandle depot, Address address, FleetFeed feed, List<Batch> batches)
      throws Exception {
    Latencies delays = new Latencies();
    AtomicLong missingEntryCount = new AtomicLong((long) batches.size() * watcherCount);
    Consumer<Interval> listener =
        interval -> {
          missingEntryCount.addAndGet(interval.startOffset() - interval.endOffset());
          if (depotCount < STREAMS_PER_SAMPLE
              || StreamIds.getDepotId(interval.streamId()) % STREAMS_PER_SAMPLE == 0) {
            LongStream.range(interval.startOffset(), interval.endOffset())
                .forEach(
                    offset ->
                        delays.recordSeconds(
                            Timer.getSecondsSince(feed.getSendNanos(interval.streamId(), offset))));
          }
        };
    try (NettyRuntime runtime = new NettyRuntime(CLIENT_THREAD_COUNT)) {
      List<BacklogPuller> watchers =
          sites.stream()
              .map(site -> BacklogPuller.startPuller(runtime, site, address, listener))
              .toList();
      watchers.forEach(watcher -> Futures.awaitResult(watcher.getResult()));
      long startNanos = System.nanoTime();
      Duration startCpu = depot.info().totalCpuDuration().orElseThrow();
      feed.sendBatches(batches, batchesPerSecond);
      double feedSeconds = Timer.getSecondsSince(startNanos);
      Timer.waitUntil(
          "every watcher had every entry",
          Duration.ofMinutes(30),
          Duration.ofMillis(50),
          () -> {
            watchers.forEach(BacklogPuller::checkConnected);
            return missingEntryCount.get() == 0;
          });
      ResultLine result =
          new ResultLine("fan-out")
              .addField("watchers", watcherCount)
              .addField("streams", depotCount)
              .addField("transactions_per_s", batches.size() / feedSeconds)
              .addField(
                  "depot_cpu_s",
                  depot.info().totalCpuDuration().orElseThrow().minus(startCpu).toMillis() / 1e3);
      printLine(delays.addPercentiles(result, "delay").addField("contents", "ok"));
    }
  }
}
