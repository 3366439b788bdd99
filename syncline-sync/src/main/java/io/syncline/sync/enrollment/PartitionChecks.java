package io.syncline.sync.enrollment;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.FeatureLevel;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.security.Role;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Validates the partitions and subscriptions that headquarters is asked to sign. */
public final class PartitionChecks {
  private PartitionChecks() {}

  public static void checkPartitioned(FleetView view) {
    if (!view.isPartitioned()) {
      throw new SynclineException(
          "this fleet has no partition column; only 'syncline init --partition-column' creates a fleet with one (see docs/partitions.md)");
    }
  }

  static void checkRole(String siteName, Role role) {
    if (role.isDepot()) {
      throw new SynclineException(
          Text.format(
              "cannot change the partitions of '%s': only a device can change its subscription, and a depot keeps that of its enrollment",
              siteName));
    }
  }

  /** An earlier release would take a regional depot for a full copy. */
  static void checkRegionalLevel(String depotName, FleetView view) {
    if (!view.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_6)) {
      throw new SynclineException(
          Text.format(
              "cannot enroll the depot '%s' with partitions: that needs feature level %d, and the fleet has %d; upgrade every site, or run 'syncline raise-level'",
              depotName, FeatureLevel.LEVEL_6.getNumber(), view.getFeatureLevel().getNumber()));
    }
  }

  /** Fails unless the fleet has each partition of {@code subscription}. */
  static void checkSubscription(Subscription subscription, FleetView view) {
    Set<String> knownNames = view.getPartitionRecords().getNames();
    for (String name : subscription.getNames()) {
      checkPartitioned(view);
      if (!knownNames.contains(name)) {
        Partitions.checkName(name);
        throw new SynclineException(
            Text.format(
                "the fleet has no partition '%s'; %s",
                name,
                knownNames.stream()
                    .filter(name::equalsIgnoreCase)
                    .findFirst()
                    .map(similar -> "names are case-sensitive, and it has '" + similar + "'")
                    .orElse(
                        "'syncline partition list' shows the names, and 'syncline partition add' adds one")));
      }
    }
  }

  /** Returns those of {@code names} that need a record, and fails if the fleet cannot have them. */
  static List<String> selectNewNames(List<String> names, FleetView view) {
    checkPartitioned(view);
    Set<String> allNames = new TreeSet<>(view.getPartitionRecords().getNames());
    allNames.addAll(names);
    PartitionStore.checkNames(allNames);
    return names.stream()
        .distinct()
        .filter(name -> !view.getPartitionRecords().isAnnounced(name))
        .toList();
  }
}
