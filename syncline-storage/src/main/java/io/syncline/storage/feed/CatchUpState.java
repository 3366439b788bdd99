package io.syncline.storage.feed;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;

/**
 * Whether a site has regained the fleet's edits since its file was joined, restored or replaced. A
 * program that acts on its older rows would repeat finished work.
 */
public final class CatchUpState {
  /** A SQL expression for {@link #isCaughtUp}. */
  public static final String IS_CAUGHT_UP_SQL =
      "NOT EXISTS(SELECT 1 FROM _syncline_meta WHERE name = 'is_catching_up')";

  private CatchUpState() {}

  public static boolean isCaughtUp(Database database) {
    return database.queryLong("SELECT " + IS_CAUGHT_UP_SQL) != 0;
  }

  /** Needs the caller's transaction. */
  public static void startCatchUp(Database database) {
    new Metadata(database).setValue("is_catching_up", true);
  }

  /**
   * Takes the write lock only if the site was not caught up. It follows the merges that it covers.
   */
  public static void finishCatchUp(Database database) {
    if (!isCaughtUp(database)) {
      database.runWithoutFsync(
          () -> database.execute("DELETE FROM _syncline_meta WHERE name = 'is_catching_up'"));
    }
  }
}
