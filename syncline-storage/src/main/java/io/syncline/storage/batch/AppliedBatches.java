package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.sqlite.Database;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Records which batches were applied, to skip duplicates and to apply each chain in order. Batches
 * are identified by hash because a restored site forks its chain.
 *
 * <p>Old entries shrink to 4-byte fingerprints, packed by site and period. Those only prove a
 * predecessor: a false match must not discard a batch, and applying one again is harmless.
 */
public final class AppliedBatches {
  /** A period is the clock without these low bits: about 70 minutes. */
  private static final int PERIOD_BITS = Timestamp.COUNTER_BITS + 22;

  private final Database database;

  public AppliedBatches(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_applied(site_id INTEGER, max_clock INTEGER, hash BLOB,
          PRIMARY KEY(site_id, max_clock, hash)) WITHOUT ROWID;
        CREATE TABLE _syncline_pruned(site_id INTEGER, period INTEGER, fingerprints BLOB NOT NULL,
          PRIMARY KEY(site_id, period)) WITHOUT ROWID;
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
    return isChainApplied(header.siteId(), header.getPredecessorHead());
  }

  /** Returns whether the batch at {@code head} is applied, pruned, skipped or does not exist. */
  public boolean isChainApplied(int siteId, ChainHead head) {
    return head.sequence() == 0
        || contains(siteId, head.maxClock(), head.hash())
        || readFingerprints(siteId, head.maxClock() >> PERIOD_BITS)
            .contains((int) head.hash().low())
        || database.queryLong(
                "SELECT 1 FROM _syncline_skipped WHERE site_id = ? AND hash = ?",
                siteId,
                head.hash())
            != 0;
  }

  /** Deletes the vector and the records of applied batches. Skip records stay. */
  public void clear() {
    database.executeScript(
        "DELETE FROM _syncline_applied; DELETE FROM _syncline_pruned; DELETE FROM _syncline_vector");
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

  /** Shrinks the entries of batches whose edits were all made before {@code beforeMillis}. */
  public void pruneEntries(long beforeMillis) {
    long clock = Timestamp.toClock(beforeMillis);
    database.forEachRow(
        "SELECT DISTINCT site_id, max_clock >> ? FROM _syncline_applied WHERE max_clock < ?",
        row ->
            addFingerprints(
                row.getInt(0),
                row.getLong(1),
                computeFingerprints(row.getInt(0), row.getLong(1), clock)),
        PERIOD_BITS,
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
        "SELECT site_id, period, fingerprints FROM _syncline_pruned",
        row -> addFingerprints(row.getInt(0), row.getLong(1), decodeFingerprints(row.getBytes(2))));
    source.forEachRow(
        "SELECT site_id, hash FROM _syncline_skipped",
        row -> recordSkipped(row.getInt(0), row.getHash(1)));
    advanceVector(new AppliedBatches(source).getVector());
  }

  /** Returns the sites of which this file has applied a batch that {@code other} may lack. */
  public Set<Integer> findSitesMissingFrom(Database other) {
    AppliedBatches otherBatches = new AppliedBatches(other);
    // A fingerprint alone can match by chance, so it only confirms what the vectors imply.
    Map<Long, Long> otherVector = otherBatches.getVector();
    boolean isCovered =
        getVector().entrySet().stream()
            .allMatch(item -> item.getValue() <= otherVector.getOrDefault(item.getKey(), 0L));
    Set<Integer> siteIds = new HashSet<>();
    database.forEachRow(
        "SELECT site_id, max_clock, hash FROM _syncline_applied",
        row -> {
          int siteId = row.getInt(0);
          Hash hash = row.getHash(2);
          if (!otherBatches.contains(siteId, row.getLong(1), hash)
              && !(isCovered
                  && otherBatches
                      .readFingerprints(siteId, row.getLong(1) >> PERIOD_BITS)
                      .contains((int) hash.low()))) {
            siteIds.add(siteId);
          }
        });
    database.forEachRow(
        "SELECT site_id, period, fingerprints FROM _syncline_pruned",
        row -> {
          if (!isCovered
              || !otherBatches
                  .collectFingerprints(row.getInt(0), row.getLong(1))
                  .containsAll(decodeFingerprints(row.getBytes(2)))) {
            siteIds.add(row.getInt(0));
          }
        });
    return siteIds;
  }

  /** Returns the fingerprints of a period's batches, whether pruned or not. */
  private Set<Integer> collectFingerprints(int siteId, long period) {
    Set<Integer> fingerprints = new HashSet<>(readFingerprints(siteId, period));
    fingerprints.addAll(computeFingerprints(siteId, period, Long.MAX_VALUE));
    return fingerprints;
  }

  private List<Integer> computeFingerprints(int siteId, long period, long beforeClock) {
    return database.queryList(
        "SELECT hash FROM _syncline_applied WHERE site_id = ? AND max_clock >= ? AND max_clock < ?",
        entry -> (int) entry.getHash(0).low(),
        siteId,
        period << PERIOD_BITS,
        Math.min(beforeClock, (period + 1) << PERIOD_BITS));
  }

  private void addFingerprints(int siteId, long period, Collection<Integer> fingerprints) {
    Set<Integer> union = new TreeSet<>(fingerprints);
    union.addAll(readFingerprints(siteId, period));
    ByteBuffer encoded = ByteBuffer.allocate(union.size() * Integer.BYTES);
    union.forEach(encoded::putInt);
    database.execute(
        "INSERT OR REPLACE INTO _syncline_pruned VALUES (?, ?, ?)",
        siteId,
        period,
        encoded.array());
  }

  private List<Integer> readFingerprints(int siteId, long period) {
    return database
        .queryFirst(
            "SELECT fingerprints FROM _syncline_pruned WHERE site_id = ? AND period = ?",
            row -> decodeFingerprints(row.getBytes(0)),
            siteId,
            period)
        .orElse(List.of());
  }

  private static List<Integer> decodeFingerprints(byte[] encoded) {
    ByteBuffer buffer = ByteBuffer.wrap(encoded);
    return IntStream.range(0, encoded.length / Integer.BYTES)
        .mapToObj(index -> buffer.getInt(index * Integer.BYTES))
        .toList();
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
