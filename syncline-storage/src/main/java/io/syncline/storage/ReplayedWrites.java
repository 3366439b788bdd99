package io.syncline.storage;

import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The original clocks of the writes that scripts of {@code export} have repeated on this site. A
 * replay gives them new timestamps, which would make them win over the later writes of the next
 * script. An entry holds while its cell has the replayed value.
 */
final class ReplayedWrites {
  /** Stands for the row's INSERT or DELETE, whose value is whether the row exists. */
  static final int ROW_COLUMN_ID = -1;

  static final String CREATE_TABLE_SQL =
      "CREATE TABLE IF NOT EXISTS local_replayed_write(table_id INTEGER, key_hash INTEGER, column_id INTEGER,"
          + " value_hash INTEGER, clock INTEGER, PRIMARY KEY(table_id, key_hash, column_id)) WITHOUT ROWID";

  private record Entry(long valueHash, long clock) {}

  private final String rowSql;
  private final Map<Integer, Entry> entriesByColumnId = new HashMap<>();
  private final List<String> addedEntries = new ArrayList<>();

  /** Reads the entries of one row. */
  ReplayedWrites(Replica replica, Table table, RowKey key) {
    rowSql = table.getId() + ", " + Hash.compute(key.getBytes()).high();
    replica
        .getDatabase()
        .forEachRow(
            "SELECT column_id, value_hash, clock FROM local_replayed_write WHERE table_id = ? AND key_hash = ?",
            row -> entriesByColumnId.put(row.getInt(0), new Entry(row.getLong(1), row.getLong(2))),
            table.getId(),
            Hash.compute(key.getBytes()).high());
  }

  boolean isReplayed(int columnId, @Nullable Value value) {
    Entry entry = entriesByColumnId.get(columnId);
    return entry != null && value != null && entry.valueHash == hashValue(value);
  }

  /**
   * Returns a lower bound of the clock at which a user wrote {@code value}, whose timestamp is
   * {@code time}.
   */
  long findWriteClock(int columnId, @Nullable Value value, @Nullable Timestamp time) {
    return Math.max(
        isReplayed(columnId, value)
            ? Objects.requireNonNull(entriesByColumnId.get(columnId)).clock
            : 0,
        time != null && isOriginalTime(time) ? time.clock() : 0);
  }

  /** Returns whether a user made the write at {@code time}, and not a replay or a migration. */
  static boolean isOriginalTime(Timestamp time) {
    return time.siteId() != 0
        && !Migration.isReservedSiteId(time.siteId())
        && !Timestamp.isReplayClock(time.clock());
  }

  /**
   * Returns whether a user can have written {@code value} after {@code clock}, given its timestamp
   * {@code time}.
   */
  boolean mayBeLaterWrite(
      int columnId, @Nullable Value value, @Nullable Timestamp time, long clock) {
    return findWriteClock(columnId, value, time) > clock
        || (time != null
            && time.clock() > clock
            && time.siteId() != Migration.RESIDUAL_SITE_ID
            && !isReplayed(columnId, value));
  }

  void addEntry(int columnId, Value value, long clock) {
    addedEntries.add(Text.format("(%s, %d, %d, %d)", rowSql, columnId, hashValue(value), clock));
  }

  /** Returns the statement that stores the added entries, if there are any. */
  Optional<String> formatInsert() {
    return addedEntries.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "REPLACE INTO local_replayed_write VALUES " + String.join(", ", addedEntries));
  }

  private static long hashValue(Value value) {
    byte[] content =
        value instanceof Value.BytesValue bytes
            ? bytes.getBytes()
            : value.toString().getBytes(StandardCharsets.UTF_8);
    return Hash.compute(content).high() ^ value.getStorageClass().name().hashCode();
  }
}
