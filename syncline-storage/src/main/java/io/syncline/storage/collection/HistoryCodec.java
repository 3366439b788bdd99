package io.syncline.storage.collection;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Encodes the values that stored cuts and history replies share, as varints. */
final class HistoryCodec {
  /** Takes the place of a stream id before the id of a partition. */
  private static final long PARTITION_MARKER = Long.MAX_VALUE;

  private HistoryCodec() {}

  static void writeHorizon(GarbageCollectionHorizon horizon, ByteWriter writer) {
    writer.writeVarint(horizon.clock());
    writer.writeVarint(horizon.schemaVersion());
  }

  static GarbageCollectionHorizon readHorizon(ByteReader reader) {
    return new GarbageCollectionHorizon(reader.readVarint(), reader.readInt("schemaVersion"));
  }

  /**
   * Layout: the number of pairs, then each stream's id and offset. The streams of a partition other
   * than 0 follow a pair of {@link #PARTITION_MARKER} and its id.
   */
  static void writeVector(VersionVector vector, ByteWriter writer) {
    List<Long> numbers = new ArrayList<>();
    int partitionId = 0;
    for (StreamHead head : vector.listHeads()) {
      if (head.partitionId() != partitionId) {
        partitionId = head.partitionId();
        Collections.addAll(numbers, PARTITION_MARKER, (long) partitionId);
      }
      Collections.addAll(numbers, head.streamId(), head.offset());
    }
    writer.writeVarint(numbers.size() / 2);
    numbers.forEach(writer::writeVarint);
  }

  static VersionVector readVector(ByteReader reader) {
    VersionVector vector = new VersionVector();
    int partitionId = 0;
    for (int count = reader.readInt("pairCount"); count > 0; count--) {
      long streamId = reader.readVarint();
      if (streamId == PARTITION_MARKER) {
        partitionId = reader.readInt("partitionId");
      } else {
        vector.setHead(new StreamHead(partitionId, streamId, reader.readVarint()));
      }
    }
    return vector;
  }
}
