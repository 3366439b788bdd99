package io.syncline.storage.collection;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.Horizon;

/** Encodes the values that stored cuts and history replies share, as varints. */
final class HistoryCodec {
  private HistoryCodec() {}

  static void writeHorizon(Horizon horizon, ByteWriter writer) {
    writer.writeVarint(horizon.clock());
    writer.writeVarint(horizon.schemaVersion());
  }

  static Horizon readHorizon(ByteReader reader) {
    return new Horizon(reader.readVarint(), reader.readInt("schemaVersion"));
  }

  /** Layout: the number of streams, then each one's id and offset. */
  static void writeVector(VersionVector vector, ByteWriter writer) {
    writer.writeVarint(vector.getOffsets().size());
    vector
        .getOffsets()
        .forEach(
            (streamId, offset) -> {
              writer.writeVarint(streamId);
              writer.writeVarint(offset);
            });
  }

  static VersionVector readVector(ByteReader reader) {
    VersionVector vector = new VersionVector();
    for (int count = reader.readInt("streamCount"); count > 0; count--) {
      vector.setOffset(reader.readVarint(), reader.readVarint());
    }
    return vector;
  }
}
