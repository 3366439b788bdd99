package io.syncline.sync.wire;

import com.google.protobuf.ByteString;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VectorDigest;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.Fetch;
import io.syncline.sync.protocol.wire.FetchInterval;
import io.syncline.sync.protocol.wire.Vector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Converts version vectors to and from their messages. Thread-safe.
 *
 * <p>A compact vector lists each depot's newest stream, and collapses its older, closed streams
 * into one checkpoint: their digest. A peer that has exactly the same closed streams expands it;
 * any other asks for the full vector. So the size follows the depots and not their restarts, and no
 * agreement is needed on when a stream collapses.
 */
public final class VectorCodec {
  /** Listing a few closed streams is cheaper than the risk of a second round trip. */
  private static final int MIN_COLLAPSED_STREAM_COUNT = 8;

  private static final long MAX_OFFSET = 1L << 56;

  private VectorCodec() {}

  public static Vector encodeOffsets(Map<Long, Long> offsets) {
    Vector.Builder encoded = Vector.newBuilder();
    offsets.forEach((streamId, offset) -> encoded.addStreamIds(streamId).addOffsets(offset));
    return encoded.build();
  }

  /** Returns the entries of {@code encoded}, zeros included. */
  public static Map<Long, Long> decodeOffsets(Vector encoded) {
    if (encoded.getStreamIdsCount() != encoded.getOffsetsCount()) {
      throw new ProtocolException("a vector has different numbers of stream ids and offsets");
    }
    Map<Long, Long> offsets = new TreeMap<>();
    for (int index = 0; index < encoded.getOffsetsCount(); index++) {
      offsets.put(encoded.getStreamIds(index), checkOffset(encoded.getOffsets(index)));
    }
    return offsets;
  }

  public static Vector encodeHeads(List<StreamHead> heads) {
    Vector.Builder encoded = Vector.newBuilder();
    heads.forEach(head -> encoded.addStreamIds(head.streamId()).addOffsets(head.offset()));
    if (heads.stream().anyMatch(head -> head.partitionId() != 0)) {
      heads.forEach(head -> encoded.addPartitionIds(head.partitionId()));
    }
    return encoded.build();
  }

  public static VersionVector decodeVector(Vector encoded) {
    return applyDifference(new VersionVector(), encoded);
  }

  /** Returns the entries that turn {@code base} into {@code target}. */
  public static Vector encodeDifference(VersionVector base, VersionVector target) {
    return encodeHeads(base.listChanges(target));
  }

  public static VersionVector applyDifference(VersionVector base, Vector difference) {
    int count = difference.getStreamIdsCount();
    boolean hasPartitions = difference.getPartitionIdsCount() > 0;
    if (difference.getOffsetsCount() != count
        || (hasPartitions && difference.getPartitionIdsCount() != count)) {
      throw new ProtocolException(
          "a vector has different numbers of stream ids and offsets or partition ids");
    }

    VersionVector target = base.createCopy();
    for (int index = 0; index < count; index++) {
      target.setHead(
          new StreamHead(
              hasPartitions ? checkPartitionId(difference.getPartitionIds(index)) : 0,
              difference.getStreamIds(index),
              checkOffset(difference.getOffsets(index))));
    }
    target.createCheckpointsIfDue();
    return target;
  }

  public static CompactVector encodeFull(VersionVector vector) {
    return CompactVector.newBuilder().setExplicit(encodeHeads(vector.listHeads())).build();
  }

  public static CompactVector encodeCompact(VersionVector vector) {
    return encodeCompact(vector, vector.selectNewestStreams());
  }

  /** Encodes only the streams of {@code depotId}. */
  public static CompactVector encodeCompact(VersionVector vector, int depotId) {
    VersionVector newest = new VersionVector();
    vector.selectNewestStreams().listHeads().stream()
        .filter(head -> StreamIds.getDepotId(head.streamId()) == depotId)
        .forEach(newest::setHead);
    return encodeCompact(vector, newest);
  }

