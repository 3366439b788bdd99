package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.schema.Catalog;
import io.syncline.storage.row.SpillBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The rows of some batches, decompressed and grouped by table, in bounded memory. */
final class DecodedBatches implements AutoCloseable {
  private static final long MAX_HEAP_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
  private static final long TASK_BYTES = 1 << 20;
  private static final long MAX_IN_FLIGHT_BYTES = 12 << 20;

  private final SpillBuffer buffer;
  private final Executor executor;
  private final long maxHeapBytes;
  private final SortedMap<Integer, TableInput> inputsByTableId = new TreeMap<>();
  private final Deque<Task> tasks = new ArrayDeque<>();
  private List<Chunk> pendingChunks = new ArrayList<>();
  private long pendingByteCount;
  private long inFlightByteCount;

  private record Task(
      CompletableFuture<Map<Integer, TableInput.BlockBuilder>> blocks, long byteCount) {}

  /**
   * Reads {@code batches} on the calling thread and decompresses them in parallel. The result does
   * not depend on the threads' timing.
   */
  DecodedBatches(List<Batch> batches, MergeStores stores) {
    this(
        batches,
        stores.executors.compute(),
        stores.database.getFile().toAbsolutePath().resolveSibling(""),
        MAX_HEAP_BYTES);
  }

  DecodedBatches(List<Batch> batches, Executor executor, Path spillDirectory, long maxHeapBytes) {
    buffer = new SpillBuffer(spillDirectory, maxHeapBytes);
    this.executor = executor;
    this.maxHeapBytes = maxHeapBytes;
    try {
      batches.forEach(batch -> batch.forEachChunk(this::addChunk));
      Map<Integer, TableInput.BlockBuilder> lastBlocks = decodeChunks(pendingChunks);
      pendingChunks.clear();
      collectTasks(0);
      addBlocks(lastBlocks);
    } catch (RuntimeException | Error e) {
      buffer.close();
      throw e;
    }
  }

  /** Returns the buffer, which may also hold what is derived from the rows. */
  SpillBuffer getBuffer() {
    return buffer;
  }

  Collection<TableInput> getTables() {
    return inputsByTableId.values();
  }

  /**
   * Passes the folded rows by table and key. The keys of a table that exceeds the heap limit
   * restart.
   */
  void foldRows(Catalog catalog, Consumer<TableChanges> consumer) {
    inputsByTableId.forEach(
        (tableId, input) -> input.foldRows(catalog.getTable(tableId), maxHeapBytes / 2, consumer));
  }

  private void addChunk(Chunk chunk) {
    pendingChunks.add(chunk);
    pendingByteCount += chunk.estimateSectionBytes();
    if (pendingByteCount >= TASK_BYTES) {
      List<Chunk> chunks = pendingChunks;
      tasks.add(
          new Task(
              CompletableFuture.supplyAsync(() -> decodeChunks(chunks), executor),
              pendingByteCount));
      inFlightByteCount += pendingByteCount;
      pendingChunks = new ArrayList<>();
      pendingByteCount = 0;
      collectTasks(MAX_IN_FLIGHT_BYTES);
    }
  }

  private void collectTasks(long maxInFlightBytes) {
    while (inFlightByteCount > maxInFlightBytes) {
      Task task = tasks.remove();
      inFlightByteCount -= task.byteCount();
      addBlocks(StorageExecutors.awaitResult(task.blocks()));
    }
  }

  private void addBlocks(Map<Integer, TableInput.BlockBuilder> blocks) {
    blocks.forEach(
        (tableId, block) ->
            inputsByTableId.computeIfAbsent(tableId, TableInput::new).addBlock(block, buffer));
  }

  private static Map<Integer, TableInput.BlockBuilder> decodeChunks(List<Chunk> chunks) {
    Map<Integer, TableInput.BlockBuilder> blocks = new HashMap<>();
    ByteWriter scratch = new ByteWriter();
    for (Chunk chunk : chunks) {
      for (Section section : chunk.decodeSections()) {
        blocks
            .computeIfAbsent(section.getTableId(), tableId -> new TableInput.BlockBuilder())
            .addSection(section, scratch);
      }
    }
    return blocks;
  }

  @Override
  public void close() {
    buffer.close();
  }
}
