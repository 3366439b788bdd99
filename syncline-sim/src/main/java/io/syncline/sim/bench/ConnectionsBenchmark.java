package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteLayout;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the memory of a depot from which many {@link BacklogPuller}s pull at once. */
@Command(
    name = "connections",
    description = "Measures a depot's peak memory while 1,000 devices pull its backlog.")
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

  /** The control records are verified once and copied, as if each device had joined. */
  private void createDevices(Workload workload, Path depotDirectory) throws IOException {
    Path controlFile = depotDirectory.resolveSibling("control.db");
    List<CredentialsFile> identities;
    try (FleetBuilder fleet = new FleetBuilder(workload, depotDirectory, Clock.SYSTEM)) {
      Address address = fleet.getSite().getControlStore().getView().getDepots().get(0).address();
      identities =
          fleet.enrollSites("device", deviceCount, Role.DEVICE, Objects.requireNonNull(address));
      try (ControlStore store = ControlStore.open(controlFile, identities.get(0), Clock.SYSTEM)) {
        store.importRecords(fleet.getSite().getControlStore().exportRecords());
      }
    }
    for (CredentialsFile identity : identities) {
      Path directory = depotDirectory.resolveSibling(identity.getIdentity().name());
      SiteLayout layout = new SiteLayout(Files.createDirectory(directory));
      identity.write(layout.getIdentityFile());
      Files.copy(controlFile, layout.getControlFile());
      devices.add(Site.open(directory, Clock.SYSTEM));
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
      AtomicInteger connectionCount = new AtomicInteger();
      List<CompletableFuture<Long>> pulls =
          devices.stream().map(site -> startPull(runtime, site, address, connectionCount)).toList();
      CompletableFuture<Integer> concurrentCount =
          CompletableFuture.anyOf(pulls.toArray(CompletableFuture<?>[]::new))
              .thenApply(unused -> connectionCount.get());
      long byteCount = pulls.stream().mapToLong(Futures::awaitResult).sum();
      long residentBytes = ProcessMemory.readPeakResidentBytes(depot.getHandle());
      printLine(
          new ResultLine("run")
              .addField("seconds", Timer.getSecondsSince(startNanos))
              .addField("connected_at_first_completion", concurrentCount.join())
              .addField("sent_mb", byteCount / 1_000_000)
              .addField("private_mb", memory.getPeakBytes() / 1_000_000)
              .addField("resident_mb", residentBytes / 1_000_000));
      return residentBytes;
    }
  }

  private static CompletableFuture<Long> startPull(
      NettyRuntime runtime, Site site, Address depot, AtomicInteger connectionCount) {
    Environment environment = runtime.createEnvironment(Clock.SYSTEM);
    return environment
        .getEventLoop()
        .startOperation(
            () -> {
              NodeServices services = new NodeServices(environment, site, SyncSettings.DEFAULT);
              return new BacklogPuller(services, depot, connectionCount).getResult();
            });
  }
}
