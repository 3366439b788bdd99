package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
import io.syncline.core.util.Text;

/**
 * Describes a batch: consecutive whole transactions of one site under one schema version.
 *
 * <p>Layout: the format version byte, then the components in order, as varints except for the two
 * hashes. Version 1 has no {@code minClock}. Version 2 ends with the three clocks instead, in
 * {@link TimestampCodec}: {@code maxClock}, {@code minClock} and {@code predecessorClock}, each
 * relative to the one before.
 *
 * @param formatVersion a batch keeps the version that sealed it, because its hash covers its bytes
 * @param sequence the position in the site's chain, from 1; a restored site reuses positions
 * @param predecessor the hash of the batch at {@code sequence - 1}; {@link Hash#ZERO} for the first
 * @param predecessorClock the predecessor's {@code maxClock}, or the result of {@link
 *     ChainHead#withForkClock}
 * @param requiredVersion the oldest schema version that fits every edit
 * @param editCount the number of row-level edits before folding
 * @param decodedByteCount the size of the body after decompression
 * @param cellCount the number of cells after folding
 * @param minClock the least clock in the body; in format version 1, a lower bound
 * @param maxClock the greatest clock in the body
 */
public record BatchHeader(
    int formatVersion,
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
    long minClock,
    long maxClock) {
  /** The version that this release writes. */
  public static final int FORMAT_VERSION = 2;

  public static final int HEADQUARTERS_SITE_ID = 1;

  static final int MAX_BYTE_COUNT = 128;

  private static final long MAX_COUNT = 1L << 40;

  public long getMaxEpochMillis() {
    return Timestamp.toEpochMillis(maxClock);
  }

  /** Returns the end of the author's chain before this batch. */
  public ChainHead getPredecessorHead() {
    return new ChainHead(sequence - 1, predecessor, predecessorClock);
  }

  /** Returns the header of the same body after {@code head}. */
  public BatchHeader withPredecessor(ChainHead head) {
    return withPredecessor(head, schemaHash);
  }

  /** Also moves the batch to another publication of its schema version. */
  public BatchHeader withPredecessor(ChainHead head, long schemaHash) {
    return new BatchHeader(
        formatVersion,
        siteId,
        head.sequence() + 1,
        head.hash(),
        head.maxClock(),
        schemaVersion,
        schemaHash,
        requiredVersion,
        editCount,
        cellCount,
        decodedByteCount,
        minClock,
        maxClock);
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(formatVersion);
    writer.writeVarint(siteId);
    writer.writeVarint(sequence);
    writer.writeBytes(predecessor.toBytes());
    if (formatVersion == 1) {
      writer.writeVarint(predecessorClock);
    }
    writer.writeVarint(schemaVersion);
    writer.writeFixed(schemaHash, Long.BYTES);
    writer.writeVarint(requiredVersion);
    writer.writeVarint(editCount);
    writer.writeVarint(cellCount);
    writer.writeVarint(decodedByteCount);
    if (formatVersion == 1) {
      writer.writeVarint(maxClock);
    } else {
      writeClock(maxClock, 0, writer);
      writeClock(minClock, maxClock, writer);
      writeClock(predecessorClock, minClock, writer);
    }
    return writer.toByteArray();
  }

  /** Reads a header from the start of an encoded batch. */
  public static BatchHeader read(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new MalformedDataException(
          Text.format(
              "batch formatVersion=%d is not supported (expected 1 to %d); upgrade Syncline",
              formatVersion, FORMAT_VERSION));
    }
    boolean isVersion1 = formatVersion == 1;
    int siteId = reader.readBoundedInt("siteId", Timestamp.MAX_SITE_ID);
    long sequence = reader.readBoundedLong("sequence", MAX_COUNT);
    Hash predecessor = Hash.read(reader);
    long version1PredecessorClock =
        isVersion1 ? reader.readBoundedLong("predecessorClock", Long.MAX_VALUE) : 0;
    int schemaVersion = reader.readInt("schemaVersion");
    long schemaHash = reader.readFixed(Long.BYTES);
    int requiredVersion = reader.readInt("requiredVersion");
    long editCount = reader.readBoundedLong("editCount", MAX_COUNT);
    long cellCount = reader.readBoundedLong("cellCount", MAX_COUNT);
    long decodedByteCount = reader.readBoundedLong("decodedByteCount", MAX_COUNT);
    long maxClock =
        isVersion1 ? reader.readBoundedLong("maxClock", Long.MAX_VALUE) : readClock(0, reader);
    long minClock =
        isVersion1 ? Math.min(version1PredecessorClock, maxClock) : readClock(maxClock, reader);
    long predecessorClock = isVersion1 ? version1PredecessorClock : readClock(minClock, reader);
    return new BatchHeader(
        formatVersion,
        siteId,
        sequence,
        predecessor,
        predecessorClock,
        schemaVersion,
        schemaHash,
        requiredVersion,
        editCount,
        cellCount,
        decodedByteCount,
        minClock,
        maxClock);
  }

  private static void writeClock(long clock, long referenceClock, ByteWriter writer) {
    TimestampCodec.writeTimestamp(
        new Timestamp(clock, 0), new Timestamp(referenceClock, 0), writer);
  }

  private static long readClock(long referenceClock, ByteReader reader) {
    return TimestampCodec.readTimestamp(new Timestamp(referenceClock, 0), reader).clock();
  }
}
