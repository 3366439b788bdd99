package io.syncline.storage.merge;

import io.syncline.core.SynclineException;

/** A snapshot was not joined, and nothing has changed. Load it in replace mode instead. */
public final class ReplacementNeededException extends SynclineException {
  private static final long serialVersionUID = 1;

  ReplacementNeededException() {
    super(
        "cannot merge the snapshot: it or this site has collected the row clocks of edits that the other lacks; use a newer snapshot");
  }
}
