package io.syncline.pages.wal;

import java.nio.file.Path;

/**
 * Keeps every connection from restarting the WAL, for a write that cannot take the write lock
 * before it runs and so cannot use {@link WalGuard} alone. Used by one thread at a time.
 *
 * <p>The barrier is a read transaction. One that uses the WAL prevents a restart. One that ignores
 * the WAL prevents checkpoints from progressing, so a restart that is not due cannot become due.
 */
public final class RestartBarrier implements AutoCloseable {
  /** The default of SQLite's {@code wal_autocheckpoint}. */
  private static final int CHECKPOINT_FRAME_COUNT = 1_000;

  private final Path file;
  private final WalGuard guard;
  private final CheckpointBarrier reader;
  private boolean isSet;
  private boolean isEffective;

  public RestartBarrier(Path file, WalGuard guard) {
    this.file = file;
    this.guard = guard;
    reader = new CheckpointBarrier(file);
  }

  public boolean isSet() {
    return isSet;
  }

  /**
   * Sets the barrier and makes a due restart. Returns false if another connection's lock prevents
   * that restart, so that a write is not safe yet.
   */
  public boolean trySetBarrier() {
    if (!isEffective) {
      isSet = true;
      reader.setBarrier();
      if (guard.isRestartDue()) {
        guard.tryRestartWal();
      }
      isEffective = !guard.isRestartDue();
      if (!isEffective) {
        reader.clearBarrier(); // The lock can belong to a checkpoint that waits for this reader.
      }
    }
    return isEffective;
  }

  public boolean isCheckpointRunning() {
    return CheckpointConnection.isCheckpointRunning(file);
  }

  /** Ends the read transaction. No write is safe until {@link #trySetBarrier} succeeds again. */
  public void suspendBarrier() {
    isEffective = false;
    reader.clearBarrier();
  }

  /** Clears the barrier, and runs the automatic checkpoint that it has kept from completing. */
  public void clearBarrier() {
    isSet = false;
    isEffective = false;
    reader.clearBarrier();
    if (guard.getInspector().readPosition().frameCount() >= CHECKPOINT_FRAME_COUNT) {
      try (CheckpointConnection connection = new CheckpointConnection(file)) {
        connection.runPassiveCheckpoint();
      }
    }
  }

  @Override
  public void close() {
    reader.close();
  }
}
