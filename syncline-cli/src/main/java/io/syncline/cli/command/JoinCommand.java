package io.syncline.cli.command;

import io.syncline.cli.output.ProgressBar;
import io.syncline.cli.process.ExitCode;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Create a site from a depot's snapshot. Repeat it to resume a download.",
    footer = {
      "%nExamples:",
      "  syncline join laptop --credentials laptop-17.credentials",
      "  syncline join laptop --credentials laptop-17.credentials --pin 12",
      "  syncline join laptop --credentials a.credentials --snapshot fleet.snapshot"
    })
final class JoinCommand extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "A missing or empty directory.")
  Path directory;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "FILE",
      description = "The file that 'enroll' wrote.")
  Path credentialsFile;

  @Option(names = "--pin", paramLabel = "VERSION", description = "Pin the site from the start.")
  @Nullable Integer pinnedVersion;

  @Option(
      names = "--snapshot",
      paramLabel = "FILE",
      description = "Load a file that 'snapshot' wrote, and use no network.")
  @Nullable Path snapshotFile;

  @Mixin ReportOption reportOption;

  @Override
  public Integer call() {
    checkUsage(pinnedVersion == null || pinnedVersion >= 0, "--pin must not be negative");
    CredentialsFile credentials = CredentialsFile.read(credentialsFile);
    try (Site site = bootstrapSite(credentials)) {
      reportOption.printCreatedSite(getContext(), site);
    }
    return ExitCode.DONE;
  }

  private Site bootstrapSite(CredentialsFile credentials) {
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        ProgressBar bar = new ProgressBar(getContext())) {
      BootstrapOptions options =
          new BootstrapOptions(pinnedVersion, snapshotFile, bar::updateSnapshotProgress);
      return Futures.awaitResult(
          SiteBootstrapper.bootstrapSite(
              runtime.getEnvironment(), directory, credentials, options));
    }
  }
}
