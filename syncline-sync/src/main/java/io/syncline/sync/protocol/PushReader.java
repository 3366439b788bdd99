package io.syncline.sync.protocol;

import com.google.protobuf.UnsafeByteOperations;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.outbox.RestampedRange;
import io.syncline.storage.upgrade.RekeyedRows;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.protocol.wire.Fragment;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.RestampCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Seals the outbox and cuts the own batches that one depot lacks into pushes, in commit order.
 * Confined to the replica's worker.
 */
final class PushReader {
  private static final int MAX_LISTED_BATCH_COUNT = 2_000;
  private static final int MAX_WHOLE_BATCH_BYTES_PER_PUSH = 32 << 10;

  private final DeferredEditPoller deferredEdits;
  private final SyncSettings settings;
  private final VersionVector depotVector;
  private final Map<Hash, Long> uploadedByteCounts;
  private final Runnable clockCheck;
  private final Deque<Batch> unreadBatches = new ArrayDeque<>();
  private PartitionIdSet depotPartitions = PartitionIdSet.ALL;
  private ChainHead listedHead = ChainHead.EMPTY;
  private List<RestampedRange> sentRanges = List.of();
  private volatile boolean hasPulled;
  private boolean isGroupContinued;
  private long listedByteCount;
  private long sealedOutboxSequence = -1;

  /**
   * A message and the batches that it completes, which have consecutive sequence numbers.
   *
   * @param byteCount the size of the batch data in the message
   */
  record PreparedPush(Push message, List<BatchHeader> headers, long byteCount) {}

  /**
   * The next pushes, the size of all batches found so far, and whether a further page can follow.
   */
  record Page(
      List<PreparedPush> pushes, long listedByteCount, boolean hasMore, boolean hasDeferredEdits) {}

  /** Takes how much of each batch the depot has from an interrupted push. */
  PushReader(
      Site site,
      SyncSettings settings,
      VersionVector depotVector,
      Map<Hash, Long> uploadedByteCounts,
      Runnable clockCheck) {
    deferredEdits = new DeferredEditPoller(site);
    this.settings = settings;
    this.depotVector = depotVector.createCopy();
    this.uploadedByteCounts = new HashMap<>(uploadedByteCounts);
    this.clockCheck = clockCheck;
  }

  /**
   * Returns about {@code maxByteCount} of pushes; none if there is nothing to push.
   *
   * @param seals whether to seal the edits made since the last seal
   * @param listsAlways whether to look for batches even if this call sealed none
   */
  Page readPage(Replica replica, boolean seals, boolean listsAlways, long maxByteCount) {
    boolean hasSealed = seals && sealNewEdits(replica, !listsAlways);
    hasSealed |= seals && deferredEdits.transferDueEdits(replica, hasPulled, clockCheck);
    if ((hasSealed || listsAlways) && !replica.getSealedBatches().canContain(listedHead)) {
      throw Link.createUnreachableError("data.db was restored during the connection");
    }
    if (unreadBatches.isEmpty() && (hasSealed || listsAlways)) {
      listBatches(replica);
    }
    List<PreparedPush> pushes = new ArrayList<>();
    for (long byteCount = 0; byteCount < maxByteCount && !unreadBatches.isEmpty(); ) {
      PreparedPush push = isWhole(unreadBatches.getFirst()) ? readWholeBatches() : readFragment();
      pushes.add(push);
      byteCount += push.byteCount();
    }
    if (!pushes.isEmpty()) {
      pushes.set(0, addRestampedRanges(replica, pushes.get(0)));
    }
    return new Page(
        pushes,
        listedByteCount,
        !pushes.isEmpty()
            && (!unreadBatches.isEmpty()
                || !replica.getSealedBatches().getChainHead().equals(listedHead)),
        deferredEdits.hasPendingEdits() || !new RekeyedRows(replica.getDatabase()).isEmpty());
  }

  /** Call it before the first {@link #readPage}. */
  void setDepotPartitions(PartitionIdSet partitions) {
    depotPartitions = partitions;
  }

  /** Records the end of the connection's first pull. Any thread may call it. */
  void recordPull() {
    hasPulled = true;
  }

  /** The ranges reach the depot no later than the batches that they describe. */
  private PreparedPush addRestampedRanges(Replica replica, PreparedPush push) {
    List<RestampedRange> ranges = replica.getOutbox().getRestampedRanges().listRanges();
    if (ranges.equals(sentRanges)) {
      return push;
    }
    sentRanges = ranges;
    Push message =
        push.message().toBuilder().setRestampedRanges(RestampCodec.encodeRanges(ranges)).build();
    return new PreparedPush(message, push.headers(), push.byteCount());
  }

