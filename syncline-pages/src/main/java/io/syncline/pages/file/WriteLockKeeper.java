package io.syncline.pages.file;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other processes from writing while one connection's transaction does, even if the
 * application closes a descriptor of the database or its wal-index meanwhile.
 *
 * <p>An open-file-description lock survives that, so the keeper replaces SQLite's write lock by
 * one. It must be a write lock: a read-only client that gets a read lock there during a commit
 * takes the half-written header for a crash, and fails. It also repeats the two read locks that
 * keep another process from resetting the wal-index and from deleting the WAL. Used by one thread
 * at a time.
 */
public final class WriteLockKeeper {
  private static final int WRITE_LOCK_OFFSET = 120;

  private final @Nullable LockMonitor monitor;
  private boolean isKept;

  public WriteLockKeeper(LockMonitor monitor) {
    this(Optional.of(monitor));
  }

  private WriteLockKeeper(Optional<LockMonitor> monitor) {
    this.monitor = monitor.filter(LockMonitor::canKeepWriteLock).orElse(null);
  }

  /** The keeper does nothing unless an application embeds {@code file} in this process. */
  public static WriteLockKeeper createKeeper(Path file) {
    return new WriteLockKeeper(LockMonitor.findMonitor(file));
  }

  public boolean isKept() {
    return isKept;
  }

  /**
   * Call it only while the connection holds SQLite's write lock, and check for an earlier loss of
   * locks afterwards. No connection can write again until {@link #releaseLock}.
   */
  public void keepLock() {
    if (monitor != null && !isKept) {
      isKept = monitor.tryKeepWriteLock(WRITE_LOCK_OFFSET);
    }
  }

  /** Call it once the transaction has ended. */
  public void releaseLock() {
    if (monitor != null && isKept) {
      isKept = false;
      monitor.releaseKeptLocks();
    }
  }
}
