package io.syncline.core.codec;

import io.syncline.core.SynclineException;

/** Thrown when stored or received bytes violate their format. */
public final class MalformedDataException extends SynclineException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
