package io.syncline.sim.bench;

import io.syncline.sync.protocol.SyncSettings;

/** How a laptop that is far behind catches up. */
public enum CatchUp {
  LOG,
  /** From a snapshot, by overstating the cost of the log. */
  SNAPSHOT,
  /** From the log or a snapshot, whichever is expected to be faster. */
  AUTOMATIC;

  public SyncSettings createSettings() {
    SyncSettings.Builder settings = SyncSettings.DEFAULT.toBuilder();
    return switch (this) {
      case LOG -> settings.setMinSnapshotBacklogBytes(Long.MAX_VALUE).build();
      case SNAPSHOT ->
          settings.setMinSnapshotBacklogBytes(0).setMergeNanosPerEdit(Long.MAX_VALUE).build();
      case AUTOMATIC -> settings.build();
    };
  }
}
