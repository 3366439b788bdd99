package io.syncline.sync.wire;

import io.syncline.core.SynclineException;
import io.syncline.sync.protocol.wire.ClockContinuity;

/** This site's clock, or a batch that it stamped, is more than five minutes from a peer's clock. */
public final class ClockSkewException extends SynclineException {
  private static final long serialVersionUID = 1;

  private final long offsetMillis;

  private final boolean isPeerVerified;
  private final ClockContinuity peerContinuity;

  public ClockSkewException(String message, long offsetMillis, boolean isPeerVerified) {
    this(message, offsetMillis, isPeerVerified, ClockContinuity.UNMEASURED);
  }

  public ClockSkewException(
      String message, long offsetMillis, boolean isPeerVerified, ClockContinuity peerContinuity) {
    super(message);
    this.peerContinuity = peerContinuity;
    this.isPeerVerified = isPeerVerified;
    this.offsetMillis = offsetMillis;
  }

  /** Returns this site's time minus the peer's: positive if this site is ahead. */
  public long getOffsetMillis() {
    return offsetMillis;
  }

  /** Returns whether the peer is a depot whose clock has agreed with the other depots. */
  public boolean isPeerVerified() {
    return isPeerVerified;
  }

  public ClockContinuity getPeerContinuity() {
    return peerContinuity;
  }
}
