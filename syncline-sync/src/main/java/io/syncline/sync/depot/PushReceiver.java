package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.Entries;
import io.syncline.sync.protocol.wire.Fragment;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.Receipt;
import io.syncline.sync.protocol.wire.Rejection;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ForeignPartitionException;
import io.syncline.sync.wire.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks one connection's pushes and appends them to the depot's stream, in order. After a
 * rejection or a failure it ignores the rest, which would lack their predecessor. The batches of a
 * group are appended in one transaction.
 */
final class PushReceiver {
  /** Bounds the disk space that one unfinished push can take. */
  private static final long MAX_BATCH_BYTES = 16L << 30;

  /** A larger batch is checked on a reader, so that other sites' writes commit meanwhile. */
  private static final long MAX_INLINE_CHECK_BYTES = 1 << 20;

  /** Bounds the memory of the batches that await the rest of their group. */
  private static final long MAX_DEFERRED_BYTES = 64 << 20;

  private final LogService log;
  private final int authorId;
  private final Subscription writablePartitions;
  private final OwnStreams ownStreams;
  private final BatchChecker checker;

  /** Completes when the last push's final write is queued. */
  private CompletableFuture<?> lastSubmission = CompletableFuture.completedFuture(true);

  /** Confined to the log's writer, like the following fields. */
  private boolean hasRejected;

  private final List<OwnStreams.CheckedBatch> deferredBatches = new ArrayList<>();
  private final List<Hash> deferredUploads = new ArrayList<>();
  private long deferredByteCount;

  /**
   * The answer to one push.
   *
   * @param receipt null if the push was ignored
   * @param rejection null unless this push had the first batch that is not accepted
   */
  record Outcome(@Nullable Receipt receipt, @Nullable Rejection rejection, long editCount) {}

  private record Submission(CompletableFuture<Outcome> outcome) {}

  PushReceiver(
      LogService log,
      int authorId,
      Subscription writablePartitions,
      OwnStreams ownStreams,
      BatchChecker checker) {
    this.log = log;
    this.authorId = authorId;
    this.writablePartitions = writablePartitions;
    this.ownStreams = ownStreams;
    this.checker = checker;
  }

  int getAuthorId() {
    return authorId;
  }

  /** Completes after the fsync, in the order of the calls. */
  CompletableFuture<Outcome> receivePush(Push push) {
    CompletableFuture<Submission> submission =
        lastSubmission
            .thenCompose(unused -> checkLargeBatch(push.getFragment()))
            .thenApply(
                validation ->
                    new Submission(
                        log.submitWrite(
                            streamLog -> storePush(streamLog, push, validation.orElse(null)))));
    lastSubmission = submission;
    return submission.thenCompose(Submission::outcome);
  }

  private CompletableFuture<Optional<BatchChecker.ValidationResult>> checkLargeBatch(
      Fragment fragment) {
    if (!fragment.getIsLast() || fragment.getPosition() < MAX_INLINE_CHECK_BYTES) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return log.submitWrite(
            streamLog ->
                hasRejected
                    ? Optional.<Hash>empty()
                    : Optional.of(storeFragment(streamLog, fragment)))
        .thenCompose(
            stored ->
                log.submitRead(
                    streamLog ->
                        stored.map(
                            hash ->
                                checker.checkContents(
                                    Batch.decode(
                                        streamLog.getUploads().openUpload(authorId, hash))))));
  }

  private Outcome storePush(
      StreamLog streamLog, Push push, BatchChecker.@Nullable ValidationResult validation) {
    if (hasRejected) {
      return new Outcome(null, null, 0);
    }
    hasRejected = true; // Stays set if this push fails.
    Outcome outcome =
        push.hasFragment()
            ? receiveFragment(streamLog, push, validation)
            : appendBatches(streamLog, push, decodeBatches(push.getBatches()), null);
    hasRejected = outcome.rejection() != null;
    return outcome;
  }

  private static List<ByteSource> decodeBatches(Entries entries) {
    return RangeCodec.decodeEntries(entries).stream()
        .map(entry -> ByteSource.of(entry.getData()))
        .toList();
  }

