package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.wire.ClockReading;
import io.syncline.sync.protocol.wire.ConfirmedClocks;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.ClockComparison;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;

/**
 * Keeps, as a site record, the readings of each depot's clock that another site has confirmed. With
 * them any depot can tell a device whether an earlier refusal came from a right clock.
 */
public final class ConfirmedClockRecords {
  private static final int MAX_READING_COUNT = 64;

  private ConfirmedClockRecords() {}

  /** Returns the readings of all depots that have one of {@code originIds}. */
  static List<ClockReading> listReadings(StreamLog log, Collection<Long> originIds) {
    return originIds.isEmpty()
        ? List.of()
        : FleetStatus.readRecords(log, SiteRecord.BodyCase.CONFIRMED_CLOCKS).values().stream()
            .flatMap(item -> item.getConfirmedClocks().getReadingsList().stream())
            .filter(reading -> originIds.contains(reading.getUptimeOriginId()))
            .toList();
  }

  /**
   * Returns whether the uptime connects {@code sample} to a confirmed reading of {@code depotId}.
   */
  static boolean isConfirmed(StreamLog log, int depotId, ClockSample sample) {
    return readRecord(log, depotId).getConfirmedClocks().getReadingsList().stream()
        .flatMapToLong(
            reading -> ClockComparison.decodeReading(reading).measureStep(sample).stream())
        .anyMatch(stepMillis -> Math.abs(stepMillis) <= Clock.MAX_SKEW_MILLIS);
  }

  /**
   * Fails if {@code site} is the only depot, and its uptime shows a forward step of over five
   * minutes since its last confirmed reading. Blocks.
   */
  public static void checkNoUnconfirmedStep(Site site) {
    if (site.getControlStore().getView().getDepots().size() > 1
        || !Files.exists(site.getLogFile())) {
      return;
    }
    List<ClockReading> readings;
    try (StreamLog log = site.openLog()) {
      readings =
          readRecord(log, site.getIdentity().siteId()).getConfirmedClocks().getReadingsList();
    }
    long stepMillis =
        readings.isEmpty()
            ? 0
            : ClockComparison.decodeReading(readings.get(readings.size() - 1))
                .measureStep(ClockSample.read(site.getClock()))
                .orElse(0);
    if (stepMillis > Clock.MAX_SKEW_MILLIS) {
      throw new SynclineException(
          "the clock has stepped forward by "
              + ClockComparison.formatOffset(stepMillis)
              + " since another site confirmed it; correct it, or run 'syncline serve' and sync a device with it, and try again");
    }
  }

  /**
   * Appends {@code reading} to the record that {@code update} names and dates, unless it continues
   * the last one. Returns whether it did. Call it inside a transaction.
   */
  static boolean addReading(StreamLog log, SiteRecord.Builder update, ClockReading reading) {
    SiteRecord stored = readRecord(log, update.getSiteId());
    List<ClockReading> readings = stored.getConfirmedClocks().getReadingsList();
    int readingCount = readings.size();
    if (readingCount > 0
        && ClockComparison.decodeReading(readings.get(readingCount - 1))
            .isContinuedBy(ClockComparison.decodeReading(reading))) {
      return false;
    }
    // The update must replace the stored record also after a backward step. Any update replaces one
    // from the future.
    if (stored.getEpochMillis() < reading.getWallMillis() + Clock.MAX_SKEW_MILLIS) {
      update.setEpochMillis(Math.max(update.getEpochMillis(), stored.getEpochMillis() + 1));
    }
    update.setConfirmedClocks(
        ConfirmedClocks.newBuilder()
            .addAllReadings(
                readings.subList(Math.max(0, readingCount + 1 - MAX_READING_COUNT), readingCount))
            .addReadings(reading));
    return FleetStatus.mergeRecords(log, List.of(update.build()), update.getDepotId());
  }

  private static SiteRecord readRecord(StreamLog log, int depotId) {
    return FleetStatus.readRecords(log, SiteRecord.BodyCase.CONFIRMED_CLOCKS)
        .getOrDefault(depotId, SiteRecord.getDefaultInstance());
  }
}