  private boolean sealNewEdits(Replica replica, boolean isPoll) {
    long outboxSequence = replica.getOutbox().getLastSequence();
    // A restored file repeats outbox sequence numbers, so only a poll relies on them.
    if (isPoll && outboxSequence == sealedOutboxSequence) {
      return false;
    }
    replica.sealEdits(clockCheck);
    sealedOutboxSequence = outboxSequence;
    return true;
  }

  private void listBatches(Replica replica) {
    SealedBatches sealed = replica.getSealedBatches();
    if (!depotPartitions.isAll()) {
      // The depot's vector is no evidence against a receipt in a partition that it does not hold.
      sealed.listReceiptHeads().stream()
          .filter(head -> !depotPartitions.contains(head.partitionId()))
          .forEach(depotVector::setHead);
    }
    List<Batch> batches =
        new ArrayList<>(
            sealed.listMissing(depotVector, listedHead.sequence(), MAX_LISTED_BATCH_COUNT));
    if (batches.size() == MAX_LISTED_BATCH_COUNT) {
      BatchHeader last = batches.get(batches.size() - 1).header();
      int siblingCount = last.group() == null ? 0 : last.group().laterSiblings().size();
      batches.addAll(sealed.listMissing(depotVector, last.sequence(), siblingCount));
    }
    for (Batch batch : batches) {
      unreadBatches.add(batch);
      listedHead = batch.toChainHead();
      listedByteCount += batch.getEncoded().getSize() - getUploadedByteCount(batch);
    }
  }

  private PreparedPush readWholeBatches() {
    List<Entry> entries = new ArrayList<>();
    List<BatchHeader> headers = new ArrayList<>();
    long byteCount = 0;
    Batch batch;
    do {
      batch = unreadBatches.removeFirst();
      byte[] encoded = batch.getEncoded().readAll();
      entries.add(Entry.ofWholeBatch(encoded));
      headers.add(batch.header());
      byteCount += encoded.length;
      // The depot defers all batches of a continued push, so the next push ends with the group.
    } while (byteCount < MAX_WHOLE_BATCH_BYTES_PER_PUSH
        && isFollowedByWholeBatch(batch)
        && !(isGroupContinued && batch.header().isLastOfGroup()));
    isGroupContinued = isFollowedBySibling(batch);
    return new PreparedPush(
        Push.newBuilder()
            .setBatches(RangeCodec.encodeEntries(entries))
            .setIsGroupContinued(isGroupContinued)
            .build(),
        headers,
        byteCount);
  }

  private boolean isFollowedByWholeBatch(Batch batch) {
    Batch next = unreadBatches.peekFirst();
    return next != null
        && isWhole(next)
        && next.header().sequence() == batch.header().sequence() + 1;
  }

  private boolean isFollowedBySibling(Batch batch) {
    Batch next = unreadBatches.peekFirst();
    return !batch.header().isLastOfGroup()
        && next != null
        && next.header().sequence() == batch.header().sequence() + 1;
  }

  private PreparedPush readFragment() {
    Batch batch = unreadBatches.getFirst();
    ByteSource encoded = batch.getEncoded();
    long position = getUploadedByteCount(batch);
    int length =
        (int)
            Math.min(
                RangeCodec.chooseFragmentBytes(encoded.getSize(), settings),
                encoded.getSize() - position);
    boolean isLast = position + length == encoded.getSize();
    Fragment.Builder fragment =
        Fragment.newBuilder()
            .setBatchHash(RangeCodec.encodeHash(batch.hash()))
            .setPosition(position)
            .setData(UnsafeByteOperations.unsafeWrap(encoded.read(position, length)))
            .setIsLast(isLast);
    uploadedByteCounts.put(batch.hash(), position + length);
    if (isLast) {
      uploadedByteCounts.remove(unreadBatches.removeFirst().hash());
      isGroupContinued = isFollowedBySibling(batch);
    }
    return new PreparedPush(
        Push.newBuilder()
            .setFragment(fragment)
            .setIsGroupContinued(isLast && isGroupContinued)
            .build(),
        isLast ? List.of(batch.header()) : List.of(),
        length);
  }

  private long getUploadedByteCount(Batch batch) {
    long byteCount = uploadedByteCounts.getOrDefault(batch.hash(), 0L);
    return Math.max(0, Math.min(byteCount, batch.getEncoded().getSize() - 1));
  }

  private boolean isWhole(Batch batch) {
    return RangeCodec.isWholeEntry(batch.getEncoded().getSize(), settings);
  }
}