  private Outcome receiveFragment(
      StreamLog streamLog, Push push, BatchChecker.@Nullable ValidationResult validation) {
    Fragment fragment = push.getFragment();
    Hash hash = storeFragment(streamLog, fragment);
    if (!fragment.getIsLast()) {
      return new Outcome(Receipt.getDefaultInstance(), null, 0);
    }
    ByteSource upload = streamLog.getUploads().openUpload(authorId, hash);
    if (hasHash(upload, hash)) {
      deferredUploads.add(hash);
      return appendBatches(streamLog, push, List.of(upload), validation);
    }
    streamLog.getUploads().deleteUpload(authorId, hash);
    return new Outcome(
        Receipt.getDefaultInstance(),
        Rejection.newBuilder()
            .setDescription(
                "batch " + hash + " arrived damaged or in an unknown format; sync again")
            .build(),
        0);
  }

  private static boolean hasHash(ByteSource upload, Hash expectedHash) {
    try {
      return Batch.decode(upload).hash().equals(expectedHash);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /** Returns the key of the fragment's upload. Storing a fragment twice changes nothing. */
  private Hash storeFragment(StreamLog streamLog, Fragment fragment) {
    Hash hash = RangeCodec.decodeHash(fragment.getBatchHash());
    byte[] data = fragment.getData().toByteArray();
    if (data.length == 0
        || data.length > RangeCodec.MAX_ENTRIES_BYTES
        || fragment.getPosition() > MAX_BATCH_BYTES - data.length) {
      throw new ProtocolException(
          Text.format(
              "a fragment has 1 to %d bytes and a batch at most %d; got byteCount=%d at position=%d",
              RangeCodec.MAX_ENTRIES_BYTES, MAX_BATCH_BYTES, data.length, fragment.getPosition()));
    }
    if (!streamLog
        .getUploads()
        .reserveUploads(deferredUploads.size())
        .addFragment(authorId, hash, fragment.getPosition(), data)) {
      throw new SynclineException(
          Text.format(
              "position=%d does not continue the upload of batch %s; push again",
              fragment.getPosition(), hash));
    }
    return hash;
  }

  private Outcome appendBatches(
      StreamLog streamLog,
      Push push,
      List<ByteSource> batches,
      BatchChecker.@Nullable ValidationResult validation) {

    Rejection rejection = null;
    try {
      for (ByteSource batch : batches) {
        BatchHeader header = checker.checkBatch(batch, authorId, validation);
        if (!writablePartitions.contains(header.getPartitionId())) {
          throw new MalformedDataException(
              Text.format(
                  "batch sequence=%d belongs to partitionId=%d, to which siteId=%d has never subscribed",
                  header.sequence(), header.getPartitionId(), authorId));
        }
        deferredBatches.add(new OwnStreams.CheckedBatch(header, batch));
        deferredByteCount += push.hasFragment() ? header.encode().length : batch.getSize();
      }
    } catch (ClockSkewException e) {
      rejection = describeRejection(e).setLeadMillis(e.getOffsetMillis()).build();
    } catch (ForeignPartitionException e) {
      rejection = describeRejection(e).setIsForeignPartition(true).build();
    } catch (MalformedDataException e) {
      rejection = describeRejection(e).build();
    }
    if (rejection != null) {
      removeIncompleteGroup();
    } else if (deferredByteCount > MAX_DEFERRED_BYTES) {
      throw new ProtocolException(
          "the small batches of a group exceed " + MAX_DEFERRED_BYTES + " bytes");
    } else if (push.getIsGroupContinued()) {
      return new Outcome(Receipt.getDefaultInstance(), null, 0);
    }
    Receipt receipt = ownStreams.appendBatches(streamLog, deferredBatches);
    long editCount = deferredBatches.stream().mapToLong(batch -> batch.header().editCount()).sum();
    deferredUploads.forEach(hash -> streamLog.getUploads().deleteUpload(authorId, hash));
    deferredUploads.clear();
    deferredBatches.clear();
    deferredByteCount = 0;
    return new Outcome(receipt, rejection, editCount);
  }

  private void removeIncompleteGroup() {
    while (!deferredBatches.isEmpty()
        && !deferredBatches.get(deferredBatches.size() - 1).header().isLastOfGroup()) {
      deferredBatches.remove(deferredBatches.size() - 1);
    }
  }

  private static Rejection.Builder describeRejection(SynclineException cause) {
    return Rejection.newBuilder().setDescription(String.valueOf(cause.getMessage()));
  }
}
