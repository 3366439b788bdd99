package io.syncline.storage.batch;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.UpgradeStep;

/** Adds the objects of format version 4 that record what held batches depend on. */
public final class DependencyUpgrade implements UpgradeStep {
  @Override
  public void upgradeDatabase(Database database) {
    AnnouncedCuts.createTables(database);
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_carrier(hash BLOB PRIMARY KEY, carrier_hash BLOB NOT NULL) WITHOUT ROWID;
        CREATE INDEX IF NOT EXISTS _syncline_held_site ON _syncline_held(site_id, max_clock)""");
  }
}
