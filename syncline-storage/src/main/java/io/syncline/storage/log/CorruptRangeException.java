package io.syncline.storage.log;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;

/** A record of the log is damaged or missing. {@link StreamLog#isolateDamage} starts the repair. */
public final class CorruptRangeException extends SynclineException {
  private static final long serialVersionUID = 1;

  private final long streamId;
  private final long offset;

  CorruptRangeException(long streamId, long offset) {
    super(
        Text.format(
            "log.db has a corrupt or missing record at stream=%s, offset=%d; sync fetches it again"
                + " from a peer; check the disk",
            StreamIds.formatStreamId(streamId), offset));
    this.streamId = streamId;
    this.offset = offset;
  }

  long getStreamId() {
    return streamId;
  }

  long getOffset() {
    return offset;
  }
}
