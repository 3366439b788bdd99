package io.syncline.sim.storm;

import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.SiteFiles;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.Baseline;
import io.syncline.sim.bench.workload.EditWriter;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Builds the laptops of one machine. It needs no depot. */
@Command(
    name = "prepare",
    description = "Builds this machine's laptops, with their unsent edits, and times the baseline.")
final class PrepareCommand implements Callable<Integer> {
  static final Duration FAST_CLOCK_ERROR = Duration.ofHours(2);
  static final String BASELINE_FILE_NAME = "baseline-seconds";
  private static final int BASELINE_RUN_COUNT = 2;

  @Mixin private MachineOptions options;

  @Override
  public Integer call() throws Exception {
    StormPlan plan = StormPlan.read(options.bundleDirectory);
    options.checkIndex(plan.machineCount());
    Workload workload = plan.createWorkload();
    double baselineSeconds;
    try (SiteBuilder builder = new SiteBuilder(plan, Files.createDirectories(options.siteRoot))) {
      baselineSeconds = measureBaseline(plan, builder);
      buildUncontendedLaptop(plan, builder);
      for (int laptopIndex : plan.listLaptopIndexes(options.index)) {
        Author author = plan.createLaptopAuthor(laptopIndex);
        Path directory = options.getLaptopDirectory(laptopIndex);
        builder.buildSite(
            options.getBundle(), Bundle.LAPTOP + laptopIndex, directory, author.schemaVersion());
        boolean isFast = plan.findKind(laptopIndex) == StormPlan.LaptopKind.FAST_CLOCK;
        Path file = FleetBuilder.getDatabaseFile(directory);
        EditWriter.writeEdits(workload, author, file, isFast ? FAST_CLOCK_ERROR : Duration.ZERO);
        SiteFiles.forceFile(file);
      }
    }
    Files.writeString(
        options.siteRoot.resolve(BASELINE_FILE_NAME), Double.toString(baselineSeconds));
    return 0;
  }

  private void buildUncontendedLaptop(StormPlan plan, SiteBuilder builder) throws IOException {
    String name = Bundle.UNCONTENDED_LAPTOP + options.index;
    Path directory = options.siteRoot.resolve(Bundle.UNCONTENDED_LAPTOP);
    Bundle bundle = options.getBundle().getUncontendedBundle();
    builder.buildSite(bundle, name, directory, Workload.LAPTOP_VERSION);
    int siteId = bundle.readCredentials(name).getIdentity().siteId();
    EditWriter.writeEdits(
        plan.createWorkload(),
        plan.createAuthor(siteId, Workload.LAPTOP_VERSION),
        FleetBuilder.getDatabaseFile(directory),
        Duration.ZERO);
  }

  /** Returns the better of two runs, the first of which warms up. */
  private double measureBaseline(StormPlan plan, SiteBuilder builder) throws IOException {
    Workload workload = plan.createWorkload();
    Baseline baseline =
        new Baseline(
            ExpectedContents.of(workload, List.of()),
            1,
            ExpectedContents.of(workload, plan.createBacklogAuthors()),
            Workload.LATEST_VERSION);
    Path file = options.siteRoot.resolve("plain.db");
    double seconds = Double.MAX_VALUE;
    for (int runIndex = 0; runIndex < BASELINE_RUN_COUNT; runIndex++) {
      SiteFiles.restoreFiles(builder.getBaseFile(), file);
      seconds = Math.min(seconds, baseline.applyChanges(file, true).getSeconds());
    }
    Files.delete(file);
    return seconds;
  }
}
