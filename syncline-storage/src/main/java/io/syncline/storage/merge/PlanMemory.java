package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fits page merges into the heap. The page writer keeps the plan of a table only while it works on
 * it, so a commit is limited by its largest table, and by the row clocks of all its edits. These
 * estimates only size the attempts; the page writer aborts one that really holds too much.
 */
public final class PlanMemory {
  private static final long MAX_PLAN_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 2);

  /** For the tables that are planned at once. The rest is for what a commit keeps of each edit. */
  private static final long MAX_GROUP_BYTES = MAX_PLAN_BYTES * 3 / 4;

  /** Twice the target size of a chunk, which only a large row exceeds. */
  private static final long MAX_SECTION_BYTES = 8 << 20;

  private static final long PLAN_BYTES_PER_ROW = 256;
  private static final long RETAINED_BYTES_PER_EDIT = 24;

  static final long MAX_EDIT_COUNT = (MAX_PLAN_BYTES - MAX_GROUP_BYTES) / RETAINED_BYTES_PER_EDIT;

  /** Twice the estimate for the row clocks, which only hidden values and long keys exceed. */
  static final long MAX_CLOCK_BYTES = 2 * MAX_EDIT_COUNT * RETAINED_BYTES_PER_EDIT;

  /** The conflicts, dropped values and other internal rows, whose plans stay until the commit. */
  private static final long MAX_INTERNAL_ROW_COUNT = MAX_GROUP_BYTES / PLAN_BYTES_PER_ROW / 2;

  /** An abort after which fewer batches can succeed. */
  public static final class TooManyRowsException extends PageWriteAbortedException {
    private static final long serialVersionUID = 1;

    TooManyRowsException() {
      super(
          "the merge lists more than " + MAX_INTERNAL_ROW_COUNT + " conflicts and dropped values");
    }
  }

  private PlanMemory() {}

  static void checkInternalRowCount(long rowCount) {
    if (rowCount > MAX_INTERNAL_ROW_COUNT) {
      throw new TooManyRowsException();
    }
  }

  /** Aborts before several threads each decode a large row. */
  public static void checkSectionSizes(Batch batch) {
    if (batch.header().decodedByteCount() > MAX_SECTION_BYTES
        && batch.readSectionSizes().stream()
            .anyMatch(section -> section.byteCount() > MAX_SECTION_BYTES)) {
      throw new PageWriteAbortedException(
          "a section of a batch exceeds " + MAX_SECTION_BYTES + " bytes");
    }
  }

  /** Returns how many of the leading {@code batches} fit one commit; at least one of them. */
  public static int countFittingBatches(List<Batch> batches) {
    return Math.min(batches.size(), Math.max(1, countBatchesWithin(MAX_GROUP_BYTES, batches)));
  }

  /** Returns whether {@code batch} fits a commit by itself. */
  static boolean canPlan(Batch batch) {
    return countBatchesWithin(MAX_PLAN_BYTES, List.of(batch)) == 1;
  }

  /**
   * Returns the rows whose plans the page writer may keep, so that it need not repeat them after an
   * application's commit.
   */
  static long getMaxRetainedRowCount(int groupCount) {
    return MAX_GROUP_BYTES / PLAN_BYTES_PER_ROW / (groupCount == 1 ? 1 : 6);
  }

  /** The row clocks repeat each key while the input of its group is still on the heap. */
  static long computeMaxClockBytes(List<List<TableInput>> groups) {
    long inputBytes =
        groups.stream()
            .mapToLong(group -> group.stream().mapToLong(TableInput::getByteCount).sum())
            .max()
            .orElse(0);
    return Math.min(MAX_CLOCK_BYTES, Math.max(0, MAX_PLAN_BYTES - inputBytes));
  }

  /** Returns groups of tables that can be planned at once, each with its largest table first. */
  static List<List<TableInput>> groupTables(Collection<TableInput> inputs) {
    List<TableInput> remaining = new ArrayList<>(inputs);
    remaining.sort(Comparator.comparingLong(PlanMemory::estimateTableBytes).reversed());
    // A commit of several groups also retains the edits of the earlier ones.
    long totalBytes = inputs.stream().mapToLong(PlanMemory::estimateTableBytes).sum();
    long maxGroupBytes = totalBytes <= MAX_GROUP_BYTES ? totalBytes : MAX_GROUP_BYTES * 2 / 3;
    List<List<TableInput>> groups = new ArrayList<>();
    while (!remaining.isEmpty()) {
      List<TableInput> group = new ArrayList<>();
      long groupBytes = 0;
      for (TableInput input : remaining) {
        if (group.isEmpty() || groupBytes + estimateTableBytes(input) <= maxGroupBytes) {
          group.add(input);
          groupBytes += estimateTableBytes(input);
        }
      }
      remaining.removeAll(group);
      groups.add(group);
    }
    return groups;
  }

  /** Reads the batches' directories only if their headers do not show that all of them fit. */
  private static int countBatchesWithin(long maxTableBytes, List<Batch> batches) {
    long totalBytes = 0;
    for (Batch batch : batches) {
      totalBytes += estimateBytes(batch.header().editCount(), batch.header().decodedByteCount());
    }
    if (totalBytes <= MAX_PLAN_BYTES) {
      return batches.size();
    }
    Map<Integer, Long> bytesByTableId = new HashMap<>();
    long editCount = 0;
    for (int index = 0; index < batches.size(); index++) {
      editCount += batches.get(index).header().editCount();
      for (Chunk.SectionSize section : batches.get(index).readSectionSizes()) {
        long tableBytes =
            bytesByTableId.merge(
                section.tableId(),
                estimateBytes(section.rowCount(), section.byteCount()),
                Long::sum);
        if (tableBytes > maxTableBytes || editCount > MAX_EDIT_COUNT) {
          return index;
        }
      }
    }
    return batches.size();
  }

  private static long estimateTableBytes(TableInput input) {
    return estimateBytes(input.getRowCount(), input.getByteCount());
  }

  private static long estimateBytes(long rowCount, long decodedByteCount) {
    return rowCount * PLAN_BYTES_PER_ROW + decodedByteCount;
  }
}
