package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.util.Text;
import io.syncline.storage.outbox.Outbox;
import io.syncline.sync.depot.RecoveredBatches;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.site.SnapshotFile;
import io.syncline.sync.wire.ClockProbe;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

  @Option(
      names = "--written-at",
      paramLabel = "TIME",
      description =
          "When FILE was written, by another clock than its device's, in ISO 8601 with its UTC offset. Needed for unsent edits of a device that has rebooted or slept since its last sync.")
  @Nullable OffsetDateTime writeTime;

  @Option(
      names = "--allow-missing-partitions",
      description =
          "Replace a depot's corrupt data.db although the snapshots so far lack some partitions. Their rows are lost, except for the edits in the log.")
  boolean allowsMissingPartitions;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) {
    List<String> missingNames =
        SnapshotFile.importSnapshot(
            site,
            file,
            writeTime == null ? null : writeTime.toInstant(),
            allowsMissingPartitions,
            batchFiles -> RecoveredBatches.appendBatches(site, batchFiles),
            outbox -> recordClockRefusal(site, outbox));
    reportOption.printOutcome(
        getContext(),
        new Report().addField("file", file).addField("missing_partitions", missingNames),
        !missingNames.isEmpty()
            ? Text.format(
                "Stored %s. %s is not replaced yet: run 'syncline recover' with snapshots of the partitions %s, or with --allow-missing-partitions if no site has them.",
                file, site.getDatabaseFile(), missingNames)
            : "Merged " + file + " into " + site.getDatabaseFile() + ".");
    return ExitCode.DONE;
  }

  /** Probes the reachable depots, and stores a verified one's refusal in {@code outbox}. */
  private void recordClockRefusal(Site site, Outbox outbox) {
    ClockStepDetector clockSteps = new ClockStepDetector(site.getClock());
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      Futures.awaitResult(ClockProbe.checkClock(runtime.getEnvironment(), site.getControlStore()));
    } catch (ClockSkewException skew) {
      clockSteps.checkNoStep();
      outbox.recordProvisionalRefusal(
          skew.getOffsetMillis(), skew.getEventKind(), skew.getPeerSample());
    }
  }
}
