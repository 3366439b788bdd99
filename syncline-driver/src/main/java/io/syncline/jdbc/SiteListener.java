package io.syncline.jdbc;

import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;

/** Observes the sync that this process runs. Calls are serial, on a thread that may use JDBC. */
public interface SiteListener {
  /**
   * Called after other sites' changes were committed, within a second if another process has merged
   * them.
   */
  default void onChange(ChangeSet changes) {}

  /** Called when sync has changed {@code syncline_conflicts}, with the view's row count. */
  default void onConflicts(long conflictCount) {}

  default void onProgress(SyncProgress progress) {}

  /** Called each time background sync has connected and caught up. */
  default void onSyncComplete(SyncResult result) {}

  /** Called when background sync fails, for example while offline. It retries by itself. */
  default void onSyncFailure(RuntimeException failure) {}
}
