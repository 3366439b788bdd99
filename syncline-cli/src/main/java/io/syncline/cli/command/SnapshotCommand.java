package io.syncline.cli.command;

import io.syncline.cli.output.ProgressBar;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.ProcessContext;
import io.syncline.storage.Replica;
import io.syncline.sync.bootstrap.SnapshotFetcher;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SnapshotFile;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Write a site's rows to a file for 'join --snapshot' or 'recover'. It holds no private key.",
    footer = {"%nExample:", "  syncline snapshot depot /media/usb/fleet.snapshot"})
final class SnapshotCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "FILE", description = "The file to write.")
  Path file;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) throws IOException {
    if (hasUndeliverableEdits(site)) {
      SnapshotFile.exportWithUnsentEdits(site, file);
      printWarning(
          "no depot is reachable, so the file has unsent edits; 'recover' accepts it, and 'join' does not");
      printWarning(
          "no depot has checked this site's clock, which reads "
              + Instant.ofEpochMilli(site.getClock().getEpochMillis())
              + "; if that is wrong, correct it and write the snapshot again, or those edits can win conflicts by the error");
    } else {
      SnapshotFile.exportSnapshot(
          site, file, () -> downloadSnapshot(getContext(), site, /* isFresh= */ false));
    }
    reportOption.printWrittenFile(getContext(), file);
    return ExitCode.DONE;
  }

  private boolean hasUndeliverableEdits(Site site) {
    try (Replica replica = site.openReplica()) {
      if (site.getIdentity().role().isDepot() || replica.getStatus().pendingEditCount() == 0) {
        return false;
      }
    }
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      return !Futures.awaitResult(
          SnapshotFetcher.isAnyDepotReachable(runtime.getEnvironment(), site));
    }
  }

  /** Stores a depot's refusal of the clock in the replica of {@code site} before it throws it. */
  static Path downloadSnapshot(ProcessContext context, Site site, boolean isFresh) {
    ClockStepDetector clockSteps = new ClockStepDetector(site.getClock());
    try (NodeRuntime runtime = new NodeRuntime(context);
        ProgressBar bar = new ProgressBar(context)) {
      return Futures.awaitResult(
          SnapshotFetcher.downloadSnapshot(
              runtime.getEnvironment(),
              site,
              bar::updateSnapshotProgress,
              isFresh,
              /* requiresCorrectClock= */ true));
    } catch (ClockSkewException skew) {
      try (Replica replica = site.openReplica()) {
        if (!clockSteps.hasStepped()) {
          replica
              .getOutbox()
              .recordProvisionalRefusal(
                  skew.getOffsetMillis(), skew.getEventKind(), skew.getPeerSample());
        }
      }
      throw skew;
    }
  }
}
