package io.syncline.storage.batch;

import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Timestamp;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How far a replica has applied each of the latest {@link #MAX_SEGMENT_COUNT} {@link SegmentLink
 * segments} of one site's chain.
 *
 * <p>Layout: per segment, least recently applied first, the 4 bytes of its id, and the signed
 * differences of its last sequence and time from the previous ones.
 */
final class AppliedSegments {
  static final int MAX_SEGMENT_COUNT = 256;

  private final Map<Integer, SegmentEnd> endsById = new LinkedHashMap<>();

  private record SegmentEnd(long sequence, long epochSeconds) {
    static SegmentEnd ofClock(long sequence, long clock) {
      return new SegmentEnd(sequence, Timestamp.toEpochMillis(clock) / 1000);
    }

    SegmentEnd join(SegmentEnd other) {
      return new SegmentEnd(
          Math.max(sequence, other.sequence), Math.max(epochSeconds, other.epochSeconds));
    }
  }

  AppliedSegments(ByteReader reader) {
    for (SegmentEnd end = new SegmentEnd(0, 0); reader.hasRemaining(); ) {
      int segmentId = (int) reader.readFixed(Integer.BYTES);
      end =
          new SegmentEnd(
              end.sequence + reader.readSignedVarint(),
              end.epochSeconds + reader.readSignedVarint());
      endsById.put(segmentId, end);
    }
  }

  void writeSegments(ByteWriter writer) {
    SegmentEnd previous = new SegmentEnd(0, 0);
    for (Map.Entry<Integer, SegmentEnd> entry : endsById.entrySet()) {
      SegmentEnd end = entry.getValue();
      writer.writeFixed(entry.getKey(), Integer.BYTES);
      writer.writeSignedVarint(end.sequence - previous.sequence);
      writer.writeSignedVarint(end.epochSeconds - previous.epochSeconds);
      previous = end;
    }
  }

  boolean containsBatch(int segmentId, long sequence) {
    SegmentEnd end = endsById.get(segmentId);
    return end != null && sequence <= end.sequence;
  }

  /** Also compares the time of {@code head}, because two segments can have the same id. */
  boolean containsHead(int segmentId, ChainHead head) {
    SegmentEnd end = endsById.get(segmentId);
    return end != null
        && end.join(SegmentEnd.ofClock(head.sequence(), head.maxClock())).equals(end);
  }

  void addBatch(int segmentId, ChainHead head) {
    extendSegment(segmentId, SegmentEnd.ofClock(head.sequence(), head.maxClock()));
  }

  /** Keeps the latest segments of both records. */
  void addSegments(AppliedSegments other) {
    List<Map.Entry<Integer, SegmentEnd>> union =
        Stream.concat(endsById.entrySet().stream(), other.endsById.entrySet().stream())
            .map(Map.Entry::copyOf)
            .sorted(Comparator.comparingLong(entry -> entry.getValue().epochSeconds))
            .toList();

    endsById.clear();
    union.forEach(entry -> extendSegment(entry.getKey(), entry.getValue()));
  }

  private void extendSegment(int segmentId, SegmentEnd end) {
    SegmentEnd previous = endsById.remove(segmentId);
    endsById.put(segmentId, previous == null ? end : previous.join(end));
    if (endsById.size() > MAX_SEGMENT_COUNT) {
      endsById.remove(endsById.keySet().iterator().next());
    }
  }
}
