package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The rows of a merge's small batches, packed by table. A section of one or two rows would cost
 * several times its size as an object and as an input of {@link TableFolder}, so such rows are
 * decoded and sorted together at their table's turn. Used by one thread at a time.
 */
final class SmallBatchRows {
  private static final long MAX_BATCH_BYTES = 4 << 10;

  /** Further batches take the path of large ones, which divides them into passes. */
  private static final long MAX_TOTAL_BYTES = 64 << 20;

  private static final long TASK_BYTES = 256 << 10;
  private static final int MAX_TASK_COUNT = 16;

  private final Executor executor;
  private final Map<Integer, Deque<byte[]>> blocksByTable = new HashMap<>();
  private final Deque<CompletableFuture<Map<Integer, ByteWriter>>> tasks = new ArrayDeque<>();

  SmallBatchRows(Executor executor) {
    this.executor = executor;
  }

  /** Packs the small ones of {@code batches}, and returns the others. */
  List<Batch> packSmallBatches(List<Batch> batches) {
    List<Batch> largeBatches = new ArrayList<>();
    List<Chunk> chunks = new ArrayList<>();
    long totalByteCount = 0;
    long submittedByteCount = 0;
    for (Batch batch : batches) {
      long byteCount = batch.header().decodedByteCount();
      if (byteCount > MAX_BATCH_BYTES || totalByteCount > MAX_TOTAL_BYTES) {
        largeBatches.add(batch);
        continue;
      }
      batch.forEachChunk(chunks::add);
      totalByteCount += byteCount;
      if (totalByteCount - submittedByteCount >= TASK_BYTES) {
        submitChunks(chunks);
        submittedByteCount = totalByteCount;
      }
    }
    submitChunks(chunks);
    collectTasks(0);
    return largeBatches;
  }

  Deque<byte[]> getBlocks(int tableId) {
    return blocksByTable.getOrDefault(tableId, new ArrayDeque<>());
  }

  /** Returns the tables that have rows left. */
  Set<Integer> getTableIds() {
    blocksByTable.values().removeIf(Deque::isEmpty);
    return blocksByTable.keySet();
  }

  /** Removes about {@code maxHeapBytes} of a table's rows, and returns them in key order. */
  static List<RowState> takeSortedRows(int tableId, Deque<byte[]> blocks, long maxHeapBytes) {
    List<RowState> rows = new ArrayList<>();
    int measuredCount = 0;
    for (long heapBytes = 0; heapBytes < maxHeapBytes && !blocks.isEmpty(); ) {
      Section.unpackSections(tableId, blocks.remove(), section -> section.forEachRow(rows::add));
      while (measuredCount < rows.size()) {
        heapBytes += rows.get(measuredCount++).estimateHeapBytes();
      }
    }

    rows.sort(Comparator.comparing(RowState::key));
    return rows;
  }

  /** Empties {@code chunks}. */
  private void submitChunks(List<Chunk> chunks) {
    List<Chunk> submitted = List.copyOf(chunks);
    chunks.clear();
    tasks.add(CompletableFuture.supplyAsync(() -> packChunks(submitted), executor));
    collectTasks(MAX_TASK_COUNT);
  }

  private void collectTasks(int maxRemainingCount) {
    while (tasks.size() > maxRemainingCount) {
      BatchFolder.awaitResult(tasks.remove())
          .forEach(
              (tableId, block) ->
                  blocksByTable
                      .computeIfAbsent(tableId, unused -> new ArrayDeque<>())
                      .add(block.toByteArray()));
    }
  }

  private static Map<Integer, ByteWriter> packChunks(List<Chunk> chunks) {
    Map<Integer, ByteWriter> blocks = new HashMap<>();
    for (Chunk chunk : chunks) {
      for (Section section : chunk.decodeSections()) {
        section.pack(blocks.computeIfAbsent(section.getTableId(), unused -> new ByteWriter()));
      }
    }
    return blocks;
  }
}
