package io.syncline.storage.drift;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.KeyLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which merged writes a recreated table can lack. Copying a table is no drift, so merges go
 * on until the original is dropped, and the copy then has the values that they replaced.
 *
 * <p>Each author's writes are merged in order. A row whose key an author assigned therefore proves
 * that the copy follows that author's earlier writes. No other write proves that: an UPDATE or a
 * REPLACE can have left the values that the copy had.
 */
final class StaleCopyDetector {
  private final int ownSiteId;
  private final Map<Integer, Long> copiedClocksBySiteId = new HashMap<>();

  /** The rows of the migration that created {@code table} precede every copy of it. */
  StaleCopyDetector(int ownSiteId, Table table, List<Migration> migrations) {
    this.ownSiteId = ownSiteId;
    migrations.stream()
        .filter(migration -> migration.getVersion() == table.getCreatedVersion())
        .forEach(
            migration ->
                copiedClocksBySiteId.put(
                    Migration.RESIDUAL_SITE_ID, migration.getResidualEffects().clock()));
  }

  /** Takes the clock of a row that the recreated table has, and whose key is a rowid. */
  void addPresentRow(RowState clock) {
    Timestamp time = clock.insertTime();
    if (time != null
        && clock.deleteTime() == null
        && ReplacedTime.isMissingRow(clock.insertReplacedTime())
        && KeyLayout.isKeyOfSite(toRowid(clock.key()), time.siteId())) {
      copiedClocksBySiteId.merge(time.siteId(), time.clock(), Math::max);
    }
  }

  /** Returns whether another site's write at {@code time} can have been merged after the copy. */
  boolean mayFollowCopy(@Nullable Timestamp time) {
    return time != null
        && time.siteId() != ownSiteId
        && time.clock() > copiedClocksBySiteId.getOrDefault(time.siteId(), 0L);
  }

  /** Returns 0 if {@code key} is no integer. */
  static long toRowid(RowKey key) {
    return key.getValues().get(0) instanceof Value.IntegerValue integer ? integer.value() : 0;
  }
}
