package io.syncline.storage.log;

import io.syncline.pages.sqlite.Database;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Stores {@link VectorCheckpoint}s by their content, so that a process reads each only once. An id
 * has 32 bits of the {@code hashSum}, and then the CRC-32C of the entries. That of no entries is 0.
 */
record CheckpointTable(Database database, String tableName) {
  private static final int MAX_CACHED_COUNT = 8;

  /** In the order of their last use. Guarded by itself. */
  private static final Map<Long, VectorCheckpoint> CHECKPOINTS_BY_ID = new LinkedHashMap<>();

  void createTable() {
    database.executeScript(
        "CREATE TABLE IF NOT EXISTS "
            + tableName
            + "(id INTEGER PRIMARY KEY, entries BLOB NOT NULL)");
  }

  /** Returns empty if the checkpoint is missing or damaged. */
  Optional<VectorCheckpoint> findCheckpoint(long id) {
    synchronized (CHECKPOINTS_BY_ID) {
      Optional<VectorCheckpoint> checkpoint =
          Optional.ofNullable(CHECKPOINTS_BY_ID.remove(id)).or(() -> readCheckpoint(id));
      checkpoint.ifPresent(found -> CHECKPOINTS_BY_ID.put(id, found));
      if (CHECKPOINTS_BY_ID.size() > MAX_CACHED_COUNT) {
        CHECKPOINTS_BY_ID.remove(CHECKPOINTS_BY_ID.keySet().iterator().next());
      }
      return checkpoint;
    }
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
