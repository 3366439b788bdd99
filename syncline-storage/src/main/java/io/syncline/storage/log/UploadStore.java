package io.syncline.storage.log;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The fragments of batches that are being pushed, so that an interrupted push resumes. */
public final class UploadStore {
  /** Clones of one site can push at the same time. */
  private static final int MAX_UPLOADS_PER_SITE = 4;

  private static final long MAX_AGE_MILLIS = Duration.ofDays(7).toMillis();

  private final Database database;
  private final Clock clock;

  private int extraUploadCount;

  UploadStore(Database database, Clock clock) {
    this.database = database;
    this.clock = clock;
  }

  /** Lets a site have {@code uploadCount} further uploads, which await the rest of their group. */
  public UploadStore reserveUploads(int uploadCount) {
    extraUploadCount = uploadCount;
    return this;
  }

  /** Returns the received byte count of each of a site's uploads, most recently extended first. */
  public Map<Hash, Long> listUploads(int siteId) {
    Map<Hash, Long> byteCounts = new LinkedHashMap<>();
    database.forEachRow(
        """
        SELECT batch_hash, max(end_position) FROM upload WHERE site_id = ?
        GROUP BY batch_hash ORDER BY max(rowid) DESC""",
        row -> byteCounts.put(row.getHash(0), row.getLong(1)),
        siteId);
    return byteCounts;
  }

  /**
   * Stores the part of a fragment that is new.
   *
   * @return false, without a change, if {@code position} is beyond the bytes received so far
   */
  public boolean addFragment(int siteId, Hash batchHash, long position, byte[] data) {
    long storedCount =
        database.queryLong(
            "SELECT max(end_position) FROM upload WHERE site_id = ? AND batch_hash = ?",
            siteId,
            batchHash);
    if (position < 0 || position > storedCount) {
      return false;
    }
    if (storedCount == 0) {
      listUploads(siteId).keySet().stream()
          .skip(MAX_UPLOADS_PER_SITE - 1L + extraUploadCount)
          .forEach(hash -> deleteUpload(siteId, hash));
    }
    if (position + data.length > storedCount) {
      database.execute(
          "INSERT INTO upload VALUES(?, ?, ?, ?, ?)",
          siteId,
          batchHash,
          position + data.length,
          clock.getEpochMillis(),
          Arrays.copyOfRange(data, (int) (storedCount - position), data.length));
    }
    return true;
  }

  /** Returns the bytes of an upload. They are read on demand. */
  public ByteSource openUpload(int siteId, Hash batchHash) {
    String fragments = " FROM upload WHERE site_id = ? AND batch_hash = ?";
    List<Long> endPositions =
        database.queryList(
            "SELECT end_position" + fragments + " ORDER BY 1",
            row -> row.getLong(0),
            siteId,
            batchHash);
    if (endPositions.isEmpty()) {
      throw createMissingError(batchHash);
    }
    return new FragmentedBytes(
        endPositions,
        index ->
            database
                .queryFirst(
                    "SELECT data" + fragments + " AND end_position = ?",
                    row -> row.getBytes(0),
                    siteId,
                    batchHash,
                    endPositions.get(index))
                .orElseThrow(() -> createMissingError(batchHash)));
  }

  public void deleteUpload(int siteId, Hash batchHash) {
    database.execute("DELETE FROM upload WHERE site_id = ? AND batch_hash = ?", siteId, batchHash);
  }

  /** Deletes the uploads that have not grown for a week. */
  public void deleteAbandonedUploads() {
    database.execute(
        """
        DELETE FROM upload WHERE (site_id, batch_hash) IN (SELECT site_id, batch_hash FROM upload
          GROUP BY site_id, batch_hash HAVING max(received_millis) < ?)""",
        clock.getEpochMillis() - MAX_AGE_MILLIS);
  }

  private static SynclineException createMissingError(Hash batchHash) {
    return new SynclineException(
        Text.format("another connection has ended the upload of batch %s; push again", batchHash));
  }
}
