package io.syncline.storage.merge;

import io.syncline.core.SynclineException;

/**
 * A snapshot cannot replace the replica, because it lacks an own batch that the site has deleted.
 */
public final class DeletedOwnBatchException extends SynclineException {
  private static final long serialVersionUID = 1;

  DeletedOwnBatchException(String message) {
    super(message);
  }
}
