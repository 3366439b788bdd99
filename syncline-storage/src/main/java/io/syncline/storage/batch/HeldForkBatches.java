package io.syncline.storage.batch;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.pages.sqlite.Database;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the held batches that start before their author's greatest applied clock, as on a forked
 * chain. Use an instance in one transaction.
 */
public final class HeldForkBatches {
  private final Database database;
  private final Map<Integer, Long> appliedClocks = new HashMap<>();

  /** By site id and {@code max_clock}. */
  private final Map<Integer, NavigableMap<Long, IndexedBatch>> batches = new HashMap<>();

  private boolean isLoaded;

  private record IndexedBatch(Hash hash, long minClock, boolean hasLaterSibling) {}

  public HeldForkBatches(Database database) {
    this.database = database;
  }

  /**
   * Returns the hash of such a batch of {@code siteId} whose clock range contains {@code clock}.
   */
  public @Nullable Hash findHash(int siteId, long clock) {
    if (clock > getAppliedClock(siteId)) {
      return null;
    }
    loadBatches();
    NavigableMap<Long, IndexedBatch> siteBatches = batches.get(siteId);
    Map.Entry<Long, IndexedBatch> entry =
        siteBatches == null ? null : siteBatches.ceilingEntry(clock);
    // The clock ranges of a group's batches overlap.
    while (siteBatches != null
        && entry != null
        && entry.getValue().minClock > clock
        && entry.getValue().hasLaterSibling) {
      entry = siteBatches.higherEntry(entry.getKey());
    }
    return entry != null && entry.getValue().minClock <= clock ? entry.getValue().hash : null;
  }

  public boolean isEmpty() {
    loadBatches();
    return batches.isEmpty();
  }

  private void loadBatches() {
    if (isLoaded) {
      return;
    }
    database.forEachRow(
        "SELECT site_id, min_clock, max_clock, hash, header FROM _syncline_held WHERE edit_count > 0 AND site_id NOT IN (0, ?)",
        row -> {
          if (row.getLong(1) <= getAppliedClock(row.getInt(0))) {
            batches
                .computeIfAbsent(row.getInt(0), siteId -> new TreeMap<>())
                .put(
                    row.getLong(2),
                    new IndexedBatch(
                        row.getHash(3),
                        row.getLong(1),
                        !BatchHeader.read(new ByteReader(row.getBytes(4))).isLastOfGroup()));
          }
        },
        Migration.RESIDUAL_SITE_ID);
    isLoaded = true;
  }

  private long getAppliedClock(int siteId) {
    return appliedClocks.computeIfAbsent(siteId, new AppliedBatches(database)::getMaxClock);
  }
}
