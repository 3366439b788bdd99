package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.report.WriteReports;
import io.syncline.storage.Replica;
import io.syncline.sync.site.Site;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "On a depot: list a site's writes that no longer show, and what replaced them.",
    footer = {"%nExample:", "  syncline conflicts hq --site laptop-17"})
final class ConflictsCommand extends ReplicaCommand {
  @Option(names = "--site", required = true, paramLabel = "NAME", description = "The author.")
  String authorName;

  @Override
  int runOnReplica(Site site, Replica replica) {
    checkDepot(site);
    List<Report> conflicts = new WriteReports(site, replica).listLostWrites(authorName);
    reportOption.printReport(
        getContext(),
        new Report()
            .addField("site", authorName)
            .addField("conflict_count", conflicts.size())
            .addField("conflicts", conflicts));
    return ExitCode.DONE;
  }
}
