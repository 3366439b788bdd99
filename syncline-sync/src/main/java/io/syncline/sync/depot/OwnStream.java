package io.syncline.sync.depot;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.Receipt;
import io.syncline.sync.security.Credentials;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Appends batches to a depot's own stream and signs them. Confined to the log's writer.
 *
 * <p>A stream is continued only by the instance that opened it, and only while the log ends exactly
 * where that instance left it. So neither a restart, a restored disk nor a repair can fork one.
 */
public final class OwnStream {
  private final int partitionId;
  private final Credentials credentials;
  private final RandomGenerator random;
  private final SyncSettings settings;
  private long streamId;
  private long endOffset;
  private Hash endHash = Hash.ZERO;

  /** Creates the stream of partition 0. */
  public OwnStream(Credentials credentials, RandomGenerator random, SyncSettings settings) {
    this(0, credentials, random, settings);
  }

  public OwnStream(
      int partitionId, Credentials credentials, RandomGenerator random, SyncSettings settings) {
    this.partitionId = partitionId;
    this.credentials = credentials;
    this.random = random;
    this.settings = settings;
  }

  /** Appends valid encoded batches in the caller's transaction, and returns their receipt. */
  public Receipt appendBatches(StreamLog log, List<ByteSource> batches) {
    if (endOffset == 0 || log.getHeadOffset(streamId) != endOffset) {
      streamId =
          StreamIds.createStreamId(
              credentials.getIdentity().siteId(), partitionId, log.getHeads(), random);
      endOffset = 0;
      endHash = Hash.ZERO;
    }
    List<Entry> entries = new ArrayList<>();
    long byteCount = 0;
    for (ByteSource batch : batches) {
      boolean isWhole = RangeCodec.isWholeEntry(batch.getSize(), settings);
      byteCount += batch.getSize();
      if (isWhole) {
        entries.add(Entry.ofWholeBatch(batch.readAll()));
      }
      if (!isWhole || byteCount >= settings.maxRangeBytes()) {
        appendRange(log, entries);
        entries = new ArrayList<>();
        byteCount = 0;
      }
      if (!isWhole) {
        appendFragments(log, batch);
      }
    }
    appendRange(log, entries);
    return Receipt.newBuilder()
        .setBatchCount(batches.size())
        .setStreamId(streamId)
        .setEndOffset(endOffset)
        .build();
  }

  /** Each fragment is signed, so that a transfer can end and resume after any of them. */
  private void appendFragments(StreamLog log, ByteSource batch) {
    int fragmentByteCount = RangeCodec.chooseFragmentBytes(batch.getSize(), settings);
    for (long position = 0; position < batch.getSize(); position += fragmentByteCount) {
      int length = (int) Math.min(fragmentByteCount, batch.getSize() - position);
      boolean isLast = position + length == batch.getSize();
      appendRange(log, List.of(new Entry(batch.read(position, length), position == 0, isLast)));
    }
  }

  private void appendRange(StreamLog log, List<Entry> entries) {
    if (!entries.isEmpty()) {
      Range range =
          Range.create(streamId, endOffset, endHash, entries, ByteString.EMPTY)
              .withPartition(partitionId);
      log.appendRange(RangeCodec.signRange(range, credentials.signer()));
      endOffset = range.getEndOffset();
      endHash = range.endHash();
    }
  }
}
