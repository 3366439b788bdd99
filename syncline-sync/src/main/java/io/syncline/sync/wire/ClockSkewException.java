package io.syncline.sync.wire;

import io.syncline.core.SynclineException;
import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.sync.protocol.wire.ClockContinuity;
import org.jspecify.annotations.Nullable;

/** This site's clock, or a batch that it stamped, is more than five minutes from a peer's clock. */
public final class ClockSkewException extends SynclineException {
  private static final long serialVersionUID = 1;

  private final long offsetMillis;

  private final boolean isPeerVerified;
  private final boolean isPeerUndisputed;
  private final ClockContinuity peerContinuity;
  private final transient @Nullable ClockSample peerSample;

  public ClockSkewException(String message, long offsetMillis, boolean isPeerVerified) {
    this(message, offsetMillis, isPeerVerified, false, ClockContinuity.UNMEASURED, null);
  }

  public ClockSkewException(
      String message,
      long offsetMillis,
      boolean isPeerVerified,
      boolean isPeerUndisputed,
      ClockContinuity peerContinuity,
      @Nullable ClockSample peerSample) {
    super(message);
    this.peerSample = peerSample;
    this.peerContinuity = peerContinuity;
    this.isPeerUndisputed = isPeerUndisputed;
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

  /**
   * Returns the weight of this refusal as evidence. The peer is confirmed if its uptime continues a
   * time that another site has confirmed, or if it is verified and sends no sample.
   */
  public ClockEvent.Kind getEventKind() {
    if (peerContinuity == ClockContinuity.STEADY || (peerSample == null && isPeerVerified)) {
      return isPeerUndisputed ? ClockEvent.Kind.CONFIRMED_REFUSAL : ClockEvent.Kind.REFUSAL;
    }
    return isPeerUndisputed && offsetMillis > 0
        ? ClockEvent.Kind.UNDISPUTED_REFUSAL
        : ClockEvent.Kind.UNCONFIRMED_REFUSAL;
  }

  /** Returns the peer's own clock at the comparison, if it sent it. */
  public @Nullable ClockSample getPeerSample() {
    return peerSample;
  }

  public ClockContinuity getPeerContinuity() {
    return peerContinuity;
  }
}
