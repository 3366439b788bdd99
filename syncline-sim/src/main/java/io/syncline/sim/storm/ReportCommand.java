package io.syncline.sim.storm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Merges the output directories of all machines. */
@Command(
    name = "report",
    description = "Merges the machines' measurements, checks them and plots them.")
final class ReportCommand implements Callable<Integer> {
  @Spec private CommandSpec specification;

  @Option(
      names = "--bundle",
      required = true,
      paramLabel = "DIR",
      description = "The output of 'plan'.")
  private Path bundleDirectory;

  @Option(
      names = "--input",
      required = true,
      paramLabel = "DIR",
      description = "Directory that contains every machine's output directory once.")
  private Path inputDirectory;

  @Option(names = "--plot", paramLabel = "FILE", description = "SVG file to write.")
  private @Nullable Path plotFile;

  @Option(
      names = "--faulted-depots",
      split = ",",
      description =
          "Indexes of the depots that were cut off or killed; their laptops are reported apart.")
  private Set<Integer> faultedDepotIndexes = new HashSet<>();

  @Override
  public Integer call() throws IOException {
    StormReport report =
        new StormReport(StormPlan.read(bundleDirectory), inputDirectory, faultedDepotIndexes);
    if (plotFile != null) {
      Files.writeString(plotFile, report.renderPlot());
    }
    return report.printFigures(specification.commandLine().getOut()) ? 0 : 1;
  }
}
