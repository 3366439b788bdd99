package io.syncline.core.batch;

/**
 * Relates a batch to the segments of its site's chain. A segment is a series of batches that one
 * process has sealed, so it has no fork: a copy of the file starts another. Its id comes from the
 * hash of its first batch ({@link Batch#getSegmentId}).
 *
 * @param predecessorSegmentId the segment of the batch's predecessor, or {@link #UNKNOWN_ID}
 * @param isFirst whether the batch starts a segment; otherwise it continues that of its predecessor
 * @param receiptStreamId the stream in which a depot has confirmed the predecessor
 * @param receiptOffset the predecessor ends at or before this offset; 0 if no receipt is named
 */
public record SegmentLink(
    int predecessorSegmentId, boolean isFirst, long receiptStreamId, long receiptOffset) {

  public static final int UNKNOWN_ID = 0;

  /** The link of a batch that knows nothing of its predecessor's segment. */
  public static final SegmentLink DETACHED = new SegmentLink(UNKNOWN_ID, true);

  /** Creates a link without a receipt. */
  public SegmentLink(int predecessorSegmentId, boolean isFirst) {
    this(predecessorSegmentId, isFirst, 0, 0);
  }
}
