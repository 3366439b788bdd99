package io.syncline.sync.runtime;

/** Runs an action at once when requested, but at most once per interval. */
public final class Throttle {
  private final EventLoop eventLoop;
  private final long intervalMillis;
  private final Runnable action;
  private boolean isWaiting;
  private boolean isRequested;

  public Throttle(EventLoop eventLoop, long intervalMillis, Runnable action) {
    this.eventLoop = eventLoop;
    this.intervalMillis = intervalMillis;
    this.action = action;
  }

  public void requestRun() {
    isRequested = isWaiting;
    if (!isWaiting) {
      isWaiting = true;
      eventLoop.schedule(intervalMillis, this::endInterval);
      action.run();
    }
  }

  private void endInterval() {
    isWaiting = false;
    if (isRequested) {
      requestRun();
    }
  }
}
