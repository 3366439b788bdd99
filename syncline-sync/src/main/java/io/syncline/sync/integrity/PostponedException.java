package io.syncline.sync.integrity;

import io.syncline.core.SynclineException;

/** A comparison cannot continue now. Nothing is wrong with either site's contents. */
final class PostponedException extends SynclineException {
  private static final long serialVersionUID = 1;

  PostponedException(String reason) {
    super(reason);
  }
}
