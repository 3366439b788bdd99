package io.syncline.cli.command;

import io.syncline.storage.Replica;
import io.syncline.sync.site.Site;
import picocli.CommandLine.Mixin;

/** A command that reports on a site's replica . */
abstract class ReplicaCommand extends SiteCommand {
  @Mixin ReportOption reportOption;

  @Override
  final int runOnSite(Site site) {
    try (Replica replica = site.openReplica()) {
      replica.getOutbox().tryRecordClockSample();
      replica.getOutbox().tryBackUpRecords();
      return runOnReplica(site, replica);
    }
  }

  /** Returns an {@code ExitCode}. */
  abstract int runOnReplica(Site site, Replica replica);
}
