package io.syncline.sync.runtime;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Seeded delays of one kind of a depot's background work, which expose a test that does not wait
 * for that work. They only slow a depot, so they are off unless the environment variable {@code
 * SYNCLINE_DELAY_SEED} is set, as the black-box tests do. See journal/flaky-tests.md. Confined to
 * the event loop.
 */
public final class InjectedDelays {
  private static final @Nullable String SEED = System.getenv("SYNCLINE_DELAY_SEED");
  private static final long MIN_DELAY_MILLIS = 200;
  private static final long MAX_DELAY_MILLIS = 900;

  private final EventLoop eventLoop;
  private final SplittableRandom random;
  private @Nullable CompletableFuture<Boolean> gateDelay;

  public InjectedDelays(Environment environment, String workName) {
    eventLoop = environment.getEventLoop();
    random = new SplittableRandom((SEED + workName).hashCode());
  }

  public static boolean isEnabled() {
    return SEED != null;
  }

  /** Completes after the next delay; if delays are off, it is already complete. */
  public CompletableFuture<Boolean> awaitDelay() {
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    if (isEnabled()) {
      eventLoop.schedule(
          random.nextLong(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS), () -> delay.complete(true));
    } else {
      delay.complete(true);
    }
    return delay;
  }

  /**
   * Returns false for one delay after {@code hasWork} becomes true, and then runs {@code retry}.
   */
  public boolean isGateOpen(boolean hasWork, Runnable retry) {
    if (!hasWork) {
      gateDelay = null;
    } else if (gateDelay == null) {
      gateDelay = awaitDelay();
      var unused = gateDelay.thenRunAsync(retry, eventLoop);
    }
    return gateDelay == null || gateDelay.isDone();
  }
}
