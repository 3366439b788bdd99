package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.sqlite.Database;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records which batches were applied, to skip duplicates and to apply each chain in order. Batches
 * are identified by hash because a restored site forks its chain. Old entries are pruned: applying
 * a batch again is harmless, and a predecessor no later than a pruned entry counts as applied.
 */
public final class AppliedBatches {
  private final Database database;

  public AppliedBatches(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_applied(site_id INTEGER, max_clock INTEGER, hash BLOB,
          PRIMARY KEY(site_id, max_clock, hash)) WITHOUT ROWID;
        CREATE TABLE _syncline_pruned(site_id INTEGER PRIMARY KEY, max_clock INTEGER NOT NULL);
        CREATE TABLE _syncline_skipped(site_id INTEGER, hash BLOB, PRIMARY KEY(site_id, hash)) WITHOUT ROWID;
        CREATE TABLE _syncline_vector(stream_id INTEGER PRIMARY KEY, end_offset INTEGER NOT NULL)""");
  }

  /** Returns the greatest clock of the site's applied batches; later batches are not duplicates. */
  public long getMaxClock(int siteId) {
    return database.queryLong(
        "SELECT max(max_clock) FROM _syncline_applied WHERE site_id = ?", siteId);
  }

  public boolean isApplied(Batch batch) {
    return contains(batch.header().siteId(), batch.header().maxClock(), batch.hash());
  }

  /** Returns whether the predecessor is applied, pruned, skipped or does not exist. */
  public boolean isPredecessorApplied(BatchHeader header) {
    return header.sequence() == 1
        || contains(header.siteId(), header.predecessorClock(), header.predecessor())
        || database.queryLong(
                """
                SELECT EXISTS (SELECT 1 FROM _syncline_skipped WHERE site_id = ?1 AND hash = ?2)
                  OR (EXISTS (SELECT 1 FROM _syncline_pruned WHERE site_id = ?1 AND max_clock >= ?3)
                    AND NOT EXISTS (SELECT 1 FROM _syncline_held WHERE hash = ?2))""",
                header.siteId(),
                header.predecessor(),
                header.predecessorClock())
            != 0;
  }

  public void recordApplied(Batch batch) {
    database.execute(
        "INSERT OR IGNORE INTO _syncline_applied VALUES (?, ?, ?)",
        batch.header().siteId(),
        batch.header().maxClock(),
        batch.hash());
  }

  /** Returns whether the record is new. */
  public boolean recordSkipped(int siteId, Hash hash) {
    return database.execute("INSERT OR IGNORE INTO _syncline_skipped VALUES (?, ?)", siteId, hash)
        > 0;
  }

  /** Forgets the batches whose edits were all made before {@code beforeMillis}. */
  public void pruneEntries(long beforeMillis) {
    long clock = Timestamp.toClock(beforeMillis);
    database.forEachRow(
        "SELECT site_id, max(max_clock) FROM _syncline_applied WHERE max_clock < ? GROUP BY site_id",
        row -> recordPruned(row.getInt(0), row.getLong(1)),
        clock);
    database.execute("DELETE FROM _syncline_applied WHERE max_clock < ?", clock);
  }

  /** Returns, per stream, the offset up to which every batch is applied or held. */
  public Map<Long, Long> getVector() {
    Map<Long, Long> vector = new TreeMap<>();
    database.forEachRow(
        "SELECT stream_id, end_offset FROM _syncline_vector",
        row -> vector.put(row.getLong(0), row.getLong(1)));
    return vector;
  }

  /** Raises the given streams' offsets. */
  public void advanceVector(Map<Long, Long> offsets) {
    offsets.forEach(
        (streamId, offset) ->
            database.execute(
                "INSERT INTO _syncline_vector VALUES (?1, ?2) ON CONFLICT DO UPDATE SET end_offset = max(end_offset, ?2)",
                streamId,
                offset));
  }

  public void removeStream(long streamId) {
    database.execute("DELETE FROM _syncline_vector WHERE stream_id = ?", streamId);
  }

  /** Adds everything that another replica's file has recorded. */
  public void copyFrom(Database source) {
    source.forEachRow(
        "SELECT site_id, max_clock, hash FROM _syncline_applied",
        row ->
            database.execute(
                "INSERT OR IGNORE INTO _syncline_applied VALUES (?, ?, ?)",
                row.getLong(0),
                row.getLong(1),
                row.getBytes(2)));
    source.forEachRow(
        "SELECT site_id, max_clock FROM _syncline_pruned",
        row -> recordPruned(row.getInt(0), row.getLong(1)));
    source.forEachRow(
        "SELECT site_id, hash FROM _syncline_skipped",
        row -> recordSkipped(row.getInt(0), row.getHash(1)));
    advanceVector(new AppliedBatches(source).getVector());
  }

  private void recordPruned(int siteId, long maxClock) {
    database.execute(
        "INSERT INTO _syncline_pruned VALUES (?1, ?2) ON CONFLICT DO UPDATE SET max_clock = max(max_clock, ?2)",
        siteId,
        maxClock);
  }

  private boolean contains(int siteId, long maxClock, Hash hash) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_applied WHERE site_id = ? AND max_clock = ? AND hash = ?",
            siteId,
            maxClock,
            hash)
        != 0;
  }
}
