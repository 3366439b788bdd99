package io.syncline.cli.command;

import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.StatusReport;
import io.syncline.storage.Replica;
import io.syncline.sync.site.Site;
import picocli.CommandLine.Command;

@Command(
    description = "Show a site's schema version, unsent edits, quarantine and problems.",
    footer = {"%nExamples:", "  syncline status laptop", "  syncline status laptop --json"})
final class StatusCommand extends ReplicaCommand {
  @Override
  int runOnReplica(Site site, Replica replica) {
    reportOption.printReport(getContext(), StatusReport.createReport(site, replica));
    return ExitCode.DONE;
  }
}
