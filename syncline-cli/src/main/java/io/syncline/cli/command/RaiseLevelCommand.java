package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.SiteNames;
import io.syncline.core.SynclineException;
import io.syncline.core.util.FeatureLevel;
import io.syncline.core.util.Text;
import io.syncline.sync.connection.AuthorityOperations;
import io.syncline.sync.depot.FleetStatus;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Raise the fleet's feature level at headquarters, past sites that are not upgraded.",
      "Those sites still push their edits, and pull nothing until their upgrade. A serving"
          + " headquarters raises the level by itself once every site is upgraded."
    },
    footer = {"%nExample:", "  syncline raise-level hq --past laptop-17,laptop-23"})
final class RaiseLevelCommand extends SiteCommand {
  @Option(
      names = "--past",
      split = ",",
      paramLabel = "NAME",
      description = "The sites that 'fleet' lists as outdated.")
  List<String> excludedNames = List.of();

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) {
    FeatureLevel level = FeatureLevel.HIGHEST;
    List<String> outdatedNames;
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      AuthorityOperations operations =
          new AuthorityOperations(runtime.getEnvironment(), site.getControlStore());
      Futures.awaitResult(operations.exchangeRecords());
      excludedNames.forEach(new SiteNames(site)::listSiteIds); // Fails for an unknown name.
      outdatedNames = FleetStatus.listOutdatedSiteNames(site);
      if (site.getControlStore().getView().getFeatureLevel() != level) {
        checkSitesAreExcluded(outdatedNames, level);
      }
      Futures.awaitResult(operations.raiseFeatureLevel());
    }
    reportOption.printOutcome(
        getContext(),
        new Report()
            .addField("feature_level", level.getNumber())
            .addField("outdated_sites", outdatedNames),
        Text.format(
            "The fleet is at feature level %d. A site below release %s pushes, and pulls nothing.",
            level.getNumber(), level.getMinRelease()));
    return ExitCode.DONE;
  }

  private void checkSitesAreExcluded(List<String> outdatedNames, FeatureLevel level) {
    List<String> remainingNames =
        outdatedNames.stream().filter(name -> !excludedNames.contains(name)).toList();
    if (!remainingNames.isEmpty()) {
      throw new SynclineException(
          Text.format(
              "cannot raise the feature level to %d: these sites have not reported release %s: %s; upgrade and sync them, or name them with --past, after which they only push",
              level.getNumber(), level.getMinRelease(), String.join(",", remainingNames)));
    }
  }
}
