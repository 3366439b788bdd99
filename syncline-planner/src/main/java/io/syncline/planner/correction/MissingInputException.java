package io.syncline.planner.correction;

import io.syncline.core.SynclineException;

/** A run must wait for edits that headquarters lacks. The message completes "because". */
final class MissingInputException extends SynclineException {
  private static final long serialVersionUID = 1;

  MissingInputException(String reason) {
    super(reason);
  }
}
