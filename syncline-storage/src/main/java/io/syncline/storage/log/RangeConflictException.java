package io.syncline.storage.log;

import io.syncline.core.SynclineException;

/** A range does not continue the stream that the log has. The log is unchanged. */
public final class RangeConflictException extends SynclineException {
  private static final long serialVersionUID = 1;

  RangeConflictException(Range range, String cause) {
    super(
        "cannot append stream=%s, startOffset=%d: %s"
            .formatted(StreamIds.formatStreamId(range.streamId()), range.startOffset(), cause));
  }
}
