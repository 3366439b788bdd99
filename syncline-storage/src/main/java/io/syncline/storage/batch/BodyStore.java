package io.syncline.storage.batch;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.Parity;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.sqlite.Metadata;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.sqlite.SQLiteErrorCode;

/**
 * Stores the bodies of sealed and held batches in parts, so that none has to fit in memory. Each
 * part, and the description that the owning table keeps in its {@code header} column, has {@link
 * Parity}. Damage beyond that makes the file count as corrupt.
 */
public final class BodyStore {
  private static final int PART_BYTES = 256 << 10;
  private static final int PARTS_PER_DELETION = 64;
  private static final String DELETED_BODY_ID = "deleted_body_id";

  private static final long BYTES_PER_STAGING_TRANSACTION = 8 << 20;

  /** Ids from this one on are derived from a batch's hash, and smaller ones from a counter. */
  private static final long MIN_STAGED_BODY_ID = 1L << 62;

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

  /** The values of the owning table's columns {@code header} and {@code body_id}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Reference(byte[] header, long bodyId) {}

  /** Adds parity to the batches of format version 1. One that differs from its hash gets none. */
  static void upgradeBatches(Database database, String tableName) {
    BodyStore bodies = new BodyStore(database);
    QuarantinedBatchStore.forEachRowid(
        database,
        tableName,
        rowid ->
            database.forEachRow(
                "SELECT header, hash, body_id, body_size FROM " + tableName + " WHERE rowid = ?",
                row -> {
                  if (bodies.upgradeBody(row.getLong(2), row.getBytes(0), row.getHash(1))) {
                    database.execute(
                        "UPDATE " + tableName + " SET header = ? WHERE rowid = ?",
                        describeBatch(
                            row.getBytes(0), row.getHash(1), row.getLong(2), row.getLong(3)),
                        rowid);
                  }
                },
                rowid));
  }

  private boolean upgradeBody(long bodyId, byte[] header, Hash hash) {
    MessageDigest digest = Hash.createDigest();
    for (long rowid :
        database.queryList(
            "SELECT rowid FROM _syncline_body WHERE body_id = ? ORDER BY start",
            row -> row.getLong(0),
            bodyId)) {
      byte[] part =
          database
              .queryFirst(
                  "SELECT bytes FROM _syncline_body WHERE rowid = ?", row -> row.getBytes(0), rowid)
              .orElseThrow();
      digest.update(part);
      database.execute(
          "UPDATE _syncline_body SET bytes = ? WHERE rowid = ?", Parity.encodeContent(part), rowid);
    }
    return Hash.fromBytes(digest.digest(header)).equals(hash);
  }

  Reference copyBatch(Batch batch) {
    ByteSource body = batch.body();
    Metadata metadata = new Metadata(database);
    metadata.addToCounter("last_body_id", 1);
    long bodyId = metadata.getLong("last_body_id");
    for (long start = 0; start < body.getSize(); start += PART_BYTES) {
      storePart(body, bodyId, start);
    }
    return createReference(batch, bodyId);
  }

  /** Equal ids mean equal parts, so processes can stage one batch concurrently. */
  static long computeStagedBodyId(Hash batchHash) {
    return MIN_STAGED_BODY_ID | (batchHash.high() >>> 2);
  }

  /** Stores the body of {@code batch} in several calls of {@code transactionRunner}. */
  void stageBody(Batch batch, Consumer<Runnable> transactionRunner) {
    long size = batch.body().getSize();
    for (long offset = 0; offset < size; offset += BYTES_PER_STAGING_TRANSACTION) {
      long start = offset;
      long end = Math.min(size, start + BYTES_PER_STAGING_TRANSACTION);
      transactionRunner.accept(() -> storeMissingParts(batch, start, end));
    }
  }

  /** Like {@link #copyBatch}, but reuses the parts that remain from {@link #stageBody}. */
  Reference completeStagedBody(Batch batch) {
    storeMissingParts(batch, 0, batch.body().getSize());
    return createReference(batch, computeStagedBodyId(batch.hash()));
  }

  private void storeMissingParts(Batch batch, long startOffset, long endOffset) {
    long bodyId = computeStagedBodyId(batch.hash());
    for (long start = startOffset; start < endOffset; start += PART_BYTES) {
      if (database.queryLong(
              "SELECT 1 FROM _syncline_body WHERE body_id = ? AND start = ?", bodyId, start)
          == 0) {
        storePart(batch.body(), bodyId, start);
      }
    }
  }

  private void storePart(ByteSource body, long bodyId, long start) {
    byte[] part = body.read(start, (int) Math.min(PART_BYTES, body.getSize() - start));
    database.execute(
        "INSERT INTO _syncline_body VALUES (?, ?, ?)", bodyId, start, Parity.encodeContent(part));
  }

  private static Reference createReference(Batch batch, long bodyId) {
    return new Reference(
        describeBatch(batch.header().encode(), batch.hash(), bodyId, batch.body().getSize()),
        bodyId);
  }

  /** Deletes the staged bodies that no sealed batch has, in short transactions. */
  void deleteUnusedBodies(Consumer<Runnable> transactionRunner) {
    while (findUnusedBodyId().isPresent()) {
      transactionRunner.accept(() -> findUnusedBodyId().ifPresent(this::deleteParts));
    }
  }

