package io.syncline.cli.command;

import io.syncline.cli.process.ExitCode;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Copy a site, running or not, into one file. The file holds its private keys.",
    footer = {"%nExample:", "  syncline backup hq /backup/hq-monday.backup"})
final class BackupCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "FILE", description = "The file to write.")
  Path file;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) throws IOException {
    Backup.createBackup(site, file);
    reportOption.printWrittenFile(getContext(), file);
    return ExitCode.DONE;
  }
}
