package io.syncline.core.batch;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;

/**
 * The body of a batch that has no edits and carries another site's batch: a byte that is 1 for a
 * release, then that batch. An envelope is part of its sender's chain, so it is pushed, stored and
 * replicated like any batch.
 *
 * @param isRelease true if headquarters vouches for {@code batch}, which every site then applies;
 *     false if the sender only reports it, and every site lists it
 */
public record Envelope(boolean isRelease, Batch batch) {

  /** Opens a batch for which {@link Batch#isEnvelope} is true. */
  public static Envelope decode(Batch carrier) {
    int kind = carrier.body().getSize() == 0 ? -1 : carrier.body().read(0, 1)[0];
    if (kind != 0 && (kind != 1 || carrier.header().siteId() != BatchHeader.HEADQUARTERS_SITE_ID)) {
      throw new MalformedDataException(
          Text.format(
              "siteId=%d cannot send an empty batch of kind=%d", carrier.header().siteId(), kind));
    }
    Batch batch = Batch.decode(carrier.body().skip(1));
    return new Envelope(kind == 1, batch);
  }

  /** Returns whether {@code batch} carries a batch that its sender only reports. */
  public static boolean isReport(Batch batch) {
    return batch.isEnvelope() && batch.body().getSize() > 0 && batch.body().read(0, 1)[0] == 0;
  }

  /**
   * Returns the batch whose edits a site applies for {@code batch}: the released one, or itself.
   */
  public static Batch unwrapRelease(Batch batch) {
    Envelope envelope =
        batch.isEnvelope() && !MissedWriteNotice.isNotice(batch) ? decode(batch) : null;
    return envelope != null && envelope.isRelease ? envelope.batch : batch;
  }

  /** Returns the batch that follows {@code predecessor} in the chain of {@code siteId}. */
  public Batch encode(int siteId, ChainHead predecessor, int schemaVersion, long schemaHash) {
    return encodeCarrier(
        ByteSource.concatenate(new byte[] {(byte) (isRelease ? 1 : 0)}, batch.getEncoded()),
        siteId,
        predecessor,
        schemaVersion,
        schemaHash);
  }

  static Batch encodeCarrier(
      ByteSource body, int siteId, ChainHead predecessor, int schemaVersion, long schemaHash) {
    long clock = predecessor.maxClock();
    BatchHeader header =
        new BatchHeader(
            BatchHeader.FORMAT_VERSION,
            siteId,
            predecessor.sequence() + 1,
            predecessor.hash(),
            clock,
            schemaVersion,
            schemaHash,
            0,
            0,
            0,
            0,
            clock + 1,
            clock + 1,
            SegmentLink.DETACHED,
            null,
            /* needsLevel5= */ false);
    return Batch.decode(ByteSource.concatenate(header.encode(), body));
  }
}
