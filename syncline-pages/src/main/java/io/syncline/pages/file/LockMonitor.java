package io.syncline.pages.file;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * Detects that an embedding application has closed a descriptor of the database or its wal-index,
 * which releases all of the process's POSIX locks on that file. It restores the locks of an idle
 * connection. Those of a transaction cannot be restored, so it must not commit. Thread-safe.
 */
public final class LockMonitor implements AutoCloseable {
  public static final String LOCK_LOSS_PROBLEM =
      "this process opened and closed data.db-shm outside SQLite, which released the transaction's locks";

  /** Beside the database, which such a write can have damaged. It has one warning per line. */
  private static final String UNLOCKED_WRITES_FILE_NAME = "unlocked-writes.txt";

  private static final int DATABASE_SHARED_LOCK_OFFSET = 0x4000_0002;
  private static final int INDEX_SHARED_LOCK_OFFSET = 128;
  private static final List<LockMonitor> MONITORS = new CopyOnWriteArrayList<>();

  private final Path file;
  private final SharedByteLock databaseLock;
  private final SharedByteLock indexLock;
  private volatile long lossCount;

  /** The database and its wal-index. Empty if this system cannot keep their locks. */
  private final List<LockPreservingFile> keptFiles;

  private LockMonitor(Path file) throws IOException {
    this.file = file;
    databaseLock = new SharedByteLock(file, false, DATABASE_SHARED_LOCK_OFFSET);
    indexLock = new SharedByteLock(Path.of(file + "-shm"), true, INDEX_SHARED_LOCK_OFFSET);
    keptFiles =
        !indexLock.isObservable() || !DescriptionLocks.isSupported()
            ? List.of()
            : List.of(
                LockPreservingFile.openFile(file, false),
                LockPreservingFile.openFile(Path.of(file + "-shm"), true));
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

  /**
   * Records, for {@link #listWarnings}, that a write to the WAL of {@code file} can have followed a
   * loss of its locks.
   */
  public static void recordUnlockedWrite(Path file, long nowMillis) {
    String warning =
        Text.format(
            "commits just before %s can be lost or damaged, because process %d opened and closed data.db-shm outside SQLite during a write;"
                + " correct that application, check those edits, run 'syncline compare', then delete %s%n",
            Instant.ofEpochMilli(nowMillis),
            ProcessHandle.current().pid(),
            UNLOCKED_WRITES_FILE_NAME);
    try (FileOutputStream output =
        new FileOutputStream(file.resolveSibling(UNLOCKED_WRITES_FILE_NAME).toFile(), true)) {
      output.write(warning.getBytes(StandardCharsets.UTF_8));
      output.getFD().sync();
    } catch (IOException e) {
      throw new SynclineException("cannot store this warning: " + warning, e);
    }
  }

  /** Returns the latest warning of {@link #recordUnlockedWrite}, if there is one. */
  public static List<String> listWarnings(Path file) {
    try {
      List<String> lines = Files.readAllLines(file.resolveSibling(UNLOCKED_WRITES_FILE_NAME));
      return lines.size() <= 1
          ? lines
          : List.of(lines.get(lines.size() - 1) + ", which also lists earlier times");
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      return List.of("cannot read " + UNLOCKED_WRITES_FILE_NAME + ": " + e);
    }
  }

  /** Returns false on systems that do not show a process its locks. */
  public synchronized boolean canDetectLoss() {
    return indexLock.isObservable();
  }

  boolean canKeepWriteLock() {
    return !keptFiles.isEmpty();
  }

  /** See {@link WriteLockKeeper}. Returns false if another process has taken one of the locks. */
  synchronized boolean tryKeepWriteLock(int offset) {
    try {
      boolean isKept =
          keptFiles.get(0).tryKeepLock(DATABASE_SHARED_LOCK_OFFSET, false)
              && keptFiles.get(1).tryKeepLock(INDEX_SHARED_LOCK_OFFSET, false)
              && keptFiles.get(1).tryKeepLock(offset, /* isWriteLocked= */ true);
      if (isKept) {
        return true;
      }
    } catch (IOException e) {
      // Some file systems lack such locks. A loss is still detected.
      LoggerFactory.getLogger(LockMonitor.class).debug("cannot keep the locks on {}", file, e);
    }
    releaseKeptLocks();
    return false;
  }

  synchronized void releaseKeptLocks() {
    for (LockPreservingFile keptFile : keptFiles) {
      try {
        keptFile.releaseKeptLocks();
      } catch (IOException e) {
        LoggerFactory.getLogger(LockMonitor.class).debug("cannot unlock {}", file, e);
      }
    }
  }

  static Optional<LockMonitor> findMonitor(Path file) {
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
