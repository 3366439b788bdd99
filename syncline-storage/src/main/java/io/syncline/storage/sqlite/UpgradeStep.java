package io.syncline.storage.sqlite;

import io.syncline.pages.sqlite.Database;

/** One difference between two consecutive format versions of a replica's internal objects. */
public interface UpgradeStep {
  /**
   * Converts a replica or snapshot in the caller's transaction, before its views and capture
   * triggers are created again. Must be idempotent, because a snapshot of the earlier version can
   * already have the objects of the later one.
   */
  void upgradeDatabase(Database database);
}
