package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.Timestamp;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.PartitionStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link Batch#readFoldedClocks folded clocks} of this site's batches. They outlast the
 * batches, because another copy of the file can seal the same edits much later.
 *
 * <p>{@code clocks} has varints: the count, then each clock's difference from the one before.
 */
public final class FoldedClockStore {
  /** The default history of a depot, beyond which only headquarters merges an edit. */
  private static final long RETENTION_MILLIS = Duration.ofDays(400).toMillis();

  private final Database database;
  private final Map<Long, long[]> clocksByChecksum = new HashMap<>();

  public FoldedClockStore(Database database) {
    this.database = database;
  }

  static void createTable(Database database) {
    database.executeScript(
        SqlText.joinLines(
            """
        CREATE TABLE IF NOT EXISTS _syncline_fold(is_received INTEGER, max_clock INTEGER, checksum INTEGER,
          min_clock INTEGER NOT NULL, clocks BLOB NOT NULL, PRIMARY KEY(is_received, max_clock, checksum)) WITHOUT ROWID"""));
  }

  /** Takes the clocks of the retained batches, and those that format version 3 has received. */
  public static void upgradeTable(Database database) {
    createTable(database);
    FoldedClockStore store = new FoldedClockStore(database);
    new SealedBatches(database).forEachUnconfirmedBatch(0, store::addSealedBatch);
    for (byte[] encoded :
        database.queryList(
            "DELETE FROM _syncline_meta WHERE name = 'received_folded_clocks' RETURNING value",
            row -> row.getBytes(0))) {
      for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
        store.addClocks(readClocks(reader), /* isReceived= */ true);
      }
    }
  }

  void addSealedBatch(Batch batch) {
    addClocks(batch.readFoldedClocks(), /* isReceived= */ false);
  }

  /** Stores the folded clocks of a batch that another copy of the file has sealed. Idempotent. */
  public void addReceivedClocks(long[] clocks) {
    addClocks(clocks, /* isReceived= */ true);
  }

  /** Returns the ascending clocks of each batch whose folded clocks span {@code clock}. */
  public List<long[]> listFolds(long clock) {
    // A file's own batches overlap only after a restore or within a group, so the next few of them
    // suffice.
    return database.queryList(
        """
    SELECT checksum, clocks FROM _syncline_fold WHERE is_received = 1 AND max_clock >= ?1 AND min_clock <= ?1
    UNION ALL SELECT checksum, clocks FROM _syncline_fold WHERE is_received = 0 AND min_clock <= ?1 AND max_clock IN (
      SELECT max_clock FROM _syncline_fold WHERE is_received = 0 AND max_clock >= ?1 ORDER BY 1 LIMIT ?2)""",
        row ->
            clocksByChecksum.computeIfAbsent(
                row.getLong(0), checksum -> readClocks(new ByteReader(row.getBytes(1)))),
        clock,
        new PartitionStore(database).isPartitioned() ? 8 * Partitions.MAX_PARTITION_COUNT : 8);
  }

  void clear() {
    database.execute("DELETE FROM _syncline_fold");
  }

  /** Also deletes the folds that have expired by the time of {@code clocks}. */
  private void addClocks(long[] clocks, boolean isReceived) {
    if (clocks.length == 0) {
      return;
    }
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(clocks.length);
    long lastClock = 0;
    for (long clock : clocks) {
      writer.writeVarint(clock - lastClock);
      lastClock = clock;
    }
    byte[] encoded = writer.toByteArray();
    database.execute(
        "INSERT OR IGNORE INTO _syncline_fold VALUES (?, ?, ?, ?, ?)",
        isReceived,
        lastClock,
        Hash.compute(encoded).high(),
        clocks[0],
        encoded);
    database.execute(
        "DELETE FROM _syncline_fold WHERE is_received IN (0, 1) AND max_clock < ?",
        clocks[0] - Timestamp.toClock(RETENTION_MILLIS));
  }

  private static long[] readClocks(ByteReader reader) {
    long[] clocks = new long[reader.readInt("clockCount")];
    long clock = 0;
    for (int index = 0; index < clocks.length; index++) {
      clock += reader.readVarint();
      clocks[index] = clock;
    }
    return clocks;
  }
}
