package io.syncline.cli.command;

import io.syncline.storage.Replica;
import io.syncline.sync.site.Site;
import java.util.function.Function;
import picocli.CommandLine.Mixin;

/** A command that reports on a site's replica . */
abstract class ReplicaCommand extends SiteCommand {
  @Mixin ReportOption reportOption;

  @Override
  final int runOnSite(Site site) {
    return callWithReplica(site, replica -> runOnReplica(site, replica));
  }

  /**
   * Opens the replica of {@code site} for {@code work}, after the upkeep that each command does.
   */
  static <T> T callWithReplica(Site site, Function<Replica, T> work) {
    try (Replica replica = site.openReplica()) {
      replica.getOutbox().tryRecordClockSample();
      replica.getOutbox().tryBackUpRecords();
      return work.apply(replica);
    }
  }

  /** Returns an {@code ExitCode}. */
  abstract int runOnReplica(Site site, Replica replica);
}
