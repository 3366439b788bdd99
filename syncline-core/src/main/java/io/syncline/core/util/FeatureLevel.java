package io.syncline.core.util;

import io.syncline.core.SynclineException;
import java.lang.module.ModuleDescriptor.Version;

/**
 * The newest formats that the sites of a fleet may send to each other. A fleet's level only rises,
 * and each site learns of a rise at its own time. So a sender checks the level, and a receiver
 * accepts every format at every level.
 */
public enum FeatureLevel {
  /** Only what release 0.5.0 reads and applies with the same result. */
  LEVEL_5(5, "0.5.0"),

  LEVEL_6(6, "0.6.0");

  public static final FeatureLevel LOWEST = LEVEL_5;
  public static final FeatureLevel HIGHEST = LEVEL_6;

  private final int number;
  private final String minRelease;

  FeatureLevel(int number, String minRelease) {
    this.number = number;
    this.minRelease = minRelease;
  }

  /**
   * Returns the highest level that {@code number} allows. A lower number than that of {@link
   * #LOWEST} counts as that level, because no site syncs with a release that needs it.
   */
  public static FeatureLevel fromNumber(long number) {
    FeatureLevel allowed = LOWEST;
    for (FeatureLevel level : values()) {
      allowed = level.number <= number ? level : allowed;
    }
    return allowed;
  }

  public int getNumber() {
    return number;
  }

  /** Returns the first release that supports this level. */
  public String getMinRelease() {
    return minRelease;
  }

  /** Returns false also if {@code release}, which a peer has reported, is no release number. */
  public boolean isSupportedBy(String release) {
    return release.matches("\\d{1,6}(\\.\\d{1,6}){2}")
        && Version.parse(release).compareTo(Version.parse(minRelease)) >= 0;
  }

  public boolean isAtLeast(FeatureLevel other) {
    return number >= other.number;
  }

  /** Returns what an operator does to bring a fleet to this level. */
  public String describeUpgrade() {
    return Text.format(
        "upgrade every site to release %s ('syncline fleet' lists them), or leave some behind with 'syncline raise-level'",
        minRelease);
  }

  /**
   * Fails, naming {@code feature} and the remedy, unless this level is at least {@code required}.
   */
  public void requireLevel(FeatureLevel required, String feature) {
    if (!isAtLeast(required)) {
      throw new SynclineException(
          Text.format(
              "%s needs feature level %d, and the fleet is at level %d; %s",
              feature, required.number, number, required.describeUpgrade()));
    }
  }
}
