package io.syncline.pages.btree;

import io.syncline.pages.file.PageWriteAbortedException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction's tasks on an injected executor. A thread that waits runs queued tasks itself,
 * so any executor works, even a busy or direct one. After a failure no further task starts.
 */
public final class TaskPool {
  private final Executor executor;
  private final int rangeSize;
  private final Deque<Task> queue = new ArrayDeque<>();
  private final Group topLevelGroup = new Group();
  private volatile @Nullable Throwable failure;

  /** Work on the indexes from {@code start} to {@code end}, exclusive. */
  public interface RangeTask {
    void runRange(int start, int end);
  }

  private static final class Group {
    int unfinishedCount;
  }

  private static final class Task {
    final Group group;
    final Runnable work;

    Task(Group group, Runnable work) {
      this.group = group;
      this.work = work;
    }
  }

  public TaskPool(Executor executor, int rangeSize) {
    this.executor = executor;
    this.rangeSize = rangeSize;
  }

  public void submitTask(Runnable work) {
    submitTask(topLevelGroup, work);
  }

  private void submitTask(Group group, Runnable work) {
    synchronized (this) {
      group.unfinishedCount++;
      queue.addLast(new Task(group, work));
      notifyAll();
    }
    try {
      executor.execute(() -> runTask(pollTask(topLevelGroup)));
    } catch (RejectedExecutionException e) {
      recordFailure(new PageWriteAbortedException("the executor is shut down", e));
    }
  }

  /** Waits for all submitted tasks, and throws the first failure. */
  public void awaitTasks() {
    awaitGroup(topLevelGroup);
    throwFailure();
  }

  /** Skips the queued tasks and waits for the running ones. */
  public void cancelTasks() {
    recordFailure(new PageWriteAbortedException("the transaction is closed"));
    awaitGroup(topLevelGroup);
  }

  public int getRangeSize() {
    return rangeSize;
  }

  /** Runs {@code task} on ranges that cover 0 to {@code count}, and waits for them. */
  public void runRanges(int count, RangeTask task) {
    runRanges(count, rangeSize, task);
  }

  /** Like {@link #runRanges(int, RangeTask)}, with ranges of at most {@code maxSize} indexes. */
  public void runRanges(int count, int maxSize, RangeTask task) {
    if (count <= maxSize) {
      if (count > 0) {
        task.runRange(0, count);
      }
      return;
    }
    Group group = new Group();
    for (int index = 0; index < count; index += maxSize) {
      int start = index;
      submitTask(group, () -> task.runRange(start, Math.min(count, start + maxSize)));
    }
    awaitGroup(group);
    throwFailure();
  }

  /** Returns only when no task of {@code group} runs, even if the thread is interrupted. */
  private void awaitGroup(Group group) {
    boolean isInterrupted = false;
    while (true) {
      Task task;
      synchronized (this) {
        if (group.unfinishedCount == 0) {
          break;
        }
        task = pollTask(group);
        if (task == null) {
          try {
            wait();
          } catch (InterruptedException e) {
            isInterrupted = true;
            recordFailure(new PageWriteAbortedException("the thread was interrupted"));
          }
        }
      }
      runTask(task);
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Returns the oldest task to a thread that runs none. A task that waits gets its own subtasks,
   * then others', and never a top-level task, which would delay its return.
   */
  private synchronized @Nullable Task pollTask(Group waitingGroup) {
    if (waitingGroup == topLevelGroup) {
      return queue.pollFirst();
    }
    Task selected = null;
    for (Task task : queue) {
      if (task.group == waitingGroup) {
        selected = task;
        break;
      } else if (task.group != topLevelGroup) {
        selected = task;
      }
    }
    queue.removeFirstOccurrence(selected);
    return selected;
  }

  private void runTask(@Nullable Task task) {
    if (task == null) {
      return;
    }
    try {
      if (failure == null) {
        task.work.run();
      }
    } catch (RuntimeException | Error e) {
      recordFailure(e);
    } finally {
      synchronized (this) {
        if (--task.group.unfinishedCount == 0) {
          notifyAll();
        }
      }
    }
  }

  private synchronized void recordFailure(Throwable error) {
    if (failure == null) {
      failure = error;
    }
  }

  private void throwFailure() {
    Throwable error = failure;
    if (error instanceof Error fatalError) {
      throw fatalError;
    } else if (error != null) {
      throw (RuntimeException) error;
    }
  }
}
