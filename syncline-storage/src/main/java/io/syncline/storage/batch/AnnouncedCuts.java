package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells whether this site has every INSERT whose timestamp another site has collected, and which
 * that site's UPDATEs therefore cannot name.
 *
 * <p>A site's <em>cut</em> is a vector that covers what it has collected. Its next batch announces
 * the offsets that have risen. A receiver stores those that its own vector does not cover.
 */
public final class AnnouncedCuts {
  /** The {@code site_id} of the received offsets. Other rows have what that site has announced. */
  private static final int RECEIVED_SITE_ID = 0;

  /** Identifies what this site has announced, so that a seal need not visit the closed streams. */
  private static final String ANNOUNCED_HASH = "announced_cut_hash";

  private final Database database;

  public AnnouncedCuts(Database database) {
    this.database = database;
  }

  /** Idempotent. {@code max_clock} is that of the latest batch that has announced the offset. */
  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_announced_cut(site_id INTEGER, stream_id INTEGER,
          end_offset INTEGER NOT NULL, max_clock INTEGER NOT NULL, PRIMARY KEY(site_id, stream_id)) WITHOUT ROWID""");
  }

  /**
   * Returns the offsets of {@code cut} that the batches of {@code ownSiteId} have not announced.
   */
  public Map<Long, Long> selectUnannouncedOffsets(int ownSiteId, Map<Long, Long> cut) {
    boolean isAnnounced =
        computeHash(ownSiteId, cut) == new Metadata(database).getLong(ANNOUNCED_HASH);
    return isAnnounced ? Map.of() : selectUncovered(cut, readOffsets(ownSiteId));
  }

  /** Call in the transaction that seals {@code batch}. */
  public void recordSealed(Batch batch) {
    BatchHeader header = batch.header();
    Map<Long, Long> offsets = batch.readCutOffsets();
    if (!offsets.isEmpty()) {
      offsets.forEach(
          (streamId, offset) -> raiseOffset(header.siteId(), streamId, offset, header.maxClock()));
      new Metadata(database)
          .setValue(ANNOUNCED_HASH, computeHash(header.siteId(), readOffsets(header.siteId())));
    }
  }

  /** Includes {@code siteId}, because a copy of the file can become another site. */
  private static long computeHash(int siteId, Map<Long, Long> offsets) {
    return siteId + new VersionVector(offsets).computeDigest().hashSum();
  }

  /** Call in the transaction that applies or holds {@code batches}. */
  public void recordReceived(List<Batch> batches) {
    Map<Long, Long> cut = joinCuts(batches);
    if (!cut.isEmpty()) {
      long maxClock =
          batches.stream().mapToLong(batch -> batch.header().maxClock()).max().orElseThrow();
      selectUncovered(cut, new AppliedBatches(database).getVector())
          .forEach((streamId, offset) -> raiseOffset(RECEIVED_SITE_ID, streamId, offset, maxClock));
    }
  }

  /**
   * Returns whether the applied vector, raised to {@code streamOffsets}, covers the received cuts
   * and those of {@code newBatches}.
   */
  public boolean areCutsCovered(List<Batch> newBatches, Map<Long, Long> streamOffsets) {
    Map<Long, Long> cut = joinCuts(newBatches);
    readOffsets(RECEIVED_SITE_ID)
        .forEach((streamId, offset) -> cut.merge(streamId, offset, Math::max));
    return selectUncovered(
            selectUncovered(cut, streamOffsets), new AppliedBatches(database).getVector())
        .isEmpty();
  }

  /** Adds the received offsets of another replica's file. */
  void copyFrom(Database source) {
    source.forEachRow(
        "SELECT stream_id, end_offset, max_clock FROM _syncline_announced_cut WHERE site_id = ?",
        row -> raiseOffset(RECEIVED_SITE_ID, row.getLong(0), row.getLong(1), row.getLong(2)),
        RECEIVED_SITE_ID);
  }

  /**
   * Forgets the received offsets of the batches before {@code maxClock}: each is covered or lost.
   */
  void removeOffsets(long maxClock) {
    String fromSql = " FROM _syncline_announced_cut WHERE site_id = ? AND max_clock < ?";
    if (database.queryLong("SELECT 1" + fromSql, RECEIVED_SITE_ID, maxClock) != 0) {
      database.runInTransaction(
          () -> database.execute("DELETE" + fromSql, RECEIVED_SITE_ID, maxClock));
    }
  }

  private static Map<Long, Long> joinCuts(List<Batch> batches) {
    Map<Long, Long> cut = new TreeMap<>();
    batches.forEach(
        batch ->
            batch
                .readCutOffsets()
                .forEach((streamId, offset) -> cut.merge(streamId, offset, Math::max)));
    return cut;
  }

  private static Map<Long, Long> selectUncovered(Map<Long, Long> offsets, Map<Long, Long> vector) {
    Map<Long, Long> uncovered = new TreeMap<>(offsets);
    uncovered
        .entrySet()
        .removeIf(entry -> entry.getValue() <= vector.getOrDefault(entry.getKey(), 0L));
    return uncovered;
  }

  private Map<Long, Long> readOffsets(int siteId) {
    Map<Long, Long> offsets = new TreeMap<>();
    database.forEachRow(
        "SELECT stream_id, end_offset FROM _syncline_announced_cut WHERE site_id = ?",
        row -> offsets.put(row.getLong(0), row.getLong(1)),
        siteId);
    return offsets;
  }

  private void raiseOffset(int siteId, long streamId, long offset, long maxClock) {
    database.execute(
        "INSERT INTO _syncline_announced_cut VALUES (?1, ?2, ?3, ?4)"
            + " ON CONFLICT DO UPDATE SET end_offset = max(end_offset, ?3), max_clock = max(max_clock, ?4)",
        siteId,
        streamId,
        offset,
        maxClock);
  }
}
