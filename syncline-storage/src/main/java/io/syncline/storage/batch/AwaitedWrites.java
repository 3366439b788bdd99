package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.Envelope;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.SeenInsert;
import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Stores the {@link Dependency} that blocks each held batch: its {@code awaitedHash} in the column
 * {@code predecessor}, and its {@link MissingRow} in {@code awaited_row}.
 */
public final class AwaitedWrites {
  /**
   * The values of {@code is_blocked} besides 0. A restoration of row clocks includes the last two.
   */
  static final int AWAITS_BATCH = 1;

  static final int AWAITS_HISTORY_OF_UNIT = 2;
  static final int AWAITS_INSERT_OR_HISTORY = 3;

  /** A further value, for {@link Dependency.Kind#SIBLING}. */
  static final int AWAITS_SIBLING = 4;

  /** A further value, for {@link Dependency.Kind#CONFIRMATION}. */
  static final int AWAITS_CONFIRMATION = 5;

  /** Takes the result of {@link #listParameters}. */
  private static final String WAIT_SQL =
      Text.format(
          "(is_blocked, predecessor, awaited_row) IS (iif(?2 = %d AND history_state = 2, %d, ?2), ?3, nullif(?4, x''))",
          AWAITS_INSERT_OR_HISTORY, AWAITS_BATCH);

  /** Matches an {@link #encodeWriteTime}. */
  static final String IS_WRITE_TIME_SQL =
      Text.format("predecessor < x'%016x'", Timestamp.MAX_SITE_ID + 1L);

  /** Allows for the clock errors of a batch's author and of a depot. */
  private static final long EXPIRY_MARGIN_MILLIS = 2 * Clock.MAX_SKEW_MILLIS;

  private final Database database;

  /**
   * Why a held batch cannot apply.
   *
   * @param lacksOnlyHistory whether it can apply, together with the batches that it needs, once
   *     their collected row clocks are restored
   */
  public record Wait(Dependency dependency, boolean lacksOnlyHistory) {}

  public AwaitedWrites(Database database) {
    this.database = database;
  }

  /** Blocks {@code batch}, unless another process has applied or skipped the awaited batch. */
  public void storeWait(Batch batch, Wait wait) {
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    Dependency dependency = wait.dependency();
    Hash awaitedHash = dependency.awaitedHash();
    if (dependency.kind() == Dependency.Kind.HIDING_WRITE) {
      held.clearRestoration(batch.hash()); // The next restoration awaits that write.
    } else if (dependency.row() != null
        || dependency.kind() == Dependency.Kind.CONFIRMATION
        || isWriteTime(awaitedHash)
        || (awaitedHash.equals(batch.header().predecessor())
            ? !new AppliedBatches(database).isPredecessorApplied(batch.header())
            : held.contains(awaitedHash))) {
      database.execute(
          "UPDATE _syncline_held SET " + WAIT_SQL.replace(" IS ", " = ") + " WHERE hash = ?1",
          listParameters(batch.hash(), wait));
    }
  }

