package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.HeldBatches;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the rows that unapplied batches insert or delete, in 8 bytes each. A hash collision only
 * holds an update of an absent row for longer. Rows beyond a 16th of the heap are omitted.
 */
final class RowEventIndex {
  private static final long MAX_ENTRY_COUNT =
      Math.min(1 << 26, Runtime.getRuntime().maxMemory() / 16 / Long.BYTES);

  /** The heap that a batch takes in the index, in entries. */
  private static final long ENTRIES_PER_BATCH = 20;

  private static final long INDEX_MASK = (1 << 22) - 1;
  private static final long DELETE_BIT = 1 << 22;

  private final List<IndexedBatch> batches = new ArrayList<>();
  private final Map<Hash, Integer> indexesByHash = new HashMap<>();
  private final Map<Integer, IndexedBatch> lastBatchesBySiteId = new HashMap<>();
  private final BitSet unappliedIndexes = new BitSet();

  /** Sorted. Each has the hash of a row, {@link #DELETE_BIT} and the index of its batch. */
  private long[] entries = new long[16];

  private int entryCount;

  /**
   * Batches with equal {@code segmentHash} form one chain without a fork.
   *
   * @param migrationVersion the version of a residual batch's migration; 0 for other batches
   */
  record IndexedBatch(Hash hash, Timestamp endTime, Hash segmentHash, int migrationVersion) {}

  void addBatches(List<Batch> newBatches) {
    newBatches.forEach(this::addBatch);
    Arrays.sort(entries, 0, entryCount);
  }

  /**
   * Makes the index describe {@code held} and {@code residualBatches}, decoding only the batches
   * that it lacks.
   */
  void refreshIndex(HeldBatches held, List<Batch> residualBatches) {
    unappliedIndexes.clear();
    residualBatches.forEach(batch -> markUnapplied(batch.hash()));
    held.forEachHash(MAX_ENTRY_COUNT / ENTRIES_PER_BATCH, this::markUnapplied);
    if (unappliedIndexes.cardinality() * 4 < batches.size()) {
      clearIndex();
    }
    held.forEachHash(
        MAX_ENTRY_COUNT / ENTRIES_PER_BATCH,
        hash -> {
          if (hasCapacity() && !indexesByHash.containsKey(hash)) {
            held.findBatch(hash).ifPresent(this::addBatch);
          }
        });
    residualBatches.forEach(this::addResidualBatch);
    Arrays.sort(entries, 0, entryCount);
  }

  void clearIndex() {
    batches.clear();
    indexesByHash.clear();
    lastBatchesBySiteId.clear();
    unappliedIndexes.clear();
    entries = new long[16];
    entryCount = 0;
  }

  /**
   * Returns the latest batch before {@code beforeClock} that inserts the row, except those of
   * migrations after {@code schemaVersion}.
   */
  @Nullable IndexedBatch findInsert(long rowHash, long beforeClock, int schemaVersion) {
    return findEvent(
        toPrefix(rowHash), beforeClock, batch -> batch.migrationVersion <= schemaVersion);
  }

  /**
   * Returns the end of the latest such batch that deletes the row and satisfies {@code isIncluded}.
   */
  @Nullable Timestamp findDelete(long rowHash, long beforeClock, Predicate<Hash> isIncluded) {
    IndexedBatch batch =
        findEvent(
            toPrefix(rowHash) | DELETE_BIT, beforeClock, event -> isIncluded.test(event.hash));
    return batch == null ? null : batch.endTime;
  }

  /** Stops at a failure for which the merge holds {@code batch} as {@code apply_error}. */
  static void forEachReadableRow(Batch batch, BiConsumer<Integer, RowState> consumer) {
    try {
      batch.forEachChunk(
          chunk -> {
            for (Section section : chunk.decodeSections()) {
              section.forEachRowWithSeenInsert(row -> consumer.accept(section.getTableId(), row));
            }
          });
    } catch (SynclineException e) {
      if (!Merger.isCausedByBatch(e)) {
        throw e;
      }
    }
  }

  static long hashRow(int tableId, RowState row) {
    return new RowReference(tableId, row.key()).computeHash();
  }

  private @Nullable IndexedBatch findEvent(
      long prefix, long beforeClock, Predicate<IndexedBatch> isIncluded) {
    IndexedBatch latestBatch = null;
    for (int index = -Arrays.binarySearch(entries, 0, entryCount, prefix | INDEX_MASK) - 2;
        index >= 0 && (entries[index] & ~INDEX_MASK) == prefix;
        index--) {
      int batchIndex = (int) (entries[index] & INDEX_MASK);
      IndexedBatch batch = batches.get(batchIndex);
      if (unappliedIndexes.get(batchIndex)
          && batch.endTime.clock() < beforeClock
          && (latestBatch == null || batch.endTime.isAfter(latestBatch.endTime))
          && isIncluded.test(batch)) {
        latestBatch = batch;
      }
    }
    return latestBatch;
  }

  private void addResidualBatch(Batch batch) {
    try {
      addBatch(batch);
    } catch (StorageException e) {
      throw e;
    } catch (SynclineException expected) {
      // A damaged block must not stop merges. Its migration fetches it again.
    }
  }

  private void markUnapplied(Hash hash) {
    Integer index = indexesByHash.get(hash);
    if (index != null) {
      unappliedIndexes.set(index);
    }
  }

  private boolean hasCapacity() {
    return entryCount + batches.size() * ENTRIES_PER_BATCH < MAX_ENTRY_COUNT;
  }

  private void addBatch(Batch batch) {
    int index = batches.size();
    if (!hasCapacity() || indexesByHash.putIfAbsent(batch.hash(), index) != null) {
      return;
    }
    int siteId = batch.header().siteId();
    IndexedBatch previous = lastBatchesBySiteId.get(siteId);
    Hash segmentHash =
        previous != null && previous.hash.equals(batch.header().predecessor())
            ? previous.segmentHash
            : batch.hash();
    IndexedBatch indexed =
        new IndexedBatch(
            batch.hash(),
            new Timestamp(batch.header().maxClock(), siteId),
            segmentHash,
            siteId == Migration.RESIDUAL_SITE_ID ? batch.header().schemaVersion() : 0);
    batches.add(indexed);
    lastBatchesBySiteId.put(siteId, indexed);
    unappliedIndexes.set(index);
    forEachReadableRow(
        batch,
        (tableId, row) -> {
          if ((row.isVisible() || row.deleteTime() != null) && hasCapacity()) {
            if (entryCount == entries.length) {
              entries = Arrays.copyOf(entries, (int) Math.min(MAX_ENTRY_COUNT, 2L * entryCount));
            }
            entries[entryCount++] =
                toPrefix(hashRow(tableId, row)) | (row.isVisible() ? 0 : DELETE_BIT) | index;
          }
        });
  }

  private static long toPrefix(long rowHash) {
    return rowHash & ~(DELETE_BIT | INDEX_MASK);
  }
}
