package io.syncline.sync.wire;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;

/** Another process with this depot's identity is already serving the fleet. */
public final class DuplicateServerException extends SynclineException {
  private static final long serialVersionUID = 1;

  /** Takes what shows that the other process runs. */
  public DuplicateServerException(String evidence) {
    super(
        Text.format(
            "cannot serve: another copy of this site is running (%s), and both would change the fleet's data; stop that copy first, or create a separate fleet for testing with 'syncline init'",
            evidence));
  }
}
