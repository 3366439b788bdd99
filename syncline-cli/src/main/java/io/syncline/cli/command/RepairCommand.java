package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.storage.Replica;
import io.syncline.storage.schema.SchemaRepair;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Undo schema changes made outside a migration, and keep every edit.",
      "A table that lost its capture triggers is compared with a reference to find the writes that"
          + " were missed."
    },
    footer = {
      "%nExamples:",
      "  syncline repair laptop",
      "  syncline repair laptop --reference other-site/data.db"
    })
final class RepairCommand extends ReplicaCommand {
  @Option(
      names = "--reference",
      paramLabel = "FILE.db",
      description = "The data.db of another site that has everything this site has synced.")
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
    SchemaRepair repair = new SchemaRepair(replica.getSchema());
    List<String> actions =
        isUsingLocalRows ? repair.repairFromLocalRows() : repair.repairSchema(referenceFile);
    reportOption.printOutcome(
        getContext(),
        new Report().addField("actions", actions),
        actions.isEmpty() ? "Nothing to repair." : String.join("\n", actions));
    return ExitCode.DONE;
  }
}
