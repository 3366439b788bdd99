package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.localtrigger.RejectedChangeException;

/** Thrown when something on this site, and not the file or a lock, keeps a batch from applying. */
public final class ApplyException extends SynclineException {
  private static final long serialVersionUID = 1;

  ApplyException(String message) {
    super(message);
  }

  public static boolean isCausedByBatch(SynclineException error) {
    return error instanceof ApplyException
        || error instanceof MalformedDataException
        || error instanceof RejectedChangeException
        || (error instanceof StorageException storageError && storageError.isStatementError());
  }
}
