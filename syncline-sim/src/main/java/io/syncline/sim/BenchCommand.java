package io.syncline.sim;

import io.syncline.cli.command.CommandProvider;
import io.syncline.sim.bench.CatchUpBenchmark;
import io.syncline.sim.bench.ClosedStreamsBenchmark;
import io.syncline.sim.bench.ConnectionsBenchmark;
import io.syncline.sim.bench.FanOutBenchmark;
import io.syncline.sim.bench.FilesBenchmark;
import io.syncline.sim.bench.FleetBenchmark;
import io.syncline.sim.bench.GrowthBenchmark;
import io.syncline.sim.bench.IngestBenchmark;
import io.syncline.sim.bench.LatencyBenchmark;
import io.syncline.sim.bench.LocalBenchmark;
import io.syncline.sim.bench.MergeBenchmark;
import io.syncline.sim.bench.NodeWorker;
import io.syncline.sim.bench.ReconnectBenchmark;
import io.syncline.sim.bench.ReplayBenchmark;
import io.syncline.sim.bench.WorkingDayBenchmark;
import io.syncline.sim.storm.StormCommand;
import picocli.CommandLine.Command;

/** The parent of all benchmarks. */
@Command(
    name = "bench",
    description =
        "Runs a benchmark. Each checks the resulting contents, and prints its result last.",
    subcommands = {
      ReconnectBenchmark.class,
      CatchUpBenchmark.class,
      WorkingDayBenchmark.class,
      GrowthBenchmark.class,
      ConnectionsBenchmark.class,
      ClosedStreamsBenchmark.class,
      FanOutBenchmark.class,
      FleetBenchmark.class,
      IngestBenchmark.class,
      MergeBenchmark.class,
      ReplayBenchmark.class,
      LatencyBenchmark.class,
      LocalBenchmark.class,
      FilesBenchmark.class,
      StormCommand.class,
      NodeWorker.class
    })
public final class BenchCommand implements CommandProvider {
  @Override
  public String getName() {
    return "bench";
  }

  @Override
  public Object createCommand() {
    return new BenchCommand();
  }
}
