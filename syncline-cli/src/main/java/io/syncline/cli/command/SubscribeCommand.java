package io.syncline.cli.command;

import io.syncline.cli.input.PartitionList;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.StatusReport;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sync.connection.AuthorityOperations;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Replace the partitions that a device holds, at headquarters.",
      "Its next sync sends its edits and then downloads the new set."
    },
    footer = {"%nExample:", "  syncline subscribe hq van-17 north east"})
final class SubscribeCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "The device.")
  String name;

  @Parameters(
      index = "2..*",
      paramLabel = "PARTITION",
      description = "Every partition that it is to hold.")
  List<String> partitionNames = new ArrayList<>();

  @Option(names = "--all", description = "Give it all present and future partitions.")
  boolean isAll;

  @Mixin HeadquartersOnlyOption headquartersOnlyOption;
  @Mixin ReportOption reportOption;

  @Override
  void validateArguments() {
    checkUsage(partitionNames.isEmpty() == isAll, "pass either the device's partitions or --all");
  }

  @Override
  int runOnSite(Site site) {
    Subscription subscription =
        new PartitionList(site.getControlStore().getView().getPartitionRecords().getNames())
            .parseSubscription(partitionNames);
    if (site.getControlStore()
        .findSite(name)
        .filter(known -> !known.identity().role().isDepot())
        .isPresent()) {
      headquartersOnlyOption.checkCoverage(
          site.getControlStore().getView(), List.of(), name, subscription);
    }
    int depotCount;
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      depotCount =
          Futures.awaitResult(
              new AuthorityOperations(runtime.getEnvironment(), site.getControlStore())
                  .subscribeDevice(name, subscription));
    }
    reportOption.printOutcome(
        getContext(),
        new Report()
            .addField("site", name)
            .addField("partitions", StatusReport.listPartitionNames(subscription))
            .addField("notified_depot_count", depotCount),
        Text.format(
            "Subscribed %s to %s; its next sync carries that out. %s confirmed it; the others receive it by gossip.",
            name,
            isAll ? "all partitions" : String.join(", ", subscription.getNames()),
            TextFormat.formatCount(depotCount, "depot")));
    return ExitCode.DONE;
  }
}
