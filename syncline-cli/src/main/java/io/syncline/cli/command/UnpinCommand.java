package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.process.ExitCode;
import io.syncline.storage.Replica;
import io.syncline.sync.site.PinFile;
import io.syncline.sync.site.Site;
import picocli.CommandLine.Command;

@Command(
    description = {
      "Release the site's schema version.",
      "The next 'sync' or 'quarantine --replay' migrates and applies the held edits."
    },
    footer = {"%nExample:", "  syncline unpin laptop && syncline sync laptop"})
final class UnpinCommand extends ReplicaCommand {
  @Override
  int runOnReplica(Site site, Replica replica) {
    replica.getSchema().clearPin();
    PinFile.confirmPin(replica);
    reportOption.printOutcome(
        getContext(),
        new Report()
            .addField("pinned_version", null)
            .addField("schema_version", replica.getSchema().getVersion()),
        "Unpinned. The next 'sync', or 'quarantine --replay' offline, migrates and replays.");
    return ExitCode.DONE;
  }
}
