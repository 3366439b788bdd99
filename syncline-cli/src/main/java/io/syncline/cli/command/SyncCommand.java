package io.syncline.cli.command;

import static io.syncline.cli.output.TextFormat.formatBytes;
import static io.syncline.cli.output.TextFormat.formatCount;
import static io.syncline.cli.output.TextFormat.formatDuration;

import io.syncline.cli.output.Logging;
import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.ShutdownSignal;
import io.syncline.cli.report.MergeWriterReport;
import io.syncline.core.util.Text;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.integrity.ComparisonResult;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Push this site's edits and pull everyone else's.",
    footer = {
      "%nExamples:",
      "  syncline sync laptop",
      "  syncline sync laptop --depot depot2.example.com:7400 --json",
      "  syncline sync laptop --watch"
    })
final class SyncCommand extends SiteCommand {
  @Option(
      names = "--depot",
      paramLabel = "HOST:PORT",
      description = "Use only this depot; repeatable. Default: any known depot.")
  List<Address> depots = new ArrayList<>();

  @Option(names = "--watch", description = "Sync continuously until stopped, retrying failures.")
  boolean isWatching;

  @Mixin ReportOption reportOption;

  private final MergeWriterReport writerReport = new MergeWriterReport();

  @Override
  int runOnSite(Site site) throws InterruptedException {
    if (depots.isEmpty() && site.getDepotAddresses().isEmpty()) {
      depots.addAll(site.getControlStore().getServerAddresses());
    }
    return isWatching ? watchUntilStopped(site) : syncOnce(site);
  }

  /** Prints the result before closing the device, which waits for the checkpoint of the merge. */
  private int syncOnce(Site site) {
    SyncProgressBar progress = new SyncProgressBar(getContext(), writerReport::addMerge);
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        DeviceNode device = runtime.createDevice(site, progress)) {
      SyncResult result;
      try (progress) {
        result = Futures.awaitResult(device.syncOnce(depots));
      }
      printResult(result);
      if (!reportComparison(Futures.awaitResult(device.awaitComparison()))) {
        return ExitCode.FAILED;
      }
      return result.pullProblem() != null
          ? ExitCode.FAILED
          : result.isIsolated() ? ExitCode.ISOLATED : ExitCode.DONE;
    }
  }

  /** Returns false if rows differ from the depot's. */
  private boolean reportComparison(ComparisonResult comparison) {
    comparison.warnings().forEach(this::printWarning);
    if (comparison.isOverdue() && comparison.postponement() != null) {
      printWarning(
          "this site has not compared all its rows with a depot for a week, because "
              + comparison.postponement()
              + "; run 'syncline compare' later");
    }
    return comparison.problem() == null;
  }

  private int watchUntilStopped(Site site) throws InterruptedException {
    Logging.addRotatingFiles(directory, "sync");
    WatchListener listener = new WatchListener(site);
    try (ShutdownSignal shutdown = new ShutdownSignal();
        NodeRuntime runtime = new NodeRuntime(getContext());
        DeviceNode device = runtime.createDevice(site, listener)) {
      device.watchDepots(depots);
      shutdown.awaitRequest(listener.revocation);
    }
    return ExitCode.DONE;
  }

  private void printResult(SyncResult result) {
    reportOption.printOutcome(
        getContext(),
        writerReport.addFieldsAndReset(createReport(result)),
        summarizeResult(result));
    if (result.pullProblem() != null) {
      printWarning(result.pullProblem());
    }
    if (result.isIsolated()) {
      printWarning(
          result.depotName()
              + " reaches no other depot; it has saved the edits and forwards them when it does");
    }
  }

  private static Report createReport(SyncResult result) {
    return new Report()
        .addField("depot", result.depotName())
        .addField("is_isolated", result.isIsolated())
        .addField("pushed_edit_count", result.pushedEditCount())
        .addField("pulled_edit_count", result.pulledEditCount())
        .addField("sent_byte_count", result.sentByteCount())
        .addField("received_byte_count", result.receivedByteCount())
        .addField("initial_schema_version", result.initialSchemaVersion())
        .addField("schema_version", result.schemaVersion())
        .addField("quarantined_edit_count", result.quarantinedEditCount())
        .addField("conflict_count", result.conflictCount())
        .addField("is_snapshot_loaded", result.isSnapshotLoaded())
        .addField("duration_millis", result.durationMillis())
        .addField("pull_problem", result.pullProblem());
  }

  private static String summarizeResult(SyncResult result) {
    return Text.format(
        "%s with %s in %s: pushed %s, pulled %s (%s received%s). Schema version %d%s.%s%s",
        result.pullProblem() == null ? "Synced" : "Incomplete sync",
        result.depotName(),
        formatDuration(Duration.ofMillis(result.durationMillis())),
        formatCount(result.pushedEditCount(), "edit"),
        formatCount(result.pulledEditCount()),
        formatBytes(result.receivedByteCount()),
        result.isSnapshotLoaded() ? ", with a snapshot" : "",
        result.schemaVersion(),
        result.schemaVersion() == result.initialSchemaVersion()
            ? ""
            : ", from " + result.initialSchemaVersion(),
        result.quarantinedEditCount() == 0
            ? ""
            : " In quarantine: " + formatCount(result.quarantinedEditCount(), "edit") + ".",
        result.conflictCount() == 0
            ? ""
            : " "
                + formatCount(result.conflictCount(), "conflict")
                + "; see 'syncline conflicts'.");
  }

  /** Prints each round, and logs a failure unless it repeats the previous one. */
  private final class WatchListener implements SyncListener {
    private final Logger logger = LoggerFactory.getLogger(SyncCommand.class);
    private final CompletableFuture<RuntimeException> revocation = new CompletableFuture<>();
    private final Site site;
    private String lastFailure = "";

    WatchListener(Site site) {
      this.site = site;
    }

    @Override
    public void onMerge(MergeResult result, VersionVector appliedVector) {
      writerReport.addMerge(result);
    }

    @Override
    public void onRoundComplete(SyncResult result) {
      lastFailure = "";
      printResult(result);
    }

    @Override
    public void onFailure(RuntimeException failure) {
      if (site.getControlStore().getView().isSelfRevoked()) {
        revocation.complete(failure);
        return;
      }
      String message = String.valueOf(failure.getMessage());
      if (!message.equals(lastFailure)) {
        logger.warn("sync failed and is retried: {}", message);
      }
      lastFailure = message;
    }
  }
}
