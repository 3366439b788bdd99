package io.syncline.pages.sqlite;

import io.syncline.core.SynclineException;

/** A statement exceeded its {@link StepLimit}. The caller must roll back any open transaction. */
public final class StepLimitException extends SynclineException {
  private static final long serialVersionUID = 1;

  StepLimitException(String message, StorageException cause) {
    super(message, cause);
  }
}
