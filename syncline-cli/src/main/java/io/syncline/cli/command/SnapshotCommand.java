package io.syncline.cli.command;

import io.syncline.sync.site.Site;
import io.syncline.sync.site.SnapshotFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Write a depot's rows to a file for 'join --snapshot'. It holds no private key.",
    footer = {"%nExample:", "  syncline snapshot depot /media/usb/fleet.snapshot"})
final class SnapshotCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "FILE", description = "The file to write.")
  Path file;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) throws IOException {
    SnapshotFile.export(site, file);
    reportOption.printWrittenFile(getContext(), file);
    return ExitCode.DONE;
  }
}
