package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.EditMix;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.ReplicaAging;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures a laptop, in a new process for each run, that merges a storm's edits from its log. */
@Command(
    name = "merge",
    description = "Times a laptop that merges 60 million logged edits while an application saves.")
public final class MergeBenchmark extends BenchmarkCommand {
  private static final int FIRST_WRITER_ID = 200;

  @Option(names = "--writers", description = "Sites that wrote the edits (default: 3000).")
  private int writerCount = 3_000;

  @Option(
      names = "--aged-edits",
      description =
          "Earlier edits whose row clocks the laptop has, at scale 1 (default: 20000000).")
  private long agedEditCount = 20_000_000;

  @Option(names = "--saves-per-second", description = "Of the application (default: 1).")
  private double savesPerSecond = 1;

  @Option(names = "--heap-megabytes", description = "The laptop's heap limit (default: 512).")
  private int heapMegabytes = 512;

  /** What the files of an earlier run were built for. */
  private record Template(int writerCount, long agedEditCount, long weekStartMillis) {}

  @Override
  void runBenchmark() throws Exception {
    if (writerCount < 1 || agedEditCount < 0 || !(savesPerSecond >= 0) || heapMegabytes < 1) {
      throw new SynclineException(
          "--writers and --heap-megabytes must be positive, and --aged-edits and --saves-per-second not negative");
    }
    String name = Text.format("merge-%d-%d", writerCount, agedEditCount);
    Path templateDirectory = options.getDirectory().resolve(name);
    Path templateFile = templateDirectory.resolve("template.json");
    if (!Files.exists(templateFile)) {
      Files.writeString(templateFile, Json.format(createTemplate(options.recreateDirectory(name))));
    }
    Workload workload =
        options.createWorkload(
            Json.parse(Files.readString(templateFile), Template.class).weekStartMillis());
    Path directory = options.getDirectory().resolve("run").resolve(Fixture.LAPTOP);
    for (int runIndex = 0; runIndex < options.repeatCount; runIndex++) {
      SiteFiles.restoreFiles(templateDirectory.resolve(Fixture.LAPTOP), directory);
      printLine(measureMerge(workload, directory));
    }
    new ContentsChecker(ExpectedContents.of(workload, listWriters()), Workload.LATEST_VERSION)
        .checkContents(FleetBuilder.getDatabaseFile(directory));
    printLine(new ResultLine("merge").addField("edits", countEdits()).addField("contents", "ok"));
  }

  private long countEdits() {
    return (long) writerCount * options.getEditCount();
  }

  /** Like a storm's laptops, they are two migrations behind. */
  private List<Author> listWriters() {
    return IntStream.range(FIRST_WRITER_ID, FIRST_WRITER_ID + writerCount)
        .mapToObj(
            id -> new Author(id, Workload.LAPTOP_VERSION, options.getEditCount(), EditMix.BALANCED))
        .toList();
  }

  private Template createTemplate(Path directory) throws Exception {
    Workload workload = options.createWorkload(FleetBuilder.computeWeekStartMillis());
    Path depotDirectory = directory.resolve(Fixture.DEPOT);
    Path laptopDirectory = directory.resolve(Fixture.LAPTOP);
    FleetBuilder.adoptDatabase(
        depotDirectory, options.getBaseFile(workload), FleetBuilder.SETUP_CLOCK);
    try (FleetBuilder fleet =
        new FleetBuilder(workload, depotDirectory, FleetBuilder.SETUP_CLOCK)) {
      fleet.publishMigrations(Workload.LAPTOP_VERSION);
      ReplicaAging.ageReplica(
          workload,
          FleetBuilder.getDatabaseFile(depotDirectory),
          Math.round(agedEditCount * options.scale),
          FleetBuilder.SETUP_CLOCK);
      fleet.publishMigrations(Workload.LATEST_VERSION);
      Path logFile;
      try (DepotNode depot = fleet.startDepot(fleet.getSite());
          Site laptop = fleet.joinSite(laptopDirectory, Role.DEVICE, depot)) {
        logFile = laptop.getLogFile();
      }
      fleet.appendBacklog(listWriters(), Integer.MAX_VALUE, logFile);
    }
    DurableFiles.deleteRecursively(depotDirectory);
    return new Template(writerCount, agedEditCount, workload.startMillis());
  }

  private ResultLine measureMerge(Workload workload, Path directory) throws Exception {
    Path file = FleetBuilder.getDatabaseFile(directory);
    try (WorkerProcess laptop = new WorkerProcess("device", heapMegabytes);
        ScatteredWriter application = new ScatteredWriter(workload, file, savesPerSecond)) {
      NodeWorker.SyncSample sample =
          laptop.sendRequest(
              new NodeWorker.Request(
                  NodeWorker.Action.SYNC, directory.toString(), null, CatchUp.LOG, false),
              NodeWorker.SyncSample.class);
      ResultLine line =
          new ResultLine("run")
              .addField("seconds", sample.seconds())
              .addField("edits_per_s", Math.round(countEdits() / sample.seconds()))
              .addField("checkpoint_s", sample.checkpointSeconds())
              .addField("cpu_s", sample.secondsByEvent().getOrDefault("cpu_s", 0.0))
              .addField("written_mb", readWrittenBytes(laptop.getHandle()) / 1_000_000)
              .addField("memory_mb", sample.privateBytes() / 1_000_000);
      return application.stop().addPercentiles(line, "save");
    }
  }

  private static long readWrittenBytes(ProcessHandle process) throws IOException {
    return MeteredProcess.readCounter(Path.of("/proc/" + process.pid() + "/io"), "wchar:");
  }
}
