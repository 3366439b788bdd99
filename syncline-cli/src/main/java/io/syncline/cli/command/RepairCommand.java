package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.drift.ReferenceNeededException;
import io.syncline.storage.migration.RepairReport;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Undo schema changes made outside a migration, and record the writes that capture missed.",
      "A table that lost its capture triggers is compared with a reference to find the writes that were missed. With --reference, every table is. Exits with 1 if a problem remains."
    },
    footer = {
      "%nExamples:",
      "  syncline sync laptop; syncline repair laptop",
      "  syncline repair laptop --reference other-site/data.db"
    })
final class RepairCommand extends SiteCommand {
  @Mixin ReportOption reportOption;

  @Option(
      names = "--reference",
      paramLabel = "FILE.db",
      description = "Another site's data.db. Default: a snapshot from a depot, after 'sync'.")
  @Nullable Path referenceFile;

  @Option(
      names = "--from-local-rows",
      description = "Without a reference: record every row of such a table as a new edit.")
  boolean isUsingLocalRows;

  private boolean isSnapshotDownloaded;

  @Override
  void validateArguments() {
    checkUsage(
        referenceFile == null || !isUsingLocalRows, "pass either --reference or --from-local-rows");
  }

  @Override
  int runOnSite(Site site) {
    RepairReport report =
        ReplicaCommand.callWithReplica(site, replica -> repairReplica(site, replica));
    if (isSnapshotDownloaded
        && !report.tablesWithNewRowids().isEmpty()
        && !site.getIdentity().role().isDepot()) {
      sendNewRows(site, report);
    }
    List<String> lines = new ArrayList<>(report.actions());
    report.problems().forEach(problem -> lines.add("Not repaired: " + problem));
    reportOption.printOutcome(
        getContext(),
        new Report().addField("actions", report.actions()).addField("problems", report.problems()),
        lines.isEmpty() ? describeEmptyReport() : String.join("\n", lines));
    return report.problems().isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
  }

  /** The repair of another site detects an equal key only if its snapshot has this site's row. */
  private void sendNewRows(Site site, RepairReport report) {
    String tableNames = String.join(", ", report.tablesWithNewRowids());
    try (NodeRuntime runtime = new NodeRuntime(getContext());
        SyncProgressBar progress = new SyncProgressBar(getContext());
        DeviceNode device = runtime.createDevice(site, progress)) {
      SyncResult result = Futures.awaitResult(device.syncOnce());
      report
          .actions()
          .add(
              Text.format(
                  "synced with %s, to send the new rows of %s", result.depotName(), tableNames));
      if (result.pullProblem() != null) {
        printWarning(result.pullProblem());
      }
    } catch (SynclineException failure) {
      report
          .problems()
          .add(
              Text.format(
                  "the new rows of %s are recorded but can be unsent (%s); sync this site before another site repairs, or rows with equal keys merge",
                  tableNames, failure.getMessage()));
    }
  }

  private String describeEmptyReport() {
    return referenceFile != null
        ? "Nothing to repair."
        : "Nothing to repair. The rows were not compared; --reference compares them.";
  }

  private RepairReport repairReplica(Site site, Replica replica) {
    ReplicaRepair repair = new ReplicaRepair(replica);
    if (isUsingLocalRows) {
      return repair.repairFromLocalRows();
    } else if (referenceFile != null) {
      return repair.repairAndCompare(referenceFile);
    }
    try {
      return repair.repairReplica(null);
    } catch (ReferenceNeededException e) {
      if (isOnlyFullCopy(site)) {
        throw new SynclineException(
            "the repair needs a reference, and no other depot holds every partition; use --from-local-rows, or restore a backup into a new directory, which discards the uncaptured writes",
            e);
      }

      // A cached snapshot can lack the new rows that the repair of another site has just sent.
      Path snapshot = SnapshotCommand.downloadSnapshot(getContext(), site, /* isFresh= */ true);
      isSnapshotDownloaded = true;
      try {
        site.installMigrations(replica); // The download has fetched the control records.
        return repair.repairFromSnapshot(snapshot);
      } finally {
        DurableFiles.deleteRecursively(snapshot);
      }
    }
  }
}
