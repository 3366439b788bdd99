package io.syncline.storage.collection;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Moves a site's {@link GarbageCollectionHorizon}. The compaction of row clocks then deletes what
 * precedes it. No other site has to agree, and the age of the horizon affects only cost.
 */
public final class Collector {
  /** A SQL expression for what has stopped the horizon, or NULL. */
  public static final String OBSTACLE_SQL =
      "(SELECT nullif(value, '') FROM _syncline_meta WHERE name = 'collection_obstacle')";

  /** Each advance rewrites all row clocks. */
  private static final int ADVANCES_PER_HISTORY = 10;

  /** A depot's horizon seldom moves, but {@link SnapshotShrinker} needs the cuts of later times. */
  private static final long CHECKPOINT_PERIOD_MILLIS = Duration.ofDays(3).toMillis();

  private static final String CHECKPOINT_MILLIS = "collection_checkpoint_millis";
  private static final String ADVANCE_MILLIS = "collection_millis";
  private static final String HISTORY_MILLIS = "history_millis";
  static final String MAX_CLOCK = "max_clock";

  private final Database database;
  private final ReplicaSchema schema;
  private final Outbox outbox;
  private final Clock clock;
  private final Metadata metadata;
  private final CollectionCuts cuts;

  /** How a site can load a snapshot, given what each of them has collected. */
  public enum SnapshotMode {
    /** A join in either direction. */
    JOIN,
    /**
     * A join that copies no table, because the site has the longer history or further partitions.
     */
    MERGE_ONLY,
    /**
     * One has collected the clocks of edits that the other may lack, or the snapshot has a further
     * partition.
     */
    REPLACE
  }

  public Collector(Database database, ReplicaSchema schema, Outbox outbox, Clock clock) {
    this.database = database;
    this.schema = schema;
    this.outbox = outbox;
    this.clock = clock;
    metadata = new Metadata(database);
    cuts = new CollectionCuts(database);
  }

  /**
   * Moves the horizon to {@code historyMillis} before {@code nowMillis}, if that is due. Call it
   * outside a transaction, with the reading of a checked clock.
   */
  public void advanceIfDue(long nowMillis, long historyMillis, boolean isDevice) {
    cuts.settleCut();
    if (new QuarantinedBatchStore(database).hasUnfinishedRestoration()) {
      return; // An advance would make it start again.
    }
    long periodMillis = historyMillis / ADVANCES_PER_HISTORY;
    long nextClock =
        GarbageCollectionHorizon.readHorizon(database).clock() + Timestamp.toClock(periodMillis);
    if (Math.abs(nowMillis - metadata.getLong(ADVANCE_MILLIS)) >= periodMillis
        || historyMillis != metadata.getLong(HISTORY_MILLIS)
        || (nowMillis - historyMillis >= Timestamp.toEpochMillis(nextClock)
            && computeTarget(nowMillis, historyMillis).clock() >= nextClock
            && schema.getVersion() == schema.getLatestVersion()
            && database.callInSnapshot(() -> findLimit(database)).clock() >= nextClock)) {
      database.runInTransaction(
          () -> {
            metadata.setValue(ADVANCE_MILLIS, nowMillis);
            metadata.setValue(CHECKPOINT_MILLIS, nowMillis);
            metadata.setValue(HISTORY_MILLIS, historyMillis);
            new RowClockStore(database).setDevice(isDevice);
            advanceHorizon(computeTarget(nowMillis, historyMillis));
          });
    } else if (Math.abs(nowMillis - metadata.getLong(CHECKPOINT_MILLIS))
        >= CHECKPOINT_PERIOD_MILLIS) {
      database.runInTransaction(
          () -> {
            metadata.setValue(CHECKPOINT_MILLIS, nowMillis);
            GarbageCollectionHorizon current = GarbageCollectionHorizon.readHorizon(database);
            moveHorizon(current, findLimit(database).raiseTo(current));
          });
    }
  }

