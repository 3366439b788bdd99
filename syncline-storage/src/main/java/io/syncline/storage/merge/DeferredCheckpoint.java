package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One checkpoint, on its own thread and connections, that starts when merges have paused.
 *
 * <p>Until then it holds a read snapshot. No checkpoint copies frames beyond a snapshot, so an
 * application's automatic one returns at once and does not copy the merges' pages inside its
 * commit. The delay is real time, since it affects only speed. Thread-safe.
 */
final class DeferredCheckpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeferredCheckpoint.class);

  /** Exceeds the pause between two transactions of one backlog. */
  private static final long DELAY_MILLIS = 400;

  private enum State {
    POSTPONED,
    DELAYED,
    STARTED
  }

  /** In order of priority. */
  private enum Task {
    COPY,
    FSYNC_WAL,
    FINISH
  }

  private final Set<Task> requestedTasks = EnumSet.noneOf(Task.class);
  private final CompletableFuture<Void> completion;
  private State state;
  private long postponementCount;

  private DeferredCheckpoint(Path file, State state) {
    this.state = state;
    completion =
        CompletableFuture.runAsync(
            () -> Checkpointer.runCheckpoint(() -> awaitAndCheckpoint(file)),
            task -> new Thread(task, "syncline-checkpoint").start());
  }

  static DeferredCheckpoint startNow(Path file) {
    return new DeferredCheckpoint(file, State.STARTED);
  }

  /** The caller must call {@link #startDelay} or {@link #finish}. */
  static DeferredCheckpoint startPostponed(Path file) {
    return new DeferredCheckpoint(file, State.POSTPONED);
  }

  /** Suspends the delay until {@link #startDelay}. Returns false if the checkpoint has started. */
  synchronized boolean tryPostpone() {
    if (state == State.STARTED || isDone()) {
      return false;
    }
    state = State.POSTPONED;
    postponementCount++;
    return true;
  }

  synchronized void startDelay() {
    if (state == State.POSTPONED) {
      state = State.DELAYED;
      notifyAll();
    }
  }

  /**
   * Checkpoints the earlier transactions while {@code transaction} runs. Then starts the fsync of
   * the WAL, so that it overlaps the sleep of a waiting application, whose commit needs it.
   */
  <T> T callWhileCopying(Supplier<T> transaction) {
    requestTask(Task.COPY);
    T result = transaction.get();
    requestTask(Task.FSYNC_WAL);
    return result;
  }

  boolean isDone() {
    return completion.isDone();
  }

  /** Starts the checkpoint without further delay. */
  synchronized void start() {
    state = State.STARTED;
    notifyAll();
  }

  /** Starts the checkpoint if necessary, and waits for its end. */
  void finish() {
    start();
    completion.join();
  }

  private synchronized void requestTask(Task task) {
    requestedTasks.add(task);
    notifyAll();
  }

  /** The replica's clock may be a commit observer, which is confined to the replica's thread. */
  private void awaitAndCheckpoint(Path file) {
    try (Database reader = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      takeSnapshot(reader);
      try (Database database = Database.open(file, Clock.SYSTEM)) {
        for (Task task = awaitTask(); task != Task.FINISH; task = awaitTask()) {
          if (task == Task.COPY) {
            reader.executeScript("COMMIT");
            takeSnapshot(reader);
            database.checkpointWal();
          } else {
            syncWal(database.getWalFile());
          }
        }
        reader.executeScript("COMMIT");
        database.checkpointWal();
      }
    }
  }

  private static void takeSnapshot(Database reader) {
    reader.executeScript("BEGIN; PRAGMA data_version");
  }

  /** SQLite holds no file lock on the WAL that closing this descriptor could release. */
  private static void syncWal(Path walFile) {
    try (FileChannel channel = FileChannel.open(walFile, StandardOpenOption.WRITE)) {
      channel.force(false);
    } catch (IOException e) {
      LOGGER.warn("cannot fsync {}: {}", walFile, e.toString());
    }
  }

  private synchronized Task awaitTask() {
    try {
      while (state != State.STARTED && requestedTasks.isEmpty()) {
        boolean isDelayed = state == State.DELAYED;
        long previousCount = postponementCount;
        wait(isDelayed ? DELAY_MILLIS : 0);
        if (isDelayed && postponementCount == previousCount) {
          state = State.STARTED;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      state = State.STARTED;
    }
    Task task = state == State.STARTED ? Task.FINISH : requestedTasks.iterator().next();
    requestedTasks.remove(task);
    return task;
  }
}
