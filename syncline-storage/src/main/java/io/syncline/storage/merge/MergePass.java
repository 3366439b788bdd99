package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.pages.DuplicateKeysException;
import io.syncline.pages.PageWriter;
import io.syncline.pages.RowChanges;
import io.syncline.pages.StreamTransaction;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.InternalRowSinks;
import io.syncline.storage.row.SqlChangeRecorder;
import io.syncline.storage.row.StreamedClocks;
import io.syncline.storage.row.StreamedTableWriter;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges any number of batches in one commit of the page writer, in bounded memory. Workers resolve
 * the {@link SortedChanges} of each table in key order without the write lock, and stream the rows,
 * their clocks and the observers' rows.
 *
 * <p>A row whose inputs change afterwards is <em>repeated</em>: all that was written for it is
 * retracted, and it is merged again. That happens if an application saves it, if a seal or an
 * {@link EarlyMerge} writes its clock, if an UPDATE finds it absent, or if one of its batches is
 * omitted because it updates a row that has not arrived.
 */
final class MergePass {
  /** Each worker holds several copies of its largest record. */
  private static final long MAX_CONCURRENT_RECORD_BYTES = Runtime.getRuntime().maxMemory() / 48;

  /** The first attempt finds all duplicates, unless an application commits another meanwhile. */
  private static final int MAX_COMMIT_ATTEMPT_COUNT = 8;

  /** The ledger has the rows that depend on the last commit under this id, which no table has. */
  private static final int COMMIT_TABLE_ID = Integer.MAX_VALUE;

  private final PageCommitter committer;
  private final MergeStores stores;
  private final SortedChanges changes;
  private final Selection selection;
  private final PhaseRunner phases;
  private final PassOutput.Ledger ledger;
  private final Set<Hash> unreadyHashes = ConcurrentHashMap.newKeySet();
  private final List<Batch> initialBatches;
  private List<Batch> batches;

  /** The rows to repeat next. Guarded by this instance. */
  private RowKeySet staleKeys;

  private @Nullable StreamedClocks clocks;

  /**
   * They were recorded on a later snapshot than the page writer's, so the first rebase puts them.
   */
  private List<RowChanges> bookkeepingRows = List.of();

  /** The scheduler's part in a pass. */
  interface Selection {
    /** Returns whether an UPDATE of a row that may not have arrived excludes its batch. */
    boolean checksRows();

    /** Returns the batches that can apply without {@code hashes}. */
    List<Batch> selectBatchesWithout(Set<Hash> hashes);

    /** Records {@code applied} with SQL on Syncline's own tables. */
    void recordBatches(List<Batch> applied);
  }

  private enum Round {
    FIRST,
    REPETITION,
    /** The set of batches is final, and the merge connection shows the snapshot. */
    REBASE
  }

  /** {@code changes} has the rows of {@code batches}, and perhaps those of others. */
  MergePass(
      PageCommitter committer,
      SortedChanges changes,
      List<Batch> batches,
      Selection selection,
      PhaseRunner phases) {
    this.phases = phases;
    this.committer = committer;
    this.changes = changes;
    this.batches = batches;
    this.selection = selection;
    initialBatches = batches;
    stores = committer.stores;
    ledger = new PassOutput.Ledger(changes.getSpace());
    staleKeys = new RowKeySet(changes.getSpace());
  }

  /**
   * Commits the batches that can apply, and returns them.
   *
   * @throws PageWriteAbortedException if nothing was committed, and the SQL writer may succeed
   * @throws MissingRowException if nothing was committed, because most edits await missing rows
   */
  List<Batch> mergeBatches(PageWriter pageWriter, long maxFrameCount) {
    changes.retainBatches(batches);
    List<Integer> tableIds = changes.listTableIds();
    tableIds.forEach(committer::prepareTable);
    committer.openReaders(Math.min(getParallelism(), tableIds.size()));
    try (StreamTransaction transaction = pageWriter.beginStreamTransaction(this::readSnapshot)) {
      committer.configureTransaction(transaction, maxFrameCount);
      if (isLong()) {
        transaction.setMinGapSize(PassOptions.computeGapSize(Batch.countEdits(batches)));
      }
      phases.runPhase(() -> mergeTables(tableIds, transaction));
      committer.closeReaders();
      bookkeepingRows = recordBookkeeping();
      commitPages(transaction);
    }
    return batches;
  }

