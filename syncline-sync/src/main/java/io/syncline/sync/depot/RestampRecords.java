package io.syncline.sync.depot;

import io.syncline.storage.log.StreamLog;
import io.syncline.storage.outbox.RestampedRange;
import io.syncline.sync.protocol.wire.RestampedRanges;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.wire.RestampCodec;
import java.util.List;
import java.util.stream.Stream;

/** Keeps each site's restamped ranges as a site record, for a restored copy of that site. */
final class RestampRecords {
  private RestampRecords() {}

  static RestampedRanges readRanges(StreamLog log, int siteId) {
    return readRecord(log, siteId).getRestampedRanges();
  }

  /**
   * Adds the ranges of {@code update} to those stored for its site, and returns whether one was
   * new. Call it inside a transaction.
   */
  static boolean addRanges(StreamLog log, SiteRecord.Builder update) {
    SiteRecord stored = readRecord(log, update.getSiteId());
    List<RestampedRange> known = RestampCodec.decodeRanges(stored.getRestampedRanges());
    List<RestampedRange> union =
        Stream.concat(
                known.stream(), RestampCodec.decodeRanges(update.getRestampedRanges()).stream())
            .distinct()
            .toList();
    update.setRestampedRanges(RestampCodec.encodeRanges(union));
    return union.size() > known.size()
        && FleetStatus.mergeRecords(log, List.of(update.build()), update.getDepotId());
  }

  private static SiteRecord readRecord(StreamLog log, int siteId) {
    return log.getSiteRecords()
        .findRecord(SiteRecord.RESTAMPED_RANGES_FIELD_NUMBER, siteId)
        .flatMap(FleetStatus::parseRecord)
        .orElse(SiteRecord.getDefaultInstance());
  }
}
