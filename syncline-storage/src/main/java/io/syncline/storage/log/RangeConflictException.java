package io.syncline.storage.log;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;

/** A range does not continue the stream that the log has. The log is unchanged. */
public final class RangeConflictException extends SynclineException {
  private static final long serialVersionUID = 1;

  private final boolean isFork;

  private RangeConflictException(Range range, boolean isFork, String cause) {
    super(
        Text.format(
            "cannot append stream=%s, startOffset=%d: %s",
            StreamIds.formatStreamId(range.streamId()), range.startOffset(), cause));
    this.isFork = isFork;
  }

  static RangeConflictException forGap(Range range, long headOffset) {
    return new RangeConflictException(range, false, "the log ends at offset=" + headOffset);
  }

  static RangeConflictException forFork(Range range) {
    return new RangeConflictException(
        range, true, "its depot has signed two different histories; revoke that depot");
  }

  /** Returns true if the hash chains differ, and false if entries are missing before the range. */
  public boolean isFork() {
    return isFork;
  }
}
