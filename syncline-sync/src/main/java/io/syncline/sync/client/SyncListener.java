package io.syncline.sync.client;

import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;

/** Observes a device. Called on its event loop, so a method must not block. */
public interface SyncListener {
  SyncListener NONE = new SyncListener() {};

  /** Called when a depot has accepted the connection of a round. */
  default void onConnect() {}

  default void onProgress(SyncProgress progress) {}

  /** Called after each transaction that applied or held received edits. */
  default void onMerge(MergeResult result, VersionVector appliedVector) {}

  /**
   * Called when the first part of a pull is merged and the depot has paused. False leaves it
   * paused, while the device still pushes.
   */
  default boolean onFirstPartMerged() {
    return true;
  }

  /** Called while watching, for the first round of each connection. */
  default void onRoundComplete(SyncResult result) {}

  /** Called while watching, when a connection or a round has failed. The device then retries. */
  default void onFailure(RuntimeException failure) {}
}
