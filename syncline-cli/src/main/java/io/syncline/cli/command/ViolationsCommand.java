package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.ViolationReport;
import io.syncline.storage.Replica;
import io.syncline.sync.site.Site;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "List the merged rows that break a UNIQUE, FOREIGN KEY or CHECK constraint.",
    footer = {"%nExamples:", "  syncline violations hq", "  syncline violations hq --check --json"})
final class ViolationsCommand extends ReplicaCommand {
  @Option(names = "--check", description = "Exit with code 1 if there is a violation.")
  boolean isChecking;

  @Mixin LimitOption limitOption;

  @Override
  int runOnReplica(Site site, Replica replica) {
    ViolationReport report = ViolationReport.scanReplica(replica, limitOption.getLimit());
    long violationCount = report.totalCount();
    reportOption.printReport(
        getContext(),
        new Report()
            .addField("violation_count", violationCount)
            .addField("violations", report.describeRows()));
    warnIfRegional(site, "violations");
    int listedCount = report.describeRows().size();
    if (violationCount > listedCount) {
      printWarning(
          "only the first "
              + listedCount
              + " are listed; "
              + (listedCount < limitOption.getLimit()
                  ? "their values are very large, so resolve them first"
                  : "raise --limit"));
    }
    return isChecking && violationCount > 0 ? ExitCode.FAILED : ExitCode.DONE;
  }
}
