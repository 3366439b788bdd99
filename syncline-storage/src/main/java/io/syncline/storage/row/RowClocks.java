package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.ClockBlock.Replacement;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The row clocks of all tables, for the length of one transaction.
 *
 * <p>Clocks are packed into blocks of consecutive keys, so a sorted merge runs a few statements per
 * block and none per row. Changed blocks are encoded on other cores and written late, together: a
 * page that is changed again after it was spilled makes SQLite checksum the whole WAL a second
 * time.
 */
public final class RowClocks {

  /** A replacement keeps its row, values included, on the heap until it is encoded. */
  private static final long MAX_TASK_BYTES = 1 << 20;

  private static final long MIN_PARALLEL_TASK_BYTES = 32 << 10;
  private static final long MAX_PENDING_BYTES = 24 << 20;
  private static final int ESTIMATED_RECORD_BYTES = 32;

  private final Database database;
  private final List<PendingBlocks> pendingBlocks = new ArrayList<>();
  private final Set<Integer> pendingTableIds = new HashSet<>();
  private long pendingBytes;

  private record PendingBlocks(int tableId, CompletableFuture<List<ClockBlock>> blocks) {}

  private record BlockChange(ClockBlock block, List<Replacement> replacements) {}

  public RowClocks(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_clock(table_id INTEGER, first_key BLOB, block BLOB NOT NULL,
          PRIMARY KEY(table_id, first_key)) WITHOUT ROWID""");
  }

  /** Deletes the clocks of a dropped table. */
  public void deleteClocks(Table table) {
    database.execute("DELETE FROM _syncline_clock WHERE table_id = ?", table.getId());
  }

  /** Passes every stored row clock of {@code table} to {@code consumer}, in key order. */
  public void forEachClock(Table table, Consumer<RowState> consumer) {
    database.forEachRow(
        "SELECT first_key, block FROM _syncline_clock WHERE table_id = ? ORDER BY first_key",
        row -> {
          ClockBlock.Reader reader = new ClockBlock.Reader(ClockBlockScanner.readBlock(row));
          for (RowState clock = reader.readClock(table);
              clock != null;
              clock = reader.readClock(table)) {
            consumer.accept(clock);
          }
        },
        table.getId());
  }

  /** Returns the clock of one row, or null if the row was never edited. */
  public @Nullable RowState findClock(Table table, RowKey key) {
    return openCursor(table).findClock(key);
  }

  /** Opens a cursor that sees the changes of all finished cursors. */
  public Cursor openCursor(Table table) {
    if (pendingTableIds.contains(table.getId())) {
      flushBlocks();
    }
    return new Cursor(table);
  }

  /** Writes the changes of all finished cursors. Call it before the transaction ends. */
  public void flushBlocks() {
    pendingBlocks.sort(Comparator.comparingInt(PendingBlocks::tableId));
    for (PendingBlocks pending : pendingBlocks) {
      for (ClockBlock block : pending.blocks().join()) {
        database.execute(
            "INSERT OR REPLACE INTO _syncline_clock VALUES (?, ?, ?)",
            pending.tableId(),
            block.firstKey.getBytes(),
            block.bytes);
      }
    }
    pendingBlocks.clear();
    pendingTableIds.clear();
    pendingBytes = 0;
  }

  /** Reads and replaces the clocks of one table in ascending key order. */
  public final class Cursor {
    private final Table table;
    private final ClockBlockScanner scanner;
    private List<BlockChange> changes = new ArrayList<>();
    private List<Replacement> replacements = new ArrayList<>();
    private ClockBlock.@Nullable Reader reader;
    private RowKey lastKey = RowKey.MINIMUM;
    private long taskBytes;

    private Cursor(Table table) {
      this.table = table;
      scanner = new ClockBlockScanner(database, table.getId());
    }

    /** Returns the clock of {@code key}, or null if the row was never edited. Keys must ascend. */
    public @Nullable RowState findClock(RowKey key) {
      lastKey = key;
      boolean isInBlock = reader != null && scanner.isInCurrentBlock(key);
      if (reader == null || !isInBlock || taskBytes >= MAX_TASK_BYTES) {
        ClockBlock block = isInBlock ? splitLastBlock(key) : scanner.seekBlock(key);
        if (taskBytes >= MAX_TASK_BYTES) {
          finish();
        }
        reader = new ClockBlock.Reader(block);
        replacements = new ArrayList<>();
        changes.add(new BlockChange(block, replacements));
        pendingBytes += block.bytes.length;
      }
      return reader.seekClock(table, key);
    }

    public boolean isBefore(RowKey key) {
      return lastKey.compareTo(key) < 0;
    }

    /** Replaces the clock last looked up. Every lookup of a cursor that is finished needs one. */
    public void putClock(RowState row, boolean hasValues) {
      replacements.add(new Replacement(row, hasValues));
      long rowBytes = row.estimateHeapBytes();
      taskBytes += rowBytes;
      pendingBytes += hasValues ? rowBytes : ESTIMATED_RECORD_BYTES;
    }

    /** Hands the replaced clocks over for {@link #flushBlocks}. */
    public void finish() {
      List<BlockChange> finished = changes;
      // A task with one huge row is not worth keeping that row queued.
      boolean isParallel = taskBytes >= MIN_PARALLEL_TASK_BYTES && taskBytes <= MAX_TASK_BYTES * 2;
      Executor executor = isParallel ? ForkJoinPool.commonPool() : Runnable::run;
      pendingBlocks.add(
          new PendingBlocks(
              table.getId(),
              CompletableFuture.supplyAsync(() -> encodeBlocks(finished), executor)));
      changes = new ArrayList<>();
      taskBytes = 0;
      if (pendingBytes > MAX_PENDING_BYTES) {
        flushBlocks();
      } else {
        pendingTableIds.add(table.getId());
      }
    }

    private List<ClockBlock> encodeBlocks(List<BlockChange> blockChanges) {
      List<ClockBlock> blocks = new ArrayList<>();
      blockChanges.forEach(
          change -> blocks.addAll(change.block().replaceClocks(table, change.replacements())));
      return blocks;
    }

    /**
     * Ends the current block before {@code key} and returns the rest, so its rows can be released.
     */
    private ClockBlock splitLastBlock(RowKey key) {
      ClockBlock block = changes.remove(changes.size() - 1).block();
      changes.add(new BlockChange(block.selectRange(block.firstKey, key), replacements));
      return block.selectRange(key, null);
    }
  }
}
