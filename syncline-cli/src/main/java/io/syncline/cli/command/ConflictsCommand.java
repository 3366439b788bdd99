package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.ReportSource;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.SiteNames;
import io.syncline.cli.report.StatusReport;
import io.syncline.cli.report.WriteReports;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Acknowledgements;
import io.syncline.storage.conflict.Conflict;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "List this site's writes that lost to a write whose author had not seen them.",
    footer = {
      "%nExamples:",
      "  syncline conflicts laptop",
      "  syncline conflicts hq --site laptop-17"
    })
final class ConflictsCommand extends ReplicaCommand {
  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "On a depot: search the log for all writes of NAME that another site replaced.")
  @Nullable String authorName;

  @Mixin LimitOption limitOption;
  @Mixin AcknowledgeOptions acknowledgeOptions;

  @Override
  void validateArguments() {
    checkUsage(
        authorName == null || !acknowledgeOptions.isRequested(),
        "each site acknowledges its own conflicts; omit --site");
    acknowledgeOptions
        .findUsageError(getContext().clock())
        .ifPresent(error -> checkUsage(false, error));
  }

  @Override
  int runOnReplica(Site site, Replica replica) {
    String name = Objects.requireNonNullElse(authorName, site.getIdentity().name());
    if (authorName == null
        || (name.equals(site.getIdentity().name()) && !site.getIdentity().role().isDepot())) {
      printStoredConflicts(site, replica);
    } else {
      checkDepot(site);
      List<Report> writes = new WriteReports(site, replica).listLostWrites(name);
      reportOption.printReport(
          getContext(), createReport(new Report(), name, writes.size(), writes::forEach));
      warnIfRegional(site, "writes");
    }
    return ExitCode.DONE;
  }

  private void printStoredConflicts(Site site, Replica replica) {
    Report changes =
        acknowledgeOptions.markEntries(Acknowledgements.EntryList.CONFLICTS, site, replica);
    Conflicts conflicts = new Conflicts(replica.getDatabase());
    SiteNames names = new SiteNames(site);
    long conflictCount = conflicts.countConflicts();
    Report report =
        createReport(
            changes,
            site.getIdentity().name(),
            conflictCount,
            consumer ->
                conflicts.forEachConflict(
                    replica.getSchema().getCatalog(),
                    replica.getSiteId(),
                    limitOption.getLimit(),
                    conflict ->
                        consumer.accept(
                            describeConflict(conflict, names)
                                .addField(
                                    "winner_value",
                                    conflicts.readWinnerValue(
                                        replica.getSchema().getCatalog(), conflict)))));
    ReportSource hints =
        consumer ->
            conflicts.forEachHint(
                replica.getSchema().getCatalog(),
                replica.getSiteId(),
                limitOption.getLimit(),
                hint -> consumer.accept(describeConflict(hint, names)));
    reportOption.printReport(
        getContext(),
        StatusReport.addUnexaminedPeriod(report.addField("hints", hints), site, replica));
    if (Math.max(conflictCount, conflicts.countHints()) > limitOption.getLimit()) {
      printWarning("only the latest " + limitOption.getLimit() + " are listed; raise --limit");
    }
  }

  private static Report createReport(
      Report changes, String siteName, long conflictCount, ReportSource conflicts) {
    return changes
        .addField("site", siteName)
        .addField("conflict_count", conflictCount)
        .addField("conflicts", conflicts);
  }

  private static Report describeConflict(Conflict conflict, SiteNames names) {
    Optional<Timestamp> winnerTime = Optional.ofNullable(conflict.winnerTime());
    return new Report()
        .addField("time", Instant.ofEpochMilli(conflict.lostTime().getEpochMillis()))
        .addField("table", conflict.tableName())
        .addField("key", conflict.key())
        .addField("column", conflict.columnName())
        .addField("value", conflict.lostValue())
        .addField("kind", conflict.kind())
        .addField("winner_site", winnerTime.map(time -> names.getName(time.siteId())).orElse(null))
        .addField(
            "winner_time",
            winnerTime.map(time -> Instant.ofEpochMilli(time.getEpochMillis())).orElse(null));
  }
}
