package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.JulianDay;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Owns a replica's row clocks: per table, a stack of immutable sorted {@link ClockRun}s. {@link
 * RowClocks} reads and writes single rows. Methods that write need the caller's transaction, in
 * which every {@link RowClocks} is flushed.
 */
public final class RowClockStore {
  /** A step that reads this much holds the write lock for about 10 ms. */
  private static final long STEP_BYTES = 1 << 20;

  /** Collection decodes each record. */
  private static final long COLLECTING_STEP_BYTES = STEP_BYTES / 3;

  /** Deleting a block costs a fraction of merging it. */
  private static final int DELETED_SUBTREES_PER_STEP = 8;

  /** The tables from this id on have not been compacted since the horizon moved. */
  static final String SWEEP_TABLE_ID = "sweep_table_id";

  private static final String IS_DEVICE = "is_device";

  /** It names a site, so that it has no effect on one that joins from this file's snapshot. */
  private static final String UNCOLLECTED_SITE_ID = "uncollected_site_id";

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

  /**
   * Returns a value that differs after any clock was written or compacted, or the horizon moved.
   */
  public String readChangeToken() {
    return database
            .queryFirst(
                "SELECT group_concat(root_block_id || '/' || byte_count) FROM _syncline_clock_run",
                row -> row.getString(0))
            .orElseThrow()
        + " "
        + GarbageCollectionHorizon.readHorizon(database).clock();
  }

  /**
   * Returns a value that differs after a clock of the table {@code tableId} was written or
   * compacted.
   */
  public String readChangeToken(int tableId) {
    return database
        .queryList(
            "SELECT root_block_id || '/' || byte_count FROM _syncline_clock_run WHERE table_id = ?",
            row -> row.getString(0),
            tableId)
        .toString();
  }

  /** On a device, collection also removes the replaced times that only snapshots need. */
  public void setDevice(boolean isDevice) {
    new Metadata(database).setValue(IS_DEVICE, isDevice);
  }

  /** Makes this site keep the row clocks before its horizon from now on. */
  public void disableCollection() {
    Metadata metadata = new Metadata(database);
    metadata.setValue(UNCOLLECTED_SITE_ID, metadata.getLong("site_id"));
  }

  private boolean isCollectionDisabled() {
    Metadata metadata = new Metadata(database);
    long siteId = metadata.getLong(UNCOLLECTED_SITE_ID);
    return siteId != 0 && siteId == metadata.getLong("site_id");
  }

  /** Returns the size of the table's clocks, including superseded ones. */
  public long getByteCount(Table table) {
    return database.queryLong(
        "SELECT sum(byte_count) FROM _syncline_clock_run WHERE table_id = ?", table.getId());
  }

  /**
   * Replaces the clocks of {@code tables} with those of a snapshot, which has no shadowed rows.
   * Omits the clocks before this site's horizon.
   */
  public void copyClocks(List<Table> tables, Database source) {
    for (Table table : tables) {
      new ShadowedRows(database).removeTable(table.getId());
      replaceRuns(table.getId(), (runs, writer) -> {}); // The copies then reuse their pages.
    }
    for (Table table : tables) {
      TableRuns sourceRuns = new RowClocks(source).getRuns(table.getId(), source);
      replaceRuns(
          table.getId(),
          (runs, writer) ->
              new ClockScanner(sourceRuns.getRuns(), RowKey.MINIMUM, sourceRuns::readBlock)
                  .copyClocks(
                      writer,
                      CollectionFilter.createFilter(
                          database, table, GarbageCollectionHorizon.readHorizon(database), false)));
    }
  }

  /**
   * Replaces the clocks of the table of {@code rows} with those that {@code rows} have in {@code
   * source}.
   */
  public void copyClocks(SubscribedRows rows, Database source) {
    deleteClocks(rows.table());
    addClocks(rows, source);
  }

  /** Adds the clocks that {@code rows} have in {@code source}, as the newest run of their table. */
  public void addClocks(SubscribedRows rows, Database source) {
    RowClocks clocks = new RowClocks(database);
    TableRuns runs = clocks.getRuns(rows.table().getId(), database);
    ClockRunWriter writer = clocks.createFlushingWriter(runs);
    rows.forEachEntry(
        source,
        RowKey.MINIMUM,
        (key, entry) -> {
          entry.copyEntry(writer);
          return true;
        });
    runs.addRun(writer);
    clocks.flushBlocks();
  }

  /** Replaces the clocks of {@code table} with those that {@code filter} writes. */
  void rewriteClocks(Table table, BiConsumer<ClockBlock.Reader, ClockRunWriter> filter) {
    replaceRuns(
        table.getId(),
        (runs, writer) ->
            new ClockScanner(runs.getRuns(), RowKey.MINIMUM, runs::readBlock)
                .copyClocks(writer, filter));
  }

  public void deleteClocks(Table table) {
    replaceRuns(table.getId(), (runs, writer) -> {});
  }

  /** Returns the tables that have a corrupt block. It reads all clocks, and needs a snapshot. */
  public List<Table> findCorruptTables(Catalog catalog) {
    return new ClockValidation(database, catalog).getCorruptTables();
  }

