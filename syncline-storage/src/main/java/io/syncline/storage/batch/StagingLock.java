package io.syncline.storage.batch;

import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.function.Supplier;

/**
 * Keeps staged bodies from deletion while any process uses them. It is SQLite's lock on an empty
 * file, which ends with its process and also works between the connections of one.
 */
public final class StagingLock {
  private StagingLock() {}

  /** Runs {@code work} under the shared lock of the directory of {@code replica}. */
  public static <T> T callShared(Database replica, Supplier<T> work) {
    try (Database lock = openLockFile(replica)) {
      lock.executeScript("BEGIN; SELECT count(*) FROM sqlite_schema");
      return work.get();
    }
  }

  /** Skips {@code work} if the lock is held. */
  static void runExclusiveIfFree(Database replica, Runnable work) {
    try (Database lock = openLockFile(replica)) {
      lock.executeScript("PRAGMA busy_timeout = 0; PRAGMA journal_mode = MEMORY; BEGIN EXCLUSIVE");
      work.run();
    } catch (StorageException e) {
      if (!e.isBusy()) {
        throw e;
      }
    }
  }

  private static Database openLockFile(Database replica) {
    return Database.createWithRollbackJournal(replica.getFile().resolveSibling("staging.lock"));
  }
}
