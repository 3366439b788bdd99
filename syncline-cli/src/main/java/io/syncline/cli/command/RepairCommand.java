package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.drift.ReferenceNeededException;
import io.syncline.storage.migration.RepairReport;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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
final class RepairCommand extends ReplicaCommand {
  @Option(
      names = "--reference",
      paramLabel = "FILE.db",
      description = "Another site's data.db. Default: a snapshot from a depot, after 'sync'.")
  @Nullable Path referenceFile;

  @Option(
      names = "--from-local-rows",
      description = "Without a reference: record every row of such a table as a new edit.")
  boolean isUsingLocalRows;

  @Override
  void validateArguments() {
    checkUsage(
        referenceFile == null || !isUsingLocalRows, "pass either --reference or --from-local-rows");
  }

  @Override
  int runOnReplica(Site site, Replica replica) {
    RepairReport report = repairReplica(site, replica);
    List<String> lines = new ArrayList<>(report.actions());
    report.problems().forEach(problem -> lines.add("Not repaired: " + problem));
    reportOption.printOutcome(
        getContext(),
        new Report().addField("actions", report.actions()).addField("problems", report.problems()),
        lines.isEmpty() ? describeEmptyReport() : String.join("\n", lines));
    return report.problems().isEmpty() ? ExitCode.DONE : ExitCode.FAILED;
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
      Path snapshot = SnapshotCommand.downloadSnapshot(getContext(), site);
      try {
        site.installMigrations(replica); // The download has fetched the control records.
        return repair.repairFromSnapshot(snapshot);
      } finally {
        DurableFiles.deleteRecursively(snapshot);
      }
    }
  }
}
