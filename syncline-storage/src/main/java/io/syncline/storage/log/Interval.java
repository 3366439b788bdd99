package io.syncline.storage.log;

/** The entries of a stream from {@code startOffset} up to, but not including, {@code endOffset}. */
public record Interval(long streamId, long startOffset, long endOffset) {
  public boolean isEmpty() {
    return startOffset >= endOffset;
  }

  /** Returns what remains after the entries before {@code offset}. */
  public Interval skipTo(long offset) {
    return new Interval(streamId, Math.max(startOffset, offset), endOffset);
  }

  /** Returns the interval from this one's start to the end of {@code later}. */
  public Interval extendBy(Interval later) {
    return new Interval(streamId, startOffset, later.endOffset);
  }
}
