package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Section;
import io.syncline.core.schema.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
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
  private static final long MIN_PARALLEL_EDIT_COUNT = 4_000;
  private static final long MAX_SORTED_ROW_BYTES = 48 << 20;
  private static final int LOOKAHEAD_BLOCK_COUNT = 4;

  private final Catalog catalog;
  private final Consumer<TableChanges> consumer;
  private final Consumer<TableChanges> lookaheadListener;
  private final Executor executor;
  private final TreeMap<Integer, List<Section>> sectionsByTable = new TreeMap<>();
  private final SmallBatchRows smallRows;
  private @Nullable TableFolder tableFolder;

  private BatchFolder(
      Catalog catalog,
      Consumer<TableChanges> consumer,
      Consumer<TableChanges> lookaheadListener,
      Executor executor) {
    this.lookaheadListener = lookaheadListener;
    this.catalog = catalog;
    this.consumer = consumer;
    this.executor = executor;
    smallRows = new SmallBatchRows(executor);
  }

  /** Calls {@code consumer} on the calling thread. A table recurs if it exceeds one pass. */
  static void foldBatches(List<Batch> batches, Catalog catalog, Consumer<TableChanges> consumer) {
    foldBatches(batches, catalog, consumer, block -> {});
  }

  /** Also calls {@code lookaheadListener}, on any thread, as soon as a block is folded. */
  static void foldBatches(
      List<Batch> batches,
      Catalog catalog,
      Consumer<TableChanges> consumer,
      Consumer<TableChanges> lookaheadListener) {
    boolean isParallel =
        batches.stream().mapToLong(batch -> batch.header().editCount()).sum()
            >= MIN_PARALLEL_EDIT_COUNT;
    BatchFolder folder =
        new BatchFolder(
            catalog,
            consumer,
            lookaheadListener,
            isParallel ? ForkJoinPool.commonPool() : Runnable::run);
    List<FoldPass> passes = FoldPass.planPasses(folder.smallRows.packSmallBatches(batches));
    for (int index = 0; index < passes.size(); index++) {
      passes
          .get(index)
          .decodeSections(
              folder.executor, section -> folder.scheduleTable(section.getTableId()).add(section));
      if (index == passes.size() - 1) {
        folder.smallRows.getTableIds().forEach(folder::scheduleTable);
      }
      folder.runPass();
    }
  }

  /** Decompresses all of {@code batches} at once, and returns their tables, the largest first. */
  static List<TableInput> decodeTables(List<Batch> batches, Catalog catalog, Executor executor) {
    BatchFolder folder = new BatchFolder(catalog, block -> {}, block -> {}, executor);
    for (FoldPass pass :
        FoldPass.planPasses(folder.smallRows.packSmallBatches(batches), Long.MAX_VALUE)) {
      pass.decodeSections(
          executor, section -> folder.scheduleTable(section.getTableId()).add(section));
    }
    folder.smallRows.getTableIds().forEach(folder::scheduleTable);
    return folder.sectionsByTable.entrySet().stream()
        .map(
            entry ->
                new TableInput(
                    catalog.getTable(entry.getKey()),
                    entry.getValue(),
                    folder.smallRows.getBlocks(entry.getKey())))
        .sorted(Comparator.comparingLong(TableInput::estimateRowCount).reversed())
        .toList();
  }

  /** Includes {@code tableId} in this pass, and returns its sections. */
  private List<Section> scheduleTable(int tableId) {
    return sectionsByTable.computeIfAbsent(tableId, unused -> new ArrayList<>());
  }

  /**
   * Each block's task starts when the previous one ends, so they never share the folder's state.
   */
  private void runPass() {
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
      int tableId = entry.getKey();
      tableFolder =
          new TableFolder(
              catalog.getTable(tableId),
              entry.getValue(),
              SmallBatchRows.takeSortedRows(
                  tableId, smallRows.getBlocks(tableId), MAX_SORTED_ROW_BYTES));
      if (!smallRows.getBlocks(tableId).isEmpty()) {
        sectionsByTable.put(tableId, List.of());
      }
    }
    TableChanges block = tableFolder.foldNextBlock();
    lookaheadListener.accept(block);
    return Optional.of(block);
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
