package io.syncline.pages.btree;

import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.PlanTooLargeException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the heap that the plans of one transaction hold. Stored rows and their index entries
 * decide that, so no estimate from the edits can bound it. Thread-safe.
 */
public final class HeapBudget {
  private static final long MAX_PLAN_BYTES = Runtime.getRuntime().maxMemory() / 16 * 7;

  /** Each of up to nine threads holds about six copies of the record that it works on. */
  private static final long MAX_RECORD_SIZE =
      Math.min(2 << 20, Runtime.getRuntime().maxMemory() / 200);

  /** An edit's object, and its elements in the lists that are sorted and merged. */
  private static final int EDIT_BYTES = 64;

  private static final int STEP_BYTES = 4 << 10;
  private static final int REWRITE_BYTES = 96;
  private static final int ARRAY_BYTES = 24;

  private final AtomicLong byteCount = new AtomicLong();

  HeapBudget() {}

  /** Aborts the transaction if its threads cannot each hold a record of {@code size} bytes. */
  public static void checkRecordSize(long size) {
    if (size > MAX_RECORD_SIZE) {
      throw new PageWriteAbortedException(
          "a row has " + size + " bytes, and the page writer's limit is " + MAX_RECORD_SIZE);
    }
  }

  /** Counts for one tree, and updates the shared counter in steps. Not thread-safe. */
  final class Counter {
    private final Tree tree;
    private long pendingByteCount;

    Counter(Tree tree) {
      this.tree = tree;
    }

    void addEdit(TreeEdit edit) {
      addPendingBytes(EDIT_BYTES + estimateBytes(edit.record));
    }

    void addRewrite(Rewrite rewrite) {
      addPendingBytes(estimateRewriteBytes(rewrite));
    }

    private void addPendingBytes(long size) {
      pendingByteCount += size;
      if (pendingByteCount >= STEP_BYTES) {
        addBytes(tree, pendingByteCount);
        pendingByteCount = 0;
      }
    }
  }

  Counter createCounter(Tree tree) {
    return new Counter(tree);
  }

  private static long estimateRewriteBytes(Rewrite rewrite) {
    long size = REWRITE_BYTES;
    for (int index = 0; index < rewrite.separators.size(); index++) {
      size += ARRAY_BYTES + estimateBytes(rewrite.separators.get(index));
    }
    for (int index = 0; index < rewrite.dividers.size(); index++) {
      size += ARRAY_BYTES + estimateBytes(rewrite.dividers.get(index).cell);
    }
    return size;
  }

  /** Until then, the cancelled edits and discarded rewrites of {@code tree} count too. */
  void releaseTree(Tree tree) {
    byteCount.addAndGet(-tree.plannedByteCount.getAndSet(0));
  }

  private void addBytes(Tree tree, long size) {
    tree.plannedByteCount.addAndGet(size);
    if (byteCount.addAndGet(size) > MAX_PLAN_BYTES) {
      throw new PlanTooLargeException(
          "the planned rows and index entries exceed " + MAX_PLAN_BYTES + " bytes");
    }
  }

  private static long estimateBytes(byte[] array) {
    return array.length == 0 ? 0 : (long) ARRAY_BYTES + array.length;
  }
}
