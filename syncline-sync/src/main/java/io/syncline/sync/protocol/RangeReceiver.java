package io.syncline.sync.protocol;

import io.syncline.core.util.Text;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.RangeConflictException;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.VerifyingKey;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the ranges that arrive on one link, in order. They are verified in parallel and outside
 * the log's write transaction, and those that were sent together share one fsync.
 */
public final class RangeReceiver {
  private static final long MAX_GROUP_BYTES = 256 << 10;

  /** What a range costs in memory beyond its entries. */
  private static final int RANGE_OVERHEAD_BYTES = 256;

  private final Link link;
  private final NodeServices services;
  private final @Nullable OwnEntryResolver ownEntries;
  private final Listener listener;
  private List<Received> group = new ArrayList<>();
  private long groupByteCount;
  private CompletableFuture<Void> lastSubmission = CompletableFuture.completedFuture(null);

  /** Receives the outcome of each range, in order, while the link is open. */
  public interface Listener {
    /** {@code isOwn} tells that this site wrote every batch of the range. */
    void onRangeStored(CompressedRange encoded, StoredRange stored, boolean isOwn);

    /** Throwing closes the link. */
    default void onRangeConflict(CompressedRange encoded, RangeConflictException conflict) {
      throw conflict;
    }
  }

  private record Received(Message message, VerifyingKey depotKey) {
    CompressedRange getRange() {
      return message.getRange();
    }
  }

  /** {@code conflict} is null if the range was stored. */
  private record Outcome(
      CompressedRange encoded,
      StoredRange range,
      boolean isOwn,
      @Nullable RangeConflictException conflict) {}

  /** {@code ownEntries} is null unless this site has offered to resolve references. */
  public RangeReceiver(
      Link link, NodeServices services, @Nullable OwnEntryResolver ownEntries, Listener listener) {
    this.link = link;
    this.services = services;
    this.ownEntries = ownEntries;
    this.listener = listener;
  }

  public void receiveRange(Message message) {
    CompressedRange encoded = message.getRange();
    int depotId = StreamIds.getDepotId(encoded.getStreamId());
    if (!services.getLogPartitions().contains(encoded.getPartitionId())
        || !services
            .getControl()
            .getView()
            .getDepotPartitions(depotId)
            .contains(encoded.getPartitionId())) {
      throw new ProtocolException(
          Text.format(
              "received a range of partitionId=%d, which this depot or its author siteId=%d does not hold",
              encoded.getPartitionId(), depotId));
    }
    groupByteCount +=
        message.getSerializedSize() + computeDecodedSize(encoded) + RANGE_OVERHEAD_BYTES;
    group.add(new Received(message, getDepotKey(encoded)));
    if (!encoded.getIsFollowed() || groupByteCount >= MAX_GROUP_BYTES) {
      submitGroup();
    }
  }

  /** Completes when a later write to the log follows those of the ranges received so far. */
  public CompletableFuture<Void> awaitSubmission() {
    return lastSubmission;
  }

  private void submitGroup() {
    List<Received> ranges = group;
    long byteCount = groupByteCount;
    CompletableFuture<Void> previous = lastSubmission;
    CompletableFuture<Void> submission = new CompletableFuture<>();
    group = new ArrayList<>();
    groupByteCount = 0;
    lastSubmission = submission;
    CompletableFuture<List<Outcome>> stored =
        services
            .getLog()
            .admitRanges(
                byteCount,
                () ->
                    verifyRanges(ranges)
                        .thenCombine(previous, (verified, unused) -> verified)
                        .thenCompose(
                            verified -> {
                              CompletableFuture<List<Outcome>> write =
                                  storeRanges(ranges, verified);
                              submission.complete(null);
                              return write;
                            }));
    Futures.handleOutcome(stored, unused -> {}, submission::completeExceptionally);
    link.processMessages(
        ranges.stream().map(Received::message).toList(),
        stored,
        outcomes -> outcomes.forEach(this::reportOutcome));
  }

  private CompletableFuture<List<Range>> verifyRanges(List<Received> ranges) {
    if (ownEntries != null
        && ranges.stream().anyMatch(item -> item.getRange().getOwnEntriesCount() > 0)) {
      return ownEntries.resolveRanges(
          decoder ->
              ranges.stream()
                  .map(
                      item ->
                          RangeCodec.verifyRange(
                              item.getRange(), decoder.apply(item.getRange()), item.depotKey()))
                  .toList());
    }
    return services
        .getLog()
        .submitVerification(
            () ->
                ranges.stream()
                    .map(item -> RangeCodec.decodeRange(item.getRange(), item.depotKey()))
                    .toList());
  }

  private CompletableFuture<List<Outcome>> storeRanges(
      List<Received> ranges, List<Range> verified) {
    int siteId = services.getSiteId();
    return services
        .getLog()
        .submitWrite(
            log ->
                IntStream.range(0, ranges.size())
                    .mapToObj(
                        index ->
                            appendRange(
                                log, ranges.get(index).getRange(), verified.get(index), siteId))
                    .toList())
        .thenApply(this::countEntries);
  }

  private static Outcome appendRange(
      StreamLog log, CompressedRange encoded, Range range, int siteId) {
    int entryCount = range.entries().size();
    boolean isOwn =
        encoded.getOwnEntriesCount() == entryCount
            || range.entries().stream().allMatch(entry -> entry.startsBatchOf(siteId));
    int newEntryCount = 0;
    RangeConflictException conflict = null;
    try {
      newEntryCount = log.appendRange(range);
    } catch (RangeConflictException e) {
      conflict = e;
    }
    return new Outcome(
        encoded,
        new StoredRange(entryCount, newEntryCount, range.countBytes(), range.countEdits()),
        isOwn,
        conflict);
  }

  private List<Outcome> countEntries(List<Outcome> outcomes) {
    for (Outcome outcome : outcomes) {
      StoredRange range = outcome.range();
      if (outcome.conflict() == null) {
        services.getCounters().receivedEntryCount += range.entryCount();
        services.getCounters().duplicateEntryCount += range.entryCount() - range.newEntryCount();
      }
    }
    return outcomes;
  }

  private void reportOutcome(Outcome outcome) {
    if (outcome.conflict() != null) {
      listener.onRangeConflict(outcome.encoded(), outcome.conflict());
    } else if (!link.isClosed()) {
      listener.onRangeStored(outcome.encoded(), outcome.range(), outcome.isOwn());
    }
  }

  private VerifyingKey getDepotKey(CompressedRange encoded) {
    int depotId = StreamIds.getDepotId(encoded.getStreamId());
    return services
        .getControl()
        .getView()
        .findDepotKey(depotId)
        .orElseThrow(
            () ->
                Link.createUnreachableError(
                    Text.format(
                        "received a range of siteId=%d, which is not a known depot", depotId)));
  }

  private static long computeDecodedSize(CompressedRange encoded) {
    long referencedCount =
        encoded.getOwnEntriesList().stream()
            .mapToLong(item -> Integer.toUnsignedLong(item.getByteCount()))
            .sum();
    long decompressedCount =
        Integer.toUnsignedLong(encoded.getEntries().getUncompressedByteCount());
    RangeCodec.checkEntriesSize(Math.max(referencedCount, decompressedCount));
    return referencedCount + decompressedCount;
  }
}
