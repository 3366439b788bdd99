package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.schema.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns batches into blocks of folded changes, sorted by table and key, in bounded memory.
 *
 * <p>Decompressing and folding are pure, so for large inputs they run on other cores while the
 * calling thread writes the previous block. The order of the results is deterministic.
 */
final class BatchFolder {
  /** Bounds the decompressed sections of one pass. */
  private static final long MAX_PASS_BYTES =
      Math.min(Runtime.getRuntime().maxMemory(), 512L << 20) / 3;

  private static final long MIN_PARALLEL_EDIT_COUNT = 4_000;
  private static final int CHUNK_GROUP_COUNT = 8;
  private static final int LOOKAHEAD_BLOCK_COUNT = 4;

  private final Catalog catalog;
  private final Consumer<TableChanges> consumer;
  private final Executor executor;
  private final List<Chunk> chunks = new ArrayList<>();
  private final TreeMap<Integer, List<Section>> sectionsByTable = new TreeMap<>();
  private @Nullable TableFolder tableFolder;
  private long passBytes;

  private BatchFolder(Catalog catalog, Consumer<TableChanges> consumer, Executor executor) {
    this.catalog = catalog;
    this.consumer = consumer;
    this.executor = executor;
  }

  /** Calls {@code consumer} on the calling thread. A table recurs if the input exceeds one pass. */
  static void foldBatches(List<Batch> batches, Catalog catalog, Consumer<TableChanges> consumer) {
    boolean isParallel =
        batches.stream().mapToLong(batch -> batch.header().editCount()).sum()
            >= MIN_PARALLEL_EDIT_COUNT;
    BatchFolder folder =
        new BatchFolder(catalog, consumer, isParallel ? ForkJoinPool.commonPool() : Runnable::run);
    batches.forEach(batch -> batch.forEachChunk(folder::addChunk));
    folder.runPass();
  }

  private void addChunk(Chunk chunk) {
    if (passBytes + chunk.estimateSectionBytes() > MAX_PASS_BYTES) {
      runPass();
    }
    chunks.add(chunk);
    passBytes += chunk.estimateSectionBytes();
  }

  /**
   * Each block's task starts when the previous one ends, so they never share the folder's state.
   */
  private void runPass() {
    decompressChunks();
    Deque<CompletableFuture<Optional<TableChanges>>> blocks = new ArrayDeque<>();
    blocks.add(CompletableFuture.supplyAsync(this::foldNextBlock, executor));
    while (true) {
      while (blocks.size() <= LOOKAHEAD_BLOCK_COUNT) {
        blocks.add(blocks.getLast().thenApplyAsync(previous -> foldNextBlock(), executor));
      }
      Optional<TableChanges> block = awaitResult(blocks.remove());
      if (block.isEmpty()) {
        awaitResult(blocks.getLast());
        return;
      }
      consumer.accept(block.get());
    }
  }

  private Optional<TableChanges> foldNextBlock() {
    while (tableFolder == null || !tableFolder.hasRows()) {
      Map.Entry<Integer, List<Section>> entry = sectionsByTable.pollFirstEntry();
      if (entry == null) {
        tableFolder = null;
        return Optional.empty();
      }
      tableFolder = new TableFolder(catalog.getTable(entry.getKey()), entry.getValue());
    }
    return Optional.of(tableFolder.foldNextBlock());
  }

  private void decompressChunks() {
    List<CompletableFuture<List<Section>>> groups = new ArrayList<>();
    int groupSize = chunks.size() / CHUNK_GROUP_COUNT + 1;
    for (int start = 0; start < chunks.size(); start += groupSize) {
      List<Chunk> group =
          List.copyOf(chunks.subList(start, Math.min(chunks.size(), start + groupSize)));
      groups.add(
          CompletableFuture.supplyAsync(
              () -> group.stream().flatMap(chunk -> chunk.decodeSections().stream()).toList(),
              executor));
    }
    chunks.clear();
    passBytes = 0;
    for (CompletableFuture<List<Section>> group : groups) {
      for (Section section : awaitResult(group)) {
        sectionsByTable
            .computeIfAbsent(section.getTableId(), tableId -> new ArrayList<>())
            .add(section);
      }
    }
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