  /** Compares both the id and the hash, so that one damaged column cannot cost a body. */
  Optional<Long> findUnusedBodyId() {
    Set<Long> bodyIds =
        new TreeSet<>(
            database.queryList(
                "SELECT DISTINCT body_id FROM _syncline_body WHERE body_id >= ?",
                row -> row.getLong(0),
                MIN_STAGED_BODY_ID));
    if (!bodyIds.isEmpty()) {
      database.forEachRow(
          "SELECT body_id, hash FROM _syncline_sealed WHERE body_id >= ? OR body_size > ?",
          row -> {
            bodyIds.remove(row.getLong(0));
            bodyIds.remove(computeStagedBodyId(row.getHash(1)));
          },
          MIN_STAGED_BODY_ID,
          BYTES_PER_STAGING_TRANSACTION);
    }
    return bodyIds.stream().findFirst();
  }

  /** Maps the result columns header and hash, at the indexes 0 and 1. */
  Batch mapBatch(Statement row) {
    ByteReader description = new ByteReader(decodeContent(row.getBytes(0)));
    Batch batch =
        new Batch(
            BatchHeader.read(description),
            Hash.read(description),
            openBody(description.readVarint(), description.readVarint()));
    if (!Arrays.equals(batch.hash().toBytes(), row.getBytes(1))) {
      throw createCorruptionError();
    }
    return batch;
  }

  private static byte[] describeBatch(byte[] header, Hash hash, long bodyId, long bodySize) {
    ByteWriter writer = new ByteWriter();
    writer.writeBytes(header);
    writer.writeBytes(hash.toBytes());
    writer.writeVarint(bodyId);
    writer.writeVarint(bodySize);
    return Parity.encodeContent(writer.toByteArray());
  }

  private byte[] decodeContent(byte[] encoded) {
    byte[] content = Parity.decodeContent(encoded);
    if (content == null) {
      throw createCorruptionError();
    }
    return content;
  }

  private StorageException createCorruptionError() {
    return new StorageException(
        database.getFile(),
        new SQLException("a stored batch is damaged", null, SQLiteErrorCode.SQLITE_CORRUPT.code));
  }

  /** Returns false for a file of format version 1, without reading its metadata. */
  public static boolean hasParity(Database database) {
    return database.queryLong("SELECT 1 FROM sqlite_schema WHERE name = '_syncline_applied'") == 0;
  }

  /** Reads every stored batch, and describes the first one that differs from its hash. */
  public static Optional<String> findDefect(Database database) {
    try {
      if (!hasParity(database)) {
        return Optional.empty(); // Only the upgrade can read them.
      }
      BodyStore bodies = new BodyStore(database);
      database.forEachRow(
          "SELECT header, hash FROM _syncline_sealed UNION ALL SELECT header, hash FROM _syncline_held UNION ALL SELECT header, hash FROM _syncline_unverified",
          row -> {
            Batch batch = bodies.mapBatch(row);
            if (!Batch.decode(batch.getEncoded()).hash().equals(batch.hash())) {
              throw bodies.createCorruptionError();
            }
          });
      return Optional.empty();
    } catch (SynclineException e) {
      if (e instanceof StorageException storage && !storage.isCorrupt()) {
        throw e;
      }
      return Optional.of("a stored batch is damaged");
    }
  }

  /** Like {@link #deleteBody}, but leaves most of a large body to {@link #finishDeletion}. */
  void startDeletion(long bodyId) {
    if (deleteParts(bodyId) == PARTS_PER_DELETION) {
      Metadata metadata = new Metadata(database);
      deleteBody(metadata.getLong(DELETED_BODY_ID));
      metadata.setValue(DELETED_BODY_ID, bodyId);
    }
  }

  /** Runs short transactions. It also completes a deletion that a crash has interrupted. */
  void finishDeletion() {
    Metadata metadata = new Metadata(database);
    while (metadata.getLong(DELETED_BODY_ID) != 0) {
      database.runInTransaction(
          () -> {
            if (deleteParts(metadata.getLong(DELETED_BODY_ID)) < PARTS_PER_DELETION) {
              metadata.setValue(DELETED_BODY_ID, 0);
            }
          });
    }
  }

  private long deleteParts(long bodyId) {
    return database.execute(
        "DELETE FROM _syncline_body WHERE rowid IN (SELECT rowid FROM _syncline_body WHERE body_id = ? LIMIT ?)",
        bodyId,
        PARTS_PER_DELETION);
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
        "SELECT start, bytes FROM _syncline_body WHERE body_id = ?1 AND start > ?2 - ?4 AND start < ?3 ORDER BY start",
        row -> {
          byte[] part = decodeContent(row.getBytes(1));
          long position = offset + result.position();
          int partOffset = (int) (position % PART_BYTES);
          if (row.getLong(0) != position - partOffset) {
            throw createCorruptionError();
          }
          result.put(part, partOffset, Math.min(result.remaining(), part.length - partOffset));
        },
        bodyId,
        offset,
        offset + length,
        PART_BYTES);
    if (result.hasRemaining()) {
      throw new RemovedBodyException(
          Text.format(
              "%s: batch bodyId=%d was removed while it was read; retry",
              database.getFile(), bodyId));
    }
    return result.array();
  }
}
