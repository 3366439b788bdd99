package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Turns batches into sorted, folded changes per table, in bounded memory.
 *
 * <p>Decompressing, decoding and sorting are pure, so for large inputs they run on other cores
 * while the calling thread writes the previous table. The order of the results is deterministic.
 */
final class BatchFolder {
  private static final long HEAP_BYTES = Math.min(Runtime.getRuntime().maxMemory(), 512L << 20);

  /** Bounds the decompressed sections that wait to be decoded. */
  private static final long MAX_PASS_BYTES = HEAP_BYTES / 4;

  /** Bounds the decoded rows that wait for the writer. One table takes at most all of it. */
  private static final long MAX_DECODED_HEAP_BYTES = HEAP_BYTES / 4;

  private static final int MAX_LOOKAHEAD_COUNT = 4;
  private static final long MIN_PARALLEL_EDIT_COUNT = 4_000;
  private static final int CHUNK_GROUP_COUNT = 8;

  private final Catalog catalog;
  private final Consumer<TableChanges> consumer;
  private final Executor executor;
  private final List<Chunk> chunks = new ArrayList<>();
  private final Deque<PendingFold> pendingFolds = new ArrayDeque<>();
  private long passBytes;

  private record PendingFold(CompletableFuture<TableChanges> result, long heapBytes) {}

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

  private void runPass() {
    // The smallest table goes first, so that the writer starts as early as possible.
    List<List<Section>> tables = new ArrayList<>(decompressChunks().values());
    tables.sort(
        Comparator.comparingLong(
            sections -> sections.stream().mapToLong(Section::getRowCount).sum()));
    for (List<Section> sections : tables) {
      int start = 0;
      long heapBytes = 0;
      for (int index = 0; index < sections.size(); index++) {
        heapBytes += sections.get(index).estimateHeapBytes();
        if (index + 1 == sections.size()
            || heapBytes + sections.get(index + 1).estimateHeapBytes() > MAX_DECODED_HEAP_BYTES) {
          startFold(sections.subList(start, index + 1), heapBytes);
          start = index + 1;
          heapBytes = 0;
        }
      }
    }
    while (!pendingFolds.isEmpty()) {
      consumeOldestFold();
    }
  }

  private Map<Integer, List<Section>> decompressChunks() {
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
    Map<Integer, List<Section>> sectionsByTable = new TreeMap<>();
    for (CompletableFuture<List<Section>> group : groups) {
      for (Section section : awaitResult(group)) {
        sectionsByTable
            .computeIfAbsent(section.getTableId(), tableId -> new ArrayList<>())
            .add(section);
      }
    }
    return sectionsByTable;
  }

  private void startFold(List<Section> sections, long heapBytes) {
    while (!pendingFolds.isEmpty()
        && (pendingFolds.size() > MAX_LOOKAHEAD_COUNT
            || pendingFolds.stream().mapToLong(PendingFold::heapBytes).sum() + heapBytes
                > MAX_DECODED_HEAP_BYTES)) {
      consumeOldestFold();
    }
    Table table = catalog.getTable(sections.get(0).getTableId());
    Supplier<TableChanges> fold =
        () -> {
          List<RowState> changes = new ArrayList<>();
          sections.forEach(section -> section.forEachRow(changes::add));
          return TableChanges.fold(table, changes);
        };
    pendingFolds.add(new PendingFold(CompletableFuture.supplyAsync(fold, executor), heapBytes));
  }

  private void consumeOldestFold() {
    consumer.accept(awaitResult(pendingFolds.remove().result()));
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
