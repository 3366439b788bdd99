package io.syncline.sync.runtime;

import io.syncline.core.SynclineException;

/** A connection could not be opened, or broke. */
public final class TransportException extends SynclineException {
  private static final long serialVersionUID = 1L;

  /** Why the connection failed. */
  public enum Reason {
    /** The peer did not answer, or the connection was lost. Retrying can help. */
    UNREACHABLE,
    /** A certificate is from another fleet, revoked or expired. */
    UNAUTHORIZED,
    /** The peer sent an oversized or malformed frame. */
    INVALID_FRAME
  }

  private final Reason reason;

  public TransportException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public static boolean isUnreachable(Throwable failure) {
    return failure instanceof TransportException cause && cause.reason == Reason.UNREACHABLE;
  }

  public Reason getReason() {
    return reason;
  }
}
