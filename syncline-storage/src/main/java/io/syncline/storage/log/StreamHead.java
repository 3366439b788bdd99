package io.syncline.storage.log;

/** One entry of a {@link VersionVector}. A stream belongs to one partition for ever. */
public record StreamHead(int partitionId, long streamId, long offset) {
  public StreamHead withOffset(long newOffset) {
    return new StreamHead(partitionId, streamId, newOffset);
  }
}
