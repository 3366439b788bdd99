package io.syncline.storage.batch;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.Statement;
import java.nio.ByteBuffer;

/** Stores the bodies of sealed and held batches in parts, so that none has to fit in memory. */
final class BodyStore {
  private static final int PART_BYTES = 256 << 10;

  private final Database database;

  BodyStore(Database database) {
    this.database = database;
  }

  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_body(body_id INTEGER NOT NULL, start INTEGER NOT NULL,
          bytes BLOB NOT NULL, PRIMARY KEY(body_id, start))""");
  }

  /** Copies {@code body} and returns its id. */
  long copyBody(ByteSource body) {
    Metadata metadata = new Metadata(database);
    metadata.addToCounter("last_body_id", 1);
    long bodyId = metadata.getLong("last_body_id");
    for (long start = 0; start < body.getSize(); start += PART_BYTES) {
      byte[] part = body.read(start, (int) Math.min(PART_BYTES, body.getSize() - start));
      database.execute("INSERT INTO _syncline_body VALUES (?, ?, ?)", bodyId, start, part);
    }
    return bodyId;
  }

  /** Maps the result columns header, hash, body_id and body_size, starting at index 0. */
  Batch mapBatch(Statement row) {
    return new Batch(
        BatchHeader.read(new ByteReader(row.getBytes(0))),
        row.getHash(1),
        openBody(row.getLong(2), row.getLong(3)));
  }

  void deleteBody(long bodyId) {
    database.execute("DELETE FROM _syncline_body WHERE body_id = ?", bodyId);
  }

  private ByteSource openBody(long bodyId, long size) {
    return ByteSource.of(size, (offset, length) -> readRange(bodyId, offset, length));
  }

  private byte[] readRange(long bodyId, long offset, int length) {
    ByteBuffer result = ByteBuffer.allocate(length);
    database.forEachRow(
        """
        SELECT substr(bytes, max(?2 - start, 0) + 1, ?3 - max(start, ?2)) FROM _syncline_body
        WHERE body_id = ?1 AND start > ?2 - ?4 AND start < ?3 AND start + length(bytes) > ?2
        ORDER BY start""",
        row -> result.put(row.getBytes(0)),
        bodyId,
        offset,
        offset + length,
        PART_BYTES);
    if (result.hasRemaining()) {
      throw new SynclineException(
          Text.format(
              "%s: batch bodyId=%d was removed while it was read; retry",
              database.getFile(), bodyId));
    }
    return result.array();
  }
}
