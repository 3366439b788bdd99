package io.syncline.sync.depot;

import com.google.protobuf.InvalidProtocolBufferException;
import io.syncline.core.util.FeatureLevel;
import io.syncline.storage.log.SiteRecordStore;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.connection.PeerVersion;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.EnrolledSite;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Site;
import java.util.BitSet;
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

  /** Returns the names of {@link #findOutdatedSiteIds}. Works like {@link #readSites}. */
  public static List<String> listOutdatedSiteNames(Site site) {
    try (StreamLog log = site.openLog()) {
      BitSet siteIds = findOutdatedSiteIds(site.getControlStore(), log);
      return site.getControlStore().listSites().stream()
          .map(EnrolledSite::identity)
          .filter(identity -> siteIds.get(identity.siteId()))
          .map(SiteIdentity::name)
          .toList();
    }
  }

  /**
   * Returns the other unrevoked sites whose release does not support the highest feature level.
   * Below that level they include each site without a report, which any release may have joined.
   */
  static BitSet findOutdatedSiteIds(ControlStore store, StreamLog log) {
    FleetView view = store.refreshView();
    Map<Integer, SiteRecord> reports = readRecords(log, SiteRecord.BodyCase.STATUS);
    BitSet outdatedIds = new BitSet();
    store.readEnrolledSiteIds().stream()
        .filter(siteId -> siteId != store.getIdentity().siteId() && !view.isRevoked(siteId))
        .filter(
            siteId -> {
              SiteRecord report = reports.get(siteId);
              return report == null
                  ? view.getFeatureLevel() != FeatureLevel.HIGHEST
                  : !FeatureLevel.HIGHEST.isSupportedBy(report.getStatus().getRelease());
            })
        .forEach(outdatedIds::set);
    return outdatedIds;
  }

  static Map<Integer, SiteRecord> readRecords(StreamLog log, SiteRecord.BodyCase kind) {
    Map<Integer, SiteRecord> records = new TreeMap<>();
    for (SiteRecordStore.StoredRecord stored : log.getSiteRecords().listRecords(kind.getNumber())) {
      parseRecord(stored).ifPresent(parsed -> records.put(parsed.getSiteId(), parsed));
    }
    return records;
  }

  /** Merges {@code records} with the stored ones, and returns whether one of those changed. */
  static boolean mergeRecords(StreamLog log, List<SiteRecord> records, int sourceId) {
    boolean hasChanged = false;
    for (SiteRecord item : records) {
      int kind = item.getBodyCase().getNumber();
      hasChanged |=
          item.hasRounds()
              ? RoundRecords.mergeRecord(log.getSiteRecords(), item, sourceId)
              : log.getSiteRecords()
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
        PeerVersion.parseRelease(status.getRelease()),
        status.getUnreachableDepotIdsList(),
        status.getConflictCount(),
        status.hasOldestUnsentMillis() || status.getPendingEditCount() > 0
            ? status.getOldestUnsentMillis()
            : null,
        status.getIsWatching(),
        status.hasHasFileWarning() ? status.getHasFileWarning() : !status.getWarning().isEmpty());
  }

  private static SiteStatus.@Nullable ClockRefusal toRefusal(@Nullable SiteRecord item) {
    return item == null
        ? null
        : new SiteStatus.ClockRefusal(
            item.getEpochMillis(), item.getDepotId(), item.getClockOffsetMillis());
  }
}
