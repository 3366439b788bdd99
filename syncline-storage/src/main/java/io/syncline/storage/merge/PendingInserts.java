package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the rows that unapplied batches insert, in 8 bytes each. A hash collision only holds an
 * update for longer.
 */
final class PendingInserts {
  private final List<Batch> batches;
  private final long indexMask;

  /** Sorted. Each has the hash of a row, and under {@link #indexMask} the index of its batch. */
  private final long[] entries;

  PendingInserts(List<Batch> batches) {
    this.batches =
        batches.stream()
            .sorted(Comparator.comparingLong(batch -> batch.header().maxClock()))
            .toList();
    indexMask = Long.highestOneBit(batches.size() + 1L) * 2 - 1;
    LongStream.Builder builder = LongStream.builder();
    for (int index = 0; index < batches.size(); index++) {
      long batchIndex = index;
      forEachReadableRow(
          this.batches.get(index),
          (tableId, row) -> {
            if (row.isVisible()) {
              builder.add(hashRow(tableId, row) | batchIndex);
            }
          });
    }
    entries = builder.build().sorted().toArray();
  }

  /**
   * Returns the end of the latest batch, not of {@code authorId}, that precedes {@code update} and
   * inserts its row.
   */
  @Nullable Timestamp findInsert(int tableId, RowState update, int authorId) {
    long rowHash = hashRow(tableId, update);
    for (int index = -Arrays.binarySearch(entries, rowHash | indexMask) - 2;
        index >= 0 && (entries[index] & ~indexMask) == rowHash;
        index--) {
      BatchHeader header = batches.get((int) (entries[index] & indexMask)).header();
      if (header.siteId() != authorId && header.maxClock() < update.getMaxClock()) {
        return new Timestamp(header.maxClock(), header.siteId());
      }
    }
    return null;
  }

  /** Stops at a failure for which the merge holds {@code batch}. */
  static void forEachReadableRow(Batch batch, BiConsumer<Integer, RowState> consumer) {
    try {
      batch.forEachRow(consumer);
    } catch (SynclineException e) {
      if (!Merger.isCausedByBatch(e)) {
        throw e;
      }
    }
  }

  /** FNV-1a, with a final multiplication that spreads the last byte to the high bits. */
  private long hashRow(int tableId, RowState row) {
    long hash = 0xCBF29CE484222325L * (2L * tableId + 1);
    for (byte keyByte : row.key().getBytes()) {
      hash = (hash ^ (keyByte & 0xFF)) * 0x100000001B3L;
    }
    return (hash * 0x9E3779B97F4A7C15L) & ~indexMask;
  }
}
