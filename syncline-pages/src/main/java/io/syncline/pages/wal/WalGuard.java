package io.syncline.pages.wal;

import io.syncline.core.time.Clock;
import io.syncline.pages.file.WalInspector;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * Begins write transactions so that two defects of older SQLite clients cannot damage them. Used by
 * one thread at a time.
 *
 * <p>The first write after a complete checkpoint restarts the WAL. A concurrent checkpoint of
 * SQLite before 3.51.3 can miss that and corrupt the file, so the guard makes that write itself,
 * under the checkpoint lock.
 *
 * <p>SQLite before 3.50.2 can commit invalid checksums, and recovery then drops every later commit.
 * So the guard verifies other connections' frames, and empties an invalid WAL by a checkpoint.
 */
public final class WalGuard implements AutoCloseable {
  private final Path file;
  private final WalInspector inspector;
  private @Nullable CheckpointConnection checkpointConnection;

  public WalGuard(Path file) {
    this.file = file;
    inspector = new WalInspector(file);
  }

  WalInspector getInspector() {
    return inspector;
  }

  /**
   * Begins a write transaction on {@code database}. If it throws, no transaction is open.
   *
   * @param begin runs BEGIN IMMEDIATE on {@code database}, possibly several times
   * @param beforeTruncation ends the caller's read transactions, which would keep an invalid WAL
   */
  public void beginTransaction(Database database, Runnable begin, Runnable beforeTruncation) {
    database.readSchemaCookie(); // Creates the wal-index.
    inspector.verifyChecksums(); // Leaves few frames to verify under the write lock.
    for (long waitedNanos = 0;
        !tryBeginTransaction(database, begin, beforeTruncation);
        waitedNanos += WriteLockPoller.pauseBeforeRetry(waitedNanos)) {
      if (TimeUnit.NANOSECONDS.toMillis(waitedNanos)
          > WriteLockPoller.applyWaitLimit(WriteLockPoller.readBusyTimeoutMillis(database))) {
        throw new StorageException(
            file,
            new SQLiteException(
                "another connection's checkpoint or read transaction prevents the WAL's restart",
                SQLiteErrorCode.SQLITE_BUSY));
      }
    }
  }

  /** Returns whether the next write would restart the WAL. Stable only under the write lock. */
  public boolean isRestartDue() {
    return inspector.readPosition().isRestartable();
  }

  /**
   * Makes a due restart on behalf of an application's connection, which holds no lock meanwhile.
   * Does nothing if another connection holds the write lock or the checkpoint lock.
   */
  public void tryRestartWal() {
    try (Database database = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      database.loadStubSchema();
      if (WriteLockPoller.tryBeginTransaction(database, 0) && isRestartDue()) {
        tryRestartWal(database, () -> {});
      }
    }
  }

  private boolean tryBeginTransaction(
      Database database, Runnable begin, Runnable beforeTruncation) {
    begin.run();
    boolean isChainValid;
    try {
      isChainValid = inspector.verifyChecksums();
      if (isChainValid
          && (!inspector.readPosition().isRestartable() || tryRestartWal(database, begin))) {
        return true;
      }
    } catch (RuntimeException | Error e) {
      try {
        database.executeScript("ROLLBACK");
      } catch (StorageException rollbackError) {
        e.addSuppressed(rollbackError); // The failure was between two transactions.
      }
      throw e;
    }
    database.executeScript("ROLLBACK");
    if (!isChainValid) {
      beforeTruncation.run();
      getCheckpointConnection().runTruncatingCheckpoint();
    }
    return false;
  }

  /**
   * Commits one frame and begins again. That transaction appends to the WAL, because no checkpoint
   * can have copied the frame. The barrier saves the two fsyncs of the checkpoint that follows.
   */
  private boolean tryRestartWal(Database database, Runnable begin) {
    try (CheckpointBarrier barrier = new CheckpointBarrier(file)) {
      return getCheckpointConnection()
          .tryCheckpointAfter(
              () -> {
                barrier.setBarrier();
                long userVersion = database.queryLong("PRAGMA main.user_version");
                database.executeScript("PRAGMA main.user_version = " + userVersion + "; COMMIT");
                begin.run();
              });
    }
  }

  private CheckpointConnection getCheckpointConnection() {
    if (checkpointConnection == null) {
      checkpointConnection = new CheckpointConnection(file);
    }
    return checkpointConnection;
  }

  @Override
  public void close() {
    CheckpointConnection openConnection = checkpointConnection;
    try (openConnection) {
      inspector.close();
    }
  }
}
