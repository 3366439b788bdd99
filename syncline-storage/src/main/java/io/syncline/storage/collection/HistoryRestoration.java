package io.syncline.storage.collection;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.HeldBatches;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.row.RowClockRecords;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Restores from one source the collected clocks that held batches need, after which a replay
 * applies them. Pass each {@link #createQuery query} to {@link HistoryQuery#answerQuery} on the
 * source, and the reply to {@link #acceptReply}. Confined to the thread of its database.
 */
public final class HistoryRestoration {
  /** Marking this many batches takes one short transaction. */
  private static final int MAX_BATCH_COUNT = 4_000;

  private final Database database;
  private final ReplicaSchema schema;
  private final Outbox outbox;
  private final HeldBatches held;
  private final CollectionCuts cuts;
  private final Deque<Supplier<Chunk>> unreadChunks = new ArrayDeque<>();

  /** The rows to query, with the columns that updates write; bit 0 stands for all. */
  private final Map<RowReference, BitSet> remainingRows = new TreeMap<>();

  private final Map<RowReference, BitSet> undecidedRows = new HashMap<>();

  /**
   * The first reply for each undecided row. Later ones of a busy row would always have a missing
   * write.
   */
  private final Map<RowReference, byte[]> undecidedRecords = new HashMap<>();

  private final Set<ClockRestorer.Delete> heldDeletes = new HashSet<>();

  /** The rows of the last query, and whether the table had each. */
  private final Map<RowReference, Boolean> queriedRows = new LinkedHashMap<>();

  /** Null until the source has described itself in a reply. */
  private @Nullable Selection selection;

  /** What a reply has achieved. */
  public enum Outcome {
    /** Send the next query. */
    INCOMPLETE,
    /**
     * The source has edits that this site lacks, and that have replaced timestamps which it needs.
     * Send the next query once they may have arrived.
     */
    AWAITING_EDITS,
    /** The batches that this source can serve are ready for a replay. Others can remain. */
    COMPLETE,
    /** The source lacks an edit that this site has collected, or either lacks a migration. */
    NOT_SYNCHRONIZED,
    /** The source has collected those clocks too. */
    SOURCE_COLLECTED
  }

  /** The batches being restored, which stay valid while the other components do not change. */
  private record Selection(
      Map<Integer, List<Batch>> batchesBySiteId,
      Set<Hash> examinedHashes,
      long generation,
      int schemaVersion,
      int sourceVersion,
      Horizon sourceHorizon) {}

  public HistoryRestoration(Database database, ReplicaSchema schema, Outbox outbox) {
    this.database = database;
    this.schema = schema;
    this.outbox = outbox;
    held = new HeldBatches(database);
    cuts = new CollectionCuts(database);
  }

  /** Returns whether a held batch waits only for collected clocks. */
  public boolean isNeeded() {
    return !held.isEmpty()
        && !held.listBatchesAwaitingHistory(schema.getVersion(), 1).isEmpty()
        && schema.findDrift().isEmpty();
  }

  public byte[] createQuery() {
    return database.callInSnapshot(
        () -> {
          discardStaleSelection();
          queriedRows.clear();
          Map<Integer, Long> authorClocks = new TreeMap<>();
          if (selection != null) {
            Map<Integer, Long> appliedClocks = new AppliedBatches(database).getMaxClocks();
            selection
                .batchesBySiteId
                .keySet()
                .forEach(
                    siteId -> authorClocks.put(siteId, appliedClocks.getOrDefault(siteId, 0L)));
          }
          ByteWriter writer = HistoryQuery.startQuery(authorClocks);
          appendRows(schema.getCatalog(), writer);
          return writer.toByteArray();
        });
  }

  /** Stores the clocks in the reply to the last query. Call it outside a transaction. */
  public Outcome acceptReply(byte[] reply) {
    ByteReader reader = new ByteReader(reply);
    HistorySource source = HistorySource.decodeSource(reader);
    if (source.schemaVersion() < schema.getVersion()
        || source.schemaVersion() > schema.getLatestVersion()
        || !database.callInSnapshot(() -> source.coversCut(database))) {
      return Outcome.NOT_SYNCHRONIZED;
    } else if (selection == null
        || selection.sourceVersion != source.schemaVersion()
        || !selection.sourceHorizon.equals(source.horizon())) {
      return selectBatches(source);
    }
    Selection current = selection;
    Map<RowReference, byte[]> records = new LinkedHashMap<>();
    for (RowReference row : queriedRows.keySet()) {
      if (records.isEmpty() || reader.hasRemaining()) {
        records.put(row, undecidedRecords.getOrDefault(row, reader.readSizedBytes()));
      }
    }
    if (!outbox.isEmpty()) {
      runInTransaction(() -> outbox.reconcileRows(schema.getCatalog()));
    }
    RowClockStore store = new RowClockStore(database);
    String changeToken = store.readChangeToken();
    RowClocks clocks = database.callInSnapshot(() -> restoreClocks(records));
    runInTransaction(
        () -> {
          discardStaleSelection();
          if (selection != null) {
            (changeToken.equals(store.readChangeToken()) ? clocks : restoreClocks(records))
                .flushBlocks();
            records.keySet().forEach(remainingRows::remove);
            if (isExhausted() && undecidedRows.isEmpty()) {
              recordRestoration(current, true);
            }
          }
        });
    if (selection == null || !isExhausted()) {
      return Outcome.INCOMPLETE;
    }
    if (!undecidedRows.isEmpty()) {
      return postponeUndecidedRows(current);
    }
    clearSelection();
    return Outcome.COMPLETE;
  }

  /**
   * On a pinned site the missing edits can be held, so the late batches wait for the same version.
   */
  private Outcome postponeUndecidedRows(Selection current) {
    if (current.sourceVersion > current.schemaVersion
        && held.hasBatchesAfterVersion(current.schemaVersion)) {
      current.batchesBySiteId.values().stream()
          .flatMap(List::stream)
          .filter(batch -> writesAnyRow(batch, undecidedRows::containsKey))
          .forEach(
              batch ->
                  runInTransaction(
                      () -> held.setRequiredVersion(batch.hash(), current.sourceVersion)));
      clearSelection();
      return Outcome.INCOMPLETE;
    } else if (held.listBatchesAwaitingHistory(current.schemaVersion, MAX_BATCH_COUNT).stream()
        .anyMatch(batch -> !current.examinedHashes.contains(batch.hash()))) {
      clearSelection(); // The missing edits can be late too, and must then apply together with
      // these.
      return Outcome.INCOMPLETE;
    }
    remainingRows.putAll(undecidedRows);
    undecidedRows.clear();
    return Outcome.AWAITING_EDITS;
  }

  private Outcome selectBatches(HistorySource source) {
    clearSelection();
    long generation = cuts.readGeneration();
    int schemaVersion = schema.getVersion();

    List<Batch> awaiting = held.listBatchesAwaitingHistory(schemaVersion, MAX_BATCH_COUNT);
    Set<Integer> incompleteTableIds = findIncompleteTables(source.schemaVersion());
    Map<Integer, List<Batch>> batchesBySiteId = new TreeMap<>();
    Set<Hash> excludedHashes = new HashSet<>();
    for (Batch batch : awaiting) {
      if (source.horizon().excludesBatch(batch)
          || excludedHashes.contains(batch.header().predecessor())) {
        excludedHashes.add(batch.hash());

      } else if (!incompleteTableIds.isEmpty()
          && writesAnyRow(batch, row -> incompleteTableIds.contains(row.tableId()))) {
        runInTransaction(() -> held.setRequiredVersion(batch.hash(), source.schemaVersion()));

      } else {
        batchesBySiteId
            .computeIfAbsent(batch.header().siteId(), siteId -> new ArrayList<>())
            .add(batch);
        batch.forEachChunkLoader(unreadChunks::add);
      }
    }
    if (batchesBySiteId.isEmpty()) {
      return excludedHashes.isEmpty() ? Outcome.COMPLETE : Outcome.SOURCE_COLLECTED;
    }
    Selection created =
        new Selection(
            batchesBySiteId,
            awaiting.stream().map(Batch::hash).collect(Collectors.toSet()),
            generation,
            schemaVersion,
            source.schemaVersion(),
            source.horizon());
    selection = created;
    runInTransaction(() -> recordRestoration(created, false));
    return Outcome.INCOMPLETE;
  }

  /** Returns the tables of which {@code sourceVersion} has dropped a column's clocks, or all. */
  private Set<Integer> findIncompleteTables(int sourceVersion) {
    Catalog sourceCatalog = schema.findMigration(sourceVersion).orElseThrow().getCatalog();
    Set<Integer> tableIds = new HashSet<>();
    for (Table table : schema.getCatalog().getLiveTables()) {
      Table later = sourceCatalog.getTable(table.getId());
      if (later.isDropped()
          || table.getCellColumns().stream()
              .anyMatch(
                  column ->
                      later.getColumn(column.id()).isDropped()
                          && !later.getLineage().isSource(column.id()))) {
        tableIds.add(table.getId());
      }
    }
    return tableIds;
  }

  private static boolean writesAnyRow(Batch batch, Predicate<RowReference> isSelected) {
    boolean[] isFound = {false};
    batch.forEachRow(
        (tableId, row) -> isFound[0] |= isSelected.test(new RowReference(tableId, row.key())));
    return isFound[0];
  }

  private void addRow(Table table, RowState change) {
    int tableId = table.getId();
    BitSet columnIds =
        remainingRows.computeIfAbsent(new RowReference(tableId, change.key()), row -> new BitSet());
    if (change.insertTime() != null
        || change.deleteTime() != null
        || table.getLineage().hasDerivedColumns()) {
      columnIds.set(0);
    } else {
      change.cells().forEach(cell -> columnIds.set(cell.columnId()));
    }
    if (change.deleteTime() != null) {
      heldDeletes.add(new ClockRestorer.Delete(tableId, change.key(), change.deleteTime()));
    }
  }

  private void appendRows(Catalog catalog, ByteWriter writer) {
    while (remainingRows.size() < HistoryQuery.MAX_ROW_COUNT && !unreadChunks.isEmpty()) {
      for (Section section : unreadChunks.remove().get().decodeSections()) {
        Table table = catalog.getTable(section.getTableId());
        if (!table.isDropped()) {
          section.forEachRow(row -> addRow(table, row));
        }
      }
    }
    int maxByteCount = writer.getSize() + HistoryQuery.TARGET_BYTE_COUNT;
    try (RowStateReader states = new RowStateReader(database)) {
      for (RowReference row : remainingRows.keySet()) {
        if (queriedRows.size() == HistoryQuery.MAX_ROW_COUNT || writer.getSize() >= maxByteCount) {
          return;
        }
        boolean isStored = states.containsRow(catalog.getTable(row.tableId()), row.key());
        queriedRows.put(row, isStored);
        HistoryQuery.appendRow(row, isStored, writer);
      }
    }
  }

  /**
   * Returns the changed clocks, unflushed. {@code records} has the source's, in ascending row
   * order.
   */
  private RowClocks restoreClocks(Map<RowReference, byte[]> records) {
    ClockUpdates updates = new ClockUpdates(database);
    discardStaleSelection();
    if (selection == null) {
      return updates.finishClocks();
    }
    Catalog catalog = schema.getCatalog();

    Map<Integer, Long> appliedClocks = new AppliedBatches(database).getMaxClocks();
    ClockRestorer restorer =
        new ClockRestorer(Horizon.readHorizon(database), appliedClocks, heldDeletes);
    Predicate<Timestamp> isMissing = createMissingTest(selection, appliedClocks);

    try (RowStateReader states = new RowStateReader(database, outbox, catalog, records.keySet())) {
      records.forEach(
          (row, record) -> {
            Table table = catalog.getTable(row.tableId());
            RowState source = RowClockRecords.decodeClock(table, row.key(), record);
            RowState unsealed = states.findUnsealedEdits(row);
            // A recent INSERT or DELETE supersedes every collected write.
            if ((source.getMaxClock() == 0 && source.cells().isEmpty())
                || (unsealed != null
                    && (unsealed.insertTime() != null || unsealed.deleteTime() != null))) {
              return;
            }
            RowState local = states.readState(table, row.key());
            boolean isDeletedSinceQuery =
                queriedRows.getOrDefault(row, false) && !local.isVisible();
            BitSet columnIds = Objects.requireNonNull(remainingRows.get(row));
            if (ClockRestorer.isUndecided(
                table, local, source, id -> columnIds.get(0) || columnIds.get(id), isMissing)) {
              undecidedRows.computeIfAbsent(row, unused -> new BitSet()).or(columnIds);
              undecidedRecords.put(row, record);
              return;
            }
            RowState restored =
                isDeletedSinceQuery ? local : restorer.restoreClock(table, local, source);
            if (!restored.equals(local)) {
              updates.putClock(table, restored, !restored.isVisible() || states.isShadowed(row));
            }
          });
    }
    return updates.finishClocks();
  }

  /**
   * Returns a test for the writes that are neither applied, nor replayed along with the selected
   * batches.
   */
  private Predicate<Timestamp> createMissingTest(
      Selection selected, Map<Integer, Long> appliedClocks) {
    Map<Integer, Long> maxClocks = held.getMaxReplayableClocks(selected.schemaVersion);
    Set<Hash> selectedHashes =
        selected.batchesBySiteId.values().stream()
            .flatMap(List::stream)
            .map(Batch::hash)
            .collect(Collectors.toSet());
    for (Batch batch : held.listBatchesAwaitingHistory(selected.schemaVersion, MAX_BATCH_COUNT)) {
      if (!selectedHashes.contains(batch.hash())) {
        maxClocks.merge(batch.header().siteId(), batch.header().minClock() - 1, Math::min);
      }
    }
    // An applied write inside the horizon would still be in the row's clock.
    long maxCollectedClock = Horizon.readHorizon(database).clock() - 1;
    appliedClocks.forEach(
        (siteId, clock) -> maxClocks.merge(siteId, Math.min(clock, maxCollectedClock), Math::max));
    return time -> time.siteId() != 0 && time.clock() > maxClocks.getOrDefault(time.siteId(), 0L);
  }

  private void recordRestoration(Selection selected, boolean isComplete) {
    selected.batchesBySiteId.values().stream()
        .flatMap(List::stream)
        .forEach(batch -> held.recordRestoration(batch.hash(), isComplete));
  }

  private boolean isExhausted() {
    return remainingRows.isEmpty() && unreadChunks.isEmpty();
  }

  private void discardStaleSelection() {
    if (selection != null
        && (selection.generation != cuts.readGeneration()
            || selection.schemaVersion != schema.getVersion())) {
      clearSelection();
    }
  }

  private void clearSelection() {
    selection = null;
    unreadChunks.clear();
    remainingRows.clear();
    heldDeletes.clear();
    undecidedRecords.clear();
    undecidedRows.clear();
  }

  private void runInTransaction(Runnable work) {
    database.runWithoutFsync(() -> database.runInTransaction(work));
  }
}
