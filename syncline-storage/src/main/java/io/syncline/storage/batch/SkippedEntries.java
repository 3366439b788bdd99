package io.syncline.storage.batch;

import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;

/**
 * Marks a replica whose applied vector may cover entries that it never merged, as in releases up to
 * 0.2.0. No log sends those again, so the site joins one whole snapshot.
 */
public final class SkippedEntries {
  private static final String IS_MARKED = "may_have_skipped_entries";

  private SkippedEntries() {}

  /** Call it in the transaction that upgrades {@code database}. */
  public static void markIfSuspected(Database database) {
    if (hasMissingPredecessor(database)) {
      new Metadata(database).setValue(IS_MARKED, 1);
    }
  }

  public static boolean isMarked(Database database) {
    return new Metadata(database).getLong(IS_MARKED) != 0;
  }

  /** Call it after a complete pull. Clears the mark if that has supplied every predecessor. */
  public static boolean confirmMark(Database database) {
    if (isMarked(database) && !hasMissingPredecessor(database)) {
      clearMark(database);
    }
    return isMarked(database);
  }

  public static void clearMark(Database database) {
    database.runInTransaction(() -> new Metadata(database).setValue(IS_MARKED, 0));
  }

  private static boolean hasMissingPredecessor(Database database) {
    return database.queryLong("SELECT 1" + HeldBatches.MISSING_PREDECESSORS_SQL) != 0;
  }
}
