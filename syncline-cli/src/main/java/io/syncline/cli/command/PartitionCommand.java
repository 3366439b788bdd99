package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.connection.AuthorityOperations;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.enrollment.PartitionChecks;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Add or list the partitions of a fleet that has a partition column.",
    subcommands = {PartitionCommand.AddCommand.class, PartitionCommand.ListCommand.class},
    footer = {
      "%nExamples:",
      "  syncline partition add hq north south",
      "  syncline partition list hq"
    })
final class PartitionCommand {
  @Command(
      name = "add",
      description = "Permit further values of the partition column, at headquarters.",
      footer = {"%nExample:", "  syncline partition add hq north south"})
  static final class AddCommand extends SiteCommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "PARTITION",
        description = "A value of the partition column. It cannot be removed.")
    List<String> names = new ArrayList<>();

    @Mixin ReportOption reportOption;

    @Override
    int runOnSite(Site site) {
      Set<String> knownNames = site.getControlStore().getView().getPartitionRecords().getNames();
      List<String> newNames =
          names.stream().distinct().filter(name -> !knownNames.contains(name)).toList();
      try (NodeRuntime runtime = new NodeRuntime(getContext());
          Replica replica = site.openReplica()) {
        Futures.awaitResult(
            new AuthorityOperations(runtime.getEnvironment(), site.getControlStore())
                .addPartitions(names));
        site.installMigrations(replica);
      }
      reportOption.printOutcome(
          getContext(),
          new Report().addField("added_partitions", newNames),
          newNames.isEmpty()
              ? "The fleet already has these partitions."
              : Text.format(
                  "Added %s: %s.",
                  TextFormat.formatCount(newNames.size(), "partition"),
                  String.join(", ", newNames)));
      return ExitCode.DONE;
    }
  }

  @Command(
      name = "list",
      description = "List the fleet's partitions, or on a device those that it holds.",
      footer = {"%nExample:", "  syncline partition list hq"})
  static final class ListCommand extends ReplicaCommand {
    @Override
    int runOnReplica(Site site, Replica replica) {
      FleetView view = site.getControlStore().getView();
      PartitionChecks.checkPartitioned(view);
      boolean isDepot = site.getIdentity().role().isDepot();
      Map<String, Long> deviceCountsByName =
          site.getControlStore().listSites().stream()
              .filter(enrolled -> !enrolled.isRevoked() && !enrolled.identity().role().isDepot())
              .flatMap(enrolled -> view.getSubscription(enrolled.identity()).getNames().stream())
              .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
      Set<String> names = new TreeSet<>(new PartitionStore(replica.getDatabase()).listNames());
      names.addAll(isDepot ? view.getPartitionRecords().getNames() : Set.of());
      List<Report> partitions = new ArrayList<>();
      for (String name : names) {
        Report partition = new Report().addField("name", name);
        partitions.add(
            isDepot
                ? partition.addField(
                    "subscribed_device_count", deviceCountsByName.getOrDefault(name, 0L))
                : partition);
      }
      reportOption.printReport(
          getContext(),
          new Report()
              .addField("partition_count", partitions.size())
              .addField("partitions", partitions));
      return ExitCode.DONE;
    }
  }
}
