package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.batch.Section;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The sections that are on the heap together. An input that needs several passes is divided by
 * table, so that each table's pages are still written once; every pass decompresses the chunks
 * again and keeps only its own tables. Each section belongs to exactly one pass.
 */
final class FoldPass {
  private static final long MAX_PASS_BYTES = 56 << 20;
  private static final long TASK_BYTES = 1 << 20;
  private static final long MAX_IN_FLIGHT_BYTES = 12 << 20;

  /** By the index of the chunk in the input. */
  private final SortedMap<Integer, Selection> selections = new TreeMap<>();

  private long heapBytes;

  /** The sections of one chunk with table ids from {@code minTableId} to {@code maxTableId}. */
  private record Selection(Supplier<Chunk> loader, int minTableId, int maxTableId) {
    Selection extendTo(Selection next) {
      return new Selection(loader, minTableId, next.maxTableId);
    }

    List<Section> decodeSections(Chunk chunk) {
      return chunk.decodeSections(tableId -> tableId >= minTableId && tableId <= maxTableId);
    }
  }

  private record Task(CompletableFuture<List<Section>> sections, long byteCount) {}

  static List<FoldPass> planPasses(List<Batch> batches) {
    return planPasses(batches, MAX_PASS_BYTES);
  }

  static List<FoldPass> planPasses(List<Batch> batches, long maxPassBytes) {
    List<Supplier<Chunk>> loaders = new ArrayList<>();
    batches.forEach(batch -> batch.forEachChunkLoader(loaders::add));
    FoldPass pass = new FoldPass();
    for (int index = 0; index < loaders.size(); index++) {
      Supplier<Chunk> loader = loaders.get(index);
      pass.addSelection(
          index, new Selection(loader, 0, Integer.MAX_VALUE), loader.get().estimateSectionBytes());
      if (pass.heapBytes > maxPassBytes) {
        return planPassesByTable(loaders, maxPassBytes);
      }
    }
    return List.of(pass);
  }

  /** Divides a table only if it exceeds a pass by itself. */
  private static List<FoldPass> planPassesByTable(
      List<Supplier<Chunk>> loaders, long maxPassBytes) {
    List<FoldPass> passes = new ArrayList<>();
    FoldPass pass = new FoldPass();
    for (var table : readSectionBytes(loaders).entrySet()) {
      long requiredBytes = table.getValue().values().stream().mapToLong(Long::longValue).sum();
      for (Map.Entry<Integer, Long> section : table.getValue().entrySet()) {
        requiredBytes = Math.max(requiredBytes, section.getValue());
        if (pass.heapBytes > 0 && pass.heapBytes + requiredBytes > maxPassBytes) {
          passes.add(pass);
          pass = new FoldPass();
        }
        int index = section.getKey();
        pass.addSelection(
            index,
            new Selection(loaders.get(index), table.getKey(), table.getKey()),
            section.getValue());
        requiredBytes = 0;
      }
    }
    passes.add(pass);
    return passes;
  }

  /** Returns the heap bytes of each section, by table id and chunk index. */
  private static SortedMap<Integer, SortedMap<Integer, Long>> readSectionBytes(
      List<Supplier<Chunk>> loaders) {
    SortedMap<Integer, SortedMap<Integer, Long>> sectionBytes = new TreeMap<>();
    for (int index = 0; index < loaders.size(); index++) {
      for (Chunk.SectionSize size : loaders.get(index).get().readSectionSizes()) {
        sectionBytes
            .computeIfAbsent(size.tableId(), tableId -> new TreeMap<>())
            .merge(index, size.heapBytes(), Long::sum);
      }
    }
    return sectionBytes;
  }

  private void addSelection(int chunkIndex, Selection selection, long byteCount) {
    selections.merge(chunkIndex, selection, Selection::extendTo);
    heapBytes += byteCount;
  }

  /**
   * Reads the chunks on the calling thread, decompresses them on {@code executor}, and calls {@code
   * consumer} on the calling thread in input order.
   */
  void decodeSections(Executor executor, Consumer<Section> consumer) {
    Deque<Task> tasks = new ArrayDeque<>();
    var remaining = selections.values().iterator();
    while (remaining.hasNext() || !tasks.isEmpty()) {
      if (remaining.hasNext()
          && tasks.stream().mapToLong(Task::byteCount).sum() < MAX_IN_FLIGHT_BYTES) {
        tasks.add(startTask(remaining, executor));
      } else {
        BatchFolder.awaitResult(tasks.remove().sections()).forEach(consumer);
      }
    }
  }

  private static Task startTask(Iterator<Selection> selections, Executor executor) {
    List<Supplier<List<Section>>> decoders = new ArrayList<>();
    long byteCount = 0;
    while (selections.hasNext() && byteCount < TASK_BYTES) {
      Selection selection = selections.next();
      Chunk chunk = selection.loader().get();
      byteCount += chunk.estimateSectionBytes();
      decoders.add(() -> selection.decodeSections(chunk));
    }
    return new Task(
        CompletableFuture.supplyAsync(
            () -> decoders.stream().flatMap(decoder -> decoder.get().stream()).toList(), executor),
        byteCount);
  }
}
