package io.syncline.storage.batch;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Keeps staged bodies from deletion while any process uses them. It is SQLite's lock on an empty
 * file, which ends with its process and also works between the connections of one.
 */
public final class StagingLock {
  private StagingLock() {}

  /** Runs {@code work} under the shared lock of the directory of {@code replica}. */
  public static <T> T callShared(Database replica, Supplier<T> work) {
    return callShared(getLockFile(replica), work);
  }

  /** Runs {@code work} under the shared lock of {@code lockFile}. */
  public static <T> T callShared(Path lockFile, Supplier<T> work) {
    try (Database lock = Database.createWithRollbackJournal(lockFile)) {
      lock.executeScript("BEGIN; SELECT count(*) FROM sqlite_schema");
      return work.get();
    }
  }

  /** Skips {@code work} if the lock is held. */
  static void runExclusiveIfFree(Database replica, Runnable work) {
    runExclusiveIfFree(getLockFile(replica), work);
  }

  /** Runs {@code work} under the lock of {@code lockFile}, or skips it if that is held. */
  public static void runExclusiveIfFree(Path lockFile, Runnable work) {
    try (Database lock = Database.createWithRollbackJournal(lockFile)) {
      lock.executeScript("PRAGMA busy_timeout = 0; PRAGMA journal_mode = MEMORY; BEGIN EXCLUSIVE");
      work.run();
    } catch (StorageException e) {
      if (!e.isBusy()) {
        throw e;
      }
    }
  }

  private static Path getLockFile(Database replica) {
    return replica.getFile().resolveSibling("staging.lock");
  }
}
