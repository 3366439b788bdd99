package io.syncline.storage.log;

import com.google.protobuf.ByteString;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The latest record of each kind about each site, opaque to this class. Every change gets a higher
 * change id, so that a reader can follow the changes with one number.
 */
public final class SiteRecordStore {
  private static final String COLUMNS = "SELECT change_id, source_id, record FROM site_record";

  private final Database database;
  private final Clock clock;

  SiteRecordStore(Database database, Clock clock) {
    this.database = database;
    this.clock = clock;
  }

  /**
   * A stored record.
   *
   * @param sourceId the depot that it was received from
   */
  public record StoredRecord(long changeId, int sourceId, ByteString encoded) {}

  /**
   * Stores a record if it is later than the stored one. A date in the future comes from a wrong
   * clock: such a record is not stored, and a stored one is replaced by any other. Call it inside a
   * transaction.
   *
   * @return whether the record was stored
   */
  public boolean mergeRecord(int kind, int siteId, long epochMillis, int sourceId, byte[] encoded) {
    long maxMillis = getMaxEpochMillis();
    // Gossip delivers a record from every neighbor, and a query is much cheaper than a write.
    String isKnownSql =
        """
        SELECT 1 FROM site_record WHERE kind = ? AND site_id = ? AND epoch_millis <= ?
          AND (epoch_millis, record) >= (?, ?)""";
    if (epochMillis > maxMillis
        || database.queryLong(isKnownSql, kind, siteId, maxMillis, epochMillis, encoded) != 0) {
      return false;
    }
    replaceRecord(kind, siteId, epochMillis, sourceId, encoded);
    return true;
  }

  /** Stores a record whatever the date of the stored one. Call it inside a transaction. */
  public void replaceRecord(int kind, int siteId, long epochMillis, int sourceId, byte[] encoded) {
    database.execute(
        "INSERT OR REPLACE INTO site_record VALUES (NULL, ?, ?, ?, ?, ?)",
        siteId,
        kind,
        epochMillis,
        sourceId,
        encoded);
  }

  /** Returns the latest date that a site with an acceptable clock can have assigned. */
  public long getMaxEpochMillis() {
    return clock.getEpochMillis() + Clock.MAX_SKEW_MILLIS;
  }

  public boolean hasRecord(int kind) {
    return database.queryLong("SELECT 1 FROM site_record WHERE kind = ? LIMIT 1", kind) != 0;
  }

  public long getLastChangeId() {
    return database.queryLong("SELECT max(change_id) FROM site_record");
  }

  /** Returns the first records changed after {@code changeId}, up to about {@code maxByteCount}. */
  public List<StoredRecord> listChanges(long changeId, int maxByteCount) {
    List<StoredRecord> records = new ArrayList<>();
    try (Statement row = database.prepare(COLUMNS + " WHERE change_id > ? ORDER BY change_id")) {
      row.bindAll(changeId);
      for (long byteCount = 0; byteCount < maxByteCount && row.step(); ) {
        StoredRecord stored = readRecord(row);
        records.add(stored);
        byteCount += stored.encoded().size();
      }
    }
    return records;
  }

  public Optional<StoredRecord> findRecord(int kind, int siteId) {
    return database.queryFirst(
        COLUMNS + " WHERE kind = ? AND site_id = ?", SiteRecordStore::readRecord, kind, siteId);
  }

  /** Returns the records of one kind, by site id. */
  public List<StoredRecord> listRecords(int kind) {
    return database.queryList(
        COLUMNS + " WHERE kind = ? ORDER BY site_id", SiteRecordStore::readRecord, kind);
  }

  private static StoredRecord readRecord(Statement row) {
    return new StoredRecord(row.getLong(0), row.getInt(1), ByteString.copyFrom(row.getBytes(2)));
  }
}
