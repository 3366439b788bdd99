package io.syncline.sim.simulation;

import io.syncline.cli.command.CommandProvider;
import io.syncline.sim.simulation.check.Violation;
import io.syncline.sim.simulation.fleet.PreviousRelease;
import io.syncline.sim.simulation.fleet.ScratchOption;
import io.syncline.sim.simulation.scale.ScaleCommand;
import io.syncline.sync.files.DurableFiles;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code syncline simulate}: runs a range of seeds on several threads. */
@Command(
    name = "simulate",
    subcommands = ScaleCommand.class,
    description = "Runs fleets under seeded faults and checks every promise.",
    footer = {
      "%nExamples:",
      "  syncline simulate --seeds 1000 --threads 8",
      "  syncline simulate --first-seed 42 --seeds 1 --trace"
    })
public final class SimulateCommand implements Callable<Integer>, CommandProvider {
  private static final int SEEDS_PER_PROGRESS_LINE = 5_000;

  @Option(names = "--first-seed", paramLabel = "N", description = "The first seed. Default: 1.")
  long firstSeed = 1;

  @Option(names = "--seeds", paramLabel = "N", description = "The number of seeds. Default: 100.")
  int seedCount = 100;

  @Option(names = "--threads", paramLabel = "N", description = "Default: the number of cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every step of each seed.")
  boolean printsTrace;

  @Option(
      names = "--stop-at",
      paramLabel = "PROMISE",
      description = "Start no further seed once PROMISE, such as P3, is violated.")
  String stopPromiseName = "";

  @Option(
      names = "--previous-release",
      paramLabel = "DIR",
      description =
          "Start every site on the earlier release that is built in DIR, and upgrade them during each run.")
  @Nullable Path previousHome;

  @Option(
      names = "--partitioned",
      description = "Run fleets with three regions, and change the devices' subscriptions.")
  boolean isPartitioned;

  @Option(
      names = "--feeds",
      description = "Keep a mirror of each site from a feed, and compare it.")
  boolean checksFeeds;

  @Option(
      names = "--regional",
      description = "Like --partitioned, with 8 to 10 depots that hold only some regions.")
  boolean isRegional;

  @Mixin ScratchOption scratch = new ScratchOption();

  @Spec CommandSpec spec = CommandSpec.create();

  private final AtomicLong startedSeedCount = new AtomicLong();
  private final Map<String, Long> totals = new TreeMap<>();
  private int finishedSeedCount;
  private int failedSeedCount;

  @Override
  public String getName() {
    return "simulate";
  }

  @Override
  public Object createCommand() {
    return new SimulateCommand();
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || threadCount < 1) {
      throw new ParameterException(spec.commandLine(), "--seeds and --threads must be at least 1");
    }
    if ((isPartitioned || isRegional) && previousHome != null) {
      throw new ParameterException(
          spec.commandLine(),
          "--partitioned and --regional cannot be combined with --previous-release");
    }
    Path directory = scratch.createDirectory();
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      Simulator simulator =
          new Simulator(
              directory,
              previousHome == null ? null : new PreviousRelease(previousHome),
              isPartitioned || isRegional);
      simulator.setChecksFeeds(checksFeeds).setRegional(isRegional);
      Callable<Object> task = Executors.callable(() -> runSeeds(simulator));
      for (Future<Object> worker : executor.invokeAll(Collections.nCopies(threadCount, task))) {
        worker.get();
      }
    } finally {
      executor.shutdown();
      DurableFiles.deleteRecursively(directory);
    }
    return printTotals();
  }

  private void runSeeds(Simulator simulator) {
    for (long index = startedSeedCount.getAndIncrement();
        index < seedCount;
        index = startedSeedCount.getAndIncrement()) {
      recordResult(simulator.runSeed(firstSeed + index));
    }
  }

  private synchronized void recordResult(RunResult result) {
    PrintWriter output = spec.commandLine().getOut();
    if (printsTrace) {
      result.traceLines().forEach(output::println);
      output.printf(Locale.ROOT, "seed=%d traceHash=%016x%n", result.seed(), result.traceHash());
    }
    result
        .violations()
        .forEach(violation -> output.printf(Locale.ROOT, "seed=%d %s%n", result.seed(), violation));
    result.counters().forEach((name, count) -> totals.merge(name, count, Long::sum));
    if (result.violations().stream()
        .map(Violation::promiseName)
        .anyMatch(stopPromiseName::equals)) {
      startedSeedCount.set(seedCount);
    }
    failedSeedCount += result.violations().isEmpty() ? 0 : 1;
    if (++finishedSeedCount % SEEDS_PER_PROGRESS_LINE == 0) {
      output.printf(
          Locale.ROOT,
          "%d of %d seeds finished, %d failed%n",
          finishedSeedCount,
          seedCount,
          failedSeedCount);
    }
    output.flush();
  }

  private synchronized int printTotals() {
    PrintWriter output = spec.commandLine().getOut();
    totals.forEach((name, count) -> output.printf(Locale.ROOT, "%12d %s%n", count, name));
    output.printf(
        Locale.ROOT,
        "%d seeds from %d: %d failed%n",
        finishedSeedCount,
        firstSeed,
        failedSeedCount);
    output.flush();
    return failedSeedCount == 0 ? 0 : 1;
  }
}