  /** Like {@link #findCorruptTables}, but returns the key range of each corrupt block. */
  public List<DamagedRange> findDamagedRanges(Catalog catalog) {
    return new ClockValidation(database, catalog).getDamagedRanges();
  }

  /** Rewrites the clocks of those tables. Rows in corrupt blocks get an older clock, or none. */
  public void discardCorruptBlocks(Catalog catalog) {
    ClockValidation validation = new ClockValidation(database, catalog);
    List<Long> oldBlockIds =
        database.queryList("SELECT block_id FROM _syncline_clock_block", row -> row.getLong(0));
    RowClocks clocks = new RowClocks(database);
    for (Table table : validation.getCorruptTables()) {
      TableRuns runs = clocks.getRuns(table.getId(), database);
      ClockRunWriter writer = clocks.createFlushingWriter(runs);
      new ClockScanner(
              runs.getRuns(),
              RowKey.MINIMUM,
              blockId ->
                  validation.isCorrupt(blockId) ? StoredBlock.EMPTY : runs.readBlock(blockId))
          .copyClocks(writer, ClockBlock.Reader::copyEntry);
      runs.getRuns().clear();
      runs.addRun(writer);
    }
    clocks.flushBlocks();
    // A corrupt run cannot list its blocks.
    oldBlockIds.stream()
        .filter(blockId -> !validation.belongsToIntactTable(blockId))
        .forEach(
            blockId ->
                database.execute("DELETE FROM _syncline_clock_block WHERE block_id = ?", blockId));
  }

  /** Returns whether {@link #runCompactionStep} has work. It needs no write lock. */
  public boolean isCompactionDue(Catalog catalog) {
    return catalog.getTables().stream().anyMatch(new CompactionStep()::isCompactionDue);
  }

  /**
   * Does a bounded part of merging runs, and of deleting the clocks of dropped tables and those
   * before the horizon. Returns false if nothing was due.
   */
  public boolean runCompactionStep(Catalog catalog) {
    return runCompactionStep(
        catalog,
        GarbageCollectionHorizon.readHorizon(database).clock() == 0
            ? STEP_BYTES
            : COLLECTING_STEP_BYTES);
  }

  boolean runCompactionStep(Catalog catalog, long maxByteCount) {
    CompactionStep step = new CompactionStep();
    long remainingByteCount = maxByteCount;
    for (Table table : catalog.getTables()) {
      while (remainingByteCount > 0 && step.isCompactionDue(table)) {
        remainingByteCount -= step.compactTable(table, remainingByteCount);
      }
    }
    step.clocks.flushBlocks();
    return remainingByteCount < maxByteCount;
  }

  /** One transaction's compaction. It takes the tables in ascending id order. */
  private final class CompactionStep {
    private final RowClocks clocks = new RowClocks(database);
    private final GarbageCollectionHorizon horizon = readEffectiveHorizon();
    private long sweepTableId =
        horizon.clock() == 0 ? Long.MAX_VALUE : new Metadata(database).getLong(SWEEP_TABLE_ID);

    boolean isCompactionDue(Table table) {
      TableRuns runs = clocks.getRuns(table.getId(), database);
      return !runs.getRuns().isEmpty()
          && (table.isDropped()
              || table.getId() >= sweepTableId
              || new ClockCompactor(runs).isCompactionDue());
    }

    /** Returns the part of {@code maxByteCount} that it has used. */
    long compactTable(Table table, long maxByteCount) {
      TableRuns runs = clocks.getRuns(table.getId(), database);
      if (table.isDropped()) {
        deleteFirstClocks(runs);
        return maxByteCount;
      }
      ClockCompactor compactor =
          new ClockCompactor(
              runs,
              CollectionFilter.createFilter(
                  database, table, horizon, new Metadata(database).getLong(IS_DEVICE) != 0));
      if (table.getId() < sweepTableId || compactor.hasUnfinishedRun()) {
        return compactor.runStep(maxByteCount);
      }
      sweepTableId = table.getId() + 1L;
      new Metadata(database).setValue(SWEEP_TABLE_ID, sweepTableId);
      return compactor.startFullCompaction(maxByteCount);
    }
  }

  /**
   * Nothing is collected while a held batch needs restored clocks, or while the wall clock is
   * before the horizon, because new local edits can then precede it.
   */
  private GarbageCollectionHorizon readEffectiveHorizon() {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(database);
    return horizon.clock() == 0
            || isCollectionDisabled()
            || database.queryLong(
                    "SELECT EXISTS (SELECT 1 FROM _syncline_held WHERE history_state) OR ? > "
                        + JulianDay.toEpochMillisSql("julianday()"),
                    Timestamp.toEpochMillis(horizon.clock()))
                != 0
        ? GarbageCollectionHorizon.NONE
        : horizon;
  }

  /** Deletes the newest run, or the first subtrees of a large one. */
  private static void deleteFirstClocks(TableRuns runs) {
    ClockRun run = runs.getRuns().remove(0);
    ClockBlock.Reader root = ClockBlock.openReader(runs.readBlockOrEmpty(run.rootBlockId()));
    int subtreeCount = 0;
    while (run.height() >= ClockRunWriter.LARGE_BLOCK_LEVEL && root.advanceEntry()) {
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
