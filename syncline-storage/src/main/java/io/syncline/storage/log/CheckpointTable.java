package io.syncline.storage.log;

import io.syncline.core.partition.Partitions;
import io.syncline.pages.sqlite.Database;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Stores {@link VectorCheckpoint}s by their content, so that a process reads each only once. An id
 * has 32 bits of the {@code hashSum}, and then the CRC-32C of the entries. That of no entries is 0.
 */
record CheckpointTable(Database database, String tableName) {
  /** Holds the heads, floors and applied offsets of the most partitions that a fleet can have. */
  private static final int MAX_CACHED_COUNT = 4 * Partitions.MAX_PARTITION_COUNT;

  /** Beyond {@link #MIN_CACHED_COUNT}, it bounds the size of the cached checkpoints. */
  private static final long MAX_CACHED_BYTES = 8 << 20;

  private static final int MIN_CACHED_COUNT = 8;

  /** In the order of their last use. Guarded by itself. */
  private static final Map<Long, VectorCheckpoint> CHECKPOINTS_BY_ID =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** Guarded by {@link #CHECKPOINTS_BY_ID}. */
  private static long cachedByteCount;

  void createTable() {
    database.executeScript(
        "CREATE TABLE IF NOT EXISTS "
            + tableName
            + "(id INTEGER PRIMARY KEY, entries BLOB NOT NULL)");
  }

  /** Returns empty if the checkpoint is missing or damaged. */
  Optional<VectorCheckpoint> findCheckpoint(long id) {
    synchronized (CHECKPOINTS_BY_ID) {
      return Optional.ofNullable(CHECKPOINTS_BY_ID.get(id))
          .or(() -> readCheckpoint(id).map(found -> cacheCheckpoint(id, found)));
    }
  }

  private static VectorCheckpoint cacheCheckpoint(long id, VectorCheckpoint checkpoint) {
    CHECKPOINTS_BY_ID.put(id, checkpoint);
    cachedByteCount += checkpoint.getBytes().length;
    Iterator<VectorCheckpoint> oldest = CHECKPOINTS_BY_ID.values().iterator();
    while (CHECKPOINTS_BY_ID.size()
        > (cachedByteCount > MAX_CACHED_BYTES ? MIN_CACHED_COUNT : MAX_CACHED_COUNT)) {
      cachedByteCount -= oldest.next().getBytes().length;
      oldest.remove();
    }
    return checkpoint;
  }

  /** Returns the id. */
  long storeCheckpoint(VectorCheckpoint checkpoint) {
    long id = computeId(checkpoint);
    database.execute(
        "INSERT INTO "
            + tableName
            + " VALUES (?1, ?2) ON CONFLICT DO UPDATE SET entries = ?2 WHERE entries != ?2",
        id,
        checkpoint.getBytes());
    return id;
  }

  /** Deletes the checkpoints whose id the query {@code usedIdsSql} does not return. */
  void retainCheckpoints(String usedIdsSql) {
    database.execute("DELETE FROM " + tableName + " WHERE id NOT IN (" + usedIdsSql + ")");
  }

  private Optional<VectorCheckpoint> readCheckpoint(long id) {
    return database
        .queryFirst(
            "SELECT entries FROM " + tableName + " WHERE id = ?",
            row -> new VectorCheckpoint(row.getBytes(0)),
            id)
        .filter(checkpoint -> computeId(checkpoint) == id);
  }

  private static long computeId(VectorCheckpoint checkpoint) {
    CRC32C checksum = new CRC32C();
    checksum.update(checkpoint.getBytes());
    return checkpoint.getDigest().hashSum() << Integer.SIZE | checksum.getValue();
  }
}
