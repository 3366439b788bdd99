package io.syncline.sync.wire;

import io.syncline.core.SynclineException;

/** A depot is overloaded or catching up, and has named a time to try again. */
public final class PeerBusyException extends SynclineException {
  private static final long serialVersionUID = 1;

  private final long retryMillis;

  PeerBusyException(String message, long retryMillis) {
    super(message);
    this.retryMillis = retryMillis;
  }

  public long getRetryMillis() {
    return retryMillis;
  }
}
