package io.syncline.core;

import org.jspecify.annotations.Nullable;

/** An operating error whose message names the cause and the remedy, and is shown to users. */
public class SynclineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SynclineException(String message) {
    super(message);
  }

  public SynclineException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