  /**
   * Moves the horizon as near to {@code target} as the site allows, in the caller's transaction.
   */
  public void advanceHorizon(GarbageCollectionHorizon target) {
    GarbageCollectionHorizon current = GarbageCollectionHorizon.readHorizon(database);
    GarbageCollectionHorizon limit = findLimit(database).raiseTo(current);
    String obstacle = "";
    if (schema.getVersion() < schema.getLatestVersion()) {
      // Depots keep no clocks for the columns and tables that later versions drop.
      limit = current;
      obstacle =
          Text.format(
              "this site stays at schema version %d; unpin it or fix its failed migration",
              schema.getVersion());
    } else if (target.clock() > findUnsentLimit(database).clock()) {
      obstacle = "this site has older edits that it has not seen in a depot's log; sync again";
    }
    metadata.setValue("collection_obstacle", target.exceedsHorizon(current) ? obstacle : "");
    moveHorizon(target.limitTo(limit).raiseTo(current), limit);
  }

  /**
   * Moves the horizon of a snapshot, which has no unsent edits, to {@code target} or the present.
   */
  public void advanceSnapshotHorizon(GarbageCollectionHorizon target) {
    GarbageCollectionHorizon current = GarbageCollectionHorizon.readHorizon(database);
    GarbageCollectionHorizon limit = findLimit(database).raiseTo(current);
    moveHorizon(target.limitTo(limit).raiseTo(current), limit);
  }

  /**
   * Moves the horizon past every merged write that precedes the unsent edits, even on a site that
   * stays below the latest schema version. Call it in a transaction, before row clocks are
   * discarded.
   *
   * @return the new horizon, before it is rounded down to a millisecond
   */
  public GarbageCollectionHorizon advanceHorizonToLimit() {
    GarbageCollectionHorizon limit =
        findLimit(database).raiseTo(GarbageCollectionHorizon.readHorizon(database));
    moveHorizon(limit, limit);
    return limit;
  }

  /** Rounds down to a millisecond, by which a {@code ReplacedTime} is recognized as a horizon. */
  private void moveHorizon(GarbageCollectionHorizon horizon, GarbageCollectionHorizon limit) {
    long horizonClock = horizon.clock() & ~Timestamp.MAX_COUNTER;
    cuts.moveHorizon(
        horizonClock == 0
            ? GarbageCollectionHorizon.NONE
            : new GarbageCollectionHorizon(horizonClock, horizon.schemaVersion()),
        limit);
    if (horizonClock > metadata.getLong(MAX_CLOCK)) {
      outbox.recordReceivedClock(horizonClock - 1);
    }
  }

  /**
   * Fails if {@code site} or the replica in {@code file} has collected the clocks of edits that the
   * other may lack.
   */
  public static void checkComparable(Database site, Path file) {
    try (Database other = Database.openReadOnly(file)) {
      ReplicaFormat.checkFormat(other);
      if (!HistorySource.readSource(other)
              .coversCut(site, new PartitionStore(other).getSubscription())
          || !HistorySource.readSource(site).coversCut(other)) {
        throw new SynclineException(
            other.getFile()
                + " cannot be compared with this site, because one of them has collected the row clocks of edits that the other lacks; use a current snapshot of headquarters");
      }
    }
  }

  /**
   * Returns whether this site and {@code snapshot} each have the edits whose clocks the other may
   * have collected, in the partitions that both hold.
   */
  public boolean hasCommonHistory(Database snapshot) {
    HistorySource site = HistorySource.readSource(database);
    Subscription subscription = new PartitionStore(database).getSubscription();
    Subscription snapshotSubscription = new PartitionStore(snapshot).getSubscription();
    return HistorySource.readSource(snapshot).coversCut(database, snapshotSubscription)
        && site.coversCut(
            snapshot, subscription.covers(snapshotSubscription) ? Subscription.ALL : subscription)
        && !site.horizon().exceedsHorizon(findUnsentLimit(snapshot));
  }

  /** Call it in the transaction that loads {@code snapshot}, before any change. */
  public SnapshotMode chooseSnapshotMode(Database snapshot) {
    HistorySource site = HistorySource.readSource(database);
    HistorySource source = HistorySource.readSource(snapshot);
    Subscription subscription = new PartitionStore(database).getSubscription();
    Subscription snapshotSubscription = new PartitionStore(snapshot).getSubscription();
    if (!subscription.covers(snapshotSubscription) || !hasCommonHistory(snapshot)) {
      return SnapshotMode.REPLACE;
    }
    return source.horizon().exceedsHorizon(site.horizon())
            || !snapshotSubscription.covers(subscription)
        ? SnapshotMode.MERGE_ONLY
        : SnapshotMode.JOIN;
  }

