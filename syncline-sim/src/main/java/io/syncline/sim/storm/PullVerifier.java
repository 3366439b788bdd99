package io.syncline.sim.storm;

import com.google.protobuf.ByteString;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.CompressedRange;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Verifies and discards the ranges of one simulated client: each continues its stream's hash chain
 * and is signed by its depot, and together they have every offline edit of every author.
 */
final class PullVerifier {
  private static final int MAX_KEPT_HASH_COUNT = 32;

  private final StormPlan plan;
  private final Set<ByteString> verifiedContents;
  private final VersionVector heads = new VersionVector();

  /** For each stream, the hash at the end of each of its latest ranges. */
  private final Map<Long, NavigableMap<Long, Hash>> endHashesByStreamId = new HashMap<>();

  private final Map<Long, BatchHeader> headersByStreamId = new HashMap<>();
  private final Map<Integer, AuthorProgress> incompleteAuthors = new HashMap<>();

  /** A batch that was pushed to two depots arrives twice. */
  private static final class AuthorProgress {
    final BitSet sequences = new BitSet();
    long editCount;
  }

  /** The clients of a process share {@code verifiedContents}, and so verify each signature once. */
  PullVerifier(StormPlan plan, Set<ByteString> verifiedContents) {
    this.plan = plan;
    this.verifiedContents = verifiedContents;
    Stream.concat(plan.writerSiteIds().stream(), plan.laptopSiteIds().stream())
        .forEach(siteId -> incompleteAuthors.put(siteId, new AuthorProgress()));
  }

  VersionVector getHeads() {
    return heads;
  }

  boolean isComplete() {
    return incompleteAuthors.isEmpty();
  }

  void verifyRange(CompressedRange encoded, FleetView view) {
    long streamId = encoded.getStreamId();
    Range range =
        Range.create(
            streamId,
            encoded.getStartOffset(),
            RangeCodec.decodeHash(encoded.getPreviousHash()),
            RangeCodec.decodeEntries(encoded.getEntries()),
            encoded.getSignature());
    ByteString signedContent = ByteString.copyFrom(range.encodeSignedContent());
    boolean isSigned =
        verifiedContents.contains(signedContent)
            || view.findDepotKey(StreamIds.getDepotId(streamId))
                .filter(key -> RangeCodec.isSignedBy(range, key))
                .isPresent();
    if (!isSigned || !continuesChain(range)) {
      throw new IllegalStateException(
          Text.format(
              "the range at stream=%s, startOffset=%d is no signed continuation of offset=%d",
              StreamIds.formatStreamId(streamId), range.startOffset(), heads.getOffset(streamId)));
    }
    verifiedContents.add(signedContent);
    if (range.getEndOffset() > heads.getOffset(streamId)) {
      range.entries().stream()
          .skip(heads.getOffset(streamId) - range.startOffset())
          .forEach(entry -> countEntry(streamId, entry));
      heads.setOffset(streamId, range.getEndOffset());
      getEndHashes(streamId).put(range.getEndOffset(), range.endHash());
    }
  }

  /**
   * After a failover, a depot that was behind this client sends it entries that it has. Such a
   * range must have the known hash at each offset where an earlier range ended.
   */
  private boolean continuesChain(Range range) {
    return range.startOffset() <= heads.getOffset(range.streamId())
        && getEndHashes(range.streamId())
            .subMap(range.startOffset(), true, range.getEndOffset(), true)
            .entrySet()
            .stream()
            .allMatch(known -> computeHashAt(range, known.getKey()).equals(known.getValue()));
  }

  private static Hash computeHashAt(Range range, long offset) {
    List<Entry> prefix = range.entries().subList(0, (int) (offset - range.startOffset()));
    return prefix.isEmpty()
        ? range.previousHash()
        : Range.create(
                range.streamId(),
                range.startOffset(),
                range.previousHash(),
                prefix,
                ByteString.EMPTY)
            .endHash();
  }

  private NavigableMap<Long, Hash> getEndHashes(long streamId) {
    NavigableMap<Long, Hash> hashes =
        endHashesByStreamId.computeIfAbsent(streamId, id -> new TreeMap<>(Map.of(0L, Hash.ZERO)));
    if (hashes.size() > MAX_KEPT_HASH_COUNT) {
      hashes.pollFirstEntry();
    }
    return hashes;
  }

  private void countEntry(long streamId, Entry entry) {
    if (entry.isFirst()) {
      headersByStreamId.put(streamId, Objects.requireNonNull(entry.findBatchHeader()));
    }
    if (!entry.isLast()) {
      return;
    }
    BatchHeader header = Objects.requireNonNull(headersByStreamId.remove(streamId));
    AuthorProgress author = incompleteAuthors.get(header.siteId());
    int sequence = Math.toIntExact(header.sequence());
    if (author != null && plan.hasOfflineEdits(header) && !author.sequences.get(sequence)) {
      author.sequences.set(sequence);
      author.editCount += header.editCount();
      if (author.editCount >= plan.countEditsPerSite()) {
        incompleteAuthors.remove(header.siteId());
      }
    }
  }
}
