package io.syncline.sync.wire;

import io.syncline.sync.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Omits most heartbeats of a watching device's idle link, which may be metered. The device starts
 * that, and its depot follows. A heartbeat announces that its sender omits the next ten, which then
 * do not count as silence. Any other traffic than a status report restores the full rate.
 */
final class HeartbeatPacer {
  static final int IDLE_TICK_COUNT = 20;

  /** A depot of release 0.5.0 ignores the announcement, and closes a link after 15 silent ticks. */
  static final int OMITTED_COUNT = 10;

  /** The ticks of a busy peer are late, which adds up over the omitted heartbeats. */
  private static final int MAX_DRIFT_TICK_COUNT = 2;

  /** Null at a depot. */
  private @Nullable Boolean isIdleRequested;

  private boolean isPeerIdle;
  private int idleTickCount;
  private int ownOmissionCount;
  private int peerOmissionCount;

  void setIdleRequested(boolean isRequested) {
    isIdleRequested = isRequested;
  }

  /** Call for each sent or received message that is not {@link #isPeriodic}. */
  void recordTraffic() {
    idleTickCount = 0;
    ownOmissionCount = 0;
    // The peer resumes its heartbeats at its first tick after this message.
    peerOmissionCount = Math.min(peerOmissionCount, 1);
  }

  static boolean isPeriodic(Message.BodyCase kind) {
    return kind == Message.BodyCase.HEARTBEAT_MILLIS
        || kind == Message.BodyCase.REPORT
        || kind == Message.BodyCase.REPORT_REPLY;
  }

  void recordPeerHeartbeat(boolean isIdle) {
    isPeerIdle = isIdle;
    // An announcement that has crossed this side's traffic no longer holds.
    peerOmissionCount =
        !isPeerIdle
            ? 0
            : idleTickCount < IDLE_TICK_COUNT / 2 ? 1 : OMITTED_COUNT + MAX_DRIFT_TICK_COUNT;
  }

  /** Call for a tick without a received byte. Returns whether the peer has announced it. */
  boolean tryConsumePeerOmission() {
    boolean isAnnounced = peerOmissionCount > 0;
    peerOmissionCount -= isAnnounced ? 1 : 0;
    return isAnnounced;
  }

  /** Call once per tick. Returns the heartbeat to send, or null. */
  Message.@Nullable Builder createHeartbeat(long epochMillis) {
    idleTickCount = Math.min(idleTickCount + 1, IDLE_TICK_COUNT);
    boolean isIdle =
        idleTickCount == IDLE_TICK_COUNT
            && (isIdleRequested != null ? isIdleRequested : isPeerIdle);
    if (isIdle && ownOmissionCount > 0) {
      ownOmissionCount--;
      return null;
    }
    ownOmissionCount = isIdle ? OMITTED_COUNT : 0;
    return Message.newBuilder().setHeartbeatMillis(epochMillis).setIsIdle(isIdle);
  }
}
