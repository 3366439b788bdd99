package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the rows whose clocks each commit has written. {@link RowClocks} appends them while
 * recording is enabled. A key can be listed although its row is unchanged, and unsealed edits are
 * listed only when they are sealed.
 *
 * <p>An entry is a {@link ClockBlock} with empty records, or NULL if any row of the table can have
 * changed. Positions ascend with the commits and have gaps. The last entry is never deleted, so no
 * position is used twice. Methods that write need the caller's transaction.
 */
public final class ChangedKeyLog {
  static final String TABLE_NAME = "_syncline_changed_keys";

  /** The name of the metadata value that enables recording. */
  public static final String IS_RECORDING = "records_changed_keys";

  /** Two blocks fill a 4 KiB page. */
  private static final int MAX_BLOCK_BYTES = 2_020;

  private final Database database;

  /** {@code keys} ascend. They are null if any row of the table can have changed. */
  public record Entry(long position, int tableId, @Nullable List<RowKey> keys) {}

  /** Encodes ascending keys as blocks. */
  static final class BlockWriter {
    private final ClockBlock.Writer block = new ClockBlock.Writer();
    private final Consumer<byte[]> blockSink;

    BlockWriter(Consumer<byte[]> blockSink) {
      this.blockSink = blockSink;
    }

    void addKey(RowKey key) {
      byte[] bytes = key.getBytes();
      if (block.getByteCount() + bytes.length > MAX_BLOCK_BYTES) {
        finishBlock();
      }
      block.appendEntry(bytes, bytes.length, bytes, 0, 0);
    }

    void finishBlock() {
      if (block.getEntryCount() > 0) {
        blockSink.accept(block.finishBlock());
      }
    }
  }

  public ChangedKeyLog(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    database.executeScript(
        "CREATE TABLE _syncline_changed_keys(position INTEGER PRIMARY KEY, table_id INTEGER NOT NULL, keys BLOB)");
  }

  public boolean isRecording() {
    return new Metadata(database).getLong(IS_RECORDING) != 0;
  }

  public void startRecording() {
    new Metadata(database).setValue(IS_RECORDING, true);
  }

  /** Also deletes the entries. */
  public void stopRecording() {
    new Metadata(database).setValue(IS_RECORDING, false);
    deleteThrough(Long.MAX_VALUE);
  }

  /** Returns 0 if nothing was ever recorded. */
  public long getLastPosition() {
    return database.queryLong("SELECT max(position) FROM _syncline_changed_keys");
  }

  /** Returns the first {@code maxCount} entries after {@code afterPosition}. */
  public List<Entry> listEntries(long afterPosition, int maxCount) {
    return database.queryList(
        "SELECT position, table_id, keys ISNULL, keys FROM _syncline_changed_keys WHERE position > ? ORDER BY position LIMIT ?",
        row ->
            new Entry(
                row.getLong(0),
                row.getInt(1),
                row.getInt(2) != 0 ? null : decodeKeys(row.getBytes(3))),
        afterPosition,
        maxCount);
  }

  /** Records that any row of the table can have changed, if recording is enabled. */
  public void recordReset(int tableId) {
    if (isRecording()) {
      database.execute("INSERT INTO _syncline_changed_keys VALUES (NULL, ?, NULL)", tableId);
    }
  }

  /** Deletes the entries up to {@code position}, except the last one of the log. */
  public void deleteThrough(long position) {
    database.execute(
        "DELETE FROM _syncline_changed_keys WHERE position <= ?",
        Math.min(position, getLastPosition() - 1));
  }

  static void putBlock(InternalRowWriter writer, long position, int tableId, byte[] block) {
    writer.putRow(TABLE_NAME, position, tableId, block);
  }

  /** Returns null for a corrupt block, which therefore counts as a reset. */
  private static @Nullable List<RowKey> decodeKeys(byte[] encoded) {
    StoredBlock block = StoredBlock.decodeBlock(encoded);
    if (block == null) {
      return null;
    }
    List<RowKey> keys = new ArrayList<>();
    for (ClockBlock.Reader reader = ClockBlock.openReader(block); reader.advanceEntry(); ) {
      keys.add(reader.copyKey());
    }
    return keys;
  }
}
