package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The held batches that await a write outside their own chain. Their column {@code predecessor} has
 * its site id and clock, in 8 bytes each, and {@code awaited_row} the {@link MissingRow}, if any.
 */
public final class AwaitedWrites {
  /** Allows for the clock errors of a batch's author and of a depot. */
  private static final long EXPIRY_MARGIN_MILLIS = 2 * Clock.MAX_SKEW_MILLIS;

  private final Database database;

  public AwaitedWrites(Database database) {
    this.database = database;
  }

  /** Blocks a batch until a batch reaches {@code write}. */
  public void awaitWrite(Hash hash, RequiredWrite write) {
    database.execute(
        "UPDATE _syncline_held SET is_blocked = 1, predecessor = ?, awaited_row = nullif(?, x'') WHERE hash = ?",
        encodeWriteTime(write.time()),
        write.row() == null ? new byte[0] : write.row().encodeRow(),
        hash);
  }

  /** Undoes {@link #awaitWrite} for a batch whose predecessor is not applied. */
  public void awaitPredecessor(Batch batch) {
    database.execute(
        "UPDATE _syncline_held SET is_blocked = 1, predecessor = ?, awaited_row = NULL WHERE hash = ?",
        batch.header().predecessor(),
        batch.hash());
  }

  /** Returns the hashes of the batches that await a row which satisfies {@code isSelected}. */
  public List<Hash> listAwaitingHashes(Predicate<MissingRow> isSelected) {
    List<Hash> hashes = new ArrayList<>();
    database.forEachRow(
        "SELECT hash, awaited_row FROM _syncline_held WHERE awaited_row NOT NULL AND is_blocked",
        row -> {
          if (isSelected.test(MissingRow.decodeRow(row.getBytes(1)))) {
            hashes.add(row.getHash(0));
          }
        });
    return hashes;
  }

  /** Makes the next replay examine a batch that awaits a row. */
  public void unblockBatch(Hash hash) {
    database.execute(
        "UPDATE _syncline_held SET is_blocked = 0 WHERE hash = ? AND awaited_row NOT NULL", hash);
  }

  /**
   * Returns whether {@code batch} must not await {@code write}, because it was skipped, or only a
   * revoked depot had it.
   */
  public boolean isWriteAbandoned(Batch batch, RequiredWrite write) {
    Timestamp writeTime = write.time();
    return (write.row() != null && write.insertHash() == null && isClockSkipped(writeTime))
        || new AppliedBatches(database)
            .isSkipped(batch.header().siteId(), encodeWriteTime(writeTime))
        || new UnverifiedBatches(database)
            .listBatches().stream()
                .map(Batch::header)
                .anyMatch(
                    header ->
                        header.siteId() == writeTime.siteId()
                            && header.maxClock() >= writeTime.clock())
        // The author reports such a write in an envelope, which follows the batch.
        || database.queryLong(
                "SELECT 1 FROM _syncline_held WHERE site_id = ? AND edit_count = 0",
                batch.header().siteId())
            != 0;
  }

  /**
   * Ends every wait for a row that {@code lastTime}'s site wrote until then and that has not
   * arrived.
   */
  public void skipWrites(Timestamp lastTime) {
    database.runInTransaction(
        () -> {
          if (new AppliedBatches(database)
              .recordSkipped(lastTime.siteId(), encodeWriteTime(lastTime))) {
            unblockDependents(lastTime.siteId(), lastTime.clock());
          }
        });
  }

  /**
   * Skips the awaited writes that no depot has. A depot had accepted each before the batch that
   * awaits it was written.
   *
   * @param completeMillis the site has applied or holds what any depot accepted before this time
   */
  public void skipLostWrites(long completeMillis) {
    long maxClock = Timestamp.toClock(Math.max(0, completeMillis - EXPIRY_MARGIN_MILLIS));
    String conditionSql = "is_blocked = 1 AND awaited_row NOT NULL AND max_clock < ?";
    database
        .queryList(
            "SELECT predecessor" + HeldBatches.MISSING_PREDECESSORS_SQL + " AND " + conditionSql,
            row -> decodeSiteId(row.getHash(0)),
            maxClock)
        .stream()
        .distinct()
        .forEach(siteId -> skipWrites(new Timestamp(maxClock, siteId)));
  }

  private boolean isClockSkipped(Timestamp writeTime) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_skipped WHERE site_id = ? AND hash BETWEEN ? AND ?",
            writeTime.siteId(),
            encodeWriteTime(writeTime),
            new Hash(writeTime.siteId(), Long.MAX_VALUE))
        != 0;
  }

  static int decodeSiteId(Hash encodedWriteTime) {
    return (int) encodedWriteTime.high();
  }

  /**
   * Makes the next replay examine the batches that await a write of {@code siteId} up to {@code
   * maxClock}.
   */
  public void unblockDependents(int siteId, long maxClock) {
    database.execute(
        "UPDATE _syncline_held SET is_blocked = 0 WHERE " + formatAwaitedCondition("?1", "0", "?2"),
        siteId,
        maxClock);
  }

  /** Makes the next replay examine every batch that awaits a write. */
  public void unblockAllDependents() {
    database.execute(
        "UPDATE _syncline_held SET is_blocked = 0 WHERE predecessor < ?",
        new Hash(Timestamp.MAX_SITE_ID + 1L, 0));
  }

  /**
   * Returns the batches that lack only a write from {@code minClock} to the end of {@code batch}.
   */
  public List<Batch> listDependents(Batch batch, long minClock, int schemaVersion) {
    return database
        .queryList(
            "SELECT header, hash FROM _syncline_held WHERE "
                + formatAwaitedCondition("?2", "?3", "?4")
                + " AND is_blocked AND required_version <= ?1",
            new BodyStore(database)::mapBatch,
            schemaVersion,
            batch.header().siteId(),
            minClock,
            batch.header().maxClock())
        .stream()
        .filter(dependent -> new HeldBatches(database).isHeldWithHistory(dependent.hash()))
        .toList();
  }

  private static Hash encodeWriteTime(Timestamp writeTime) {
    return new Hash(writeTime.siteId(), writeTime.clock());
  }

  /**
   * Matches an {@link #encodeWriteTime} in a range of clocks, whose start is rounded down to a
   * millisecond.
   */
  static String formatAwaitedCondition(String siteIdSql, String minClockSql, String maxClockSql) {
    return Text.format(
        "predecessor BETWEEN unhex(printf('%%016x%%016x', %1$s, %2$s & ~%4$d)) AND unhex(printf('%%016x%%016x', %1$s, %3$s))",
        siteIdSql, minClockSql, maxClockSql, Timestamp.MAX_COUNTER);
  }
}
