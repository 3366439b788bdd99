package io.syncline.sync.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.PackedEntries;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamIds;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Entries;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.VerifyingKey;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.List;

/** Converts entries and signed ranges to and from their messages. Thread-safe. */
public final class RangeCodec {
  /** The limit on the entries of one message, after decompression. */
  public static final int MAX_ENTRIES_BYTES = 1 << 20;

  private static final String SIGNATURE_PURPOSE = "stream";
  private static final int MIN_COMPRESSED_BYTES = 512;
  private static final int COMPRESSION_LEVEL = 4;

  /** Small batches repeat many short fields. */
  private static final int MIN_MATCH_BYTES = 4;

  private static final int MIN_FRAGMENT_BYTES = 4 << 10;
  private static final int FRAGMENTS_PER_TRANSFER = 32;

  private RangeCodec() {}

  /**
   * Returns the size of the pieces in which {@code totalByteCount} bytes are stored or sent. An
   * interruption loses at most one piece, which is a small part of a small transfer too.
   */
  public static int chooseFragmentBytes(long totalByteCount, SyncSettings settings) {
    return divideTransfer(totalByteCount, settings.maxRangeBytes());
  }

  /**
   * Like {@link #chooseFragmentBytes}, for the joined records of a device's backlog. They compress
   * better in larger pieces, which stay below the 512 KiB from which the collector handles an array
   * specially.
   */
  public static int chooseBacklogFragmentBytes(long totalByteCount, SyncSettings settings) {
    return divideTransfer(totalByteCount, settings.maxRangeBytes() * 9 / 4);
  }

  private static int divideTransfer(long totalByteCount, int maxByteCount) {
    return (int)
        Math.min(
            Math.max(MIN_FRAGMENT_BYTES, totalByteCount / FRAGMENTS_PER_TRANSFER), maxByteCount);
  }

  /** Returns whether a batch travels and is stored as one entry, or else in fragments. */
  public static boolean isWholeEntry(long batchByteCount, SyncSettings settings) {
    return batchByteCount <= Math.min(4 * MIN_FRAGMENT_BYTES, settings.maxRangeBytes());
  }

  public static Entries encodeEntries(List<Entry> entries) {
    if (entries instanceof PackedEntries packed) {
      return Entries.newBuilder()
          .setData(UnsafeByteOperations.unsafeWrap(packed.getFrames()))
          .setUncompressedByteCount(packed.getDecompressedSize())
          .setIsPacked(true)
          .build();
    }
    byte[] plain = Entry.encodeEntries(new byte[0], entries);
    // A batch that is large enough for fragments has compressed its own streams.
    boolean isCompressible =
        plain.length >= MIN_COMPRESSED_BYTES && entries.stream().anyMatch(Entry::isWholeBatch);
    byte[] compressed = isCompressible ? compress(plain) : plain;
    boolean isSmaller = compressed.length < plain.length;
    return Entries.newBuilder()
        .setData(UnsafeByteOperations.unsafeWrap(isSmaller ? compressed : plain))
        .setUncompressedByteCount(isSmaller ? plain.length : 0)
        .build();
  }

  public static List<Entry> decodeEntries(Entries encoded) {
    int plainCount = encoded.getUncompressedByteCount();
    checkEntriesSize(Math.max(Integer.toUnsignedLong(plainCount), encoded.getData().size()));
    byte[] data = encoded.getData().toByteArray();
    List<Entry> entries =
        encoded.getIsPacked()
            ? PackedEntries.decodeFrames(data, plainCount)
            : Entry.readEntries(
                new ByteReader(plainCount == 0 ? data : decompress(data, plainCount)));
    if (entries.isEmpty()) {
      throw new ProtocolException("a message has no entries");
    }
    return entries;
  }

  static void checkEntriesSize(long byteCount) {
    if (byteCount > MAX_ENTRIES_BYTES) {
      throw new ProtocolException(
          Text.format("a message's entries exceed the limit of %d bytes", MAX_ENTRIES_BYTES));
    }
  }

  public static Range signRange(Range range, Signer signer) {
    byte[] signature = signer.sign(SIGNATURE_PURPOSE, range.encodeSignedContent());
    return range.replaceSignature(ByteString.copyFrom(signature));
  }

  public static CompressedRange encodeRange(Range range) {
    return CompressedRange.newBuilder()
        .setPartitionId(range.partitionId())
        .setStreamId(range.streamId())
        .setStartOffset(range.startOffset())
        .setPreviousHash(encodeHash(range.previousHash()))
        .setSignature(range.signature())
        .setEntries(encodeEntries(range.entries()))
        .build();
  }

  /** Decodes a range and verifies that the holder of {@code depotKey} signed it. */
  static Range decodeRange(CompressedRange encoded, VerifyingKey depotKey) {
    return verifyRange(encoded, decodeEntries(encoded.getEntries()), depotKey);
  }

  /** Like {@link #decodeRange}, with {@code entries} in place of those in {@code encoded}. */
  static Range verifyRange(CompressedRange encoded, List<Entry> entries, VerifyingKey depotKey) {
    Range range =
        Range.create(
                encoded.getStreamId(),
                VectorCodec.checkOffset(encoded.getStartOffset()),
                decodeHash(encoded.getPreviousHash()),
                entries,
                encoded.getSignature())
            .withPartition(VectorCodec.checkPartitionId(encoded.getPartitionId()));
    if (!hasValidSignature(range, depotKey)) {
      throw new ProtocolException(
          Text.format(
              "the range at stream=%s, startOffset=%d is not signed by its depot",
              StreamIds.formatStreamId(range.streamId()), range.startOffset()));
    }
    return range;
  }

  /** Verifies a stored range, including that its entries produce its end hash. */
  public static boolean isSignedBy(Range range, VerifyingKey depotKey) {
    return hasValidSignature(
        Range.create(
                range.streamId(),
                range.startOffset(),
                range.previousHash(),
                range.entries(),
                range.signature())
            .withPartition(range.partitionId()),
        depotKey);
  }

  public static ByteString encodeHash(Hash hash) {
    return ByteString.copyFrom(hash.toBytes());
  }

  public static Hash decodeHash(ByteString encoded) {
    if (encoded.size() != Hash.BYTE_COUNT) {
      throw new ProtocolException(
          Text.format("a hash has %d bytes, expected %d", encoded.size(), Hash.BYTE_COUNT));
    }
    return Hash.fromBytes(encoded.toByteArray());
  }

  private static boolean hasValidSignature(Range range, VerifyingKey depotKey) {
    return depotKey.verifySignature(
        SIGNATURE_PURPOSE, range.encodeSignedContent(), range.signature().toByteArray());
  }

  private static byte[] compress(byte[] plain) {
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      return context.setLevel(COMPRESSION_LEVEL).setMinMatch(MIN_MATCH_BYTES).compress(plain);
    }
  }

  private static byte[] decompress(byte[] compressed, int plainCount) {
    try {
      return Zstd.decompress(compressed, plainCount);
    } catch (ZstdException e) {
      throw new ProtocolException("a message's entries do not decompress: " + e.getMessage(), e);
    }
  }
}
