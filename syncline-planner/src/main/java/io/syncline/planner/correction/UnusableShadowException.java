package io.syncline.planner.correction;

import io.syncline.core.SynclineException;

/** No further correction of a migration is possible. The message completes "because". */
final class UnusableShadowException extends SynclineException {
  private static final long serialVersionUID = 1;

  UnusableShadowException(String reason) {
    super(reason);
  }
}
