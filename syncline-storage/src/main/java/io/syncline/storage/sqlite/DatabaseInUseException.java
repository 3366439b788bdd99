package io.syncline.storage.sqlite;

import io.syncline.core.SynclineException;

/** A database cannot be replaced, because another connection has a lock on it. */
public final class DatabaseInUseException extends SynclineException {
  private static final long serialVersionUID = 1;

  public DatabaseInUseException(String message) {
    super(message);
  }
}
