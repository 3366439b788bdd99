package io.syncline.sync.protocol;

import io.syncline.storage.Replica;
import io.syncline.storage.sqlite.Database;

/** Writes the bookkeeping in {@code data.db} whose loss only repeats work. */
public final class ReplicaWrites {
  private ReplicaWrites() {}

  /**
   * Runs one transaction without an fsync or a checkpoint, which would also flush every merge
   * before it.
   */
  public static void runWithoutFsync(Replica replica, Runnable work) {
    Database database = replica.getDatabase();
    long checkpointFrameCount = database.queryLong("PRAGMA wal_autocheckpoint");
    database.executeScript("PRAGMA wal_autocheckpoint = 0");
    database.setDurable(false);
    try {
      database.runInTransaction(work);
    } finally {
      database.setDurable(true);
      database.executeScript("PRAGMA wal_autocheckpoint = " + checkpointFrameCount);
    }
  }
}
