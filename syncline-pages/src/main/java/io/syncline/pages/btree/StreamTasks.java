package io.syncline.pages.btree;

import io.syncline.pages.file.FramesLostException;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The tasks of one streaming transaction. Lost frames end only the tasks that notice them, and not
 * the pool, because the pages can be written again. Thread-safe.
 */
public final class StreamTasks {
  /** A task holds about six copies of the record that it works on. */
  private static final long MAX_RECORD_SIZE = Runtime.getRuntime().maxMemory() / 10;

  private static final long MAX_PARALLEL_RECORD_SIZE = MAX_RECORD_SIZE / 32;

  private static final int BYTES_PER_EDIT = 256;

  private final TaskPool pool;
  private final ReentrantLock largeRecordLock = new ReentrantLock();
  private volatile boolean hasLostFrames;

  public StreamTasks(TaskPool pool) {
    this.pool = pool;
  }

  /** Aborts the transaction if the heap cannot hold a record of {@code size} bytes. */
  public static void checkRecordSize(int size) {
    if (size > MAX_RECORD_SIZE) {
      throw new PageWriteAbortedException(
          "a row has " + size + " bytes, and the heap permits " + MAX_RECORD_SIZE);
    }
  }

  /** Lets only one task at a time work on large records. Call it only from a task. */
  public void reserveHeap(int recordSize) {
    if (recordSize > MAX_PARALLEL_RECORD_SIZE && !largeRecordLock.isHeldByCurrentThread()) {
      checkRecordSize(recordSize);
      largeRecordLock.lock();
    }
  }

  /** Returns the bytes of edits that are worth a task. */
  public long getMinRangeSize() {
    return (long) BYTES_PER_EDIT * pool.getRangeSize();
  }

  /** Returns whether a task has noticed lost frames since the last call. */
  public boolean pollLostFrames() {
    boolean result = hasLostFrames;
    hasLostFrames = false;
    return result;
  }

  public void submitTask(Runnable work) {
    pool.submitTask(() -> runTask(work));
  }

  /** From a task, runs {@code work} for each element in parallel, and waits for it. */
  public <T> void runEach(List<T> elements, Consumer<T> work) {
    runEach(elements.size(), index -> work.accept(elements.get(index)));
  }

  public void runEach(int count, IntConsumer work) {
    releaseHeap();
    pool.runRanges(count, 1, (start, end) -> runTask(() -> work.accept(start)));
    if (hasLostFrames) {
      throw new FramesLostException();
    }
  }

  /** Runs {@code work} on this thread, like a task. */
  public void runTask(Runnable work) {
    try {
      work.run();
    } catch (FramesLostException e) {
      hasLostFrames = true;
    } finally {
      releaseHeap();
    }
  }

  private void releaseHeap() {
    if (largeRecordLock.isHeldByCurrentThread()) {
      largeRecordLock.unlock();
    }
  }
}
