package io.syncline.sim.simulation;

import io.syncline.sim.simulation.fault.Fault;
import io.syncline.sim.simulation.regional.RegionalLayout;
import io.syncline.sync.protocol.SyncSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What one seed runs. Each seed enables only some faults, which produces deeper combinations of
 * those than enabling all would.
 *
 * @param depotCount with a {@link RegionalLayout}, the least number of holders of a region
 * @param commitsOnDepots false if the only depot can lose its disk, and with it its own edits
 */
record RunProfile(
    int depotCount,
    int deviceCount,
    int stepCount,
    SyncSettings settings,
    List<Fault> faults,
    boolean commitsOnDepots) {
  /** Each of these can remove the only other copy of an edit that a sole depot loses. */
  private static final Set<Fault> DEVICE_LOSSES =
      Set.of(Fault.DEVICE_RESTORE, Fault.DEVICE_REVOCATION, Fault.SINGLE_FILE_RESTORE);

  private static final Set<Fault> HEADQUARTERS_LOSSES =
      Set.of(
          Fault.HEADQUARTERS_RESTORE,
          Fault.SINGLE_FILE_RESTORE,
          Fault.REVOCATION_ROLLBACK,
          Fault.FLIPPED_BIT);

  static RunProfile generateProfile(
      RandomGenerator random, boolean isPartitioned, @Nullable RegionalLayout layout) {
    int depotCount =
        layout != null ? layout.countMinHolders() : chooseValue(random, 1, 2, 2, 3, 3, 3, 4, 5);
    double faultProbability = random.nextDouble(0.15, 0.6);
    List<Fault> faults = new ArrayList<>();
    for (Fault fault : Fault.values()) {
      if ((layout != null || !fault.isRegional())
          && random.nextDouble() < (fault == Fault.MIGRATION ? 0.8 : faultProbability)) {
        faults.add(fault);
      }
    }
    boolean losesOnlyDepot = depotCount == 1 && faults.contains(Fault.HEADQUARTERS_RESTORE);
    if (losesOnlyDepot) {
      faults.removeAll(DEVICE_LOSSES);
    }
    // No subscribed device has all the blocks of a migration, so a sole depot has their only copy.
    if (isPartitioned
        && depotCount == 1
        && (losesOnlyDepot || faults.contains(Fault.SINGLE_FILE_RESTORE))) {
      faults.remove(Fault.MIGRATION);
    }
    SyncSettings.Builder settings =
        SyncSettings.DEFAULT.toBuilder()
            .setHeartbeatMillis(chooseValue(random, 1_000, 2_000))
            .setLocalPollMillis(chooseValue(random, 500, 2_000))
            .setStatusIntervalMillis(chooseValue(random, 10_000, 60_000))
            .setLogReaderCount(chooseValue(random, 1, 2, 4))
            .setRingCount(chooseValue(random, 1, 3))
            .setMaxRangeBytes(chooseValue(random, 100, 1_000, SyncSettings.DEFAULT.maxRangeBytes()))
            .setMaxDeviceCount(chooseValue(random, 1_000, 1_000, 1_000, 2));
    if (random.nextInt(3) == 0) {
      settings.setRetentionMillis(chooseValue(random, 0, 5_000, 20_000));
    }
    if (random.nextInt(4) == 0 && !losesOnlyDepot) {
      settings.setOwnBatchRetentionMillis(0);
    }
    if (random.nextInt(6) == 0) {
      settings.setMinSnapshotBacklogBytes(0);
    }
    if (random.nextInt(3) == 0) {
      int historyMillis = chooseValue(random, 2_000, 10_000, 7_200_000);
      settings.setDeviceHistoryMillis(historyMillis);
      // Headquarters alone keeps every row clock. Only a complete log returns those that it loses.
      boolean canTruncateLog =
          settings.build().retentionMillis() < SyncSettings.DEFAULT.retentionMillis()
              || faults.contains(Fault.LONG_ABSENCE);
      if (random.nextBoolean()
          && (!canTruncateLog || Collections.disjoint(faults, HEADQUARTERS_LOSSES))) {
        settings.setDepotHistoryMillis(2L * historyMillis);
      }
    }
    // Small ranges come with small parts, so that pulls pause and resume under every fault.
    settings.setFirstPartEditCount(settings.build().maxRangeBytes() / 100);
    // Once the log has deleted them, only an operator recovers the edits of a restored data.db.
    boolean losesOnlyCopy =
        depotCount == 1
            && faults.contains(Fault.SINGLE_FILE_RESTORE)
            && settings.build().retentionMillis() < SyncSettings.DEFAULT.retentionMillis();
    return new RunProfile(
        depotCount,
        random.nextInt(2, 5),
        random.nextInt(40, 120),
        settings.build(),
        faults,
        !losesOnlyDepot && !losesOnlyCopy);
  }

  /**
   * Watching devices keep their connections, so they would fill a depot with few slots for ever.
   */
  boolean allowsWatching() {
    return settings.maxDeviceCount() == SyncSettings.DEFAULT.maxDeviceCount();
  }

  private static int chooseValue(RandomGenerator random, int... values) {
    return values[random.nextInt(values.length)];
  }
}
