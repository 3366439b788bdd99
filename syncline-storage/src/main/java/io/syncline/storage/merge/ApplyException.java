package io.syncline.storage.merge;

import io.syncline.core.SynclineException;

/** Thrown when something on this site, and not the file or a lock, keeps a batch from applying. */
final class ApplyException extends SynclineException {
  private static final long serialVersionUID = 1;

  ApplyException(String message) {
    super(message);
  }
}
