package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent runs of one table, a key range at a time. A run is merged with all newer ones
 * once they reach its size, so a table has a logarithmic number of runs.
 */
final class ClockCompactor {
  /** Superseded clocks add at most the inverse of this to the size of the oldest run. */
  private static final int OLDEST_RUN_RATIO = 4;

  private final TableRuns table;
  private final List<ClockRun> runs;

  private final BiConsumer<ClockBlock.Reader, ClockRunWriter> filter;

  ClockCompactor(TableRuns table) {
    this(table, ClockBlock.Reader::copyEntry);
  }

  /** A merge that includes the oldest run copies its entries through {@code filter}. */
  ClockCompactor(TableRuns table, BiConsumer<ClockBlock.Reader, ClockRunWriter> filter) {
    this.table = table;
    this.filter = filter;
    runs = table.getRuns();
  }

  /** Merges the newest runs if that is due, as far as they have at most {@code maxByteCount}. */
  void compactNewestRuns(long maxByteCount) {
    int runCount = countDueRuns(0, maxByteCount);
    if (runCount > 0) {
      mergeRuns(0, runCount, Long.MAX_VALUE);
    }
  }

  boolean isCompactionDue() {
    return countDueRuns(0, Long.MAX_VALUE) > 0 || hasUnfinishedRun();
  }

  boolean hasUnfinishedRun() {
    return runs.stream().anyMatch(ClockRun::isUnfinished);
  }

  /** Starts to merge all runs, none of which is unfinished. Returns the size of the blocks read. */
  long startFullCompaction(long maxByteCount) {
    return mergeRuns(0, runs.size(), maxByteCount);
  }

  /** Continues or starts a compaction that is due, and returns the size of the blocks read. */
  long runStep(long maxByteCount) {
    int start = 0;
    while (start < runs.size() && !runs.get(start).isUnfinished()) {
      start++;
    }
    if (start == runs.size()) {
      return mergeRuns(0, countDueRuns(0, Long.MAX_VALUE), maxByteCount);
    }
    int inputCount = (int) runs.stream().filter(ClockRun::isPartlyCompacted).count();
    return mergeRuns(start, start + 1 + inputCount, maxByteCount);
  }

  /** Returns how many of the newest runs to merge, with a further one of {@code addedByteCount}. */
  int countDueRuns(long addedByteCount, long maxByteCount) {
    int runCount = 0;
    long newerByteCount = addedByteCount;
    for (int index = 0; index < runs.size(); index++) {
      ClockRun run = runs.get(index);
      if (run.isUnfinished() || newerByteCount + run.byteCount() > maxByteCount) {
        break;
      }
      if (newerByteCount * (index == runs.size() - 1 ? OLDEST_RUN_RATIO : 1) >= run.byteCount()) {
        runCount = index + 1;
      }
      newerByteCount += run.byteCount();
    }
    return runCount;
  }

  /**
   * Merges the runs at indexes {@code start} to {@code end}, of which the first can be unfinished.
   * It exceeds {@code maxByteCount} until it has read as many bytes as opening the runs took, so
   * the total I/O of a compaction is linear in the size of its runs, even with long keys.
   */
  private long mergeRuns(int start, int end, long maxByteCount) {
    List<ClockRun> selected = runs.subList(start, end);
    List<ClockRun> inputs = selected.stream().filter(run -> !run.isUnfinished()).toList();
    long[] readByteCount = {0};
    LongFunction<StoredBlock> blockLoader =
        blockId -> {
          StoredBlock block = table.readBlock(blockId);
          readByteCount[0] += block.getByteCount();
          return block;
        };
    ClockRunWriter writer = openWriter(selected.get(0), blockLoader);
    ClockScanner scanner = new ClockScanner(inputs, RowKey.MINIMUM, blockLoader);
    long byteLimit = Math.max(maxByteCount, 2 * readByteCount[0]);
    RowKey lastKey =
        copyEntries(scanner, writer, end < runs.size(), () -> readByteCount[0] >= byteLimit);
    inputs.forEach(run -> table.deleteBlocks(run, lastKey));
    selected.clear();
    selected.addAll(writer.finishRun(inputs.get(0).runId() + (lastKey == null ? 0 : 1)));
    if (lastKey != null) {
      inputs.forEach(run -> selected.add(run.withAfterKey(lastKey)));
    }
    return readByteCount[0];
  }

  private ClockRunWriter openWriter(ClockRun newestRun, LongFunction<StoredBlock> blockLoader) {
    ClockRunWriter writer = new ClockRunWriter(table::addBlock);
    if (newestRun.isUnfinished()) {
      writer.continueRun(
          newestRun,
          blockId -> {
            StoredBlock block = blockLoader.apply(blockId);
            table.deleteBlock(blockId);
            return block;
          });
    }
    return writer;
  }

  /** Returns the key after which {@code isLimitReached} stopped the copy, or null at the end. */
  private @Nullable RowKey copyEntries(
      ClockScanner scanner,
      ClockRunWriter writer,
      boolean hasOlderRun,
      BooleanSupplier isLimitReached) {
    for (ClockBlock.Reader entry = scanner.readEntry();
        entry != null;
        entry = scanner.readEntry()) {
      if (hasOlderRun) {
        entry.copyEntry(writer);
      } else if (!entry.isRecordEmpty()) {
        filter.accept(entry, writer);
      }
      if (isLimitReached.getAsBoolean()) {
        return entry.copyKey();
      }
    }
    return null;
  }
}
