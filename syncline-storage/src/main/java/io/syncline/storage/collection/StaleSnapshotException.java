package io.syncline.storage.collection;

import io.syncline.core.SynclineException;

/**
 * A snapshot cannot replace a site's contents yet, because the site would lose sight of its own
 * edits.
 */
public final class StaleSnapshotException extends SynclineException {
  private static final long serialVersionUID = 1;

  StaleSnapshotException() {
    super(
        "the snapshot lacks edits of this site that are older than its row clocks; sync again once the depot has merged them");
  }
}
