package io.syncline.sim.storm;

import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.ResultLine;
import io.syncline.sim.bench.SiteFiles;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.storm.StormRecords.MachineRecord;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the laptops of one machine, each on its own thread, in one warm process. */
@Command(
    name = "laptops",
    description =
        "Times a lone sync, then runs this machine's laptops from the start time and checks them.")
final class LaptopsCommand implements Callable<Integer> {

  private static final int UNCONTENDED_SYNC_COUNT = 3;

  /** A machine cannot cache all its laptops, so each is read this long before it connects. */
  private static final int PAGE_CACHE_LEAD_SECONDS = 15;

  @Mixin private MachineOptions options;

  @Option(
      names = "--start-time",
      required = true,
      paramLabel = "EPOCH_SECONDS",
      description = "Start of the storm. The lone syncs of all machines must end before it.")
  private long startEpochSeconds;

  @Option(
      names = "--window",
      paramLabel = "SECONDS",
      description = "Period over which the laptops connect (default: 600).")
  private double windowSeconds = 600;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Limit for each wait of a laptop (default: 3600).")
  private long timeoutSeconds = 3600;

  @Override
  public Integer call() throws Exception {
    StormPlan plan = StormPlan.read(options.bundleDirectory);
    options.checkIndex(plan.machineCount());
    int processorCount = Runtime.getRuntime().availableProcessors();
    List<Integer> laptopIndexes = plan.listLaptopIndexes(options.index);
    ExecutorService threads = Executors.newCachedThreadPool();
    try (NettyRuntime runtime = new NettyRuntime(Math.min(processorCount, laptopIndexes.size()))) {
      StormLaptop.Context context = createContext(options.getBundle(), runtime);
      double baselineSeconds =
          Double.parseDouble(
              Files.readString(options.siteRoot.resolve(PrepareCommand.BASELINE_FILE_NAME)));
      options.appendRecord(
          new MachineRecord(
              options.index, processorCount, baselineSeconds, measureUncontendedSync(runtime)));
      if (System.currentTimeMillis() > startEpochSeconds * 1000) {
        System.err.println("warning: the lone syncs ended after startTime=" + startEpochSeconds);
      }
      List<StormLaptop> laptops =
          laptopIndexes.stream().map(index -> new StormLaptop(context, index)).toList();
      runTasks(threads, laptops.stream().map(laptop -> createSyncTask(plan, laptop)).toList());
      waitUntilTime(windowSeconds); // Checks must not compete with other processes on this machine.
      for (StormLaptop laptop : laptops) {
        laptop.checkContents(laptop.getIndex() != laptopIndexes.get(0));
      }
    } finally {
      threads.shutdown();
    }
    return 0;
  }

  private StormLaptop.Context createContext(Bundle bundle, NettyRuntime runtime)
      throws IOException {
    return new StormLaptop.Context(
        StormPlan.read(bundle.directory()), options, runtime, Duration.ofSeconds(timeoutSeconds));
  }

  /** Returns the median of the runs after the first. Each seals and pushes the same edits. */
  private double measureUncontendedSync(NettyRuntime runtime) throws Exception {
    StormLaptop.Context context =
        createContext(options.getBundle().getUncontendedBundle(), runtime);
    Path template = options.siteRoot.resolve(Bundle.UNCONTENDED_LAPTOP);
    Path directory = options.siteRoot.resolve("lone-run");
    List<Double> seconds = new ArrayList<>();
    while (seconds.size() < UNCONTENDED_SYNC_COUNT) {
      SiteFiles.restoreFiles(template, directory);
      seconds.add(StormLaptop.measureUncontendedSync(context, directory));
    }

    DurableFiles.deleteRecursively(directory);
    DurableFiles.deleteRecursively(template);
    return ResultLine.computeMedian(
        seconds.subList(1, UNCONTENDED_SYNC_COUNT), Double::doubleValue);
  }

  private Callable<Boolean> createSyncTask(StormPlan plan, StormLaptop laptop) {
    return () -> {
      double connectSeconds = windowSeconds * plan.drawConnectPosition(laptop.getIndex());
      waitUntilTime(connectSeconds - PAGE_CACHE_LEAD_SECONDS);
      SiteFiles.loadIntoPageCache(
          FleetBuilder.getDatabaseFile(options.getLaptopDirectory(laptop.getIndex())));
      waitUntilTime(connectSeconds);
      laptop.reconnect();
      return true;
    };
  }

  private void waitUntilTime(double secondsAfterStart) {
    Timer.sleepMillis(
        startEpochSeconds * 1000 + (long) (secondsAfterStart * 1000) - System.currentTimeMillis());
  }

  /** Reports a failed laptop and goes on: the report lists it as missing. */
  private static void runTasks(ExecutorService threads, List<Callable<Boolean>> tasks)
      throws InterruptedException {
    for (Future<Boolean> task : threads.invokeAll(tasks)) {
      try {
        task.get();
      } catch (ExecutionException e) {
        LoggerFactory.getLogger(LaptopsCommand.class).error("a laptop failed", e.getCause());
      }
    }
  }
}
