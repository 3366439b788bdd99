package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.MissingRow;
import io.syncline.storage.batch.RequiredWrite;
import io.syncline.storage.merge.RowEventIndex.IndexedBatch;
import io.syncline.storage.schema.ResidualBlocks;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that the batches of one merge need because they update a row which the table
 * lacks. Without them only a part of a transaction would show. Such a write is the row's INSERT if
 * that has arrived, and otherwise the write that the update replaced, which follows the INSERT.
 *
 * <p>A result can hold a batch needlessly. {@link #listChangedAwaitingHashes} ends that hold.
 */
final class RowDependencies {
  /** Looking up a row costs about as much as indexing this many held edits. */
  private static final int INDEXED_EDITS_PER_LOOKUP = 4;

  private static final Comparator<RequiredWrite> WRITE_ORDER =
      Comparator.<RequiredWrite>comparingInt(write -> write.time().siteId())
          .thenComparing(RequiredWrite::time, Comparator.reverseOrder());

  private final MergeStores stores;
  private final RowEventIndex heldIndex;
  private final Predicate<Hash> isReplayed;
  private final Map<Hash, List<RequiredWrite>> writesByHash = new HashMap<>();
  private final Map<Integer, Long> appliedClocks = new HashMap<>();
  private final RowEventIndex receivedIndex = new RowEventIndex();
  private List<Batch> unindexedBatches = List.of();
  private boolean isHeldIndexCurrent;

  /** Whether a row is looked up before {@link #heldIndex} is built for it. */
  private boolean prefersLookup;

  /**
   * Batches that apply in order, unlike the branches of a restored site.
   *
   * @param hash an {@link IndexedBatch#segmentHash}; null for the writes whose batch is unknown
   */
  private record ChainSegment(int siteId, @Nullable Hash hash) {}

  private record SegmentWrite(RequiredWrite write, @Nullable Hash segmentHash) {}

  /**
   * Takes the index of the held batches and of those of pending migrations, which outlives a merge.
   *
   * @param isReplayed whether a held batch applies in this merge, before the examined one
   */
  RowDependencies(MergeStores stores, RowEventIndex heldIndex, Predicate<Hash> isReplayed) {
    this.stores = stores;
    this.heldIndex = heldIndex;
    this.isReplayed = isReplayed;
  }

  /** Returns the batches whose missing row was inserted, deleted or dropped while they waited. */
  static List<Hash> listChangedAwaitingHashes(MergeStores stores) {
    Catalog catalog = stores.schema.getCatalog();
    try (MissingRowReader rows = new MissingRowReader(stores.database)) {
      return stores.awaited.listAwaitingHashes(
          row -> {
            Table table = catalog.findTable(row.tableId());
            return table == null
                || table.isDropped()
                || !row.equals(rows.findMissingRow(table, row.key()));
          });
    }
  }

  /**
   * Examines received batches on a read snapshot, so that the write lock is not held for it.
   * Returns whether one of them needs a write.
   */
  boolean examineBatches(List<Batch> batches) {
    int schemaVersion = stores.schema.getVersion();
    boolean hasHeldBatches = !stores.held.isEmpty();
    Set<Hash> blockedHashes = new HashSet<>();
    for (Batch batch : batches) {
      BatchHeader header = batch.header();
      if (header.requiredVersion() > schemaVersion
          || blockedHashes.contains(header.predecessor())
          || (hasHeldBatches && stores.held.contains(header.predecessor()))) {
        blockedHashes.add(batch.hash());
      }
    }
    List<Batch> unapplied = stores.applied.selectUnapplied(batches);
    unindexedBatches = unapplied.size() > 1 ? unapplied : List.of();
    prefersLookup =
        Merger.countEdits(unapplied) * INDEXED_EDITS_PER_LOOKUP
            < stores.metadata.getLong("held_edit_count");
    boolean hasRequiredWrite = false;
    try (MissingRowReader rows = new MissingRowReader(stores.database)) {
      for (Batch batch : unapplied) {
        hasRequiredWrite |=
            !blockedHashes.contains(batch.hash()) && !listRequiredWrites(batch, rows).isEmpty();
      }
    }
    receivedIndex.clearIndex(); // The merge needs the heap.
    return hasRequiredWrite;
  }

  /** Returns the latest required write of each {@link ChainSegment}, each site's latest first. */
  List<RequiredWrite> listRequiredWrites(Batch batch) {
    try (MissingRowReader rows = new MissingRowReader(stores.database)) {
      return listRequiredWrites(batch, rows);
    }
  }

  List<RequiredWrite> listRequiredWrites(Batch batch, MissingRowReader rows) {
    int authorId = batch.header().siteId();
    // Site id 0 carries changed rows, which are complete states. A migration applies whole.
    return authorId == 0 || authorId == Migration.RESIDUAL_SITE_ID
        ? List.of()
        : writesByHash.computeIfAbsent(batch.hash(), hash -> findRequiredWrites(batch, rows));
  }

  private List<RequiredWrite> findRequiredWrites(Batch batch, MissingRowReader rows) {
    Catalog catalog = stores.schema.getCatalog();
    Map<ChainSegment, RequiredWrite> writesBySegment = new LinkedHashMap<>();
    RowEventIndex.forEachReadableRow(
        batch,
        (tableId, row) -> {
          Table table = catalog.findTable(tableId);
          boolean isUpdate = row.insertTime() == null && row.deleteTime() == null;
          SegmentWrite required =
              isUpdate && table != null && !table.isDropped()
                  ? findRequiredWrite(batch.header(), table, row, rows)
                  : null;
          if (required != null) {
            writesBySegment.merge(
                new ChainSegment(required.write.time().siteId(), required.segmentHash),
                required.write,
                (first, second) -> second.time().isAfter(first.time()) ? second : first);
          }
        });
    return writesBySegment.values().stream().sorted(WRITE_ORDER).toList();
  }

  private @Nullable SegmentWrite findRequiredWrite(
      BatchHeader header, Table table, RowState update, MissingRowReader rows) {
    int authorId = header.siteId();
    if (!unindexedBatches.isEmpty()) {
      receivedIndex.addBatches(unindexedBatches);
      unindexedBatches = List.of();
    }
    long rowHash = RowEventIndex.hashRow(table.getId(), update);
    long clock = update.getMaxClock();
    Timestamp seenTime = findLatestSeenTime(update);
    boolean isSeenWriteMissing =
        seenTime != null
            && seenTime.siteId() != authorId
            && seenTime.clock()
                > appliedClocks.computeIfAbsent(seenTime.siteId(), stores.applied::getMaxClock);
    if (!isSeenWriteMissing
        && !prefersLookup
        && findInsert(rowHash, clock, header.schemaVersion()) == null) {
      return null;
    }
    Timestamp pendingDeleteTime =
        selectLaterTime(
            receivedIndex.findDelete(rowHash, clock, hash -> true),
            prefersLookup ? null : getHeldIndex().findDelete(rowHash, clock, isReplayed));
    MissingRow row =
        pendingDeleteTime != null
            ? new MissingRow(table.getId(), MissingRow.PENDING_DELETE_CLOCK, update.key())
            : rows.findMissingRow(table, update.key());
    if (row == null || (seenTime != null && seenTime.clock() <= row.deleteClock())) {
      return null; // The update shows, or its author had not seen the DELETE that it loses to.
    }
    IndexedBatch insert = findInsert(rowHash, clock, header.schemaVersion());
    if (insert != null
        && insert.endTime().clock() > row.deleteClock()
        && insert.endTime().isAfter(pendingDeleteTime)) {
      return insert.endTime().siteId() == authorId
          ? null
          : new SegmentWrite(
              new RequiredWrite(insert.endTime(), row, insert.hash()), insert.segmentHash());
    }
    if (row.deleteClock() > MissingRow.PENDING_DELETE_CLOCK
        && update.insertReplacedTime().clock() <= row.deleteClock()) {
      return null; // The replaced write can be an UPDATE that has lost to the DELETE too.
    }
    return seenTime != null && isSeenWriteMissing
        ? new SegmentWrite(new RequiredWrite(seenTime, row, null), null)
        : null;
  }

  /** Returns the latest write of its row that {@code update} names. */
  private static @Nullable Timestamp findLatestSeenTime(RowState update) {
    Timestamp latestTime =
        isWrite(update.insertReplacedTime()) ? update.insertReplacedTime() : null;
    for (Cell cell : update.cells()) {
      if (isWrite(cell.replacedTime()) && cell.replacedTime().isAfter(latestTime)) {
        latestTime = cell.replacedTime();
      }
    }
    return latestTime;
  }

  private static boolean isWrite(Timestamp replacedTime) {
    return replacedTime.clock() != 0 && replacedTime.siteId() != 0;
  }

  private @Nullable IndexedBatch findInsert(long rowHash, long beforeClock, int schemaVersion) {
    IndexedBatch received = receivedIndex.findInsert(rowHash, beforeClock, schemaVersion);
    IndexedBatch held = getHeldIndex().findInsert(rowHash, beforeClock, schemaVersion);
    return received != null && (held == null || received.endTime().isAfter(held.endTime()))
        ? received
        : held;
  }

  private static @Nullable Timestamp selectLaterTime(
      @Nullable Timestamp first, @Nullable Timestamp second) {
    return first != null && first.isAfter(second) ? first : second;
  }

  private RowEventIndex getHeldIndex() {
    if (!isHeldIndexCurrent) {
      heldIndex.refreshIndex(
          stores.held, new ResidualBlocks(stores.database).openPendingBatches(stores.schema));
      isHeldIndexCurrent = true;
    }
    return heldIndex;
  }
}
