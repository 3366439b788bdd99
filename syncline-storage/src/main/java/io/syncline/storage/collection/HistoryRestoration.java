package io.syncline.storage.collection;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.HeldForkBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.RevivingInserts;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.DroppedInputs;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockRecords;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.RowClocks;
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
import java.util.TreeSet;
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
  /** Bounds the memory for the writes to the rows of one query. */
  private static final int MAX_WRITE_COUNT = 100_000;

  /** No further chunk is read while the keys of {@link #remainingRows} have this size. */
  private static final long MAX_KEY_BYTES = 32 << 20;

  private final Database database;
  private final ReplicaSchema schema;
  private final Outbox outbox;
  private final QuarantinedBatchStore held;
  private final CollectionCuts cuts;
  private final Deque<Batch> unreadBatches = new ArrayDeque<>();
  private final Deque<UnreadChunk> unreadChunks = new ArrayDeque<>();

  /** The rows to query in this pass. */
  private final Map<RowReference, List<RowWrite>> remainingRows = new TreeMap<>();

  /** The writes for which a missing edit hides a timestamp. The next pass examines them again. */
  private final Map<RowReference, List<RowWrite>> undecidedRows = new HashMap<>();

  /**
   * The first reply for each row that has been undecided. Later ones of a busy row would always
   * have a missing write. It stays valid because nothing is collected while a selected batch is
   * held.
   */
  private final Map<RowReference, byte[]> undecidedRecords = new HashMap<>();

  /** The rows that were last queried without the columns of transforms. */
  private final Set<RowReference> untransformedRows = new HashSet<>();

  /** For each row that lacks a write of the source, the vector that covers that write. */
  private final Map<RowReference, VersionVector> awaitedVectors = new HashMap<>();

  /** The batches whose result, according to the last reply, depends on {@link DroppedClocks}. */
  private final Set<Hash> undecidableHashes = new TreeSet<>();

  private VersionVector sourceVector = new VersionVector();

  private final HeldDeletes heldDeletes;

  /** The rows of the last query, and whether the table had each. */
  private final Map<RowReference, Boolean> queriedRows = new LinkedHashMap<>();

  /** Null until the source has described itself in a reply. */
  private @Nullable Selection selection;

  private RevivingInserts inserts;
  private boolean isPassFinished;

  /** What a reply has achieved. */
  public enum Outcome {
    /** Send the next query. */
    INCOMPLETE,
    /**
     * The source has edits that this site lacks, and that have replaced timestamps which it needs.
     * Send the next query once they may have arrived. Other batches can be ready for a replay.
     */
    AWAITING_EDITS,
    /** The batches that this source can serve are ready for a replay. Others can remain. */
    COMPLETE,
    /** The source lacks an edit that this site has collected, or either lacks a migration. */
    NOT_SYNCHRONIZED,
    /** The source has collected those clocks too. */
    SOURCE_COLLECTED,

    /**
     * Like {@link #SOURCE_COLLECTED}, but the source holds no late batch, so its rows have the
     * result.
     */
    SOURCE_MERGED
  }

  /** The batches being restored, which stay valid while the other components do not change. */
  private record Selection(
      LateBatches batches,
      long generation,
      int schemaVersion,
      int sourceVersion,
      GarbageCollectionHorizon sourceHorizon) {}

  private record UnreadChunk(Batch batch, Supplier<Chunk> loader) {}

  /**
   * The columns of one row that {@code batch} writes; bit 0 stands for all.
   *
   * @param omittedIds the columns that the write omits as one of the {@link RevivingInserts}
   */
  private record RowWrite(Batch batch, BitSet columnIds, BitSet omittedIds) {
    /** Returns whether the write can reveal a collected UPDATE of a deleted row. */
    boolean canRevealWrite(RowState local, RowState source) {
      return !omittedIds.isEmpty()
          && !local.isVisible()
          && source.deleteTime() != null
          && omittedIds.stream().anyMatch(id -> local.findCell(id) == null);
    }

    boolean writesColumn(int columnId) {
      return columnIds.get(0) || columnIds.get(columnId);
    }

    /**
     * A batch after {@code maxCollectedClock} is late only by its schema version, and wins against
     * every collected write. It needs only the other columns of transforms.
     */
    List<Timestamp> listHidingWrites(
        Table table, RowState local, RowState source, long maxCollectedClock) {
      boolean hasTransforms = table.getLineage().hasDerivedColumns();
      if (batch.header().minClock() <= maxCollectedClock) {
        return ClockRestorer.listHidingWrites(
            table, local, source, columnId -> hasTransforms || writesColumn(columnId));
      } else if (canRevealWrite(local, source)) {
        return ClockRestorer.listHidingWrites(
            table, local, source, columnId -> hasTransforms || omittedIds.get(columnId));
      } else if (!hasTransforms || (!local.isVisible() && source.deleteTime() == null)) {
        return new ArrayList<>();
      }
      return ClockRestorer.listHidingWrites(
          table,
          local,
          source,
          columnId ->
              table.getColumn(columnId).derivation() != null
                  || (table.getLineage().isSource(columnId) && !columnIds.get(columnId)));
    }
  }

  public HistoryRestoration(Database database, ReplicaSchema schema, Outbox outbox) {
    this.database = database;
    this.schema = schema;
    this.outbox = outbox;
    held = new QuarantinedBatchStore(database);
    cuts = new CollectionCuts(database);
    heldDeletes = new HeldDeletes(database);
    inserts = new RevivingInserts(database, schema.getVersion());
  }

  /** Returns whether a held batch waits only for collected clocks. */
  public boolean isNeeded() {
    return !held.isEmpty()
        && (isNeededByMigration() || held.hasBatchAwaitingHistory(schema.getVersion()))
        && schema.findDrift().isEmpty();
  }

  /**
   * Returns whether the next migration waits for collected clocks. Its batches are restored first.
   */
  public boolean isNeededByMigration() {
    return !listMigrationBatches().isEmpty();
  }

  /** Returns the hashes of the batches for which {@link #isNeeded} is true. */
  public Set<Hash> listAwaitingHashes() {
    return isNeeded()
        ? listAwaitingBatches().stream().map(Batch::hash).collect(Collectors.toSet())
        : Set.of();
  }

  public byte[] createQuery() {
    return callOrClearSelection(this::encodeQuery);
  }

  private byte[] encodeQuery() {
    return database.callInSnapshot(
        () -> {
          discardStaleSelection();
          queriedRows.clear();
          Map<Integer, Long> authorClocks = new TreeMap<>();
          if (selection != null) {
            Map<Integer, Long> appliedClocks = new AppliedBatches(database).getMaxClocks();
            selection.batches.getBatches().stream()
                .map(batch -> batch.header().siteId())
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
    return callOrClearSelection(() -> applyReply(reply));
  }

  private Outcome applyReply(byte[] reply) {
    ByteReader reader = new ByteReader(reply);
    HistorySource source = HistorySource.decodeSource(reader);
    if (source.schemaVersion() < schema.getVersion()
        || source.schemaVersion() > schema.getLatestVersion()
        || !database.callInSnapshot(() -> source.coversCut(database))) {
      return Outcome.NOT_SYNCHRONIZED;
    } else if (selection == null
        || selection.sourceVersion != source.schemaVersion()
        || !selection.sourceHorizon.equals(source.horizon())) {
      clearSelection();
      return startPass(source);
    } else if (isPassFinished) {
      return startPass(source);
    }
    sourceVector = source.applied();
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
    Map<RowReference, List<RowWrite>> undecided = new HashMap<>();
    RowClocks clocks = database.callInSnapshot(() -> restoreClocks(records, undecided));
    runInTransaction(
        () -> {
          discardStaleSelection();
          RowClocks currentClocks =
              changeToken.equals(store.readChangeToken())
                  ? clocks
                  : restoreClocks(records, undecided);
          if (selection != null && !undecidableHashes.isEmpty()) {
            undecidableHashes.forEach(hash -> held.setRequiredVersion(hash, current.sourceVersion));
            clearSelection();
          } else if (selection != null) {
            currentClocks.flushBlocks();

            records.keySet().forEach(remainingRows::remove);
            undecided.forEach(
                (row, writes) ->
                    undecidedRows.computeIfAbsent(row, unused -> new ArrayList<>()).addAll(writes));
            if (remainingRows.isEmpty() && unreadChunks.isEmpty() && unreadBatches.isEmpty()) {
              finishPass(current.batches);
            }
          }
        });
    if (selection == null || !isPassFinished) {
      return Outcome.INCOMPLETE;
    }
    if (!current.batches.getBatches().isEmpty()) {
      return postponeUndecidedRows(current);
    }
    clearSelection();
    return Outcome.COMPLETE;
  }

  private void finishPass(LateBatches batches) {
    isPassFinished = true;
    Map<Hash, Map<Integer, Long>> requiredClocks = batches.groupClocksByBatch();
    for (Batch batch : batches.removeIndependentBatches(listUndecidedBatches())) {
      held.recordRestoration(batch.hash(), true);
      held.setRequiredClocks(batch.hash(), requiredClocks.getOrDefault(batch.hash(), Map.of()));
    }
  }

  private List<Batch> listUndecidedBatches() {
    Map<Hash, Batch> batches = new TreeMap<>();
    undecidedRows.values().stream()
        .flatMap(List::stream)
        .forEach(write -> batches.put(write.batch.hash(), write.batch));
    return List.copyOf(batches.values());
  }

  private List<Batch> listAwaitingBatches() {
    List<Batch> migrationBatches = listMigrationBatches();
    return migrationBatches.isEmpty()
        ? held.listBatchesAwaitingHistory(schema.getVersion())
        : migrationBatches;
  }

  private List<Batch> listMigrationBatches() {
    return schema.getMigrationFailure().isEmpty()
        ? List.of()
        : held.listResidualBatchesAwaitingHistory(schema.getVersion() + 1);
  }

  /** Such a batch awaits no missing write, because that write can require its migration. */
  private static boolean isOfNextMigration(Batch batch, Catalog catalog) {
    return batch.header().siteId() == Migration.RESIDUAL_SITE_ID
        && batch.header().schemaVersion() > catalog.getVersion();
  }

  /** Returns whether both this site and the source can have a clock of {@code key}. */
  private static boolean isSharedRow(Table sourceTable, RowKey key, Catalog catalog) {
    return !sourceTable.isDropped()
        && KeyVersions.findRequiredVersion(sourceTable, key) <= catalog.getVersion();
  }

  /**
   * On a pinned site the missing edits can be held, so the late batches wait for the same version.
   */
  private Outcome postponeUndecidedRows(Selection current) {
    if (current.sourceVersion > current.schemaVersion
        && held.hasBatchesAfterVersion(current.schemaVersion)) {
      listUndecidedBatches()
          .forEach(
              batch ->
                  runInTransaction(
                      () -> held.setRequiredVersion(batch.hash(), current.sourceVersion)));
      clearSelection();
      return Outcome.INCOMPLETE;
    }
    return Outcome.AWAITING_EDITS;
  }

  /**
   * Adds the batches that have arrived since the last pass. The missing edits can be among them,
   * and must then apply together with the earlier ones.
   */
  private Outcome startPass(HistorySource source) {
    discardStaleSelection();
    Selection current =
        selection != null
            ? selection
            : new Selection(
                new LateBatches(),
                cuts.readGeneration(),
                schema.getVersion(),
                source.schemaVersion(),
                source.horizon());
    Set<Integer> incompleteTableIds = findIncompleteTables(source.schemaVersion());
    Set<Hash> excludedHashes = new HashSet<>();
    inserts = new RevivingInserts(database, schema.getVersion());
    for (Batch batch : listAwaitingBatches()) {
      if (current.batches.containsBatch(batch)) {
        continue;
      }
      if (source.horizon().excludesBatch(batch)
          || excludedHashes.contains(batch.header().predecessor())) {
        excludedHashes.add(batch.hash());
      } else if ((source.horizon().clock() > 0 && inserts.needsHistory(batch))
          || (!incompleteTableIds.isEmpty()
              && !isOfNextMigration(batch, schema.getCatalog())
              && writesAnyRow(batch, row -> incompleteTableIds.contains(row.tableId())))) {
        runInTransaction(
            () ->
                held.setRequiredVersion(
                    batch.hash(), Math.max(source.schemaVersion(), schema.getVersion() + 1)));
      } else {
        current.batches.addBatch(batch);
        unreadBatches.add(batch);
      }
    }
    if (current.batches.getBatches().isEmpty()) {
      return excludedHashes.isEmpty()
          ? Outcome.COMPLETE
          : source.holdsLateBatch() ? Outcome.SOURCE_COLLECTED : Outcome.SOURCE_MERGED;
    }
    if (selection == null) {
      heldDeletes.prepareTable();
    }
    selection = current;
    isPassFinished = false;
    remainingRows.putAll(undecidedRows);
    undecidedRows.clear();
    runInTransaction(
        () -> unreadBatches.forEach(batch -> held.recordRestoration(batch.hash(), false)));
    return Outcome.INCOMPLETE;
  }

  /** Returns the tables of which {@code sourceVersion} has dropped a transform's clocks, or all. */
  private Set<Integer> findIncompleteTables(int sourceVersion) {
    Catalog sourceCatalog = schema.findMigration(sourceVersion).orElseThrow().getCatalog();
    Set<Integer> tableIds = new HashSet<>();
    for (Table table : schema.getCatalog().getLiveTables()) {
      Table sourceTable = sourceCatalog.getTable(table.getId());
      if (!sourceTable.keepsClocksOf(table)
          && (sourceTable.isDropped()
              || DroppedClocks.compareTables(table, sourceTable).hasTransform())) {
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

  private void addRow(Batch batch, Table table, RowState change) {
    int tableId = table.getId();
    BitSet columnIds = new BitSet();
    remainingRows
        .computeIfAbsent(new RowReference(tableId, change.key()), row -> new ArrayList<>())
        .add(
            new RowWrite(
                batch,
                columnIds,
                RevivingInserts.canReviveRow(change)
                    ? inserts.findOmittedColumnIds(batch, tableId)
                    : new BitSet()));
    columnIds.set(0, change.insertTime() != null || change.deleteTime() != null);
    change.cells().forEach(cell -> columnIds.set(cell.columnId()));
    if (change.deleteTime() != null) {
      heldDeletes.addDelete(
          new ClockRestorer.Delete(tableId, change.key(), change.deleteTime()), batch);
    }
  }

  private boolean hasUnreadChunk() {
    while (unreadChunks.isEmpty() && !unreadBatches.isEmpty()) {
      Batch batch = unreadBatches.remove();
      if (held.contains(batch.hash())) { // Another process may have applied it.
        batch.forEachChunkLoader(loader -> unreadChunks.add(new UnreadChunk(batch, loader)));
      }
    }
    return !unreadChunks.isEmpty();
  }

  private void appendRows(Catalog catalog, ByteWriter writer) {
    unreadChunks.removeIf(chunk -> !held.contains(chunk.batch.hash()));
    long[] writeCount = {remainingRows.values().stream().mapToLong(List::size).sum()};
    long[] keyByteCount = {
      remainingRows.keySet().stream().mapToLong(row -> row.key().getBytes().length).sum()
    };
    while (remainingRows.size() < HistoryQuery.MAX_ROW_COUNT
        && writeCount[0] < MAX_WRITE_COUNT
        && keyByteCount[0] < MAX_KEY_BYTES
        && hasUnreadChunk()) {
      UnreadChunk chunk = unreadChunks.remove();
      for (Section section : chunk.loader.get().decodeSections()) {
        Table table = catalog.findTable(section.getTableId());
        if (table != null && !table.isDropped()) {
          Table sourceTable =
              schema
                  .findMigration(Objects.requireNonNull(selection).sourceVersion)
                  .orElseThrow()
                  .getCatalog()
                  .getTable(table.getId());
          section.forEachRow(
              row -> {
                if (isSharedRow(sourceTable, row.key(), catalog)) {
                  int previousRowCount = remainingRows.size();
                  addRow(chunk.batch, table, row);
                  if (remainingRows.size() > previousRowCount) {
                    keyByteCount[0] += row.key().getBytes().length;
                  }
                  writeCount[0]++;
                }
              });
        }
      }
    }
    int maxByteCount = writer.getSize() + HistoryQuery.TARGET_BYTE_COUNT;
    BitSet untransformedIndexes = new BitSet();
    Set<Integer> reducedTableIds = findTablesWithDroppedInputs(catalog);
    untransformedRows.retainAll(undecidedRecords.keySet());
    try (RowStateReader states = new RowStateReader(database)) {
      for (RowReference row : remainingRows.keySet()) {
        if (queriedRows.size() == HistoryQuery.MAX_ROW_COUNT || writer.getSize() >= maxByteCount) {
          break;
        }
        boolean isStored = states.containsRow(catalog.getTable(row.tableId()), row.key());
        if (isStored && reducedTableIds.contains(row.tableId()) && !writesTransform(catalog, row)) {
          untransformedIndexes.set(queriedRows.size());
          untransformedRows.add(row);
        } else if (untransformedRows.remove(row)) {
          undecidedRecords.remove(row);
        }
        queriedRows.put(row, isStored);
        HistoryQuery.appendRow(row, isStored, writer);
      }
    }
    HistoryQuery.finishQuery(untransformedIndexes, writer);
  }

  /** This site fetches their dropped values only for the late writes that need them. */
  private static Set<Integer> findTablesWithDroppedInputs(Catalog catalog) {
    return catalog.getLiveTables().stream()
        .filter(table -> !DroppedInputs.findColumnIds(table).isEmpty())
        .map(Table::getId)
        .collect(Collectors.toSet());
  }

  private boolean writesTransform(Catalog catalog, RowReference row) {
    Table sourceTable =
        schema
            .findMigration(Objects.requireNonNull(selection).sourceVersion)
            .orElseThrow()
            .getCatalog()
            .getTable(row.tableId());
    return Objects.requireNonNull(remainingRows.get(row)).stream()
        .flatMapToInt(write -> write.columnIds.stream())
        .anyMatch(
            id ->
                id == 0
                    || HistoryQuery.isTransformed(sourceTable, id)
                    || HistoryQuery.isTransformed(catalog.getTable(row.tableId()), id));
  }

  /**
   * Returns the changed clocks, unflushed. {@code records} has the source's, in ascending row
   * order. It replaces the contents of {@code undecided}.
   */
  private RowClocks restoreClocks(
      Map<RowReference, byte[]> records, Map<RowReference, List<RowWrite>> undecided) {
    undecided.clear();
    undecidableHashes.clear();

    ClockUpdates updates = new ClockUpdates(database);
    discardStaleSelection();
    if (selection == null) {
      return updates.finishClocks();
    }
    Catalog catalog = schema.getCatalog();

    Map<Integer, Long> appliedClocks = new AppliedBatches(database).getMaxClocks();
    int maxCollectedVersion = findMaxCollectedVersion();
    LateBatches batches = selection.batches;
    ClockRestorer restorer =
        new ClockRestorer(
            GarbageCollectionHorizon.readHorizon(database),
            appliedClocks,
            delete -> heldDeletes.containsDelete(delete, batches),
            maxCollectedVersion);

    Catalog sourceCatalog =
        schema.findMigration(selection.sourceVersion).orElseThrow().getCatalog();
    Map<Integer, DroppedClocks> droppedClocksByTableId = new HashMap<>();
    VersionVector appliedVector = new VersionVector(new AppliedBatches(database).getVector());
    HeldForkBatches forkBatches = new HeldForkBatches(database);
    Predicate<Timestamp> isMissing = createMissingTest(selection, forkBatches);
    // An applied write inside the horizon would still be in the row's clock.
    long maxCollectedClock = GarbageCollectionHorizon.readHorizon(database).clock() - 1;
    Predicate<Timestamp> isCollected =
        time ->
            time.clock()
                    <= Math.min(maxCollectedClock, appliedClocks.getOrDefault(time.siteId(), 0L))
                && forkBatches.findHash(time.siteId(), time.clock()) == null;

    try (RowStateReader states = new RowStateReader(database, outbox, catalog, records.keySet())) {
      records.forEach(
          (row, record) -> {
            Table table = catalog.getTable(row.tableId());
            RowState source = RowClockRecords.decodeClock(table, row.key(), record);
            RowState unsealed = states.findUnsealedEdits(row);
            // A recent INSERT or DELETE supersedes every collected write.
            if (unsealed != null
                && (unsealed.insertTime() != null || unsealed.deleteTime() != null)) {
              return;
            }
            RowState local = states.readState(table, row.key());
            DroppedClocks dropped =
                droppedClocksByTableId.computeIfAbsent(
                    row.tableId(),
                    id -> DroppedClocks.compareTables(table, sourceCatalog.getTable(id)));
            for (RowWrite write : Objects.requireNonNull(remainingRows.get(row))) {
              long minClock = write.batch.header().minClock();
              if (minClock <= maxCollectedClock
                  && !isOfNextMigration(write.batch, catalog)
                  && dropped.affectsChange(
                      local, source, write.columnIds, minClock, maxCollectedVersion)) {
                undecidableHashes.add(write.batch.hash());
              } else if (write.canRevealWrite(local, source)
                  && dropped.canHideWrite(
                      local, write.omittedIds, maxCollectedClock, maxCollectedVersion)) {
                undecidableHashes.add(write.batch.hash());
              }
            }
            if (source.getMaxClock() == 0 && source.cells().isEmpty()) {
              return;
            }
            boolean isDeletedSinceQuery =
                queriedRows.getOrDefault(row, false) && !local.isVisible();
            boolean isWriteInTransit =
                unsealed == null
                    && ClockRestorer.lacksCollectedWrite(table, local, source, isCollected)
                    && !appliedVector.covers(
                        awaitedVectors.computeIfAbsent(row, unused -> sourceVector));
            boolean hasDecidedWrite = false;
            for (RowWrite write : Objects.requireNonNull(remainingRows.get(row))) {
              List<Timestamp> times =
                  write.listHidingWrites(table, local, source, maxCollectedClock);
              times.removeIf(isCollected);
              if (isOfNextMigration(write.batch, catalog)) {
                hasDecidedWrite = true;
              } else if (isWriteInTransit || times.stream().anyMatch(isMissing)) {
                undecided.computeIfAbsent(row, unused -> new ArrayList<>()).add(write);
                undecidedRecords.put(row, record);
              } else {
                times.forEach(time -> batches.addDependency(write.batch, time));
                hasDecidedWrite = true;
              }
            }
            if (!hasDecidedWrite) {
              return;
            }
            RowState restored =
                isDeletedSinceQuery
                    ? local
                    : dropped.addLowerBounds(local, restorer.restoreClock(table, local, source));
            if (!restored.equals(local)) {
              updates.putClock(table, restored, !restored.isVisible() || states.isShadowed(row));
            }
          });
    }
    return updates.finishClocks();
  }

  /**
   * Returns the horizon's schema version, or the last one published before its clock if greater.
   */
  private int findMaxCollectedVersion() {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(database);
    int version = schema.getVersion();
    while (version > horizon.schemaVersion()
        && schema.findMigration(version).orElseThrow().getHeader().createdAtMillis()
            > Timestamp.toEpochMillis(horizon.clock())) {
      version--;
    }
    return version;
  }

  /** Returns a test for the writes that cannot be replayed along with the selected batches. */
  private Predicate<Timestamp> createMissingTest(Selection selected, HeldForkBatches forkBatches) {
    List<Batch> unselected =
        listAwaitingBatches().stream()
            .filter(batch -> !selected.batches.containsBatch(batch))
            .toList();
    Map<Integer, Long> maxClocks = held.getMaxReplayableClocks(selected.schemaVersion, unselected);
    for (Batch batch : unselected) {
      maxClocks.merge(batch.header().siteId(), batch.header().minClock() - 1, Math::min);
    }
    Set<Hash> replayableHashes =
        forkBatches.isEmpty()
            ? Set.of()
            : held.listReplayableHashes(selected.schemaVersion, unselected);
    return time -> {
      Hash forkHash = forkBatches.findHash(time.siteId(), time.clock());
      return forkHash != null
          ? !replayableHashes.contains(forkHash)
          : time.clock() > maxClocks.getOrDefault(time.siteId(), 0L);
    };
  }

  /** Collection resumes if another process has applied every selected batch. */
  private void discardStaleSelection() {
    if (selection != null
        && (selection.generation != cuts.readGeneration()
            || selection.schemaVersion != schema.getVersion()
            || selection.batches.getBatches().stream()
                .map(Batch::hash)
                .noneMatch(held::contains))) {
      clearSelection();
    }
  }

  private void clearSelection() {
    selection = null;
    unreadBatches.clear();
    unreadChunks.clear();
    remainingRows.clear();

    undecidedRecords.clear();
    awaitedVectors.clear();
    undecidedRows.clear();
  }

  private void runInTransaction(Runnable work) {
    database.runWithoutFsync(() -> database.runInTransaction(work));
  }

  /** After a failure the selection can skip unread rows, or describe changes that were undone. */
  private <T> T callOrClearSelection(Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException | Error e) {
      clearSelection();
      throw e;
    }
  }
}
