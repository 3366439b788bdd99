package io.syncline.planner.correction;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.LateEditQueue.Row;
import io.syncline.storage.sqlite.Metadata;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records in a shadow which corrections a site had certainly applied when it wrote on the new
 * schema. Headquarters applies each one as it sends it, and an author migrates only with those that
 * precede the confirmation of its edits. No batch says which corrections another site had.
 */
final class SeenCorrections {
  private final Migration migration;
  private final RowReader shadow;

  /** By site id, the clock after which its writes follow the correction of this run. */
  private final Map<Integer, Long> clocksBySiteId = new TreeMap<>();

  SeenCorrections(Migration migration, RowReader shadow) {
    this.migration = migration;
    this.shadow = shadow;
  }

  /**
   * Call for each late edit of a run. An edit counts only if it postpones its author's migration.
   */
  void addLateEdit(Row edit) {
    CorrectionComputation.streamUsedTimes(migration, edit)
        .filter(
            time ->
                time.siteId() > Migration.AUTHOR_SITE_ID
                    && !Migration.isReservedSiteId(time.siteId()))
        .forEach(time -> addSite(time.siteId(), time.clock()));
  }

  void addSite(int siteId, long clock) {
    clocksBySiteId.merge(siteId, clock, Math::max);
  }

  /** Stores that the added sites have the corrections up to {@code correctionClock}. */
  void storeSites(long correctionClock) {
    Metadata metadata = new Metadata(shadow.getDatabase());
    clocksBySiteId.forEach(
        (siteId, clock) -> metadata.setValue(formatPrefix(siteId) + clock, correctionClock));
    clocksBySiteId.clear();
  }

  /** Returns whether the edit at {@code editTime} follows the correction's write of {@code row}. */
  boolean hasSeen(Timestamp editTime, RowId row, Timestamp writeTime) {
    if (writeTime.clock() > migration.getResidualEffects().clock()) {
      // The write is dated directly after the late edit that it corrects.
      return editTime.isAfter(writeTime)
          && CorrectionComputation.streamTimes(shadow.readClock(row))
              .anyMatch(
                  late -> late.siteId() == editTime.siteId() && late.clock() == writeTime.clock());
    }
    return writeTime.clock()
        <= shadow
            .getDatabase()
            .queryLong(
                "SELECT max(value) FROM _syncline_meta WHERE name GLOB ?1 AND CAST(substr(name, length(?1)) AS INTEGER) < ?2",
                formatPrefix(editTime.siteId()) + "*",
                editTime.clock());
  }

  private static String formatPrefix(int siteId) {
    return "seen_correction:" + siteId + ":";
  }
}
