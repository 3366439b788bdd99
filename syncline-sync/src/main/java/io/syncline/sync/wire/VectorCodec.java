package io.syncline.sync.wire;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.Fetch;
import io.syncline.sync.protocol.wire.FetchInterval;
import io.syncline.sync.protocol.wire.Vector;
import java.nio.ByteBuffer;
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

  public static VersionVector decodeVector(Vector encoded) {
    return new VersionVector(decodeOffsets(encoded));
  }

  /** Returns the entries that turn {@code base} into {@code target}. */
  public static Vector encodeDifference(VersionVector base, VersionVector target) {
    Map<Long, Long> changes = new TreeMap<>();
    base.listMissing(target).forEach(gap -> changes.put(gap.streamId(), gap.endOffset()));
    target.listMissing(base).forEach(gap -> changes.put(gap.streamId(), gap.startOffset()));
    return encodeOffsets(changes);
  }

  public static VersionVector applyDifference(VersionVector base, Vector difference) {
    VersionVector target = base.createCopy();
    decodeOffsets(difference).forEach(target::setOffset);
    return target;
  }

  public static CompactVector encodeFull(VersionVector vector) {
    return CompactVector.newBuilder().setExplicit(encodeOffsets(vector.getOffsets())).build();
  }

  public static CompactVector encodeCompact(VersionVector vector) {
    VersionVector newest = new VersionVector();
    findNewestStreams(vector).values().forEach(id -> newest.setOffset(id, vector.getOffset(id)));
    VersionVector closed = selectOlderStreams(vector, newest);
    if (closed.getStreamIds().size() < MIN_COLLAPSED_STREAM_COUNT) {
      return encodeFull(vector);
    }
    return encodeFull(newest).toBuilder().setCheckpoint(computeCheckpoint(closed)).build();
  }

  /** Expands a checkpoint with the receiver's own vector; empty if their closed streams differ. */
  public static Optional<VersionVector> expandCompact(CompactVector compact, VersionVector own) {
    VersionVector vector = decodeVector(compact.getExplicit());
    if (!compact.getCheckpoint().isEmpty()) {
      VersionVector closed = selectOlderStreams(own, vector);
      if (!computeCheckpoint(closed).equals(compact.getCheckpoint())) {
        return Optional.empty();
      }
      vector.advanceTo(closed);
    }
    return Optional.of(vector);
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

  private static Map<Integer, Long> findNewestStreams(VersionVector vector) {
    Map<Integer, Long> streamIdsByDepot = new TreeMap<>();
    vector.getStreamIds().forEach(id -> streamIdsByDepot.put(StreamIds.getDepotId(id), id));
    return streamIdsByDepot;
  }

  /** Returns the entries of {@code vector} that precede their depot's stream in {@code newest}. */
  private static VersionVector selectOlderStreams(VersionVector vector, VersionVector newest) {
    Map<Integer, Long> bounds = findNewestStreams(newest);
    VersionVector older = new VersionVector();
    for (long streamId : vector.getStreamIds()) {
      if (streamId < bounds.getOrDefault(StreamIds.getDepotId(streamId), 0L)) {
        older.setOffset(streamId, vector.getOffset(streamId));
      }
    }
    return older;
  }

  private static ByteString computeCheckpoint(VersionVector closed) {
    ByteBuffer content = ByteBuffer.allocate(closed.getStreamIds().size() * 2 * Long.BYTES);
    closed.getOffsets().forEach((streamId, offset) -> content.putLong(streamId).putLong(offset));
    return ByteString.copyFrom(Hash.compute(content.array()).toBytes());
  }
}
