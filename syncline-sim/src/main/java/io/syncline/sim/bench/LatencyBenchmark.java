package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times an idle sync and a live edit. The four nodes share this process and use TLS sockets. */
@Command(
    name = "latency",
    description =
        "Times a sync with nothing to do, and one edit from laptop to laptop through two depots.")
public final class LatencyBenchmark extends BenchmarkCommand {
  private static final int SAMPLES_PER_REPEAT = 100;
  private static final double TIMEOUT_SECONDS_PER_EDIT = 5;

  @Option(
      names = "--feed",
      description = "Also times `feed read --follow` on the receiving laptop.")
  private boolean hasFeed;

  /** When each live edit became visible at the receiving laptop. */
  private final List<Long> visibleNanos = new ArrayList<>();

  @Override
  void runBenchmark() throws Exception {
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    Path directory = options.recreateDirectory("run");
    FleetBuilder.adoptDatabase(
        directory.resolve("headquarters"), options.getBaseFile(workload), Clock.SYSTEM);
    try (FleetBuilder fleet =
            new FleetBuilder(workload, directory.resolve("headquarters"), Clock.SYSTEM);
        DepotNode firstDepot = fleet.startDepot(fleet.getSite());
        Site depotSite = fleet.joinSite(directory.resolve("depot"), Role.DEPOT, firstDepot);
        Site sourceSite = fleet.joinSite(directory.resolve("source"), Role.DEVICE, firstDepot);
        Site targetSite = fleet.joinSite(directory.resolve("target"), Role.DEVICE, firstDepot);
        DepotNode secondDepot = fleet.startDepot(depotSite);
        DeviceNode source = fleet.createDevice(sourceSite);
        DeviceNode target = fleet.createDevice(targetSite)) {
      Timer.waitUntil(
          "the depots connected",
          Duration.ofMinutes(1),
          Duration.ofMillis(10),
          () -> secondDepot.getStats().isReady() && !secondDepot.getStats().isIsolated());
      ResultLine line =
          new ResultLine("latency")
              .addField("database_bytes", Files.size(targetSite.getDatabaseFile()));
      measureIdleSyncs(source, firstDepot.getAddress()).addPercentiles(line, "idle_sync");
      source.watchDepots(List.of(firstDepot.getAddress()));
      target.watchDepots(List.of(secondDepot.getAddress()));
      if (hasFeed) {
        measureFeed(sourceSite, targetSite, line);
      } else {
        measureLiveEdits(sourceSite, targetSite).addPercentiles(line, "live_edit");
      }
      new ContentsChecker(ExpectedContents.of(workload, List.of()), 1)
          .checkContents(targetSite.getDatabaseFile());
      printLine(line.addField("contents", "ok"));
    }
  }

  private int getSampleCount() {
    return (int) Math.max(5, SAMPLES_PER_REPEAT * Math.min(1, options.scale * 100));
  }

  /** The first group of samples is the warm-up, here and for the live edits. */
  private Latencies measureIdleSyncs(DeviceNode device, Address depot) throws Exception {
    Latencies latencies = new Latencies();
    for (int index = -getSampleCount(); index < options.repeatCount * getSampleCount(); index++) {
      double seconds =
          Timer.measureSeconds(() -> Futures.awaitResult(device.syncOnce(List.of(depot))));
      if (index >= 0) {
        latencies.recordSeconds(seconds);
      }
    }
    return latencies;
  }

  /** Adds the live edits' latencies, and the further delay until the feed's commit line. */
  private void measureFeed(Site source, Site target, ResultLine line) throws Exception {
    BlockingQueue<Long> lineNanos = new LinkedBlockingQueue<>();
    Process reader = new FeedProbe(target.getDirectory(), "latency_probe").followFeed(lineNanos);
    try {
      measureLiveEdits(source, target).addPercentiles(line, "live_edit");
      Latencies delays = new Latencies();
      for (long nanos : visibleNanos) {
        long arrivalNanos =
            Objects.requireNonNull(lineNanos.poll(1, TimeUnit.MINUTES), "the feed omits an edit");
        delays.recordSeconds(Math.max(0, arrivalNanos - nanos) / 1e9);
      }
      delays.addPercentiles(line, "feed_delay");
    } finally {
      reader.toHandle().destroy();
      reader.waitFor();
    }
  }

  private Latencies measureLiveEdits(Site source, Site target) throws Exception {
    int editCount = (1 + options.repeatCount) * getSampleCount();
    long startNanos = System.nanoTime();
    List<Double> delays =
        new LiveEditProbe(source.getDatabaseFile(), target.getDatabaseFile())
            .measureUntil(
                visibleCount -> {
                  if (Timer.getSecondsSince(startNanos) > TIMEOUT_SECONDS_PER_EDIT * editCount) {
                    throw new SynclineException(
                        "timeout with visibleCount=" + visibleCount + " of editCount=" + editCount);
                  }
                  if (visibleCount > visibleNanos.size()) {
                    visibleNanos.add(System.nanoTime());
                  }
                  return visibleCount == editCount;
                });
    return Latencies.of(delays.subList(getSampleCount(), editCount), List::of);
  }
}
