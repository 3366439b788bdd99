package io.syncline.sim.storm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      names = "--fault",
      paramLabel = "DEPOTS@START-END",
      description =
          "Depot indexes, separated by commas, and the epoch seconds between which they were faulted; repeatable. Laptops of theirs that synced then are also reported apart.")
  private List<String> faults = new ArrayList<>();

  @Option(
      names = "--slow-links",
      paramLabel = "LAPTOPS@MBIT_PER_SECOND",
      description =
          "Laptop indexes, separated by commas, and the speed of their links. The times in which they pull the whole log are reported apart.")
  private @Nullable String slowLinks;

  @Override
  public Integer call() throws IOException {
    StormReport report =
        new StormReport(
            StormPlan.read(bundleDirectory),
            inputDirectory,
            faults.stream().map(InjectedFault::parseFault).toList(),
            slowLinks == null ? SlowLinks.NONE : SlowLinks.parseLinks(slowLinks));
    if (plotFile != null) {
      Files.writeString(plotFile, report.renderPlot());
    }
    return report.printFigures(specification.commandLine().getOut()) ? 0 : 1;
  }
}
