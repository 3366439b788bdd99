package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures a depot, in its own process, that merges the pushes of a reconnect storm from its log.
 */
@Command(
    name = "ingest",
    description =
        "Times a depot that merges 10 million logged edits, and measures its largest WAL.")
public final class IngestBenchmark extends BenchmarkCommand {
  @Option(names = "--writers", description = "Sites that wrote the edits (default: 500).")
  private int writerCount = 500;

  @Override
  void runBenchmark() throws Exception {
    if (writerCount < 1) {
      throw new SynclineException(Text.format("writers=%d must be at least 1", writerCount));
    }
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    Path templateDirectory = options.recreateDirectory("run").resolve("template");
    Path directory = templateDirectory.resolveSibling(Fixture.DEPOT);
    List<Author> writers = createDepot(workload, templateDirectory);
    ResultLine result =
        new ResultLine("ingest").addField("edits", (long) writerCount * options.getEditCount());
    LongAccumulator maxWalBytes = new LongAccumulator(Math::max, 0);
    List<Double> seconds = new ArrayList<>();
    while (seconds.size() < options.repeatCount) {
      SiteFiles.restoreFiles(templateDirectory, directory);
      seconds.add(measureSeconds(workload, writers, directory, maxWalBytes));
    }
    new ContentsChecker(ExpectedContents.of(workload, writers), Workload.LATEST_VERSION)
        .checkContents(FleetBuilder.getDatabaseFile(directory));
    printLine(
        result
            .addField("seconds", ResultLine.computeMedian(seconds, Double::doubleValue))
            .addField("max_wal_mb", maxWalBytes.get() / 1_000_000)
            .addField("contents", "ok"));
  }

  private List<Author> createDepot(Workload workload, Path directory) throws IOException {
    FleetBuilder.adoptDatabase(directory, options.getBaseFile(workload), FleetBuilder.SETUP_CLOCK);
    try (FleetBuilder fleet = new FleetBuilder(workload, directory, FleetBuilder.SETUP_CLOCK)) {
      fleet.publishMigrations(Workload.LATEST_VERSION);
      List<Integer> siteIds =
          FleetBuilder.listSiteIds(
              fleet.enrollSites(
                  "writer", writerCount, Role.DEVICE, FleetBuilder.ANY_LOOPBACK_PORT));
      List<Author> writers = workload.createWriters(siteIds, options.getEditCount());
      fleet.appendBacklog(writers, Integer.MAX_VALUE);
      return writers;
    }
  }

  private double measureSeconds(
      Workload workload, List<Author> writers, Path directory, LongAccumulator maxWalBytes)
      throws Exception {
    Path file = FleetBuilder.getDatabaseFile(directory);
    try (Visibility visibility = new Visibility(workload, file, writers);
        WorkerProcess depot = new WorkerProcess("serve", Testbed.DEPOT_HEAP_MEGABYTES)) {
      long startNanos = System.nanoTime();
      depot.sendRequest(
          new NodeWorker.Request(
              NodeWorker.Action.SERVE, directory.toString(), null, CatchUp.LOG, false),
          Address.class);
      Timer.waitUntil(
          "the depot applied its log",
          Duration.ofHours(2),
          Duration.ofMillis(100),
          () -> {
            boolean isComplete = visibility.isComplete();
            maxWalBytes.accumulate(new File(file + "-wal").length());
            return isComplete;
          });
      double seconds = Timer.getSecondsSince(startNanos);
      printLine(
          new ResultLine("run")
              .addField("seconds", seconds)
              .addField(
                  "cpu_s",
                  depot.getHandle().info().totalCpuDuration().orElseThrow().toMillis() / 1e3));
      return seconds;
    }
  }
}
