package io.syncline.sync.wire;

import io.syncline.core.SynclineException;

/** A request involves a partition that the depot does not hold. Another depot can answer it. */
public final class ForeignPartitionException extends SynclineException {
  private static final long serialVersionUID = 1L;

  public ForeignPartitionException(String message) {
    super(message);
  }
}