  private boolean isLong() {
    return Batch.countEdits(batches) >= stores.passOptions.minLongEditCount();
  }

  private void readSnapshot() {
    committer.acceptRebasableCommits();
    committer.indexUnsealedEdits();
    committer.pinReaders();
    clocks = new StreamedClocks(stores.database, isLong());
  }

  private void mergeTables(List<Integer> tableIds, StreamTransaction transaction) {
    committer.resolveTables(
        tableIds, getParallelism(), (id, reader) -> mergeTable(id, reader, transaction));
    do {
      transaction.awaitRows();
      omitUnreadyBatches();
    } while (tryRepeatRows(Round.REPETITION, transaction));
  }

  private int getParallelism() {
    long fittingCount = MAX_CONCURRENT_RECORD_BYTES / Math.max(1, changes.getMaxRecordSize());
    return (int) Math.max(1, Math.min(stores.executors.parallelism(), fittingCount));
  }

  private void mergeTable(int tableId, Database reader, StreamTransaction transaction) {
    Table table = committer.catalog.getTable(tableId);
    try (TablePass pass = new TablePass(table, Round.FIRST, reader, transaction)) {
      pass.cursor.forEachKey(pass::mergeRow);
      pass.finishTable();
    }
    if (!table.isDropped()) {
      transaction.flushTable(table.getName());
    }
  }

  private synchronized void addStaleKey(int tableId, RowKey key) {
    if (changes.countRows(tableId) > 0) {
      staleKeys.addKey(tableId, key);
    }
  }

  private synchronized RowKeySet takeStaleKeys() {
    RowKeySet keys = staleKeys;
    staleKeys = new RowKeySet(changes.getSpace());
    return keys;
  }

  /** Drops the batches that update missing rows, and those that depend on them. */
  private void omitUnreadyBatches() {
    if (!hasUnreadyBatch()) {
      return;
    }
    batches = selection.selectBatchesWithout(unreadyHashes);
    if (hasUnreadyBatch()) {
      throw new IllegalStateException("the scheduler has selected an omitted batch");
    } else if (2 * Batch.countEdits(batches) <= Batch.countEdits(initialBatches)) {
      throw new MissingRowException(); // A new pass costs less than the repetition.
    }
    for (Batch batch : changes.retainBatches(batches)) {
      batch.forEachRow((tableId, row) -> addStaleKey(tableId, row.key()));
    }
  }

  private boolean hasUnreadyBatch() {
    return batches.stream().anyMatch(batch -> unreadyHashes.contains(batch.hash()));
  }

  /** Returns false if no row was stale. */
  private boolean tryRepeatRows(Round round, StreamTransaction transaction) {
    try (RowKeySet keys = takeStaleKeys()) {
      List<Integer> tableIds = keys.listTableIds();
      BiConsumer<Integer, Database> repeater =
          (tableId, reader) -> {
            try (TablePass pass =
                new TablePass(committer.catalog.getTable(tableId), round, reader, transaction)) {
              keys.forEachKey(tableId, pass::mergeRow);
              pass.finishTable();
            }
          };
      if (round == Round.REBASE) {
        tableIds.forEach(tableId -> repeater.accept(tableId, stores.database));
      } else {
        committer.resolveTables(tableIds, getParallelism(), repeater);
      }
      return !tableIds.isEmpty();
    }
  }

  /** From here on, any commit but an application's aborts the pass. */
  private List<RowChanges> recordBookkeeping() {
    SqlMergeOutput output = new SqlMergeOutput(stores.database, /* isDeferred= */ false);
    try (SqlChangeRecorder recorder = committer.openRecorder()) {
      return recorder.recordChanges(
          () -> {
            if (committer.acceptRebasableCommits()) {
              Objects.requireNonNull(clocks)
                  .forEachOverwrittenKey(
                      stores.database,
                      (tableId, key) -> {
                        ledger.discardSqlWrites(tableId, key);
                        addStaleKey(tableId, key);
                      });
            }
            ledger.replaySqlWrites(output);
            output.flushWrites();
            selection.recordBatches(batches);
          });
    }
  }

