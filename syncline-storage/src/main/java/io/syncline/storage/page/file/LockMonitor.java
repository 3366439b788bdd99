package io.syncline.storage.page.file;

import io.syncline.core.SynclineException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/**
 * Detects that an embedding application has closed a descriptor of the database or its wal-index,
 * which releases all of the process's POSIX locks on that file. It restores the locks of an idle
 * connection. Those of a transaction cannot be restored, so it must not commit. Thread-safe.
 */
public final class LockMonitor implements AutoCloseable {
  public static final String LOCK_LOSS_PROBLEM =
      "this process opened and closed data.db-shm outside SQLite, which released the transaction's locks";

  private static final int DATABASE_SHARED_LOCK_OFFSET = 0x4000_0002;
  private static final int INDEX_SHARED_LOCK_OFFSET = 128;
  private static final List<LockMonitor> MONITORS = new CopyOnWriteArrayList<>();

  private final Path file;
  private final SharedByteLock databaseLock;
  private final SharedByteLock indexLock;
  private volatile long lossCount;

  private LockMonitor(Path file) throws IOException {
    this.file = file;
    databaseLock = new SharedByteLock(file, false, DATABASE_SHARED_LOCK_OFFSET);
    indexLock = new SharedByteLock(Path.of(file + "-shm"), true, INDEX_SHARED_LOCK_OFFSET);
  }

  /** A connection of this process must have read {@code file}, and must outlive the monitor. */
  public static LockMonitor startMonitor(Path file) {
    try {
      LockMonitor monitor = new LockMonitor(file.toRealPath());
      MONITORS.add(0, monitor); // Precedes the monitor of a file that this one has replaced.
      return monitor;
    } catch (IOException e) {
      throw createError(file, e);
    }
  }

  /** Returns a test of whether locks on {@code file} were lost since; false without a monitor. */
  public static BooleanSupplier watchLocks(Path file) {
    Optional<LockMonitor> monitor = findMonitor(file);
    if (monitor.isEmpty()) {
      return () -> false;
    }
    monitor.get().checkFiles();
    long initialCount = monitor.get().readLossCount();
    return () -> monitor.get().readLossCount() != initialCount;
  }

  private static Optional<LockMonitor> findMonitor(Path file) {
    if (MONITORS.isEmpty()) {
      return Optional.empty();
    }
    try {
      Path realFile = file.toRealPath();
      return MONITORS.stream()
          .filter(monitor -> monitor.file.equals(realFile) && !monitor.isDatabaseReplaced())
          .findFirst();
    } catch (IOException e) {
      return Optional.empty(); // The file is deleted, so no other process can open it.
    }
  }

  /** Restores released locks, and returns how often the transactions' locks were lost. */
  public synchronized long readLossCount() {
    try {
      if (databaseLock.restoreLock()) {
        checkFiles(); // Another process may have taken itself for the last one and deleted the WAL.
      }
      return readIndexLossCount();
    } catch (IOException e) {
      throw createError(file, e);
    }
  }

  /** Like {@link #readLossCount}, but skips the database's lock, which only a commit needs. */
  public synchronized long readIndexLossCount() {
    try {
      if (indexLock.restoreLock()) {
        lossCount++;
      }
      return lossCount;
    } catch (IOException e) {
      throw createError(file, e);
    }
  }

  /** Returns the latest result of {@link #readIndexLossCount}, without a system call. */
  public long getKnownLossCount() {
    return lossCount;
  }

  public boolean isDatabaseReplaced() {
    return databaseLock.isFileReplaced();
  }

  /** Throws if a commit would go to a file that is no longer in the site's directory. */
  public void checkFiles() {
    if (isDatabaseReplaced()) {
      throw new SynclineException(
          file + " was replaced or deleted while it was open; open a new connection");
    } else if (indexLock.isFileReplaced()) {
      throw new SynclineException(
          "the WAL of "
              + file
              + " was deleted while it was open; close every connection and handle of this process, then open the site again");
    }
  }

  private static SynclineException createError(Path file, IOException cause) {
    return new SynclineException("cannot verify the locks on " + file + ": " + cause, cause);
  }

  @Override
  public synchronized void close() {
    MONITORS.remove(this);
    try (databaseLock) {
      indexLock.close();
    } catch (IOException e) {
      throw createError(file, e);
    }
  }
}
