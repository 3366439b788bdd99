package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.sim.bench.NodeWorker.Action;
import io.syncline.sim.bench.NodeWorker.Request;
import io.syncline.sim.bench.NodeWorker.SyncSample;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the log, a snapshot and the automatic choice alternately, without a warm-up. */
@Command(
    name = "catch-up",
    description = "Times a laptop that is far behind, from the log against a snapshot.")
final class CatchUpBenchmark extends BenchmarkCommand {
  private static final int LAPTOP_HEAP_MEGABYTES = 512;

  @Option(names = "--writers", description = "Sites that wrote the backlog (default: 4000).")
  private int writerCount = 4_000;

  @Option(
      names = "--sources",
      split = ",",
      description = "What to time: ${COMPLETION-CANDIDATES} (default: all).")
  private List<CatchUp> sources = List.of(CatchUp.values());

  @Option(names = "--throttled", description = "Uses 35/3 Mbit/s and 50 ms round trip.")
  private boolean isThrottled;

  @Option(
      names = "--reuse-sites",
      description = "Reuses the sites of the previous run in the work directory.")
  private boolean isReuseAllowed;

  @Override
  void runBenchmark() throws Exception {
    if (writerCount < 1) {
      throw new SynclineException("writers=" + writerCount + " must be at least 1");
    }
    int editCount = options.getEditCount();
    Fixture fixture =
        Fixture.prepareFiles(
            options,
            new Fixture.Configuration(Fixture.Backlog.BALANCED, writerCount, editCount, editCount),
            isReuseAllowed);
    Map<CatchUp, List<Double>> secondsBySource = new LinkedHashMap<>();
    try (Testbed testbed = new Testbed(options, fixture, LAPTOP_HEAP_MEGABYTES)) {
      for (int runIndex = 0; runIndex < options.repeatCount; runIndex++) {
        for (CatchUp source : sources) {
          secondsBySource
              .computeIfAbsent(source, unused -> new ArrayList<>())
              .add(runSync(testbed, source));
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

  private double runSync(Testbed testbed, CatchUp source) throws Exception {
    Address depot = testbed.startRun(source);
    SyncSample sample;
    if (isThrottled) {
      try (ThrottlingProxy proxy = new ThrottlingProxy(depot, ThrottlingProxy.Link.DSL)) {
        sample = syncLaptop(testbed, proxy.getAddress(), source);
      }
    } else {
      sample = syncLaptop(testbed, depot, source);
    }
    testbed.stopDepot();
    SyncResult result = Objects.requireNonNull(sample.result());
    ResultLine line =
        new ResultLine("run " + formatName(source))
            .addField("seconds", sample.seconds())
            .addField("checkpoint_s", sample.checkpointSeconds())
            .addField("snapshot_loaded", Boolean.toString(result.isSnapshotLoaded()))
            .addField("received_mb", result.receivedByteCount() / 1_000_000)
            .addField("private_mb", sample.privateBytes() / 1_000_000)
            .addField(
                "replica_mb", Files.size(testbed.getDatabaseFile(Fixture.LAPTOP)) / 1_000_000);
    sample.secondsByEvent().forEach(line::addField);
    printLine(line);
    testbed.checkContents(Fixture.LAPTOP);
    return sample.seconds();
  }

  private static SyncSample syncLaptop(Testbed testbed, Address depot, CatchUp source)
      throws IOException {
    String directory = testbed.getDirectory(Fixture.LAPTOP).toString();
    return testbed.laptop.sendRequest(
        new Request(Action.SYNC, directory, depot, source, false), SyncSample.class);
  }

  private static String formatName(CatchUp source) {
    return source.name().toLowerCase(Locale.ROOT);
  }
}
