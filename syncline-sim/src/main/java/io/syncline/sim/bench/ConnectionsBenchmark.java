package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the memory of a depot from which many {@link BacklogPuller}s pull at once. */
@Command(
    name = "connections",
    description =
        "Measures a depot's peak memory and the waits while 1,000 devices pull its backlog.")
public final class ConnectionsBenchmark extends BenchmarkCommand {
  private static final int CLIENT_THREAD_COUNT = 4;

  @Option(names = "--devices", description = "Devices that pull (default: 1000).")
  private int deviceCount = 1_000;

  @Option(names = "--writers", description = "Sites that wrote the backlog (default: 25).")
  private int writerCount = Workload.BACKLOG_WRITER_COUNT;

  private final List<Site> devices = new ArrayList<>();

  @Override
  void runBenchmark() throws Exception {
    if (deviceCount < 1 || writerCount < 1) {
      throw new SynclineException(
          Text.format("devices=%d and writers=%d must be at least 1", deviceCount, writerCount));
    }
    int editCount = options.getEditCount();
    Fixture fixture =
        Fixture.prepareFiles(
            options,
            new Fixture.Configuration(Fixture.Backlog.OFFLINE, writerCount, editCount, editCount),
            false);
    Path depotDirectory = options.recreateDirectory("run").resolve(Fixture.DEPOT);
    SiteFiles.restoreFiles(
        options.getDirectory().resolve(Fixture.TEMPLATES).resolve(Fixture.DEPOT), depotDirectory);
    try {
      createDevices(options.createWorkload(fixture.weekStartMillis()), depotDirectory);
      long peakBytes = 0;
      for (int runIndex = 0; runIndex < options.repeatCount; runIndex++) {
        peakBytes = Math.max(peakBytes, measurePeakBytes(depotDirectory));
      }
      printLine(
          new ResultLine("connections")
              .addField("devices", deviceCount)
              .addField("edits", (long) writerCount * editCount)
              .addField("depot_peak_mb", peakBytes / 1_000_000)
              .addField("contents", "ok"));
    } finally {
      devices.forEach(Site::close);
    }
  }

  private void createDevices(Workload workload, Path depotDirectory) throws IOException {

    try (FleetBuilder fleet = new FleetBuilder(workload, depotDirectory, Clock.SYSTEM)) {
      Address address = fleet.getSite().getControlStore().getView().getDepots().get(0).address();
      devices.addAll(
          fleet.createSitesWithoutReplica(
              fleet.enrollSites(
                  "device", deviceCount, Role.DEVICE, Objects.requireNonNull(address))));
    }
  }

  private long measurePeakBytes(Path depotDirectory) throws IOException {
    try (WorkerProcess depot = new WorkerProcess("serve", Testbed.DEPOT_HEAP_MEGABYTES);
        ProcessMemory memory = new ProcessMemory(depot.getHandle());
        NettyRuntime runtime = new NettyRuntime(CLIENT_THREAD_COUNT)) {
      Address address =
          depot.sendRequest(
              new NodeWorker.Request(
                  NodeWorker.Action.SERVE, depotDirectory.toString(), null, CatchUp.LOG, false),
              Address.class);
      long startNanos = System.nanoTime();
      Latencies waits = new Latencies();
      List<CompletableFuture<Long>> pulls =
          devices.stream()
              .map(
                  site ->
                      BacklogPuller.startPuller(runtime, site, address, interval -> {})
                          .getResult()
                          .whenComplete(
                              (result, failure) ->
                                  waits.recordSeconds(Timer.getSecondsSince(startNanos))))
              .toList();
      long byteCount = pulls.stream().mapToLong(Futures::awaitResult).sum();
      long residentBytes = ProcessMemory.readPeakResidentBytes(depot.getHandle());
      printLine(
          waits
              .addPercentiles(new ResultLine("run"), "wait")
              .addField("seconds", Timer.getSecondsSince(startNanos))
              .addField("first_completion_s", waits.getSecondsAt(0))
              .addField("sent_mb", byteCount / 1_000_000)
              .addField("private_mb", memory.getPeakBytes() / 1_000_000)
              .addField("resident_mb", residentBytes / 1_000_000));
      return residentBytes;
    }
  }
}
