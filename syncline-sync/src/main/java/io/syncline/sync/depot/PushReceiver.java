package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.UploadStore;
import io.syncline.sync.protocol.ClockSkewException;
import io.syncline.sync.protocol.ProtocolException;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.Entries;
import io.syncline.sync.protocol.wire.Fragment;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.Receipt;
import io.syncline.sync.protocol.wire.Rejection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks one site's pushes and appends them to the depot's stream. After a rejection it ignores the
 * rest, which would lack their predecessor. Confined to the log's writer.
 */
final class PushReceiver {
  /** Bounds the disk space that one unfinished push can take. */
  private static final long MAX_BATCH_BYTES = 16L << 30;

  private final int authorId;
  private final OwnStream ownStream;
  private final BatchChecker checker;
  private boolean hasRejected;

  /**
   * The answer to one push.
   *
   * @param receipt null if the push was ignored
   * @param rejection null unless this push had the first batch that is not accepted
   */
  record Outcome(@Nullable Receipt receipt, @Nullable Rejection rejection, long editCount) {}

  PushReceiver(int authorId, OwnStream ownStream, BatchChecker checker) {
    this.authorId = authorId;
    this.ownStream = ownStream;
    this.checker = checker;
  }

  Outcome receivePush(StreamLog log, Push push) {
    if (hasRejected) {
      return new Outcome(null, null, 0);
    }
    hasRejected = true; // Stays set if this push fails.
    Outcome outcome =
        push.hasFragment()
            ? receiveFragment(log, push.getFragment())
            : appendBatches(log, decodeBatches(push.getBatches()));
    hasRejected = outcome.rejection() != null;
    return outcome;
  }

  private static List<ByteSource> decodeBatches(Entries entries) {
    return RangeCodec.decodeEntries(entries).stream()
        .map(entry -> ByteSource.of(entry.getData()))
        .toList();
  }

  private Outcome receiveFragment(StreamLog log, Fragment fragment) {
    UploadStore uploads = log.getUploads();
    Hash hash = RangeCodec.decodeHash(fragment.getBatchHash());
    byte[] data = fragment.getData().toByteArray();
    if (data.length == 0 || fragment.getPosition() > MAX_BATCH_BYTES - data.length) {
      throw new ProtocolException(
          "a fragment is empty, or its batch exceeds the limit of %d bytes"
              .formatted(MAX_BATCH_BYTES));
    }
    if (!uploads.addFragment(authorId, hash, fragment.getPosition(), data)) {
      throw new SynclineException(
          "position=%d does not continue the upload of batch %s; push again"
              .formatted(fragment.getPosition(), hash));
    }
    if (!fragment.getIsLast()) {
      return new Outcome(Receipt.getDefaultInstance(), null, 0);
    }
    Outcome outcome = appendBatches(log, List.of(uploads.openUpload(authorId, hash)));
    uploads.deleteUpload(authorId, hash);
    return outcome;
  }

  private Outcome appendBatches(StreamLog log, List<ByteSource> batches) {
    int acceptedCount = 0;
    long editCount = 0;
    Rejection rejection = null;
    try {
      for (ByteSource batch : batches) {
        editCount += checker.checkBatch(batch, authorId).editCount();
        acceptedCount++;
      }
    } catch (ClockSkewException e) {
      rejection = describeRejection(e).setLeadMillis(e.getOffsetMillis()).build();
    } catch (MalformedDataException e) {
      rejection = describeRejection(e).build();
    }
    Receipt receipt =
        acceptedCount == 0
            ? Receipt.getDefaultInstance()
            : ownStream.appendBatches(log, batches.subList(0, acceptedCount));
    return new Outcome(receipt, rejection, editCount);
  }

  private static Rejection.Builder describeRejection(SynclineException cause) {
    return Rejection.newBuilder().setDescription(String.valueOf(cause.getMessage()));
  }
}
