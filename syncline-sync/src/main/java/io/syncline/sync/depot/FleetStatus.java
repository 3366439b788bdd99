package io.syncline.sync.depot;

import com.google.protobuf.InvalidProtocolBufferException;
import io.syncline.storage.log.SiteRecordStore;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.control.PeerVersion;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads what the depots have told each other about the sites. */
public final class FleetStatus {
  private FleetStatus() {}

  /**
   * Returns, by id, the sites that have contacted any depot. Blocks, and works from any process on
   * a depot's directory, whether or not the depot runs.
   */
  public static List<SiteStatus> readSites(Site site) {
    try (StreamLog log = site.openLog()) {
      Map<Integer, SiteRecord> syncs = readRecords(log, SiteRecord.BodyCase.STATUS);
      Map<Integer, SiteRecord> refusals = readRecords(log, SiteRecord.BodyCase.CLOCK_OFFSET_MILLIS);
      Set<Integer> siteIds = new TreeSet<>(syncs.keySet());
      siteIds.addAll(refusals.keySet());
      return siteIds.stream()
          .map(id -> new SiteStatus(id, toSync(syncs.get(id)), toRefusal(refusals.get(id))))
          .toList();
    }
  }

  static Map<Integer, SiteRecord> readRecords(StreamLog log, SiteRecord.BodyCase kind) {
    Map<Integer, SiteRecord> records = new TreeMap<>();
    for (SiteRecordStore.StoredRecord stored : log.getSiteRecords().listRecords(kind.getNumber())) {
      parseRecord(stored).ifPresent(parsed -> records.put(parsed.getSiteId(), parsed));
    }
    return records;
  }

  /** Stores the records that are later than the stored ones, and returns whether there was one. */
  static boolean mergeRecords(StreamLog log, List<SiteRecord> records, int sourceId) {
    boolean hasChanged = false;
    for (SiteRecord item : records) {
      int kind = item.getBodyCase().getNumber();
      hasChanged |=
          log.getSiteRecords()
              .mergeRecord(
                  kind, item.getSiteId(), item.getEpochMillis(), sourceId, item.toByteArray());
    }
    return hasChanged;
  }

  /** Empty for a damaged record, which the site's next report replaces. */
  static Optional<SiteRecord> parseRecord(SiteRecordStore.StoredRecord stored) {
    try {
      return Optional.of(SiteRecord.parseFrom(stored.encoded()));
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }

  private static SiteStatus.@Nullable Sync toSync(@Nullable SiteRecord item) {
    if (item == null) {
      return null;
    }
    Status status = item.getStatus();
    return new SiteStatus.Sync(
        item.getEpochMillis(),
        item.getDepotId(),
        status.getDurationMillis(),
        status.getSchemaVersion(),
        status.hasPinnedVersion() ? status.getPinnedVersion() : null,
        status.getPendingEditCount(),
        status.getQuarantinedEditCount(),
        status.getDroppedValueCount(),
        status.getProblem().isEmpty() ? null : PeerText.sanitizeText(status.getProblem()),
        status.getWarning().isEmpty() ? null : PeerText.sanitizeText(status.getWarning()),
        status.getRelease().isEmpty()
            ? PeerVersion.FIRST.release()
            : PeerText.sanitizeText(status.getRelease()),
        status.getUnreachableDepotIdsList(),
        status.getConflictCount(),
        status.hasOldestUnsentMillis() || status.getPendingEditCount() > 0
            ? status.getOldestUnsentMillis()
            : null);
  }

  private static SiteStatus.@Nullable ClockRefusal toRefusal(@Nullable SiteRecord item) {
    return item == null
        ? null
        : new SiteStatus.ClockRefusal(
            item.getEpochMillis(), item.getDepotId(), item.getClockOffsetMillis());
  }
}
