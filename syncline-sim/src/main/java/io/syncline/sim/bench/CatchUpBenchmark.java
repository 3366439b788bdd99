package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.NodeWorker.Action;
import io.syncline.sim.bench.NodeWorker.Request;
import io.syncline.sim.bench.NodeWorker.SyncSample;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.storage.Replica;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the log, a snapshot and the automatic choice alternately, each in a new laptop process. */
@Command(
    name = "catch-up",
    description = "Times a laptop that is far behind, from the log against a snapshot.")
public final class CatchUpBenchmark extends BenchmarkCommand {
  private static final int LAPTOP_HEAP_MEGABYTES = 512;
  private static final Duration ARRIVAL_PERIOD = Duration.ofMinutes(10);

  @Option(names = "--writers", description = "Sites that wrote the backlog (default: 4000).")
  private int writerCount = 4_000;

  @Option(
      names = "--sources",
      split = ",",
      description = "What to time: ${COMPLETION-CANDIDATES} (default: all).")
  private List<CatchUp> sources = List.of(CatchUp.values());

  @Option(names = "--throttled", description = "Uses 35/3 Mbit/s and 50 ms round trip.")
  private boolean isThrottled;

  @Option(names = "--gigabit", description = "Uses 1 Gbit/s and 4 ms round trip.")
  private boolean isGigabit;

  @Option(
      names = "--laptops",
      description =
          "Copies of the laptop that share the link and arrive evenly in ten minutes times the scale (default: 1).")
  private int laptopCount = 1;

  @Option(
      names = "--reuse-sites",
      description = "Reuses the sites of the previous run in the work directory.")
  private boolean isReuseAllowed;

  @Override
  void runBenchmark() throws Exception {
    if (writerCount < 1 || laptopCount < 1) {
      throw new SynclineException(
          Text.format("writers=%d and laptops=%d must be at least 1", writerCount, laptopCount));
    } else if (isThrottled && isGigabit) {
      throw new SynclineException("--throttled and --gigabit exclude each other");
    }
    int editCount = options.getEditCount();
    Fixture fixture =
        Fixture.prepareFiles(
            options,
            new Fixture.Configuration(Fixture.Backlog.BALANCED, writerCount, editCount, editCount),
            isReuseAllowed);
    compactDepot();
    Map<CatchUp, List<Double>> secondsBySource = new LinkedHashMap<>();
    try (Testbed testbed = new Testbed(options, fixture, LAPTOP_HEAP_MEGABYTES)) {
      for (int runIndex = 0; runIndex < options.repeatCount; runIndex++) {
        for (CatchUp source : sources) {
          secondsBySource
              .computeIfAbsent(source, unused -> new ArrayList<>())
              .addAll(runDepot(testbed, source));
        }
      }
    }
    ResultLine line = new ResultLine("catch_up").addField("edits", (long) writerCount * editCount);
    secondsBySource.forEach(
        (source, seconds) ->
            line.addField(
                formatName(source) + "_s", ResultLine.computeMedian(seconds, value -> value)));
    printLine(line.addField("contents", "ok"));
  }

  /**
   * The fixture merges the week in minutes. A real depot has had the time to compact its clocks.
   */
  private void compactDepot() throws IOException {
    Path directory = options.getDirectory().resolve(Fixture.TEMPLATES).resolve(Fixture.DEPOT);
    try (Replica depot = Replica.open(FleetBuilder.getDatabaseFile(directory), Clock.SYSTEM)) {
      for (boolean isDue = true; isDue; ) {
        isDue = depot.compactRowClocks();
      }
    }
  }

  /** Returns each laptop's seconds. */
  private List<Double> runDepot(Testbed testbed, CatchUp source) throws Exception {
    Address depot = testbed.startRun(source);
    ExecutorService threads = Executors.newCachedThreadPool();
    Queue<String> idleDirectoryNames = new ConcurrentLinkedQueue<>(List.of(Fixture.LAPTOP));
    try (ThrottlingProxy proxy =
        new ThrottlingProxy(
            depot, isThrottled ? ThrottlingProxy.Link.DSL : ThrottlingProxy.Link.GIGABIT)) {
      Address address = isThrottled || isGigabit ? proxy.getAddress() : depot;
      List<Future<Double>> runs = new ArrayList<>();
      long startNanos = System.nanoTime();
      for (int index = 0; index < laptopCount; index++) {
        Timer.sleepUntil(
            startNanos + (long) (options.scale * ARRIVAL_PERIOD.toNanos() * index / laptopCount));
        String name = Objects.requireNonNullElse(idleDirectoryNames.poll(), Fixture.LAPTOP + index);
        long firstSaveId = (long) index << Integer.SIZE;
        runs.add(
            threads.submit(
                () -> {
                  double seconds = runLaptop(testbed, name, address, source, firstSaveId);
                  idleDirectoryNames.add(name);
                  return seconds;
                }));
      }
      List<Double> seconds = new ArrayList<>();
      for (Future<Double> run : runs) {
        seconds.add(run.get());
      }
      return seconds;
    } finally {
      threads.shutdown();
      testbed.stopDepot();
    }
  }

  /** A plain client saves from before the sync until after the checkpoint. */
  private double runLaptop(
      Testbed testbed, String name, Address depot, CatchUp source, long firstSaveId)
      throws Exception {
    Path directory = testbed.getDirectory(name);
    Path file = testbed.getDatabaseFile(name);
    SiteFiles.restoreFiles(
        options.getDirectory().resolve(Fixture.TEMPLATES).resolve(Fixture.LAPTOP), directory);
    SyncSample sample;
    List<Double> saveSeconds;
    try (WorkerProcess laptop = new WorkerProcess("device", LAPTOP_HEAP_MEGABYTES)) {
      ProbeWriter client = new ProbeWriter(SqlClient.open(file), firstSaveId, id -> {});
      sample =
          laptop.sendRequest(
              new Request(Action.SYNC, directory.toString(), depot, source, false),
              SyncSample.class);
      saveSeconds = client.stop();
    }
    List<Double> sortedSeconds = saveSeconds.stream().sorted().toList();
    SyncResult result = Objects.requireNonNull(sample.result());
    ResultLine line =
        new ResultLine("run " + formatName(source))
            .addField("seconds", sample.seconds())
            .addField("checkpoint_s", sample.checkpointSeconds())
            .addField("snapshot_loaded", Boolean.toString(result.isSnapshotLoaded()))
            .addField("received_mb", result.receivedByteCount() / 1_000_000)
            .addField("private_mb", sample.privateBytes() / 1_000_000)
            .addField("replica_mb", Files.size(file) / 1_000_000)
            .addField("saves", saveSeconds.size())
            .addField("save_p99_s", sortedSeconds.get(saveSeconds.size() * 99 / 100))
            .addField("save_max_s", Collections.max(saveSeconds))
            .addField("slowest_save", saveSeconds.indexOf(Collections.max(saveSeconds)));
    sample.secondsByEvent().forEach(line::addField);
    printLine(line);
    testbed.checkContents(name);
    try (SqlClient reader = SqlClient.open(file)) {
      long rowCount =
          reader.queryLong(
              "SELECT count(*) FROM latency_probe WHERE id >> 32 = ? >> 32", firstSaveId);
      if (rowCount != saveSeconds.size()) {
        throw new SynclineException(
            Text.format("%s has %d of %d saves", file, rowCount, saveSeconds.size()));
      }
    }
    return sample.seconds();
  }

  private static String formatName(CatchUp source) {
    return source.name().toLowerCase(Locale.ROOT);
  }
}
