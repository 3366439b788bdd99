package io.syncline.sync.integrity;

import io.syncline.core.SynclineException;
import io.syncline.sync.runtime.Futures;

/** A comparison cannot continue now. Nothing is wrong with either site's contents. */
final class PostponedException extends SynclineException {
  private static final long serialVersionUID = 1;

  PostponedException(String reason) {
    super(reason);
  }

  /** Throws the cause of {@code failure} unless it is a postponement. */
  static void checkPostponed(Throwable failure) {
    RuntimeException cause = Futures.unwrapFailure(failure);
    if (!(cause instanceof PostponedException)) {
      throw cause;
    }
  }
}
