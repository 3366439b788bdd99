package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.sync.depot.RecoveredBatches;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SnapshotFile;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = {
      "Merge another site's snapshot file into a site that has lost edits.",
      "Nothing in the file is signed, so take it only from a site that you trust."
    },
    footer = {
      "%nExample:",
      "  syncline snapshot laptop laptop.snapshot",
      "  syncline recover hq laptop.snapshot"
    })
final class RecoverCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "FILE", description = "A file that 'snapshot' wrote.")
  Path file;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) {
    SnapshotFile.importSnapshot(
        site, file, batchFiles -> RecoveredBatches.appendBatches(site, batchFiles));
    reportOption.printOutcome(
        getContext(),
        new Report().addField("file", file),
        "Merged " + file + " into " + site.getDatabaseFile() + ".");
    return ExitCode.DONE;
  }
}
