package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.wire.ClockReading;
import io.syncline.sync.protocol.wire.ConfirmedClocks;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.ClockComparison;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Keeps, as a site record, the readings of each depot's clock that another site or an operator has
 * confirmed, and the boots that {@link ClockDisputes} names. With them any depot can tell a device
 * whether an earlier refusal came from a right clock.
 */
public final class ConfirmedClockRecords {
  private static final int MAX_READING_COUNT = 64;

  private ConfirmedClockRecords() {}

  /** Returns the readings and disputes of all depots that have one of {@code originIds}. */
  static ConfirmedClocks readEvidence(StreamLog log, Collection<Long> originIds) {
    ConfirmedClocks.Builder evidence = ConfirmedClocks.newBuilder();
    if (!originIds.isEmpty()) {
      for (SiteRecord item :
          FleetStatus.readRecords(log, SiteRecord.BodyCase.CONFIRMED_CLOCKS).values()) {
        item.getConfirmedClocks().getReadingsList().stream()
            .filter(reading -> originIds.contains(reading.getUptimeOriginId()))
            .forEach(evidence::addReadings);
        item.getConfirmedClocks().getDisputedOriginIdsList().stream()
            .filter(originIds::contains)
            .forEach(evidence::addDisputedOriginIds);
      }
    }
    return evidence.build();
  }

  /**
   * Returns whether the uptime connects {@code sample} to a confirmed reading of {@code depotId}.
   */
  static boolean isConfirmed(StreamLog log, int depotId, ClockSample sample) {
    return listSamples(log, depotId).stream()
        .flatMapToLong(confirmed -> confirmed.measureStep(sample).stream())
        .anyMatch(stepMillis -> Math.abs(stepMillis) <= Clock.MAX_SKEW_MILLIS);
  }

  /** Returns the last confirmed reading of {@code depotId}, as a passed check. */
  static Optional<ClockEvent> findLastConfirmation(StreamLog log, int depotId) {
    return listSamples(log, depotId).stream()
        .reduce((earlier, later) -> later)
        .map(sample -> new ClockEvent(0, ClockEvent.Kind.ACCEPTANCE, sample, 0));
  }

  /** Returns the confirmed readings of {@code depotId}, oldest first. */
  static List<ClockSample> listSamples(StreamLog log, int depotId) {
    return readRecord(log, depotId).getConfirmedClocks().getReadingsList().stream()
        .map(ClockComparison::decodeReading)
        .toList();
  }

  /**
   * Gives the depot {@code site} trusted time, and returns its clock's reading. Fails if that
   * differs from {@code expectedTime} by over five minutes. Blocks.
   */
  public static Instant confirmClock(Site site, Instant expectedTime) {
    ClockReading reading = ClockComparison.encodeReading(site.getClock());
    Instant time = Instant.ofEpochMilli(reading.getWallMillis());
    if (Duration.between(expectedTime, time)
            .abs()
            .compareTo(Duration.ofMillis(Clock.MAX_SKEW_MILLIS))
        > 0) {
      throw new SynclineException(
          "the clock reads "
              + time
              + ", which differs from "
              + expectedTime
              + " by over 5 minutes; correct it and try again");
    }
    int siteId = site.getIdentity().siteId();
    SiteRecord.Builder update =
        SiteRecord.newBuilder()
            .setSiteId(siteId)
            .setDepotId(siteId)
            .setEpochMillis(reading.getWallMillis());
    try (StreamLog log = site.openLog()) {
      log.callInTransaction(() -> updateRecord(log, update, clocks -> addReading(clocks, reading)));
    }
    return time;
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
    long stepMillis;
    try (StreamLog log = site.openLog()) {
      stepMillis =
          findLastConfirmation(log, site.getIdentity().siteId())
              .map(check -> check.predictOffset(ClockSample.read(site.getClock())).orElse(0))
              .orElse(0L);
    }
    if (stepMillis > Clock.MAX_SKEW_MILLIS) {
      throw new SynclineException(
          "the clock has stepped forward by "
              + ClockComparison.formatOffset(stepMillis)
              + " since another site confirmed it; correct it, or if it is right run 'syncline confirm-clock', and try again");
    }
  }

  /**
   * Returns {@code clocks} with {@code reading} appended. Of readings without a step between them,
   * the first and the last stay.
   */
  static ConfirmedClocks addReading(ConfirmedClocks clocks, ClockReading reading) {
    List<ClockReading> readings = clocks.getReadingsList();
    int count = readings.size();
    ClockSample sample = ClockComparison.decodeReading(reading);
    if (count >= 2
        && readings.subList(count - 2, count).stream()
            .allMatch(earlier -> ClockComparison.decodeReading(earlier).isContinuedBy(sample))) {
      readings = readings.subList(0, count - 1);
    }
    return clocks.toBuilder()
        .clearReadings()
        .addAllReadings(listRetained(readings))
        .addReadings(reading)
        .build();
  }

  /** Returns {@code clocks} with {@code originId} among its disputed origins. */
  static ConfirmedClocks addDispute(ConfirmedClocks clocks, long originId) {
    List<Long> originIds = clocks.getDisputedOriginIdsList();
    return originIds.contains(originId)
        ? clocks
        : clocks.toBuilder()
            .clearDisputedOriginIds()
            .addAllDisputedOriginIds(listRetained(originIds))
            .addDisputedOriginIds(originId)
            .build();
  }

  /**
   * Applies {@code change} to the record that {@code update} names and dates. Returns whether the
   * record changed. Call it inside a transaction.
   */
  static boolean updateRecord(
      StreamLog log, SiteRecord.Builder update, UnaryOperator<ConfirmedClocks> change) {
    SiteRecord stored = readRecord(log, update.getSiteId());
    update.setConfirmedClocks(change.apply(stored.getConfirmedClocks()));
    if (update.getConfirmedClocks().equals(stored.getConfirmedClocks())) {
      return false;
    }
    // The update must replace the stored record also after a backward step. Any update replaces one
    // from the future.
    if (stored.getEpochMillis() < update.getEpochMillis() + Clock.MAX_SKEW_MILLIS) {
      update.setEpochMillis(Math.max(update.getEpochMillis(), stored.getEpochMillis() + 1));
    }
    return FleetStatus.mergeRecords(log, List.of(update.build()), update.getDepotId());
  }

  /** Returns the newest {@code entries} that stay when one more is appended. */
  private static <T> List<T> listRetained(List<T> entries) {
    return entries.subList(Math.max(0, entries.size() + 1 - MAX_READING_COUNT), entries.size());
  }

  private static SiteRecord readRecord(StreamLog log, int depotId) {
    return log.getSiteRecords()
        .findRecord(SiteRecord.CONFIRMED_CLOCKS_FIELD_NUMBER, depotId)
        .flatMap(FleetStatus::parseRecord)
        .orElse(SiteRecord.getDefaultInstance());
  }
}
