package io.syncline.sync.runtime;

/** Runs an action repeatedly, with a fixed delay, until it is cancelled. */
public final class PeriodicTask {
  private final EventLoop eventLoop;
  private final long delayMillis;
  private final Runnable action;
  private EventLoop.Timer timer;

  /** The first run is after one delay. */
  public PeriodicTask(EventLoop eventLoop, long delayMillis, Runnable action) {
    this.eventLoop = eventLoop;
    this.delayMillis = delayMillis;
    this.action = action;
    timer = eventLoop.schedule(delayMillis, this::runAction);
  }

  public void cancel() {
    timer.cancel();
  }

  private void runAction() {
    timer = eventLoop.schedule(delayMillis, this::runAction);
    action.run();
  }
}
