package io.syncline.storage.row;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and replaces the row clocks of one table in ascending key order.
 *
 * <p>Clocks are packed into blocks of consecutive keys, so a sorted merge runs a few statements per
 * block and none per row. A block covers the keys from its {@code first_key} to the next block's.
 */
public final class ClockCursor {
  /** Keeps a block and its key within the local payload of a 4 KB index page. */
  private static final int MAX_BLOCK_BYTES = 900;

  private static final byte[] NO_ENTRIES = {};

  private final Database database;
  private final Table table;
  private final ByteWriter output = new ByteWriter();
  private final ByteWriter record = new ByteWriter();
  private @Nullable ClockBlock input;
  private @Nullable RowKey nextBlockKey;
  private RowKey outputKey = RowKey.MINIMUM;
  private RowKey previousKey = RowKey.MINIMUM;
  private boolean isModified;

  public ClockCursor(Database database, Table table) {
    this.database = database;
    this.table = table;
  }

  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_clock(table_id INTEGER, first_key BLOB, block BLOB NOT NULL,
          PRIMARY KEY(table_id, first_key)) WITHOUT ROWID""");
  }

  /** Deletes the clocks of a dropped table. */
  public static void deleteClocks(Database database, Table table) {
    database.execute("DELETE FROM _syncline_clock WHERE table_id = ?", table.getId());
  }

  /** Passes every row clock of {@code table} to {@code consumer}, in key order. */
  public static void forEachClock(Database database, Table table, Consumer<RowState> consumer) {
    database.forEachRow(
        "SELECT block FROM _syncline_clock WHERE table_id = ? ORDER BY first_key",
        row -> {
          ClockBlock block = new ClockBlock(row.getBytes(0));
          for (RowKey key = block.getKey(); key != null; key = block.getKey()) {
            consumer.accept(RowClockCodec.readRecord(table, key, block.getRecord()));
            block.advance();
          }
        },
        table.getId());
  }

  /** Returns the clock of one row, or null if the row was never edited. */
  public static @Nullable RowState findClock(Database database, Table table, RowKey key) {
    ClockBlock block = new ClockCursor(database, table).loadBlock(key);
    while (block.getKey() != null && block.getKey().compareTo(key) < 0) {
      block.advance();
    }
    return key.equals(block.getKey())
        ? RowClockCodec.readRecord(table, key, block.getRecord())
        : null;
  }

  /**
   * Removes and returns the clock of {@code key}, or null if the row was never edited. The caller
   * then calls {@link #putClock} for it. Keys must ascend.
   */
  public @Nullable RowState takeClock(RowKey key) {
    if (input == null || (nextBlockKey != null && key.compareTo(nextBlockKey) >= 0)) {
      flush();
      input = loadBlock(key);
    }
    copyEntriesBefore(input, key);
    if (!key.equals(input.getKey())) {
      return null;
    }
    RowState clock = RowClockCodec.readRecord(table, key, input.getRecord());
    input.advance();
    return clock;
  }

  /** Stores the clock of the key last taken, with its values if the table does not hold them. */
  public void putClock(RowState row, boolean hasValues) {
    record.clear();
    RowClockCodec.writeRecord(table, row, hasValues, record);
    appendEntry(row.key(), record.toByteArray());
    isModified = true;
  }

  /** Writes the current block. Call it after the last row. */
  public void flush() {
    if (input != null && isModified) {
      copyEntriesBefore(input, null);
      writeBlock();
    }
    input = null;
    isModified = false;
  }

  private ClockBlock loadBlock(RowKey key) {
    outputKey = RowKey.MINIMUM;
    previousKey = RowKey.MINIMUM;
    nextBlockKey = null;
    output.clear();
    // The first block has the empty key, so no match means that the table has no clocks.
    return new ClockBlock(
        database
            .queryFirst(
                """
                SELECT first_key, block,
                  (SELECT min(first_key) FROM _syncline_clock WHERE table_id = ?1 AND first_key > ?2)
                FROM _syncline_clock WHERE table_id = ?1 AND first_key <= ?2
                ORDER BY first_key DESC LIMIT 1""",
                row -> {
                  outputKey = RowKey.fromBytes(row.getBytes(0));
                  nextBlockKey = row.isNull(2) ? null : RowKey.fromBytes(row.getBytes(2));
                  return row.getBytes(1);
                },
                table.getId(),
                key.getBytes())
            .orElse(NO_ENTRIES));
  }

  private void copyEntriesBefore(ClockBlock block, @Nullable RowKey limit) {
    for (RowKey key = block.getKey();
        key != null && (limit == null || key.compareTo(limit) < 0);
        key = block.getKey()) {
      appendEntry(key, block.getRecord().readBytes(block.getRecord().getRemaining()));
      block.advance();
    }
  }

  private void appendEntry(RowKey key, byte[] recordBytes) {
    if (output.getSize() > 0
        && output.getSize() + key.getBytes().length + recordBytes.length > MAX_BLOCK_BYTES) {
      writeBlock();
      outputKey = key;
    }
    ClockBlock.writeEntry(previousKey, key, recordBytes, output);
    previousKey = key;
  }

  private void writeBlock() {
    database.execute(
        "INSERT OR REPLACE INTO _syncline_clock VALUES (?, ?, ?)",
        table.getId(),
        outputKey.getBytes(),
        output.toByteArray());
    output.clear();
    previousKey = RowKey.MINIMUM;
  }
}