  /** Returns whether {@link #storeWait} would change nothing. */
  public boolean isWaitStored(Hash hash, Wait wait) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_held WHERE hash = ?1 AND " + WAIT_SQL,
            listParameters(hash, wait))
        != 0;
  }

  private Object[] listParameters(Hash hash, Wait wait) {
    MissingRow row = wait.dependency().row();
    Hash awaitedHash = wait.dependency().awaitedHash();
    int state = AWAITS_BATCH;
    if (wait.dependency().kind() == Dependency.Kind.SIBLING) {
      state = AWAITS_SIBLING;
    } else if (wait.dependency().kind() == Dependency.Kind.CONFIRMATION) {
      state = AWAITS_CONFIRMATION;
    } else if (row != null && wait.lacksOnlyHistory()) {
      state = AWAITS_HISTORY_OF_UNIT;
    } else if (row != null
        && isWriteTime(awaitedHash)
        && mayHaveCollectedDelete(
            row.seenInsert(), GarbageCollectionHorizon.readHorizon(database))) {
      state = AWAITS_INSERT_OR_HISTORY;
    }
    return new Object[] {hash, state, awaitedHash, row == null ? new byte[0] : row.encodeRow()};
  }

  /** Returns whether a site can have applied the INSERT, and collected a later DELETE. */
  public static boolean mayHaveCollectedDelete(
      SeenInsert seenInsert, GarbageCollectionHorizon horizon) {
    return switch (seenInsert.kind()) {
      case NAMED -> seenInsert.time().clock() < horizon.clock();
      case COLLECTED, REPLACED_WRITE -> horizon.clock() != 0;
      case UNKNOWN -> false;
    };
  }

  /**
   * Returns the batches that no {@link QuarantinedBatchStore#releaseBatch} may unblock. Each replay
   * examines them.
   */
  public List<Batch> listAwaitingBatches(int schemaVersion) {
    return database.queryList(
        "SELECT header, hash FROM _syncline_held WHERE rowid IN ("
            + "SELECT rowid FROM _syncline_held WHERE awaited_row NOT NULL UNION SELECT rowid FROM _syncline_held WHERE "
            + IS_WRITE_TIME_SQL
            + ") AND is_blocked AND required_version <= ?",
        new BodyStore(database)::mapBatch,
        schemaVersion);
  }

  /** Returns a superset of the held batches that can have the write at {@code time}. */
  public List<Batch> listBatchesSpanning(Timestamp time) {
    return database.queryList(
        "SELECT header, hash FROM _syncline_held WHERE site_id = ?1 AND max_clock >= ?2 AND min_clock <= ?2",
        new BodyStore(database)::mapBatch,
        time.siteId(),
        time.clock());
  }

  /** Returns the row that a held batch lacked when it was last examined. */
  public Optional<MissingRow> findAwaitedRow(Hash hash) {
    return database
        .queryFirst(
            "SELECT awaited_row FROM _syncline_held WHERE hash = ? AND awaited_row NOT NULL",
            row -> row.getBytes(0),
            hash)
        .flatMap(MissingRow::decodeRow);
  }

  public boolean hasSkippedBatch(int siteId) {
    return database.queryLong("SELECT 1 FROM _syncline_skipped WHERE site_id = ?", siteId) != 0;
  }

  public boolean hasBatchAwaitingRow(int authorId) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_held WHERE awaited_row NOT NULL AND is_blocked AND site_id = ?",
            authorId)
        != 0;
  }

  /** Ends the wait for a fork whose last batch, that of {@code header}, has applied. */
  public void unblockForkDependents(BatchHeader header) {
    Timestamp forkTime = new Timestamp(header.maxClock() & ~Timestamp.MAX_COUNTER, header.siteId());
    new QuarantinedBatchStore(database)
        .unblockSuccessors(header.siteId(), encodeWriteTime(forkTime));
  }

  /**
   * Returns whether the fork that ends at {@code forkClock} was skipped, or only a revoked depot
   * had it.
   */
  public boolean isForkLost(int authorId, long forkClock) {
    return new AppliedBatches(database)
            .isSkipped(authorId, encodeWriteTime(new Timestamp(forkClock, authorId)))
        || listReportedBatches(authorId).stream()
            .map(Batch::header)
            .anyMatch(header -> header.siteId() == authorId && header.maxClock() >= forkClock);
  }

  /**
   * Returns whether the write at {@code time} was declared lost, by its clock or with its batch.
   */
  public boolean isWriteSkipped(Timestamp time) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_skipped WHERE site_id = ? AND (hash BETWEEN ? AND ? OR ?)",
            time.siteId(),
            encodeWriteTime(time),
            new Hash(time.siteId(), Long.MAX_VALUE),
            time.clock() <= new AppliedBatches(database).getMaxClock(time.siteId()))
        != 0;
  }

  /**
   * Returns the batches that only a revoked depot had. The envelope in which {@code authorId}
   * reports one follows the batches that need it, so held envelopes count too.
   */
  public List<Batch> listReportedBatches(int authorId) {
    List<Batch> batches = new ArrayList<>(new UnverifiedBatches(database).listBatches());
    database
        .queryList(
            "SELECT header, hash FROM _syncline_held WHERE site_id = ? AND edit_count = 0",
            new BodyStore(database)::mapBatch,
            authorId)
        .stream()
        .filter(Envelope::isReport)
        .forEach(carrier -> batches.add(Envelope.decode(carrier).batch()));
    return batches;
  }

  /**
   * Ends every wait for a row that {@code lastTime}'s site wrote until then and that has not
   * arrived.
   */
  public void skipWrites(Timestamp lastTime) {
    database.runInTransaction(
        () ->
            new AppliedBatches(database)
                .recordSkipped(lastTime.siteId(), encodeWriteTime(lastTime)));
  }

  /**
   * Skips the awaited writes that no depot has. A depot had accepted each before the batch that
   * awaits it was written.
   *
   * @param completeMillis the site has applied or holds what any depot accepted before this time
   */
  public void skipLostWrites(long completeMillis) {
    long maxClock = Timestamp.toClock(Math.max(0, completeMillis - EXPIRY_MARGIN_MILLIS));
    if (database.queryLong(
            "SELECT 1"
                + QuarantinedBatchStore.MISSING_PREDECESSORS_SQL
                + " AND awaited_row NOT NULL AND max(max_clock, is_early) < ?",
            maxClock)
        != 0) {
      skipWrites(new Timestamp(maxClock, 0));
    }
    new AnnouncedCuts(database).removeOffsets(maxClock);
  }

  /**
   * Stores in {@code is_early} when a backdated batch was first seen to await a row. Call before
   * {@link #skipLostWrites}.
   */
  public void recordWaitStarts(long nowMillis) {
    database
        .queryList(
            "SELECT header, hash FROM _syncline_held WHERE awaited_row NOT NULL AND NOT is_early",
            new BodyStore(database)::mapBatch)
        .stream()
        .filter(AwaitedWrites::isBackdated)
        .forEach(
            batch ->
                database.runInTransaction(
                    () ->
                        database.execute(
                            "UPDATE _syncline_held SET is_early = ? WHERE hash = ?",
                            Timestamp.toClock(nowMillis),
                            batch.hash())));
  }

  /**
   * Returns a time, with site id 0, before which a depot had accepted each write that the author of
   * {@code batch} had received.
   */
  public Timestamp findAcceptanceBound(Batch batch) {
    return new Timestamp(
        isBackdated(batch)
            ? database.queryLong(
                "SELECT coalesce(max(is_early), ?) FROM _syncline_held WHERE hash = ? AND is_early",
                Long.MAX_VALUE,
                batch.hash())
            : batch.header().maxClock(),
        0);
  }

  /** A correction has the clock of its migration or of a late edit. */
  private static boolean isBackdated(Batch batch) {
    return Migration.isReservedSiteId(batch.header().siteId());
  }

  /** Returns the site id and the clock, in 8 bytes each. */
  public static Hash encodeWriteTime(Timestamp writeTime) {
    return new Hash(writeTime.siteId(), writeTime.clock());
  }

  static int decodeSiteId(Hash encodedWriteTime) {
    return (int) encodedWriteTime.high();
  }

  static boolean isWriteTime(Hash hash) {
    return hash.high() >= 0 && hash.high() <= Timestamp.MAX_SITE_ID;
  }
}
