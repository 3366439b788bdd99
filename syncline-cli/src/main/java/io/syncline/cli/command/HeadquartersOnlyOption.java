package io.syncline.cli.command;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sync.control.FleetView;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * Keeps a fleet with regional depots from getting a device that can sync only with headquarters.
 */
final class HeadquartersOnlyOption {
  /** Hidden while regional depots are switched off; see {@link EnrollCommand}. */
  @Option(
      names = "--allow-headquarters-only",
      hidden = true,
      description =
          "Accept partitions of a device that no single depot holds, except headquarters.")
  boolean isAllowed;

  /** Takes the subscriptions of the depots that the same command enrolls. */
  void checkCoverage(
      FleetView view, List<Subscription> newDepots, String deviceName, Subscription subscription) {
    // An unknown name gets the more specific error of the authority.
    if (!isAllowed
        && view.getPartitionRecords().getNames().containsAll(subscription.getNames())
        && (view.getHolders().hasRegionalDepot()
            || !newDepots.stream().allMatch(Subscription::isAll))
        && view.getHolders().listCoveringDepots(subscription).size() < 2
        && newDepots.stream().noneMatch(depot -> depot.covers(subscription))) {
      throw new SynclineException(
          Text.format(
              "only headquarters holds every partition of '%s' (%s), so that device could sync with no other depot; choose partitions of one depot ('syncline fleet' lists them), or pass --allow-headquarters-only",
              deviceName, subscription));
    }
  }
}