  private static CompactVector encodeCompact(VersionVector vector, VersionVector newest) {
    VectorDigest closed = vector.digestOlderStreams(newest);
    if (closed.streamCount() < MIN_COLLAPSED_STREAM_COUNT) {
      VersionVector explicit = new VersionVector();
      newest.listHeads().stream()
          .map(head -> StreamIds.getDepotId(head.streamId()))
          .distinct()
          .forEach(depotId -> explicit.advanceTo(vector.selectDepotStreams(depotId)));
      return encodeFull(explicit);
    }
    return encodeFull(newest).toBuilder()
        .setCheckpoint(ByteString.copyFrom(closed.toBytes()))
        .build();
  }

  /**
   * Returns whether {@code own} has exactly the closed streams of {@code compact}, if it has any.
   */
  public static boolean matchesCheckpoint(CompactVector compact, VersionVector own) {
    ByteString checkpoint = compact.getCheckpoint();
    VersionVector explicit = decodeVector(compact.getExplicit());
    return checkpoint.isEmpty()
        || Arrays.equals(
            checkpoint.toByteArray(),
            checkpoint.size() == Hash.BYTE_COUNT
                ? hashVersion3Entries(own.selectOlderStreams(explicit))
                : own.digestOlderStreams(explicit).toBytes());
  }

  /** Returns the checkpoint that protocol version 3 sends for {@code closed}. */
  private static byte[] hashVersion3Entries(VersionVector closed) {
    ByteBuffer content = ByteBuffer.allocate(closed.size() * 2 * Long.BYTES);
    closed.forEach((streamId, offset) -> content.putLong(streamId).putLong(offset));
    return Hash.compute(content.array()).toBytes();
  }

  /** Expands a checkpoint with the receiver's own vector; empty if their closed streams differ. */
  public static Optional<VersionVector> expandCompact(CompactVector compact, VersionVector own) {
    VersionVector explicit = decodeVector(compact.getExplicit());
    if (compact.getCheckpoint().isEmpty()) {
      return Optional.of(explicit);
    }
    return matchesCheckpoint(compact, own)
        ? Optional.of(applyDifference(own.selectOlderStreams(explicit), compact.getExplicit()))
        : Optional.empty();
  }

  /** Like {@link #expandCompact}, but returns the explicit entries if the checkpoint is unknown. */
  public static VersionVector expandLowerBound(CompactVector compact, VersionVector own) {
    return expandCompact(compact, own).orElseGet(() -> decodeVector(compact.getExplicit()));
  }

  public static Fetch encodeFetch(List<Interval> intervals) {
    Fetch.Builder fetch = Fetch.newBuilder();
    for (Interval interval : intervals) {
      fetch.addIntervals(
          FetchInterval.newBuilder()
              .setStreamId(interval.streamId())
              .setStartOffset(interval.startOffset())
              .setEndOffset(interval.endOffset()));
    }
    return fetch.build();
  }

  public static List<Interval> decodeFetch(Fetch fetch) {
    return fetch.getIntervalsList().stream()
        .map(
            item ->
                new Interval(
                    item.getStreamId(), checkOffset(item.getStartOffset()), item.getEndOffset()))
        .toList();
  }

  public static long checkOffset(long offset) {
    if (offset < 0 || offset > MAX_OFFSET) {
      throw new ProtocolException(Text.format("offset=%d is outside 0..%d", offset, MAX_OFFSET));
    }
    return offset;
  }

  public static int checkPartitionId(int partitionId) {
    if (partitionId < 0 || partitionId > PartitionGroup.MAX_PARTITION_ID) {
      throw new ProtocolException(
          Text.format(
              "partitionId=%d is outside 0..%d", partitionId, PartitionGroup.MAX_PARTITION_ID));
    }
    return partitionId;
  }
}
