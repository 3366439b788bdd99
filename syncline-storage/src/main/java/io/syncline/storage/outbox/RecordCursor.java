package io.syncline.storage.outbox;

import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import org.jspecify.annotations.Nullable;

/**
 * Reads outbox records value by value. SQLite decodes every selected column of every row, and most
 * rows have two values, so the scan selects only those and a second query fetches wider rows.
 */
final class RecordCursor implements AutoCloseable {
  private static final int SCANNED_SLOT_COUNT = 2;
  private static final String SCAN_SQL =
      Text.format(
          "SELECT %s, operation FROM %s WHERE sequence > ? AND sequence <= ? ORDER BY sequence",
          OutboxSql.listSlots(SCANNED_SLOT_COUNT), OutboxSql.TABLE);
  private static final String WIDE_ROW_SQL =
      Text.format(
          "SELECT %s FROM %s WHERE sequence = ?",
          OutboxSql.listSlots(OutboxRecordKind.SLOT_COUNT), OutboxSql.TABLE);

  private final Statement scan;
  private final Statement wideRow;
  private @Nullable OutboxRecordKind kind;
  private int id;
  private int applicationVersion;
  private int slotIndex;

  /** Sequences are consecutive, so they are counted and not read. */
  private long sequence;

  RecordCursor(Database database, long afterSequence, long maxSequence) {
    scan = database.prepare(SCAN_SQL);
    wideRow = database.prepare(WIDE_ROW_SQL);
    scan.bindAll(afterSequence, maxSequence);
    advanceRow(); // Starts the read snapshot that the next query shares.
    sequence =
        database.queryLong(
            "SELECT min(sequence) FROM " + OutboxSql.TABLE + " WHERE sequence > ?", afterSequence);
  }

  /** Returns null after the last record. */
  @Nullable OutboxRecordKind getKind() {
    return kind;
  }

  /** Returns the record's table id, or column id if it is a cell. */
  int getId() {
    return id;
  }

  /** Returns 0, or see {@link OutboxRecordKind#APPLICATION_VERSION_SHIFT}. */
  int getApplicationVersion() {
    return applicationVersion;
  }

  long getSequence() {
    return sequence;
  }

  /** Returns the record's next value, which can be in a continuation row. */
  Value readValue() {
    if (slotIndex == OutboxRecordKind.SLOT_COUNT) {
      advanceRow();
    } else if (slotIndex == SCANNED_SLOT_COUNT) {
      wideRow.bindAll(sequence);
      wideRow.step();
    }
    Value value = (slotIndex < SCANNED_SLOT_COUNT ? scan : wideRow).getValue(slotIndex);
    slotIndex++;
    return value;
  }

  void advanceRow() {
    slotIndex = 0;
    sequence++;
    if (scan.step()) {
      long operation = scan.getLong(SCANNED_SLOT_COUNT);
      kind = OutboxRecordKind.fromOperation(operation);
      id = OutboxRecordKind.getId(operation);
      applicationVersion = (int) (operation >> OutboxRecordKind.APPLICATION_VERSION_SHIFT);
    } else {
      kind = null;
    }
  }

  @Override
  public void close() {
    scan.close();
    wideRow.close();
  }
}
