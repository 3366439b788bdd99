package io.syncline.storage.batch;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;

/**
 * Marks a replica whose applied vector may cover entries that it never merged, as in releases up to
 * 0.2.0. No log sends those again, so the site joins one whole snapshot when it first misses a
 * predecessor.
 */
public final class SkippedEntries {
  private static final String IS_MARKED = "may_have_skipped_entries";

  private SkippedEntries() {}

  /** Call it in the transaction that upgrades {@code database}. */
  public static void markReplica(Database database) {
    new Metadata(database).setValue(IS_MARKED, 1);
  }

  public static boolean isMarked(Database database) {
    return new Metadata(database).getLong(IS_MARKED) != 0;
  }

  /** Returns whether the site needs a snapshot, unless a pull supplies the predecessors. */
  public static boolean confirmMark(Database database) {
    return isMarked(database) && hasMissingPredecessor(database);
  }

  public static void clearMark(Database database) {
    database.runInTransaction(() -> new Metadata(database).setValue(IS_MARKED, 0));
  }

  private static boolean hasMissingPredecessor(Database database) {
    return database.queryLong("SELECT 1" + QuarantinedBatchStore.MISSING_PREDECESSORS_SQL) != 0;
  }
}
