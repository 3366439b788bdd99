package io.syncline.storage.outbox;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.UpgradeStep;

/** Adds to each clock event whether a time service had confirmed the clock's last step. */
public final class SynchronizationUpgrade implements UpgradeStep {
  @Override
  public void upgradeDatabase(Database database) {
    RestampingUpgrade.addMissingColumn(database, "_syncline_clock_event", "is_synchronized", "");
  }
}
