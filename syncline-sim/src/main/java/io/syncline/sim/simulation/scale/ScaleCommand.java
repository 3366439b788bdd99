package io.syncline.sim.simulation.scale;

import io.syncline.sim.simulation.fleet.ScratchOption;
import io.syncline.sync.files.DurableFiles;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code syncline simulate scale}: one point of the scale curves. */
@Command(
    name = "scale",
    description = "Measures gossip traffic and vector sizes in a large simulated fleet.",
    footer = {"%nExample:", "  syncline simulate scale --depots 100 --devices 1000"})
public final class ScaleCommand implements Runnable {
  @Mixin ScaleOptions options = new ScaleOptions();
  @Mixin ScratchOption scratch = new ScratchOption();

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public void run() {
    if (options.depotCount < 2
        || Math.min(options.deviceCount, Math.min(options.groupSize, options.threadCount)) < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--depots must be at least 2, and --devices, --group-size and --threads at least 1");
    }
    Path directory = scratch.createDirectory();
    try {
      ScaleResult result = ScaleRun.measureTraffic(options, directory, spec.commandLine().getErr());
      spec.commandLine().getOut().println(result);
      spec.commandLine().getOut().flush();
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }
}
