package io.syncline.storage.outbox;

import static io.syncline.storage.capture.OutboxRecordKind.SLOT_COUNT;

import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A copy of a prefix of the outbox on other pages, from which a salvage restores damaged records.
 *
 * <p>Each row also has the {@code clock} and {@code schema_version} of its commit point. Bit i of
 * {@code omitted_slots} means that slot i has a {@link #computeReference} instead of a large cell,
 * whose second copy is in its table. A migration can convert that one, so the records of earlier
 * schema versions are copied again in full.
 */
public final class OutboxBackup {
  public static final String TABLE = "_syncline_outbox_backup";

  /** A connected site seals its records sooner, and so copies none. */
  public static final long COPY_DELAY_MILLIS = 5_000;

  /** These bound one transaction, which can exceed them by one write. */
  private static final int STEP_RECORD_COUNT = 10_000;

  private static final int STEP_BYTE_COUNT = 4 << 20;
  public static final int MAX_COPIED_CELL_BYTES = 4_096;
  private static final String RECORD_SIZE_SQL =
      IntStream.range(0, SLOT_COUNT)
          .mapToObj(index -> "ifnull(octet_length(v" + index + "), 0)")
          .collect(Collectors.joining("+"));

  /** Binds a range of sequences, {@code omitted_slots}, and each slot's reference or NULL. */
  private static final String COPY_SQL =
      Text.format(
          """
          REPLACE INTO %s SELECT record.sequence, ?3, clock, schema_version, operation, %s
          FROM _syncline_outbox AS record CROSS JOIN _syncline_commit_point AS point
          WHERE record.sequence > ?1 AND record.sequence <= ?2 AND point.sequence = (
            SELECT max(sequence) FROM _syncline_commit_point WHERE sequence < record.sequence)""",
          TABLE,
          IntStream.range(0, SLOT_COUNT)
              .mapToObj(index -> Text.format("ifnull(?%d, v%d)", index + 4, index))
              .collect(Collectors.joining(",")));

  private static final String SCHEMA_VERSION_SQL =
      "SELECT schema_version FROM _syncline_commit_point ORDER BY sequence DESC";

  private final Database database;

  /** The end and the schema version of the outbox at {@link #observedMillis}. */
  private long observedSequence;

  private long observedVersion;
  private long observedMillis;

  /** No record before this schema version has an omitted cell. */
  private long completedVersion;

  private record RecordHeader(long sequence, OutboxRecordKind kind, long byteCount) {}

  public OutboxBackup(Database database) {
    this.database = database;
  }

  static void createTable(Database database) {
    database.executeScript(
        Text.format(
            "CREATE TABLE IF NOT EXISTS %s(sequence INTEGER PRIMARY KEY, omitted_slots, clock, schema_version, operation, %s)",
            TABLE, OutboxSql.listSlots(SLOT_COUNT)));
  }

  /** Returns a blob that identifies {@code cell}: isText u8, then the {@link Hash} of its bytes. */
  public static Value computeReference(Value.BytesValue cell) {
    return Value.ofBlob(
        ByteBuffer.allocate(1 + Hash.BYTE_COUNT)
            .put((byte) (cell instanceof Value.TextValue ? 1 : 0))
            .put(Hash.compute(cell.getBytes()).toBytes())
            .array());
  }

  /** Copies every record, unless the write lock is taken. Call it outside a transaction. */
  public void copyAllRecords() {
    long lastSequence = database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE);
    long schemaVersion = database.queryLong(SCHEMA_VERSION_SQL);
    boolean hasCopied = true;
    while (hasCopied && hasUncopiedRecords(lastSequence, schemaVersion)) {
      hasCopied = tryCopyStep(schemaVersion);
    }
  }

  /**
   * Copies, in one bounded transaction, records that a call {@link #COPY_DELAY_MILLIS} ago has
   * seen. Never waits for the write lock. Call it periodically, outside a transaction.
   *
   * @return whether it copied any, in which case more can be due
   */
  public boolean copyDueRecords(Clock clock) {
    if (hasUncopiedRecords(observedSequence, observedVersion)) {
      return Math.abs(clock.getEpochMillis() - observedMillis) >= COPY_DELAY_MILLIS
          && tryCopyStep(observedVersion);
    }
    observedSequence = database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE);
    observedVersion = database.queryLong(SCHEMA_VERSION_SQL);
    observedMillis = clock.getEpochMillis();
    return false;
  }

  /** Call it in the transaction that changes records between these sequences. */
  void refreshRecords(long afterSequence, long lastSequence) {
    long endSequence =
        Math.min(lastSequence, database.queryLong("SELECT max(sequence) FROM " + TABLE));
    for (long sequence = Math.max(afterSequence, 0); sequence < endSequence; ) {
      sequence = copyRecords(sequence, endSequence);
    }
  }

  /** Removes the copies of the records up to {@code sequence}. Call it inside a transaction. */
  public void removeThrough(long sequence) {
    long lastSequence = database.queryLong("SELECT max(sequence) FROM main." + TABLE);
    if (lastSequence > sequence) {
      database.execute("DELETE FROM main." + TABLE + " WHERE sequence <= ?", sequence);
    } else if (lastSequence != 0) {
      database.execute("DELETE FROM main." + TABLE); // Frees pages without visiting rows.
    }
  }

  private boolean hasUncopiedRecords(long lastSequence, long schemaVersion) {
    if (completedVersion != schemaVersion && findOmittingSequence(schemaVersion) == 0) {
      completedVersion = schemaVersion;
    }
    return completedVersion != schemaVersion || getCopiedSequence() < lastSequence;
  }

  /** Returns whether it has committed a step. */
  private boolean tryCopyStep(long schemaVersion) {
    long copiedSequence = getCopiedSequence();
    long omittingSequence =
        completedVersion == schemaVersion ? 0 : findOmittingSequence(schemaVersion);
    if (omittingSequence != 0) {
      database.runOptionalTransaction(
          () -> {
            database.execute("DELETE FROM " + TABLE + " WHERE sequence = ?", omittingSequence);
            copyRecords(omittingSequence - 1, copiedSequence);
          });
      return findOmittingSequence(schemaVersion) != omittingSequence;
    }
    database.runOptionalTransaction(() -> copyRecords(getCopiedSequence(), Long.MAX_VALUE));
    return getCopiedSequence() != copiedSequence;
  }

  /** Returns the first record before {@code schemaVersion} that has an omitted cell, or 0. */
  private long findOmittingSequence(long schemaVersion) {
    return database.queryLong(
        "SELECT iif(schema_version < ?1, sequence, 0) FROM "
            + TABLE
            + " WHERE omitted_slots OR schema_version >= ?1 ORDER BY sequence",
        schemaVersion);
  }

  /** Copies one step of records, and returns the sequence at which it ended. */
  private long copyRecords(long afterSequence, long maxSequence) {
    List<RecordHeader> headers = readStepHeaders(afterSequence, maxSequence);
    if (headers.isEmpty()) {
      return maxSequence;
    }
    long lastSequence = headers.get(headers.size() - 1).sequence;
    long copiedSequence = afterSequence;
    // A start record keeps its key, whatever its size.
    boolean isInStart = true;
    for (RecordHeader header : headers) {
      isInStart = header.kind == OutboxRecordKind.CONTINUATION ? isInStart : header.kind.isStart();
      if (!isInStart && header.byteCount > MAX_COPIED_CELL_BYTES) {
        copyRange(copiedSequence, header.sequence - 1, Map.of());
        copyRange(header.sequence - 1, header.sequence, computeReferences(header.sequence));
        copiedSequence = header.sequence;
      }
    }
    copyRange(copiedSequence, lastSequence, Map.of());
    return lastSequence;
  }

  /** A step ends before a start record. */
  private List<RecordHeader> readStepHeaders(long afterSequence, long maxSequence) {
    List<RecordHeader> headers = new ArrayList<>();
    try (Statement scan =
        database.prepare(
            Text.format(
                "SELECT sequence, operation, %s FROM %s WHERE sequence > ? AND sequence <= ? ORDER BY sequence",
                RECORD_SIZE_SQL, OutboxSql.TABLE))) {
      scan.bindAll(afterSequence, maxSequence);
      for (long byteCount = 0; scan.step(); byteCount += scan.getLong(2)) {
        OutboxRecordKind kind = OutboxRecordKind.fromOperation(scan.getLong(1));
        if (kind.isStart()
            && (headers.size() >= STEP_RECORD_COUNT || byteCount >= STEP_BYTE_COUNT)) {
          break;
        }
        headers.add(new RecordHeader(scan.getLong(0), kind, scan.getLong(2)));
      }
    }
    return headers;
  }

  /** An omitted cell is never written, because its freed pages would stay in the file. */
  private void copyRange(
      long afterSequence, long lastSequence, Map<Integer, Value> referencesBySlot) {
    int omittedSlots = referencesBySlot.keySet().stream().mapToInt(index -> 1 << index).sum();
    List<Object> parameters = new ArrayList<>(List.of(afterSequence, lastSequence, omittedSlots));
    for (int slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
      parameters.add(referencesBySlot.getOrDefault(slotIndex, Value.NULL));
    }
    database.execute(COPY_SQL, parameters.toArray());
  }

  /**
   * Returns references to a record's large cells by slot, or none for an earlier schema version.
   */
  private Map<Integer, Value> computeReferences(long sequence) {
    Map<Integer, Value> referencesBySlot = new HashMap<>();
    for (int slotIndex : IntStream.range(0, SLOT_COUNT).toArray()) {
      database
          .queryFirst(
              Text.format(
                  """
                  SELECT v%2$d FROM %s WHERE sequence = ?1 AND octet_length(v%2$d) > ?2 AND (%3$s) = (
                    SELECT schema_version FROM _syncline_commit_point WHERE sequence < ?1 ORDER BY sequence DESC)""",
                  OutboxSql.TABLE, slotIndex, SCHEMA_VERSION_SQL),
              row -> computeReference((Value.BytesValue) row.getValue(0)),
              sequence,
              MAX_COPIED_CELL_BYTES)
          .ifPresent(reference -> referencesBySlot.put(slotIndex, reference));
    }
    return referencesBySlot;
  }

  private long getCopiedSequence() {
    return database.queryLong(
        Text.format(
            "SELECT max(ifnull((SELECT max(sequence) FROM %s), 0), (SELECT min(sequence) FROM _syncline_commit_point))",
            TABLE));
  }
}
