package io.syncline.storage.rebuild.load;

import io.syncline.core.SynclineException;

/** A snapshot was not joined, and nothing has changed. Load it in replace mode instead. */
public final class ReplacementNeededException extends SynclineException {
  private static final long serialVersionUID = 1;

  ReplacementNeededException() {
    super(
        "cannot merge the snapshot: it and this site have different edits, and one of them has deleted the old timestamps that decide which win; use a newer snapshot");
  }
}