  /**
   * Call it in the transaction that joins {@code snapshot}, before any change. It advances the
   * horizon where it can, so that a site that was absent copies only the clocks that it keeps.
   */
  public void prepareJoin(Database snapshot) {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(database);
    HistorySource source = HistorySource.readSource(snapshot);
    if (source.applied().covers(new VersionVector(new AppliedBatches(database).getVector()))
        && source.schemaVersion() == schema.getLatestVersion()) {
      long heldClock =
          source.heldHeads().stream()
              .mapToLong(HistorySource.HeldHead::minClock)
              .min()
              .orElse(Long.MAX_VALUE);
      horizon =
          horizon.raiseTo(
              computeSnapshotTarget(snapshot)
                  .limitTo(new GarbageCollectionHorizon(heldClock, source.schemaVersion())));
    }
    recordSnapshot(horizon);
  }

  /**
   * Call it in the transaction that replaces the site's contents with {@code snapshot}, before the
   * clocks are copied. Fails if the snapshot's horizon excludes one of {@code ownBatches}, which
   * are to be merged again.
   */
  public void prepareReplacement(Database snapshot, List<Batch> ownBatches) {
    GarbageCollectionHorizon collected = GarbageCollectionHorizon.readHorizon(snapshot);
    Subscription subscription = new PartitionStore(snapshot).getSubscription();
    GarbageCollectionHorizon limit =
        GarbageCollectionHorizon.ofBatches(
            ownBatches.stream()
                .filter(batch -> subscription.contains(batch.header().getPartitionId()))
                .toList());
    if (collected.exceedsHorizon(limit)) {
      throw new StaleSnapshotException();
    }
    cuts.clearCheckpoints();
    if (schema.getVersion() < schema.getLatestVersion()) {
      limit =
          limit.limitTo(GarbageCollectionHorizon.readHorizon(database)); // As in advanceHorizon.
    }

    recordSnapshot(computeSnapshotTarget(snapshot).limitTo(limit).raiseTo(collected));
  }

  private void recordSnapshot(GarbageCollectionHorizon horizon) {
    moveHorizon(horizon, horizon);
    cuts.recordApplied(GarbageCollectionHorizon.NONE);
  }

  private GarbageCollectionHorizon computeSnapshotTarget(Database snapshot) {
    long historyMillis = metadata.getLong(HISTORY_MILLIS);
    return historyMillis == 0
        ? GarbageCollectionHorizon.NONE
        : computeTarget(clock.getEpochMillis(), historyMillis).limitTo(findLimit(snapshot));
  }

  /**
   * Returns the time {@code historyMillis} before {@code nowMillis}, with the version that was then
   * current.
   */
  private GarbageCollectionHorizon computeTarget(long nowMillis, long historyMillis) {
    long targetMillis = nowMillis - historyMillis;
    int version = schema.getVersion();
    while (version > 0
        && schema.findMigration(version).orElseThrow().getHeader().createdAtMillis()
            > targetMillis) {
      version--;
    }
    return version == 0
        ? GarbageCollectionHorizon.NONE
        : new GarbageCollectionHorizon(Timestamp.toClock(targetMillis), version);
  }

  /**
   * Returns the greatest horizon that excludes no present or future local edit which {@code source}
   * lacks.
   */
  private GarbageCollectionHorizon findLimit(Database source) {
    long maxClock =
        Math.min(
            new Metadata(source).getLong(MAX_CLOCK) | Timestamp.MAX_COUNTER,
            Timestamp.toClock(clock.getEpochMillis()));
    return findUnsentLimit(source)
        .limitTo(new GarbageCollectionHorizon(maxClock + 1, schema.getVersion()));
  }

  private GarbageCollectionHorizon findUnsentLimit(Database source) {
    Subscription subscription = new PartitionStore(source).getSubscription();
    GarbageCollectionHorizon limit =
        GarbageCollectionHorizon.ofBatches(
            new SealedBatches(database)
                .listMissing(
                    new AppliedBatches(source).getVector(), subscription, 0, Integer.MAX_VALUE));
    if (outbox.isEmpty()) {
      return limit;
    }
    // A clock correction moves no edit before the first commit point.
    return limit.limitTo(
        database
            .queryFirst(
                "SELECT clock + 1, schema_version FROM _syncline_commit_point ORDER BY sequence",
                row -> new GarbageCollectionHorizon(row.getLong(0), row.getInt(1)))
            .orElseThrow());
  }
}
