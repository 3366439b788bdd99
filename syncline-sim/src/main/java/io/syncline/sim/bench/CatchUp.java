package io.syncline.sim.bench;

import io.syncline.sync.protocol.SyncSettings;

/** How a laptop that is far behind catches up. */
public enum CatchUp {
  /** From the log or a snapshot, whichever the depot expects to be faster. */
  AUTOMATIC,
  LOG;

  public SyncSettings createSettings() {
    return this == AUTOMATIC
        ? SyncSettings.DEFAULT
        : SyncSettings.DEFAULT.toBuilder().setMinSnapshotBacklogBytes(Long.MAX_VALUE).build();
  }
}
