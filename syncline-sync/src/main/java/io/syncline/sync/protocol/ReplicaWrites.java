package io.syncline.sync.protocol;

import io.syncline.storage.Replica;
import io.syncline.storage.sqlite.Database;

/** Writes the bookkeeping in {@code data.db} whose loss only repeats work. */
public final class ReplicaWrites {
  private ReplicaWrites() {}

  /** Runs one transaction without an fsync, which would also flush every merge before it. */
  public static void runWithoutFsync(Replica replica, Runnable work) {
    Database database = replica.getDatabase();
    database.setDurable(false);
    try {
      database.runInTransaction(work);
    } finally {
      database.setDurable(true);
    }
  }
}
