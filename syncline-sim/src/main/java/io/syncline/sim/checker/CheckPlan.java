package io.syncline.sim.checker;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that all recorders and the verifier share. A device's behaviour follows from its
 * index. Depot 0 is headquarters.
 *
 * @param previousLauncher the launcher of the release that the sites start on; null for this one
 * @param historySeconds how long devices keep row clocks, and half as long as depots do; 0 for the
 *     defaults
 */
record CheckPlan(
    long seed,
    List<String> depotAddresses,
    int deviceCount,
    int loadSeconds,
    int faultIntervalSeconds,
    int drainTimeoutSeconds,
    BulkWorkload bulkWorkload,
    boolean revokesDepot,
    @Nullable String previousLauncher,
    int historySeconds) {
  static final int REVOKED_DEVICE = 5;

  /** The revocation follows this version's migration and precedes the next one. */
  static final int REVOCATION_VERSION = 3;

  /** The same for the revocation of the last depot. */
  static final int DEPOT_REVOCATION_VERSION = 4;

  private static final int MIN_DEVICE_COUNT = REVOKED_DEVICE + 1;
  private static final String FILE_NAME = "plan.json";

  CheckPlan {
    if (depotAddresses.size() < (revokesDepot ? 3 : 1)
        || deviceCount < MIN_DEVICE_COUNT
        || loadSeconds < 1
        || faultIntervalSeconds < 1
        || drainTimeoutSeconds < 1
        || historySeconds < 0) {
      throw new SynclineException(
          Text.format(
              "a check needs a depot (3 to revoke one), %d devices and positive durations; got %d depots and %d devices",
              MIN_DEVICE_COUNT, depotAddresses.size(), deviceCount));
    }
  }

  static CheckPlan readPlan(Path planDirectory) throws IOException {
    return EventLog.JSON.readValue(planDirectory.resolve(FILE_NAME).toFile(), CheckPlan.class);
  }

  void writePlan(Path planDirectory) throws IOException {
    EventLog.JSON.writeValue(planDirectory.resolve(FILE_NAME).toFile(), this);
  }

  static String getDepotName(int depotIndex) {
    return depotIndex == 0 ? "headquarters" : "depot-" + depotIndex;
  }

  boolean isRevokedDepot(int depotIndex) {
    return revokesDepot && depotIndex == depotAddresses.size() - 1;
  }

  List<String> listUnrevokedAddresses() {
    return depotAddresses.subList(0, depotAddresses.size() - (revokesDepot ? 1 : 0));
  }

  static String getDeviceName(int deviceIndex) {
    return "device-" + deviceIndex;
  }

  /** Whether the device runs {@code sync --watch}, and not one {@code sync} after another. */
  static boolean usesWatch(int deviceIndex) {
    return deviceIndex % 3 != 0;
  }

  /** Whether the device writes through the JDBC driver, and not a plain SQLite connection. */
  static boolean usesDriver(int deviceIndex) {
    return deviceIndex % 2 == 0;
  }

  static boolean hasClockFaults(int deviceIndex) {
    return deviceIndex % 7 == 1;
  }

  /** The revoked device could not regain its edits, and a pinned one could not load a snapshot. */
  static boolean hasRestores(int deviceIndex) {
    return deviceIndex % 10 == 0;
  }

  static boolean hasFlippedBits(int deviceIndex) {
    return deviceIndex % 10 == 6;
  }

  /** Whether the device sometimes writes offline for longer than any site keeps row clocks. */
  boolean hasOfflinePeriods(int deviceIndex) {
    return historySeconds > 0 && deviceIndex % 4 == 1 && deviceIndex != REVOKED_DEVICE;
  }

  List<String> listJvmOptions() {
    return historySeconds == 0
        ? List.of()
        : List.of(
            "-Dsyncline.history.deviceMillis=" + historySeconds * 1000L,
            "-Dsyncline.history.depotMillis=" + historySeconds * 2000L);
  }

  boolean keepsPreviousRelease(int deviceIndex) {
    return previousLauncher != null && UpgradeSchedule.isNeverUpgraded(deviceIndex);
  }

  /** Whether the device joins in the middle of the load. */
  static boolean joinsLate(int deviceIndex) {
    return deviceIndex % 25 == 4;
  }

  static Optional<Integer> findPinnedVersion(int deviceIndex) {
    return deviceIndex % 5 == 2
        ? Optional.of(1 + deviceIndex / 5 % (Workload.LAST_VERSION - 1))
        : Optional.empty();
  }

  /** Whether {@code authors} contains every device that is never revoked. */
  boolean containsAllAuthors(Set<Integer> authors) {
    return IntStream.range(0, deviceCount)
        .allMatch(index -> index == REVOKED_DEVICE || authors.contains(index));
  }
}
