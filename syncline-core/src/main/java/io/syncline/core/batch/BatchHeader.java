package io.syncline.core.batch;

import io.syncline.core.Text;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Timestamp;

/**
 * Describes a batch: consecutive whole transactions of one site under one schema version. Encoded
 * as a format version byte and the components in order, as varints except for the two hashes.
 *
 * @param sequence the position in the site's chain, from 1; a restored site reuses positions
 * @param predecessor the hash of the batch at {@code sequence - 1}; {@link Hash#ZERO} for the first
 * @param predecessorClock the predecessor's {@code maxClock}
 * @param requiredVersion the oldest schema version that fits every edit
 * @param editCount the number of row-level edits before folding
 * @param decodedByteCount the size of the body after decompression
 * @param cellCount the number of cells after folding
 * @param maxClock the greatest clock in the body
 */
public record BatchHeader(
    int siteId,
    long sequence,
    Hash predecessor,
    long predecessorClock,
    int schemaVersion,
    long schemaHash,
    int requiredVersion,
    long editCount,
    long cellCount,
    long decodedByteCount,
    long maxClock) {
  static final int MAX_BYTE_COUNT = 128;
  private static final int FORMAT_VERSION = 1;
  private static final long MAX_COUNT = 1L << 40;

  public long getMaxEpochMillis() {
    return Timestamp.toEpochMillis(maxClock);
  }

  /** Returns the end of the author's chain before this batch. */
  public ChainHead getPredecessorHead() {
    return new ChainHead(sequence - 1, predecessor, predecessorClock);
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarint(siteId);
    writer.writeVarint(sequence);
    writer.writeBytes(predecessor.toBytes());
    writer.writeVarint(predecessorClock);
    writer.writeVarint(schemaVersion);
    writer.writeFixed(schemaHash, Long.BYTES);
    writer.writeVarint(requiredVersion);
    writer.writeVarint(editCount);
    writer.writeVarint(cellCount);
    writer.writeVarint(decodedByteCount);
    writer.writeVarint(maxClock);
    return writer.toByteArray();
  }

  /** Reads a header from the start of an encoded batch. */
  public static BatchHeader read(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          Text.format(
              "batch formatVersion=%d is not supported (expected %d); upgrade Syncline",
              formatVersion, FORMAT_VERSION));
    }
    return new BatchHeader(
        reader.readBoundedInt("siteId", Timestamp.MAX_SITE_ID),
        reader.readBoundedLong("sequence", MAX_COUNT),
        Hash.read(reader),
        reader.readBoundedLong("predecessorClock", Long.MAX_VALUE),
        reader.readInt("schemaVersion"),
        reader.readFixed(Long.BYTES),
        reader.readInt("requiredVersion"),
        reader.readBoundedLong("editCount", MAX_COUNT),
        reader.readBoundedLong("cellCount", MAX_COUNT),
        reader.readBoundedLong("decodedByteCount", MAX_COUNT),
        reader.readBoundedLong("maxClock", Long.MAX_VALUE));
  }
}
