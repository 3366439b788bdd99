package io.syncline.sync.connection;

import io.syncline.core.util.Text;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;

/**
 * Closes an idle connection that is used for control only; a caller's handler keeps its own
 * timeouts. An outgoing connection sends heartbeats, so only what it receives counts as activity.
 */
final class IdleTimeout {
  private static final long INCOMING_TIMEOUT_MILLIS = 120_000;
  private static final long OUTGOING_TIMEOUT_MILLIS = 20_000;

  private final EventLoop eventLoop;
  private final ControlChannel channel;
  private final boolean isIncoming;
  private Timer timer = () -> {};

  IdleTimeout(EventLoop eventLoop, ControlChannel channel, boolean isIncoming) {
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.isIncoming = isIncoming;
  }

  void scheduleCheck() {
    long initialByteCount = getByteCount();
    timer = eventLoop.schedule(getTimeoutMillis(), () -> checkActivity(initialByteCount));
  }

  void cancelCheck() {
    timer.cancel();
  }

  private void checkActivity(long initialByteCount) {
    if (channel.isBusy() || getByteCount() != initialByteCount) {
      scheduleCheck();
    } else {
      channel.closeWithFailure(
          new TransportException(
              Reason.UNREACHABLE,
              Text.format(
                  "%s sent nothing for %d ms", channel.getRemoteAddress(), getTimeoutMillis())));
    }
  }

  private long getByteCount() {
    return channel.getReceivedByteCount() + (isIncoming ? channel.getSentByteCount() : 0);
  }

  private long getTimeoutMillis() {
    return isIncoming ? INCOMING_TIMEOUT_MILLIS : OUTGOING_TIMEOUT_MILLIS;
  }
}
