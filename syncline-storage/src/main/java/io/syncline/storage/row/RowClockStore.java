package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Owns a replica's row clocks: per table, a stack of immutable sorted {@link ClockRun}s. {@link
 * RowClocks} reads and writes single rows. Methods that write need the caller's transaction, in
 * which every {@link RowClocks} is flushed.
 */
public final class RowClockStore {
  /** A step that reads this much holds the write lock for about 20 ms. */
  private static final long STEP_BYTES = 2 << 20;

  /** Deleting a block costs a fraction of merging it. */
  private static final int DELETED_SUBTREES_PER_STEP = 8;

  private final Database database;

  public RowClockStore(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    TableRuns.createTables(database);
  }

  /** Moves the clocks of format version 1, whose blocks lack only the checksum, into runs. */
  public static void upgradeTables(Database database) {
    TableRuns.createTables(database);
    RowClockStore store = new RowClockStore(database);
    ClockBlock.Reader entry = new ClockBlock.Reader();
    for (int tableId :
        database.queryList("SELECT DISTINCT table_id FROM _syncline_clock", row -> row.getInt(0))) {
      store.replaceRuns(
          tableId,
          (runs, writer) ->
              database.forEachRow(
                  "SELECT block FROM _syncline_clock WHERE table_id = ? ORDER BY first_key",
                  row -> {
                    byte[] block = row.getBytes(0);
                    for (entry.openBlock(block, block.length); entry.advanceEntry(); ) {
                      entry.copyEntry(writer);
                    }
                  },
                  tableId));
    }
    database.executeScript("DROP TABLE _syncline_clock");
  }

  /** Returns a value that differs after any clock was written or compacted. */
  public String readChangeToken() {
    return database
        .queryFirst(
            "SELECT group_concat(root_block_id || '/' || byte_count) FROM _syncline_clock_run",
            row -> row.getString(0))
        .orElseThrow();
  }

  /** Returns the size of the table's clocks, including superseded ones. */
  public long getByteCount(Table table) {
    return database.queryLong(
        "SELECT sum(byte_count) FROM _syncline_clock_run WHERE table_id = ?", table.getId());
  }

  /** Replaces the clocks of {@code tables} with those of a snapshot, which has no shadowed rows. */
  public void copyClocks(List<Table> tables, Database source) {
    for (Table table : tables) {
      database.execute("DELETE FROM main._syncline_shadowed WHERE table_id = ?", table.getId());
      replaceRuns(table.getId(), (runs, writer) -> {}); // The copies then reuse their pages.
    }
    for (Table table : tables) {
      TableRuns sourceRuns = new RowClocks(source).getRuns(table.getId(), source);
      replaceRuns(
          table.getId(),
          (runs, writer) ->
              new ClockScanner(sourceRuns.getRuns(), RowKey.MINIMUM, sourceRuns::readBlock)
                  .copyClocks(writer));
    }
  }

  /** Rewrites the clocks of {@code table}. Rows in corrupt blocks get an older clock, or none. */
  public void discardCorruptBlocks(Table table) {
    replaceRuns(
        table.getId(),
        (runs, writer) ->
            new ClockScanner(runs.getRuns(), RowKey.MINIMUM, runs::readBlockOrEmpty)
                .copyClocks(writer));
  }

  /** Returns whether {@link #runCompactionStep} has work. It needs no write lock. */
  public boolean isCompactionDue(Catalog catalog) {
    RowClocks clocks = new RowClocks(database);
    return catalog.getTables().stream().anyMatch(table -> isCompactionDue(table, clocks));
  }

  /**
   * Does a bounded part of merging runs and of deleting the clocks of dropped tables. Returns false
   * if nothing was due.
   */
  public boolean runCompactionStep(Catalog catalog) {
    return runCompactionStep(catalog, STEP_BYTES);
  }

  boolean runCompactionStep(Catalog catalog, long maxByteCount) {
    RowClocks clocks = new RowClocks(database);
    long remainingByteCount = maxByteCount;
    for (Table table : catalog.getTables()) {
      if (remainingByteCount > 0 && isCompactionDue(table, clocks)) {
        TableRuns runs = clocks.getRuns(table.getId(), database);
        if (table.isDropped()) {
          deleteFirstClocks(runs);
          remainingByteCount = 0;
        } else {
          remainingByteCount -= new ClockCompactor(runs).runStep(remainingByteCount);
        }
      }
    }
    clocks.flushBlocks();
    return remainingByteCount < maxByteCount;
  }

  private boolean isCompactionDue(Table table, RowClocks clocks) {
    TableRuns runs = clocks.getRuns(table.getId(), database);
    return table.isDropped()
        ? !runs.getRuns().isEmpty()
        : new ClockCompactor(runs).isCompactionDue();
  }

  /** Deletes the newest run, or the first subtrees of a large one. */
  private static void deleteFirstClocks(TableRuns runs) {
    ClockRun run = runs.getRuns().remove(0);
    ClockBlock.Reader root = ClockBlock.openReader(runs.readBlockOrEmpty(run.rootBlockId()));
    int subtreeCount = 0;
    while (run.height() == ClockRunWriter.MAX_HEIGHT && root.advanceEntry()) {
      RowKey lastKey = root.copyKey();
      if (lastKey.compareTo(run.afterKey()) > 0 && ++subtreeCount == DELETED_SUBTREES_PER_STEP) {
        runs.deleteBlocks(run, lastKey);
        runs.getRuns().add(0, run.withAfterKey(lastKey));
        return;
      }
    }
    runs.deleteBlocks(run, null);
  }

  /** Replaces all runs of a table with the one that {@code producer} writes. */
  private void replaceRuns(int tableId, BiConsumer<TableRuns, ClockRunWriter> producer) {
    RowClocks clocks = new RowClocks(database);
    TableRuns runs = clocks.getRuns(tableId, database);
    ClockRunWriter writer = clocks.createFlushingWriter(runs);
    producer.accept(runs, writer);
    runs.getRuns().forEach(run -> runs.deleteBlocks(run, null));
    runs.getRuns().clear();
    runs.addRun(writer);
    clocks.flushBlocks();
  }
}
