package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
import io.syncline.core.util.Text;
import org.jspecify.annotations.Nullable;

/**
 * Describes a batch: consecutive whole transactions of one site under one schema version.
 *
 * <p>Layout: the format version byte, then the components in order, as varints except for the two
 * hashes. Version 1 has no {@code minClock}. Version 2 ends with the three clocks instead, in
 * {@link TimestampCodec}: {@code maxClock}, {@code minClock} and {@code predecessorClock}, each
 * relative to the one before.
 *
 * <p>Version 3 adds a byte of flags after the clocks. The 4 bytes of the predecessor's segment id
 * follow it, then its receipt as 8 bytes of stream id and a varint offset, and then the {@link
 * PartitionGroup}, each if its flag is set.
 *
 * <p>A header that {@code needsLevel5} starts with one more byte, {@link #LEVEL_5_PREFIX}. Release
 * 0.4.0 takes it for an unknown format version, and so does not merge the batch.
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
 * @param segmentLink {@link SegmentLink#DETACHED} before format version 3
 * @param group null in a fleet without partitions
 * @param needsLevel5 whether release 0.4.0 could misread the body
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
    long maxClock,
    SegmentLink segmentLink,
    @Nullable PartitionGroup group,
    boolean needsLevel5) {
  /** The version of a batch without a segment or a group. */
  public static final int FORMAT_VERSION = 2;

  public static final int EXTENDED_FORMAT_VERSION = 3;

  public static final int HEADQUARTERS_SITE_ID = 1;

  public static final int MAX_BYTE_COUNT = 154 + PartitionGroup.MAX_BYTE_COUNT;

  /** Only a header with dozens of links is longer. */
  private static final int USUAL_BYTE_COUNT = 512;

  static final long MAX_COUNT = 1L << 40;

  private static final int LEVEL_5_PREFIX = 4;

  private static final int IS_FIRST_FLAG = 1;
  private static final int HAS_PREDECESSOR_SEGMENT_FLAG = 2;
  private static final int HAS_GROUP_FLAG = 4;
  private static final int HAS_RECEIPT_FLAG = 8;
  private static final int ALL_FLAGS = 15;

  public int getPartitionId() {
    return group == null ? 0 : group.partitionId();
  }

  /** Returns false if the next batch of the chain has more edits of the same transactions. */
  public boolean isLastOfGroup() {
    return group == null || group.laterSiblings().isEmpty();
  }

  public int getPredecessorPartitionId() {
    return group == null ? 0 : group.predecessorPartitionId();
  }

  public long getMaxEpochMillis() {
    return Timestamp.toEpochMillis(maxClock);
  }

  /** Returns the end of the author's chain before this batch. */
  public ChainHead getPredecessorHead() {
    return new ChainHead(sequence - 1, predecessor, predecessorClock);
  }

  /** Returns the header of the same body after {@code head}. */
  public BatchHeader withPredecessor(ChainHead head) {
    return withPredecessor(head, SegmentLink.DETACHED, schemaHash);
  }

  /**
   * Also takes the {@code link} to that head, and moves the batch to another publication of its
   * schema version.
   */
  public BatchHeader withPredecessor(ChainHead head, SegmentLink link, long schemaHash) {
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
        maxClock,
        head.hash().equals(predecessor) || formatVersion < EXTENDED_FORMAT_VERSION
            ? segmentLink
            : link,
        group,
        needsLevel5);
  }

  /** Returns the header of the same body and predecessor in a partitioned fleet. */
  public BatchHeader withGroup(SegmentLink link, PartitionGroup newGroup) {
    return new BatchHeader(
        EXTENDED_FORMAT_VERSION,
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
        maxClock,
        link,
        newGroup,
        needsLevel5);
  }

  /** Returns the same header with {@link #needsLevel5} set. */
  public BatchHeader withLevel5Prefix() {
    return read(new ByteReader(encode(/* hasLevel5Prefix= */ true)));
  }

  public byte[] encode() {
    return encode(needsLevel5);
  }

  private byte[] encode(boolean hasLevel5Prefix) {
    ByteWriter writer = new ByteWriter();
    if (hasLevel5Prefix) {
      writer.writeByte(LEVEL_5_PREFIX);
    }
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
    if (formatVersion == EXTENDED_FORMAT_VERSION) {
      writeExtension(writer);
    }
    return writer.toByteArray();
  }

  private void writeExtension(ByteWriter writer) {
    boolean hasPredecessorSegment = segmentLink.predecessorSegmentId() != SegmentLink.UNKNOWN_ID;
    writer.writeByte(
        (segmentLink.isFirst() ? IS_FIRST_FLAG : 0)
            | (hasPredecessorSegment ? HAS_PREDECESSOR_SEGMENT_FLAG : 0)
            | (segmentLink.receiptOffset() > 0 ? HAS_RECEIPT_FLAG : 0)
            | (group != null ? HAS_GROUP_FLAG : 0));
    if (hasPredecessorSegment) {
      writer.writeFixed(segmentLink.predecessorSegmentId(), Integer.BYTES);
    }
    if (segmentLink.receiptOffset() > 0) {
      writer.writeFixed(segmentLink.receiptStreamId(), Long.BYTES);
      writer.writeVarint(segmentLink.receiptOffset());
    }
    if (group != null) {
      group.writeGroup(writer, maxClock);
    }
  }

  /** Returns a prefix of {@code encodedBatch} that includes its header, if that is well formed. */
  public static byte[] readPrefix(ByteSource encodedBatch) {
    if (encodedBatch.getSize() > 16 * USUAL_BYTE_COUNT) {
      byte[] prefix = encodedBatch.read(0, USUAL_BYTE_COUNT);
      try {
        read(new ByteReader(prefix));
        return prefix;
      } catch (MalformedDataException expected) {
        // The header is longer, or the caller meets the same error.
      }
    }
    return encodedBatch.read(0, (int) Math.min(encodedBatch.getSize(), MAX_BYTE_COUNT));
  }

  /** Reads a header from the start of an encoded batch. */
  public static BatchHeader read(ByteReader reader) {
    int firstByte = reader.readByte();
    boolean needsLevel5 = firstByte == LEVEL_5_PREFIX;
    int formatVersion = needsLevel5 ? reader.readByte() : firstByte;
    if (formatVersion < 1 || formatVersion > EXTENDED_FORMAT_VERSION) {
      throw new MalformedDataException(
          Text.format(
              "batch formatVersion=%d is not supported (expected 1 to %d); upgrade Syncline",
              formatVersion, needsLevel5 ? EXTENDED_FORMAT_VERSION : LEVEL_5_PREFIX));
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
    int flags =
        formatVersion == EXTENDED_FORMAT_VERSION
            ? reader.readBoundedInt("flags", ALL_FLAGS)
            : IS_FIRST_FLAG;
    int predecessorSegmentId =
        (flags & HAS_PREDECESSOR_SEGMENT_FLAG) != 0
            ? (int) reader.readFixed(Integer.BYTES)
            : SegmentLink.UNKNOWN_ID;
    boolean hasReceipt = (flags & HAS_RECEIPT_FLAG) != 0;
    long receiptStreamId = hasReceipt ? reader.readFixed(Long.BYTES) : 0;
    long receiptOffset = hasReceipt ? reader.readBoundedLong("receiptOffset", Long.MAX_VALUE) : 0;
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
        maxClock,
        new SegmentLink(
            predecessorSegmentId, (flags & IS_FIRST_FLAG) != 0, receiptStreamId, receiptOffset),
        (flags & HAS_GROUP_FLAG) != 0 ? PartitionGroup.readGroup(reader, maxClock) : null,
        needsLevel5);
  }

  private static void writeClock(long clock, long referenceClock, ByteWriter writer) {
    TimestampCodec.writeTimestamp(
        new Timestamp(clock, 0), new Timestamp(referenceClock, 0), writer);
  }

  private static long readClock(long referenceClock, ByteReader reader) {
    return TimestampCodec.readTimestamp(new Timestamp(referenceClock, 0), reader).clock();
  }
}
