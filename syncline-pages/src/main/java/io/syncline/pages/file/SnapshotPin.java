package io.syncline.pages.file;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.locks.LockSupport;

/**
 * What a page writer holds for the length of a transaction: a mutex against other page writers,
 * which would stage frames over its own, and a read transaction that stops checkpoints at its
 * snapshot. Both are SQLite's locks, which work between threads and between processes.
 */
final class SnapshotPin {
  private static final int MAX_PIN_ATTEMPT_COUNT = 20;
  private static final long PIN_RETRY_NANOS = 1_000_000;

  private final Database mutexConnection;
  private final Database pinConnection;
  private final Database sqlConnection;
  private boolean hasMutex;
  private boolean isPinned;

  SnapshotPin(Database mutexConnection, Database pinConnection, Database sqlConnection) {
    this.mutexConnection = mutexConnection;
    this.pinConnection = pinConnection;
    this.sqlConnection = sqlConnection;
  }

  void acquireMutex() {
    try {
      mutexConnection.execute("BEGIN IMMEDIATE");
      hasMutex = true;
    } catch (StorageException e) {
      throw e.isBusy() ? new PageWriteAbortedException("another page writer is active") : e;
    }
  }

  /**
   * Requires a frame that is not checkpointed. Otherwise the pin would take read mark 0, which
   * permits walRestartLog, and the WAL might have no header.
   */
  WalState pinLastCommit(LiveDatabase database, WriteLock lock, Runnable onSnapshot)
      throws IOException {
    for (int attemptIndex = 0; attemptIndex < MAX_PIN_ATTEMPT_COUNT; attemptIndex++) {
      lock.acquireLock();
      pinSnapshot();
      WalState state = database.getWalIndex().readState();
      boolean isPinned = state.backfillCount() < state.frameCount();
      if (isPinned) {
        onSnapshot.run();
      }
      lock.releaseLock();
      if (isPinned
          && database.getCommittedFrames().verifyFrames(database.getWal(), state, new BitSet())) {
        return state;
      }
      unpinSnapshot();
      LockSupport.parkNanos(attemptIndex * PIN_RETRY_NANOS);
      tryRestartWal();
    }
    throw new PageWriteAbortedException(
        "the WAL is empty or has an invalid checksum, and other connections prevent its restart");
  }

  private void pinSnapshot() {
    pinConnection.execute("BEGIN");
    isPinned = true;
    pinConnection.readSchemaCookie();
  }

  private void unpinSnapshot() {
    if (isPinned) {
      isPinned = false;
      pinConnection.execute("COMMIT");
    }
  }

  /**
   * Tries to make SQLite restart the WAL and commit one frame, which also writes the WAL's header.
   *
   * <p>A TRUNCATE checkpoint restarts it under the checkpoint lock. A commit would do so without,
   * and walCheckpoint before 3.51.3 can miss that, so nothing is committed if the checkpoint fails.
   */
  private void tryRestartWal() {
    sqlConnection.loadStubSchema();
    sqlConnection.setDurable(false);
    sqlConnection.executeScript("PRAGMA busy_timeout = 0");
    try {
      long frameCount =
          sqlConnection
              .queryFirst("PRAGMA wal_checkpoint(TRUNCATE)", row -> row.getLong(1))
              .orElseThrow();
      if (frameCount == 0) {
        sqlConnection.runInTransaction(
            () ->
                sqlConnection.executeScript(
                    "PRAGMA user_version = " + sqlConnection.queryLong("PRAGMA user_version")));
      }
    } catch (StorageException e) {
      if (!e.isBusy()) {
        throw e;
      }
    } finally {
      sqlConnection.executeScript("PRAGMA busy_timeout = " + Database.BUSY_TIMEOUT_MILLIS);
    }
  }

  void releaseAll() {
    try {
      unpinSnapshot();
    } finally {
      if (hasMutex) {
        hasMutex = false;
        mutexConnection.execute("ROLLBACK");
      }
    }
  }
}
