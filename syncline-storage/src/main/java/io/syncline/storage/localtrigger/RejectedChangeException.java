package io.syncline.storage.localtrigger;

import io.syncline.core.SynclineException;

/** A table has ignored a queued change, or lacks the row that it updates. */
public final class RejectedChangeException extends SynclineException {
  private static final long serialVersionUID = 1;

  RejectedChangeException(String tableName) {
    super(
        "cannot write a row of table "
            + tableName
            + ": a local_* unique index rejected the write,"
            + " or the row was removed while capture was disabled; remove the cause and retry the quarantine");
  }
}
