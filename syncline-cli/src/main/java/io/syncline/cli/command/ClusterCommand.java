package io.syncline.cli.command;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;

import io.syncline.cli.cluster.ClusterNode;
import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Start or stop a local fleet, one process per node.",
    subcommands = {ClusterCommand.UpCommand.class, ClusterCommand.DownCommand.class},
    footer = {
      "%nExamples:",
      "  syncline cluster up /tmp/fleet --depots 2 --devices 3",
      "  syncline cluster down /tmp/fleet"
    })
final class ClusterCommand {
  @Command(
      name = "up",
      description = {
        "Start headquarters, N further depots and M watching devices.",
        "Creates the sites that ROOT lacks and restarts the nodes that have stopped."
      },
      footer = {"%nExample:", "  syncline cluster up /tmp/fleet --depots 2 --devices 3"})
  static final class UpCommand extends BaseCommand {
    private static final int MAX_NODE_COUNT = 500;

    @Parameters(paramLabel = "ROOT", description = "The directory of the sites.")
    Path root;

    @Option(names = "--depots", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int depotCount = 2;

    @Option(names = "--devices", paramLabel = "M", description = "Default: ${DEFAULT-VALUE}.")
    int deviceCount = 2;

    @Option(names = "--from", paramLabel = "FILE.db", description = "A database to adopt.")
    @Nullable Path adoptedFile;

    @Mixin ReportOption reportOption;

    @Override
    public Integer call() {
      checkUsage(
          depotCount >= 0 && deviceCount >= 0 && (long) depotCount + deviceCount <= MAX_NODE_COUNT,
          Text.format(
              "--depots and --devices must not be negative, and at most %d together",
              MAX_NODE_COUNT));
      String javaOptions = System.getenv().getOrDefault("JAVA_OPTS", "");
      LocalCluster cluster =
          new LocalCluster(
              root,
              Pattern.compile("\\S+")
                  .matcher(javaOptions)
                  .results()
                  .map(MatchResult::group)
                  .toList());
      try {
        startNodes(cluster);
      } catch (SynclineException exception) {
        cluster.stopNodes();
        throw exception;
      }
      List<Report> nodes =
          cluster.listNodes().stream().map(node -> describeNode(cluster, node)).toList();
      reportOption.printReport(
          getContext(), new Report().addField("root", root).addField("nodes", nodes));
      return ExitCode.DONE;
    }

    private void startNodes(LocalCluster cluster) {
      if (!isCreated(cluster, HEADQUARTERS)) {
        String[] options =
            adoptedFile == null ? new String[0] : new String[] {"--from=" + adoptedFile};
        cluster.runCommand("init", HEADQUARTERS, options);
      }
      cluster.startDepot(HEADQUARTERS);
      for (int number = 1; number <= depotCount; number++) {
        if (!isCreated(cluster, "depot-" + number)) {
          cluster.createSite("depot-" + number, "depot", HEADQUARTERS);
        }
        cluster.startDepot("depot-" + number);
      }
      IntStream.range(0, deviceCount).forEach(index -> startDevice(cluster, index));
    }

    private void startDevice(LocalCluster cluster, int index) {
      String name = "device-" + (index + 1);
      if (!isCreated(cluster, name)) {
        String depotName = depotCount == 0 ? HEADQUARTERS : "depot-" + (index % depotCount + 1);
        cluster.createSite(name, "device", depotName);
      }
      cluster.startDevice(name);
    }

    private static boolean isCreated(LocalCluster cluster, String name) {
      return Files.exists(cluster.getDirectory(name).resolve("data.db"));
    }

    private static Report describeNode(LocalCluster cluster, ClusterNode node) {
      return new Report()
          .addField("name", node.name())
          .addField("directory", cluster.getDirectory(node.name()))
          .addField("address", node.address())
          .addField("pid", node.process().processId());
    }
  }

  @Command(
      name = "down",
      description = "Stop every node. The sites stay on disk.",
      footer = {"%nExample:", "  syncline cluster down /tmp/fleet"})
  static final class DownCommand extends BaseCommand {
    @Parameters(paramLabel = "ROOT", description = "The directory given to 'cluster up'.")
    Path root;

    @Override
    public Integer call() {
      LocalCluster cluster = new LocalCluster(root);
      if (cluster.listNodes().isEmpty()) {
        throw new SynclineException(
            root + " is not a cluster; pass the directory that was given to 'cluster up'");
      }
      cluster.stopNodes();
      printLine("Stopped the cluster in " + root + ".");
      return ExitCode.DONE;
    }
  }
}
