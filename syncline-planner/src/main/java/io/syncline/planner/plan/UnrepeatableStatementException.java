package io.syncline.planner.plan;

import io.syncline.core.SynclineException;

/** A second run of a statement, on other rows, could give a row another key or random value. */
public final class UnrepeatableStatementException extends SynclineException {
  private static final long serialVersionUID = 1;

  /** {@code reason} completes a sentence whose subject is the statement. */
  UnrepeatableStatementException(String reason) {
    super(reason);
  }
}
