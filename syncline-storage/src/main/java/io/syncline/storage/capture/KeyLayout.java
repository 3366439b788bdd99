package io.syncline.storage.capture;

import io.syncline.core.row.Timestamp;
import java.util.List;
import java.util.Optional;

/**
 * Divides the keys of an INTEGER PRIMARY KEY among the sites.
 *
 * <p>SQLite assigns only keys above a table's maximum, so each site owns a <i>run</i> of
 * consecutive keys in every <i>period</i> of the key space, and skips to its next run when a merge
 * brings a larger key. Long runs keep large statements consecutive and use up keys faster, so the
 * run length decreases from one <i>zone</i> of the key space to the next.
 *
 * <p>The layout is a stored format: sites on different releases must agree on each key's owner.
 */
public final class KeyLayout {
  /** No site assigns a smaller key, so code that reads keys as 32-bit integers fails at once. */
  public static final long MIN_ASSIGNED_KEY = 1L << 32;

  /** A double represents every smaller key exactly. */
  public static final long MIN_LARGE_KEY = 1L << 53;

  /** The end of the first zone, in which an insert after a pause skips up to 512 runs. */
  static final long RANDOM_ZONE_END = MIN_LARGE_KEY / 32;

  /** Each smaller site id has a slot of its own. The other ids take turns in as many slots. */
  private static final int SLOT_COUNT = 8_192;

  private static final int TURN_COUNT = Timestamp.MAX_SITE_ID / SLOT_COUNT;
  private static final int LARGE_KEY_RUN_LENGTH = 8_192;

  /** Consecutive keys of one site. Both ends are inclusive. */
  public record Run(long firstKey, long lastKey) {}

  /**
   * One site's runs in one zone.
   *
   * @param firstRun the first key of the first run
   * @param lastRun the first key of the last run
   * @param rowLimit the number of consecutive keys that every statement can get
   * @param randomRunCount the number of runs among which an insert after a pause chooses
   */
  record Zone(
      long firstRun, long lastRun, long period, int runLength, int rowLimit, int randomRunCount) {}

  private KeyLayout() {}

  /**
   * Returns the first run of {@code siteId} above {@code maxKey}. It is below {@link
   * #MIN_LARGE_KEY} if {@code maxKey} is.
   */
  public static Optional<Run> findRunAbove(long maxKey, int siteId) {
    for (Zone zone : listZones(siteId)) {
      if (maxKey < zone.lastRun && (zone.firstRun < MIN_LARGE_KEY || maxKey >= MIN_LARGE_KEY)) {
        long minKey = Math.max(maxKey + 1, zone.firstRun);
        long firstKey = minKey + (zone.lastRun - minKey) % zone.period;
        return Optional.of(new Run(firstKey, firstKey + (zone.runLength - 1)));
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code key} is in a run of {@code siteId}. */
  public static boolean isKeyOfSite(long key, int siteId) {
    return listZones(siteId).stream()
        .anyMatch(
            zone ->
                key >= zone.firstRun
                    && key - zone.lastRun < zone.runLength
                    && (key - zone.firstRun) % zone.period < zone.runLength);
  }

  /** Returns the zones of {@code siteId} in key order. The last has the large keys. */
  static List<Zone> listZones(int siteId) {
    long unit = RANDOM_ZONE_END;
    return List.of(
        createZone(siteId, MIN_ASSIGNED_KEY, unit, 16_384, 10_000, 512),
        createZone(siteId, unit, 4 * unit, 11_000, 10_000, 1),
        createZone(siteId, 4 * unit, 8 * unit, 1_100, 1_000, 1),
        createZone(siteId, 8 * unit, 28 * unit, 110, 100, 1),
        createZone(siteId, 28 * unit, MIN_LARGE_KEY, 1, 1, 1),
        createLargeKeyZone(siteId));
  }

  private static Zone createZone(
      int siteId, long firstKey, long endKey, int runLength, int rowLimit, int randomRunCount) {
    boolean hasOwnSlot = siteId < SLOT_COUNT;
    long slot = hasOwnSlot ? siteId : siteId + (siteId / SLOT_COUNT - 1L) * SLOT_COUNT;
    long period = 2L * SLOT_COUNT * runLength * (hasOwnSlot ? 1 : TURN_COUNT);
    long firstRun = firstKey + slot * runLength;
    long lastRun = firstRun + (endKey - runLength - firstRun) / period * period;
    return new Zone(firstRun, lastRun, period, runLength, rowLimit, randomRunCount);
  }

  /** Bits 13 to 30 are the site id, as in all keys that release 0.1.0 assigns. */
  private static Zone createLargeKeyZone(int siteId) {
    long period = (Timestamp.MAX_SITE_ID + 1L) * LARGE_KEY_RUN_LENGTH;
    long offset = (long) siteId * LARGE_KEY_RUN_LENGTH;
    long lastRun = Long.MAX_VALUE - period + 1 + offset;
    return new Zone(MIN_LARGE_KEY + offset, lastRun, period, LARGE_KEY_RUN_LENGTH, 5_000, 1);
  }
}
