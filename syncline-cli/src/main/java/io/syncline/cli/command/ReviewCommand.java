package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.ReviewList;
import io.syncline.cli.report.StatusReport;
import io.syncline.storage.Replica;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SiteWarnings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "List what needs a person: lost writes, dropped values, orphans and duplicates.",
    footer = {
      "%nExamples:",
      "  syncline review laptop",
      "  syncline review hq --acknowledge --author laptop-17"
    })
final class ReviewCommand extends ReplicaCommand {
  @Option(names = "--check", description = "Exit with code 1 if there is an entry.")
  boolean isChecking;

  @Mixin LimitOption limitOption;
  @Mixin AcknowledgeOptions acknowledgeOptions;

  @Override
  void validateArguments() {
    acknowledgeOptions
        .findUsageError(getContext().clock())
        .ifPresent(error -> checkUsage(false, error));
  }

  @Override
  int runOnReplica(Site site, Replica replica) {
    ReviewList list = new ReviewList(site, replica);
    Report report =
        acknowledgeOptions.markEntries(
            site, replica, filter -> list.markEntries(filter, acknowledgeOptions.isAcknowledging));
    ReviewList.Page page = list.readPage(limitOption.getLimit());
    SiteWarnings.createViolationReview(replica).updateWarning();
    report.addField("entry_count", page.totalCount()).addField("entries", page.entries());
    reportOption.printReport(getContext(), StatusReport.addUnexaminedPeriod(report, site, replica));
    warnIfRegional(site, "entries");
    if (page.totalCount() > limitOption.getLimit()) {
      printWarning("only the first " + limitOption.getLimit() + " are listed; raise --limit");
    } else if (page.totalCount() > page.listedCount()) {
      printWarning(
          "only " + page.listedCount() + " are listed, because their values are very large");
    }
    return isChecking && page.totalCount() > 0 ? ExitCode.FAILED : ExitCode.DONE;
  }
}
