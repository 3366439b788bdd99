package io.syncline.storage.row;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The limit of a site's history. Row clocks before {@code clock}, and the cells that only schema
 * versions before {@code schemaVersion} can need, may be collected.
 */
public record GarbageCollectionHorizon(long clock, int schemaVersion) {
  /** The horizon of a site that has collected nothing. */
  public static final GarbageCollectionHorizon NONE = new GarbageCollectionHorizon(0, 0);

  public static final GarbageCollectionHorizon MAXIMUM =
      new GarbageCollectionHorizon(Long.MAX_VALUE, Integer.MAX_VALUE);

  /** A SQL expression for {@link #clock}. */
  public static final String CLOCK_SQL =
      "coalesce((SELECT value FROM _syncline_meta WHERE name = 'collected_clock'), 0)";

  /** A SQL expression for {@link #schemaVersion}. */
  public static final String VERSION_SQL =
      "coalesce((SELECT value FROM _syncline_meta WHERE name = 'collected_version'), 0)";

  public static GarbageCollectionHorizon readHorizon(Database database) {
    return database
        .queryFirst(
            "SELECT " + CLOCK_SQL + ", " + VERSION_SQL,
            row -> new GarbageCollectionHorizon(row.getLong(0), row.getInt(1)))
        .orElseThrow();
  }

  /** Returns the greatest horizon that excludes none of {@code batches}. */
  public static GarbageCollectionHorizon ofBatches(List<Batch> batches) {
    GarbageCollectionHorizon horizon = MAXIMUM;
    for (Batch batch : batches) {
      if (horizon.excludesBatch(batch)) {
        horizon =
            horizon.limitTo(
                new GarbageCollectionHorizon(
                    batch.header().minClock(), batch.header().schemaVersion()));
      }
    }
    return horizon;
  }

  /** Returns whether merging {@code batch} can depend on row clocks that were collected. */
  public boolean excludesBatch(Batch batch) {
    return (batch.header().minClock() < clock || batch.header().schemaVersion() < schemaVersion)
        && !batch.isEnvelope();
  }

  /** Returns whether either component is greater than that of {@code other}. */
  public boolean exceedsHorizon(GarbageCollectionHorizon other) {
    return clock > other.clock || schemaVersion > other.schemaVersion;
  }

  /** Returns the componentwise minimum. */
  public GarbageCollectionHorizon limitTo(GarbageCollectionHorizon other) {
    return new GarbageCollectionHorizon(
        Math.min(clock, other.clock), Math.min(schemaVersion, other.schemaVersion));
  }

  /** Returns the componentwise maximum. */
  public GarbageCollectionHorizon raiseTo(GarbageCollectionHorizon other) {
    return new GarbageCollectionHorizon(
        Math.max(clock, other.clock), Math.max(schemaVersion, other.schemaVersion));
  }

  /** Returns {@code row} without its time-zero state and its writes before {@link #clock}. */
  public RowState selectRecentWrites(RowState row) {
    return new RowState(
        row.key(),
        isRecent(row.insertTime()) ? row.insertTime() : null,
        isRecent(row.deleteTime()) ? row.deleteTime() : null,
        row.cells().stream().filter(cell -> isRecent(cell.timestamp())).toList(),
        row.insertReplacedTime(),
        row.deletedRow());
  }

  /** Makes this the site's horizon, and makes a compaction of every table due. */
  public void storeHorizon(Database database) {
    Metadata metadata = new Metadata(database);
    metadata.setValue("collected_clock", clock);
    metadata.setValue("collected_version", schemaVersion);
    metadata.setValue(RowClockStore.SWEEP_TABLE_ID, 0);
  }

  private boolean isRecent(@Nullable Timestamp time) {
    return time != null && time.clock() >= Math.max(1, clock);
  }
}
