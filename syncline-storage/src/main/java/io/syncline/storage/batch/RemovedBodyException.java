package io.syncline.storage.batch;

import io.syncline.core.SynclineException;

/** Another connection has deleted a stored batch whose body was being read. */
public final class RemovedBodyException extends SynclineException {
  private static final long serialVersionUID = 1;

  RemovedBodyException(String message) {
    super(message);
  }
}
