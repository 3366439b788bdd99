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
import java.util.List;
import picocli.CommandLine.Command;

/** Times an idle sync and a live edit. The four nodes share this process and use TLS sockets. */
@Command(
    name = "latency",
    description =
        "Times a sync with nothing to do, and one edit from laptop to laptop through two depots.")
public final class LatencyBenchmark extends BenchmarkCommand {
  private static final int SAMPLES_PER_REPEAT = 100;
  private static final double TIMEOUT_SECONDS_PER_EDIT = 5;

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
      measureLiveEdits(sourceSite, targetSite).addPercentiles(line, "live_edit");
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
                  return visibleCount == editCount;
                });
    return Latencies.of(delays.subList(getSampleCount(), editCount), List::of);
  }
}