  /** Exempts duplicates from their unique indexes, also those that saves create meanwhile. */
  private void commitPages(StreamTransaction transaction) {
    long maxClock = batches.stream().mapToLong(batch -> batch.header().maxClock()).max().orElse(0);
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        committer.commitPages(transaction, () -> rebaseRows(maxClock, transaction));
        return;
      } catch (DuplicateKeysException e) {
        if (attemptCount == MAX_COMMIT_ATTEMPT_COUNT) {
          throw e;
        }
        committer.exemptKeys(e.getKeysByIndexName(), transaction);
      }
    }
  }

  /** Accounts for the commits since the previous call, which count as made before the merge. */
  private void rebaseRows(long maxClock, StreamTransaction transaction) {
    bookkeepingRows.forEach(transaction::putRows);
    bookkeepingRows = List.of();
    committer
        .indexSavedKeys()
        .forEach((tableId, keys) -> keys.forEach(key -> addStaleKey(tableId, key)));
    tryRepeatRows(Round.REBASE, transaction);
    do {
      transaction.awaitRows();
    } while (tryRepeatRows(Round.REBASE, transaction));
    try (PassOutput output = openOutput(COMMIT_TABLE_ID, transaction)) {
      output.retractRow();
      Objects.requireNonNull(clocks).writeRuns(stores.database, output);
      committer.writeCommitRows(maxClock, output);
      writeCounters(transaction, output);
    }
  }

  /** The page writer counts the rows of the observers and of the bookkeeping together. */
  private void writeCounters(StreamTransaction transaction, InternalRowWriter output) {
    Map<String, Long> counters = new TreeMap<>();
    for (ComponentTable table : ReplicaComponents.listTables()) {
      String name = table.counterName();
      if (name != null) {
        counters.put(
            name,
            counters.computeIfAbsent(name, stores.metadata::getLong)
                + transaction.getRowCountChange(table.name()));
      }
    }
    counters.forEach((name, value) -> Metadata.putValue(output, name, value));
  }

  private PassOutput openOutput(int tableId, StreamTransaction transaction) {
    return new PassOutput(
        ledger, tableId, new InternalRowSinks(transaction, committer.internalTables));
  }

  /** Merges ascending keys of one table, on one thread. */
  private final class TablePass implements AutoCloseable {
    final SortedChanges.Cursor cursor;
    private final Table table;
    private final Round round;
    private final PassOutput output;

    private final boolean checksRows;

    /** Null for a dropped table. */
    private final @Nullable TableMerger merger;

    TablePass(Table table, Round round, Database reader, StreamTransaction transaction) {
      this.table = table;
      this.round = round;
      cursor = changes.openCursor(table);
      output = openOutput(table.getId(), transaction);

      checksRows = round != Round.REBASE && selection.checksRows();
      boolean isFirst = round == Round.FIRST;
      merger =
          table.isDropped()
              ? null
              : new TableMerger(
                  reader,
                  table,
                  Objects.requireNonNull(clocks)
                      .openCursor(
                          table,
                          reader,
                          output.getPermanentRows(),
                          isFirst ? changes.countRows(table.getId()) : 0),
                  new StreamedTableWriter(
                      table, transaction, !isFirst, key -> addStaleKey(table.getId(), key)),
                  output,
                  committer.observer);
    }

    void mergeRow(RowKey key) {
      phases.checkNotCancelled();
      TableChanges row = cursor.foldRow(key);
      output.startRow(key);
      if (round != Round.FIRST) {
        output.retractRow();
      }
      if (!row.droppedRows().isEmpty()) {
        committer.observer.observeDroppedValues(table, row.droppedRows(), output);
      }
      if (merger == null) {
        return;
      } else if (row.rows().isEmpty()) {
        if (round != Round.FIRST) {
          merger.restoreRow(key);
        }
        return;
      }
      for (int index :
          merger.tryMergeReceivedRow(
              row.rows().get(0), row.unfoldedRows(), stores.unsealedRows, checksRows)) {
        unreadyHashes.add(cursor.getBatch(index).hash());
      }
    }

    void finishTable() {
      if (merger != null) {
        merger.finishTable();
      }
    }

    @Override
    public void close() {
      try (output) {
        if (merger != null) {
          merger.close();
        }
      }
    }
  }
}
