package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One checkpoint, on its own thread and connection, that starts when merges have paused.
 *
 * <p>Until then it holds a read snapshot. No checkpoint copies frames beyond a snapshot, so an
 * application's automatic one returns at once and does not copy the merges' pages inside its
 * commit. The delay is real time, since it affects only speed. Thread-safe.
 */
final class DeferredCheckpoint {
  /** Exceeds the pause between two transactions of one backlog. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private enum State {
    POSTPONED,
    DELAYED,
    STARTED
  }

  private final CompletableFuture<Void> completion;
  private State state;
  private long deadlineNanos;

  private DeferredCheckpoint(Path file, Clock clock, State state) {
    this.state = state;
    completion =
        CompletableFuture.runAsync(
            () -> Checkpointer.runCheckpoint(() -> awaitAndCheckpoint(file, clock)),
            task -> new Thread(task, "syncline-checkpoint").start());
  }

  static DeferredCheckpoint startNow(Path file, Clock clock) {
    return new DeferredCheckpoint(file, clock, State.STARTED);
  }

  /** The caller must call {@link #startDelay} or {@link #finish}. */
  static DeferredCheckpoint startPostponed(Path file, Clock clock) {
    return new DeferredCheckpoint(file, clock, State.POSTPONED);
  }

  /** Suspends the delay until {@link #startDelay}. Returns false if the checkpoint has started. */
  synchronized boolean tryPostpone() {
    if (state == State.STARTED || isDone()) {
      return false;
    }
    state = State.POSTPONED;
    return true;
  }

  synchronized void startDelay() {
    if (state == State.POSTPONED) {
      state = State.DELAYED;
      deadlineNanos = System.nanoTime() + DELAY_NANOS;
      notifyAll();
    }
  }

  boolean isDone() {
    return completion.isDone();
  }

  /** Starts the checkpoint without further delay, and waits for its end. */
  void finish() {
    synchronized (this) {
      state = State.STARTED;
      notifyAll();
    }
    completion.join();
  }

  private void awaitAndCheckpoint(Path file, Clock clock) {
    try (Database database = Database.open(file, clock)) {
      database.callInSnapshot(
          () -> {
            database.queryLong("PRAGMA data_version"); // The first read takes the snapshot.
            awaitStart();
            return true;
          });
      database.checkpointWal();
    }
  }

  private synchronized void awaitStart() {
    try {
      while (state != State.STARTED) {
        if (state == State.POSTPONED) {
          wait();
        } else if (deadlineNanos - System.nanoTime() > 0) {
          TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        } else {
          state = State.STARTED;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
