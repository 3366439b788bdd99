package io.syncline.sim.bench;

import io.syncline.core.time.Clock;
import io.syncline.sim.bench.NodeWorker.Action;
import io.syncline.sim.bench.NodeWorker.Request;
import io.syncline.sim.bench.NodeWorker.SyncSample;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.Replica;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Times the replay of a full quarantine, alone and under load, against a direct merge. */
@Command(
    name = "replay",
    description = "Times the replay of 2 million held edits in a 256 MB heap.")
public final class ReplayBenchmark extends BenchmarkCommand {
  private static final int LAPTOP_HEAP_MEGABYTES = 256;
  private static final int WRITER_COUNT = 100;

  private record Run(
      double directSeconds,
      double replaySeconds,
      SyncSample loadedReplay,
      List<Double> liveEditSeconds) {}

  private long heldEditCount;

  @Override
  void runBenchmark() throws Exception {
    int editCount = options.getEditCount();
    Fixture fixture =
        Fixture.prepareFiles(
            options,
            new Fixture.Configuration(
                Fixture.Backlog.NEWER_SCHEMA, WRITER_COUNT, editCount, editCount),
            false);
    List<Run> runs = new ArrayList<>();
    try (Testbed testbed = new Testbed(options, fixture, LAPTOP_HEAP_MEGABYTES)) {
      measureDirectMerge(testbed);
      while (runs.size() < options.repeatCount) {
        Run run =
            measureLoadedReplay(
                testbed, measureDirectMerge(testbed), measureOfflineReplay(testbed));
        printLine(summarizeRuns("run", List.of(run)));
        runs.add(run);
      }
    }
    printLine(summarizeRuns("replay", runs).addField("contents", "ok"));
  }

  private static double measureDirectMerge(Testbed testbed) throws IOException {
    SyncSample sample = syncLaptop(testbed, Action.SYNC, testbed.startRun(CatchUp.LOG));
    finishRun(testbed);
    return sample.seconds();
  }

  private double measureOfflineReplay(Testbed testbed) throws IOException {
    fillQuarantine(testbed);
    SyncSample sample = syncLaptop(testbed, Action.SYNC, null);
    finishRun(testbed);
    return sample.seconds();
  }

  /** Replays while the laptop's application commits and headquarters makes live edits. */
  private Run measureLoadedReplay(Testbed testbed, double directSeconds, double replaySeconds)
      throws Exception {
    Address depot = fillQuarantine(testbed);
    FutureTask<SyncSample> replay =
        new FutureTask<>(() -> syncLaptop(testbed, Action.WATCH, depot));
    new Thread(replay, "replay").start();
    Path laptopFile = testbed.getDatabaseFile(Fixture.LAPTOP);
    List<Double> liveEditSeconds;
    try (Visibility visibility = new Visibility(testbed.workload, laptopFile, testbed.writers)) {
      liveEditSeconds =
          new LiveEditProbe(testbed.getDatabaseFile(Fixture.DEPOT), laptopFile)
              .measureUntil(count -> replay.isDone() || visibility.isComplete());
    }
    ProbeWriter.checkRowCount(laptopFile, replay.get().commitSeconds().size());
    finishRun(testbed);
    return new Run(directSeconds, replaySeconds, replay.get(), liveEditSeconds);
  }

  /** Syncs the laptop while it is pinned, unpins it, and returns the running depot's address. */
  private Address fillQuarantine(Testbed testbed) throws IOException {
    Address depot = testbed.startRun(CatchUp.LOG);
    try (Site site = Site.open(testbed.getDirectory(Fixture.LAPTOP), Clock.SYSTEM);
        Replica replica = site.openReplica()) {
      replica.getSchema().setPin(Workload.LAPTOP_VERSION);
      SyncResult result = Objects.requireNonNull(syncLaptop(testbed, Action.SYNC, depot).result());
      heldEditCount = result.quarantinedEditCount();
      replica.getSchema().clearPin();
    }
    return depot;
  }

  private static SyncSample syncLaptop(Testbed testbed, Action action, @Nullable Address depot)
      throws IOException {
    String directory = testbed.getDirectory(Fixture.LAPTOP).toString();
    return testbed.laptop.sendRequest(
        new Request(action, directory, depot, CatchUp.LOG, action == Action.WATCH),
        SyncSample.class);
  }

  private static void finishRun(Testbed testbed) throws IOException {
    testbed.stopDepot();
    testbed.checkContents(Fixture.LAPTOP);
  }

  private ResultLine summarizeRuns(String name, List<Run> runs) {
    double directSeconds = ResultLine.computeMedian(runs, Run::directSeconds);
    double replaySeconds = ResultLine.computeMedian(runs, Run::replaySeconds);
    ResultLine line =
        new ResultLine(name)
            .addField("held_edits", heldEditCount)
            .addField("replay_s", replaySeconds)
            .addField("direct_s", directSeconds)
            .addField("ratio", replaySeconds / directSeconds)
            .addField(
                "loaded_replay_s",
                ResultLine.computeMedian(runs, run -> run.loadedReplay().seconds()));
    Latencies.of(runs, run -> run.loadedReplay().commitSeconds()).addPercentiles(line, "commit");
    return Latencies.of(runs, Run::liveEditSeconds).addPercentiles(line, "live_edit");
  }
}
