package io.syncline.sim.checker;

import java.util.Set;

/**
 * When sites leave the previous release, as fractions of the load phase. Servers come first, as
 * {@code docs/upgrading.md} requires.
 */
final class UpgradeSchedule {
  private static final int DEVICE_PERIOD = 12;

  private UpgradeSchedule() {}

  static double getDepotFraction(int depotIndex) {
    return 0.17 + 0.03 * ((depotIndex + 2) % 3);
  }

  /** Some devices upgrade after the load, with unsent edits and several migrations behind. */
  static double getDeviceFraction(int deviceIndex) {
    return Set.of(7, 11).contains(deviceIndex % DEVICE_PERIOD)
        ? 1
        : 0.28 + 0.03 * (deviceIndex % 7);
  }

  static boolean isNeverUpgraded(int deviceIndex) {
    return deviceIndex % DEVICE_PERIOD == 3;
  }
}
