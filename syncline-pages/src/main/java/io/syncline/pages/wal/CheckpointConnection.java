package io.syncline.pages.wal;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.sqlite.BusyHandler;

/** A connection that runs only checkpoints. Used by one thread at a time. */
final class CheckpointConnection implements AutoCloseable {
  private final Database database;

  /** Runs its action when SQLite first finds the write lock held, and never waits for a lock. */
  private static final class LockedAction extends BusyHandler {
    private final Runnable action;
    private boolean hasRun;
    private @Nullable RuntimeException failure;

    LockedAction(Runnable action) {
      this.action = action;
    }

    @Override
    protected int callback(int previousCallCount) {
      if (!hasRun) {
        hasRun = true;
        try {
          action.run();
        } catch (RuntimeException e) {
          failure = e;
        }
      }
      return 0;
    }
  }

  CheckpointConnection(Path file) {
    database = Database.openWithoutSchema(file, Clock.SYSTEM);
    try {
      database.loadStubSchema(); // PRAGMA wal_checkpoint would parse every trigger.
      database.executeScript("PRAGMA busy_timeout = 0");
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /**
   * Runs {@code action} under SQLite's checkpoint lock, and then a passive checkpoint without
   * releasing that lock. Returns false, having done neither, if another checkpoint is running.
   *
   * <p>Another connection of the caller must hold the write lock. A FULL checkpoint takes the
   * checkpoint lock, calls the busy handler for the write lock, and continues as a passive
   * checkpoint if the handler returns 0.
   */
  boolean tryCheckpointAfter(Runnable action) {
    LockedAction handler = new LockedAction(action);
    try {
      BusyHandler.setHandler(database.getConnection(), handler);
      try {
        database.executeScript("PRAGMA wal_checkpoint(FULL)");
      } finally {
        BusyHandler.clearHandler(database.getConnection());
      }
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
    if (handler.failure != null) {
      throw handler.failure;
    }
    return handler.hasRun;
  }

  /** Probes the checkpoint lock of {@code file} with a passive checkpoint. */
  static boolean isCheckpointRunning(Path file) {
    try (CheckpointConnection probe = new CheckpointConnection(file)) {
      return !probe.runPassiveCheckpoint();
    }
  }

  /** Returns false if another checkpoint is running. */
  boolean runPassiveCheckpoint() {
    return database.checkpointWal();
  }

  /** Returns whether the next write can restart the WAL. It waits for no lock. */
  boolean tryRestartCheckpoint() {
    return database.queryLong("PRAGMA wal_checkpoint(RESTART)") == 0;
  }

  /** Copies and empties the WAL, unless another connection uses it. */
  void runTruncatingCheckpoint() {
    runPassiveCheckpoint(); // Copies without the write lock.
    database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
  }

  @Override
  public void close() {
    database.close();
  }
}
