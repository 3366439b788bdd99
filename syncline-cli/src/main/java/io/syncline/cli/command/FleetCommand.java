package io.syncline.cli.command;

import io.syncline.cli.input.TimeArgument;
import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.FleetMember;
import io.syncline.cli.report.PartitionCoverage;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.capture.Violations;
import io.syncline.sync.depot.FleetStatus;
import io.syncline.sync.site.DiskSpace;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "On a depot: show every site's last sync, version, pin, quarantine and clock.",
    footer = {
      "%nExamples:",
      "  syncline fleet hq",
      "  syncline fleet hq --not-synced-since 7d",
      "  syncline fleet hq --not-synced-since 2027-01-31T17:00 --json"
    })
final class FleetCommand extends SiteCommand {
  @Option(
      names = "--not-synced-since",
      paramLabel = "TIME",
      description =
          "List only the unrevoked sites that have not pushed everything since TIME: an age (30m,"
              + " 12h, 7d) or an ISO 8601 date or time, local unless it has an offset.")
  @Nullable String cutoffText;

  @Option(
      names = "--violations",
      description =
          "Also count the rows that break a constraint, which every synced site shares. This scans"
              + " the depot's tables.")
  boolean countsViolations;

  @Mixin ReportOption reportOption;

  private @Nullable Instant cutoff;

  @Override
  void validateArguments() {
    if (cutoffText != null) {
      Instant now = Instant.ofEpochMilli(getContext().clock().getEpochMillis());
      cutoff = TimeArgument.parseTime(cutoffText, now, ZoneId.systemDefault()).orElse(null);
      checkUsage(
          cutoff != null,
          "invalid time '" + cutoffText + "'; use a form such as 7d, 2027-01-31, 2027-01-31T17:00");
    }
  }

  @Override
  int runOnSite(Site site) {
    checkDepot(site);
    List<Report> sites =
        FleetMember.readMembers(site).stream()
            .filter(member -> isListed(member, site))
            .map(
                member ->
                    reportOption.isJson
                        ? member.createReport()
                        : member.createSummary(site.getControlStore().getView().isPartitioned()))
            .toList();
    List<PartitionCoverage> partitions =
        PartitionCoverage.listPartitions(site.getControlStore().getView());
    Report report =
        new Report()
            .addField("not_synced_since", cutoff)
            .addField("site_count", sites.size())
            .addField(
                "feature_level", site.getControlStore().getView().getFeatureLevel().getNumber())
            .addField("outdated_sites", FleetStatus.listOutdatedSiteNames(site))
            .addField("violation_count", countsViolations ? countViolations(site) : null)
            .addField("sites", sites);
    if (!partitions.isEmpty()) {
      report.addField(
          "partitions", partitions.stream().map(PartitionCoverage::createReport).toList());
    }
    reportOption.printReport(getContext(), report);
    PartitionCoverage.findWarning(partitions).ifPresent(this::printWarning);
    if (countsViolations || cutoff != null) {
      warnIfRegional(site, "violations and held edits");
    }
    DiskSpace.findWarning(site)
        .ifPresent(warning -> printWarning(warning + ". Until then this list is not updated"));
    if (cutoff != null && site.hasDatabase()) {
      warnOfHeldEdits(site);
    }
    return ExitCode.DONE;
  }

  /** A site counts as synced once it has pushed, although the depot may only hold its edits. */
  private void warnOfHeldEdits(Site site) {
    try (Replica replica = site.openReplica()) {
      long editCount = new QuarantinedBatchStore(replica.getDatabase()).getEditCount();
      if (editCount > 0) {
        printWarning(
            Text.format(
                "this depot's tables lack %s that sites have pushed; 'syncline quarantine' lists the authors and values",
                TextFormat.formatCount(editCount, "held edit")));
      }
    }
  }

  private static long countViolations(Site site) {
    try (Replica replica = site.openReplica()) {
      return new Violations(replica.getDatabase(), replica.getSchema().getCatalog())
          .countViolations();
    }
  }

  /** The depot that answers has its own work, however old its last report is. */
  private boolean isListed(FleetMember member, Site site) {
    return cutoff == null
        || (member.isUnsyncedSince(cutoff) && !member.identity().equals(site.getIdentity()));
  }
}
