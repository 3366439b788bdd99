package io.syncline.sync.depot;

import io.syncline.storage.log.SiteRecordStore;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.depot.RoundHistory.Round;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps each site's {@link RoundHistory} as a site record. Two records merge by union, because a
 * site can sync with two depots that are cut off from each other.
 */
public final class RoundRecords {
  private static final int KIND = SiteRecord.ROUNDS_FIELD_NUMBER;

  /** The source of a union that differs from the received record, so its sender gets it too. */
  private static final int NO_SOURCE_ID = -1;

  private RoundRecords() {}

  /**
   * Returns the history of each site that has one, decoded on demand. Works like {@link
   * FleetStatus#readSites}.
   */
  public static Stream<RoundHistory> readHistories(Site site) {
    try (StreamLog log = site.openLog()) {
      return log.getSiteRecords().listRecords(KIND).stream()
          .flatMap(stored -> FleetStatus.parseRecord(stored).stream())
          .map(RoundRecords::decodeRecord);
    }
  }

  /** Returns the record of the round that has ended with the dated record {@code report}. */
  static SiteRecord createRecord(SiteRecord report, long roundMillis, boolean isInterrupted) {
    int durationMillis = (int) Math.max(0, Math.min(Integer.MAX_VALUE, roundMillis));
    Round round =
        new Round(
            report.getEpochMillis() - durationMillis,
            durationMillis,
            report.getDepotId(),
            isInterrupted);
    return encodeRecord(new RoundHistory(report.getSiteId(), List.of(round)));
  }

  /**
   * Adds the rounds of {@code update} to those stored for its site, and returns whether that
   * changed them. Rounds in the future come from a wrong clock, and are removed. Call it inside a
   * transaction.
   */
  public static boolean mergeRecord(SiteRecordStore store, SiteRecord update, int sourceId) {
    int siteId = update.getSiteId();
    List<Round> received = decodeRecord(update).rounds();
    List<Round> stored =
        store
            .findRecord(KIND, siteId)
            .flatMap(FleetStatus::parseRecord)
            .map(item -> decodeRecord(item).rounds())
            .orElse(List.of());
    if (stored.equals(received)) {
      return false; // Gossip delivers a record from every neighbor.
    }
    long maxMillis = store.getMaxEpochMillis();
    RoundHistory union =
        RoundHistory.selectRounds(
            siteId,
            Stream.concat(stored.stream(), received.stream())
                .filter(round -> round.startMillis() <= maxMillis)
                .toList());
    if (union.rounds().equals(stored)) {
      return false;
    }
    store.replaceRecord(
        KIND,
        siteId,
        0,
        union.rounds().equals(received) ? sourceId : NO_SOURCE_ID,
        encodeRecord(union).toByteArray());
    return true;
  }

  public static SiteRecord encodeRecord(RoundHistory history) {
    return SiteRecord.newBuilder()
        .setSiteId(history.siteId())
        .setRounds(history.encodeColumns())
        .build();
  }

  private static RoundHistory decodeRecord(SiteRecord item) {
    return RoundHistory.decodeColumns(item.getSiteId(), item.getRounds());
  }
}
