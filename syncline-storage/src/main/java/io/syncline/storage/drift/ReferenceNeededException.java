package io.syncline.storage.drift;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;

/** A repair was rolled back, because only another replica has the replicated values. */
public final class ReferenceNeededException extends SynclineException {
  private static final long serialVersionUID = 1;

  ReferenceNeededException(String tableName, String cause) {
    super(
        Text.format(
            "cannot repair table %s from its own rows: %s; sync, then pass another site's data.db with --reference",
            tableName, cause));
  }
}
