package io.syncline.sync.wire;

/** The totals of all of a node's links. Byte counts are frame sizes. */
public final class TrafficCounters {
  long sentByteCount;
  long controlByteCount;
  long receivedByteCount;
  public long receivedEntryCount;
  public long duplicateEntryCount;

  public long getSentByteCount() {
    return sentByteCount;
  }

  /** Returns the sent bytes that carry neither ranges nor pushes. */
  public long getControlByteCount() {
    return controlByteCount;
  }

  public long getReceivedByteCount() {
    return receivedByteCount;
  }

  public long getReceivedEntryCount() {
    return receivedEntryCount;
  }

  public long getDuplicateEntryCount() {
    return duplicateEntryCount;
  }
}
