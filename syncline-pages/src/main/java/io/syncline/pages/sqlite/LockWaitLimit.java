package io.syncline.pages.sqlite;

import java.util.function.LongSupplier;

/** Shortens a thread's waits for a replica's write lock, including one that has already begun. */
public final class LockWaitLimit {
  private static final ThreadLocal<LongSupplier> LIMIT_MILLIS =
      ThreadLocal.withInitial(() -> () -> Long.MAX_VALUE);

  private LockWaitLimit() {}

  /** Runs {@code work}. A wait fails once it exceeds the current value of {@code limitMillis}. */
  public static void runWithLimit(LongSupplier limitMillis, Runnable work) {
    LongSupplier previous = LIMIT_MILLIS.get();
    LIMIT_MILLIS.set(limitMillis);
    try {
      work.run();
    } finally {
      LIMIT_MILLIS.set(previous);
    }
  }

  /** Returns the calling thread's limit, which any thread may read. */
  public static LongSupplier getLimitMillis() {
    return LIMIT_MILLIS.get();
  }
}
