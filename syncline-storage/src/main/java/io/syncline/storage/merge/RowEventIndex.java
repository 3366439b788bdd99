package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.integrity.RowReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Indexes the INSERTs and DELETEs of unapplied batches by the hash of their row, in 28 bytes each.
 * Events beyond a 16th of the heap are omitted.
 */
final class RowEventIndex {
  private static final int BYTES_PER_EVENT = 28;
  private static final long MAX_EVENT_COUNT =
      Long.highestOneBit(
          Math.min(1 << 26, Runtime.getRuntime().maxMemory() / 16 / BYTES_PER_EVENT));

  /** The heap that a batch takes in the index, in events. */
  private static final long EVENTS_PER_BATCH = 4;

  private final Set<Hash> hashes = new HashSet<>();

  /** A chained hash table. A link is the index of an event plus 1, and 0 ends a chain. */
  private int[] firstLinks = new int[16];

  private int[] nextLinks = new int[16];
  private long[] rowHashes = new long[16];

  /** Negative for a DELETE. */
  private long[] clocks = new long[16];

  private IndexedBatch[] batches = new IndexedBatch[16];
  private int eventCount;

  record IndexedBatch(Hash hash, int siteId, int schemaVersion) {
    static IndexedBatch ofBatch(Batch batch) {
      return new IndexedBatch(
          batch.hash(), batch.header().siteId(), batch.header().schemaVersion());
    }
  }

  record Event(IndexedBatch batch, long clock, boolean isDelete) {}

  boolean containsBatch(Hash hash) {
    return hashes.contains(hash);
  }

  int getBatchCount() {
    return hashes.size();
  }

  /** Returns whether events can have been omitted. */
  boolean isFull() {
    return eventCount + hashes.size() * EVENTS_PER_BATCH >= MAX_EVENT_COUNT;
  }

  void addBatch(Batch batch) {
    if (isFull() || containsBatch(batch.hash())) {
      return;
    }
    IndexedBatch indexed = IndexedBatch.ofBatch(batch);
    forEachReadableRow(
        batch,
        (tableId, row) -> {
          Timestamp time = row.isVisible() ? row.insertTime() : row.deleteTime();
          if (time != null && !isFull()) {
            addEvent(
                hashRow(tableId, row.key()),
                row.isVisible() ? time.clock() : -time.clock(),
                indexed);
          }
        });
    hashes.add(batch.hash());
  }

  List<Event> listEvents(int tableId, RowKey key) {
    long rowHash = hashRow(tableId, key);
    List<Event> events = new ArrayList<>();
    for (int index = firstLinks[toBucket(rowHash)] - 1; index >= 0; index = nextLinks[index] - 1) {
      if (rowHashes[index] == rowHash) {
        events.add(new Event(batches[index], Math.abs(clocks[index]), clocks[index] < 0));
      }
    }
    return events;
  }

  /** Stops at a failure for which the merge holds {@code batch} as {@code apply_error}. */
  static void forEachReadableRow(Batch batch, BiConsumer<Integer, RowState> consumer) {
    forEachReadableRow(batch, Section::readRowsWithSeenInserts, consumer);
  }

  /** Like {@link #forEachReadableRow(Batch, BiConsumer)}, but decodes with {@code rowReader}. */
  static void forEachReadableRow(
      Batch batch,
      Function<Section, Iterator<RowState>> rowReader,
      BiConsumer<Integer, RowState> consumer) {
    try {
      batch.forEachChunk(
          chunk -> {
            for (Section section : chunk.decodeSections()) {
              rowReader
                  .apply(section)
                  .forEachRemaining(row -> consumer.accept(section.getTableId(), row));
            }
          });
    } catch (SynclineException e) {
      if (!ApplyException.isCausedByBatch(e)) {
        throw e;
      }
    }
  }

  private void addEvent(long rowHash, long clock, IndexedBatch batch) {
    if (eventCount == clocks.length) {
      rowHashes = Arrays.copyOf(rowHashes, 2 * eventCount);
      clocks = Arrays.copyOf(clocks, 2 * eventCount);
      batches = Arrays.copyOf(batches, 2 * eventCount);
      nextLinks = new int[2 * eventCount];
      firstLinks = new int[2 * eventCount];
      IntStream.range(0, eventCount).forEach(this::linkEvent);
    }
    rowHashes[eventCount] = rowHash;
    clocks[eventCount] = clock;
    batches[eventCount] = batch;
    linkEvent(eventCount++);
  }

  private void linkEvent(int index) {
    int bucket = toBucket(rowHashes[index]);
    nextLinks[index] = firstLinks[bucket];
    firstLinks[bucket] = index + 1;
  }

  private int toBucket(long rowHash) {
    return Long.hashCode(rowHash) & (firstLinks.length - 1);
  }

  private static long hashRow(int tableId, RowKey key) {
    return new RowReference(tableId, key).computeHash();
  }
}
