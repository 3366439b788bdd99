package io.syncline.storage.report;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;

/**
 * Why a site's sync does not do its job, as stored for the {@code syncline_status} view.
 *
 * @param description the cause and the remedy; empty if there is no problem
 * @param isSnapshotUnusable whether the site needs a snapshot of a later schema version than its
 *     own
 */
public record SyncProblem(String description, boolean isSnapshotUnusable) {
  private static final String DESCRIPTION_KEY = "sync_problem";
  private static final String SNAPSHOT_KEY = "is_snapshot_unusable";

  public static SyncProblem readProblem(Database database) {
    return new SyncProblem(
        database
            .queryFirst(
                "SELECT value FROM _syncline_meta WHERE name = ?",
                row -> row.getString(0),
                DESCRIPTION_KEY)
            .orElse(""),
        new Metadata(database).getLong(SNAPSHOT_KEY) != 0);
  }

  /** Stores why a round ended without a report. It never waits for the write lock. */
  public static void storeRoundFailure(Database database, String description) {
    if (!description.equals(readProblem(database).description)) {
      database.runWithoutFsync(
          () ->
              database.runOptionalTransaction(
                  () -> new Metadata(database).setValue(DESCRIPTION_KEY, description)));
    }
  }

  /** Writes only if the stored problem differs, and returns whether it did. */
  public boolean storeProblem(Database database) {
    if (equals(readProblem(database))) {
      return false;
    }
    database.runInTransaction(
        () -> {
          new Metadata(database).setValue(DESCRIPTION_KEY, description);
          new Metadata(database).setValue(SNAPSHOT_KEY, isSnapshotUnusable);
        });
    return true;
  }
}
