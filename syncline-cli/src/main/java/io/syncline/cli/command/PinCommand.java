package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.sync.site.PinFile;
import io.syncline.sync.site.Site;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Cap the site's schema version at the one its application was built for.",
    footer = {"%nExample:", "  syncline pin laptop 12"})
final class PinCommand extends ReplicaCommand {
  @Parameters(
      index = "1",
      paramLabel = "VERSION",
      description =
          "The newest version to apply, besides those that declare syncline_compatible_from.")
  int version;

  @Override
  void validateArguments() {
    checkUsage(version >= 0, "VERSION must not be negative");
  }

  @Override
  int runOnReplica(Site site, Replica replica) {
    replica.getSchema().pinApplication(version);
    PinFile.confirmPin(replica);
    int schemaVersion = replica.getSchema().getVersion();
    reportOption.printOutcome(
        getContext(),
        new Report().addField("pinned_version", version).addField("schema_version", schemaVersion),
        Text.format("Pinned to version %d; the site is on version %d.", version, schemaVersion));
    return ExitCode.DONE;
  }
}
