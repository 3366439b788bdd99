package io.syncline.core.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * A part of a batch's body that decodes by itself: rows folded per key, sorted by table and key.
 *
 * <p>The first varint is {@code count << 2 | layoutCode}; code 2 is {@link Batch#CUT_CODE}, and 3
 * is reserved. Code 1 is {@link ChunkLayout#INLINE}: {@code count} sections follow, each as its
 * tableId, rowCount, length and bytes. Its timestamps are relative to the batch's {@code maxClock}.
 *
 * <p>Code 0 is {@link ChunkLayout#STREAMS}, whose {@code count} is the rowCount; format version 1
 * starts with the plain rowCount. Then, in varints: cellCount, decodedByteCount, sectionCount; the
 * length of the {@link TimestampDictionary} and its stream; per section its tableId, rowCount and
 * its length in each stream; then per stream its compressed length (0 if it is stored raw) and its
 * bytes. A stream holds one kind of field for all sections, and is one zstd frame. Small streams
 * are stored raw, so that many small batches compress well together.
 *
 * <p>A batch's last chunk can have code 0 and no rows. Its dictionary then has the timestamps of
 * the edits that were folded into later ones, and of those later ones.
 */
public final class Chunk {
  static final int MAX_ROW_COUNT = 1 << 16;
  static final int MAX_CELL_COUNT = 1 << 19;
  static final int MAX_DECODED_BYTES = 40 << 20;
  private static final int MIN_COMPRESSED_STREAM_BYTES = 1024;
  private static final int FAST_COMPRESSION_LEVEL = 3;
  private static final int STRONG_COMPRESSION_LEVEL = 11;
  private static final int MIN_MATCH_BYTES = 6;

  /** The strong level saves a tenth of the bytes at 15 MB/s, too slow for bulk writes. */
  private static final int MAX_STRONG_STREAM_BYTES = 1 << 20;

  private static final long HEAP_BYTES_PER_SECTION = 200;
  private static final long HEAP_BYTES_PER_TIMESTAMP = 8;

  private static final String SIZE_MISMATCH = "a chunk's sizes do not match its sections";

  private static final int STREAMS_CODE = 0;
  private static final int INLINE_CODE = 1;
  private static final int LAYOUT_CODE_BITS = 2;

  /** With at least three bytes per row, this bounds the rows and cells of an inline chunk too. */
  private static final int MAX_INLINE_BYTES = 3 * MAX_ROW_COUNT;

  private static final LongAdder DECODE_COUNT = new LongAdder();

  private final BatchHeader header;
  private final ChunkLayout layout;

  /** For an inline chunk, a lower bound. */
  private final int rowCount;

  private final int decodedByteCount;
  private final int sectionCount;
  private final byte[] encoded;
  private final ByteReader reader;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Encoded(byte[] bytes, int decodedByteCount) {}

  Chunk(BatchHeader header, byte[] encoded) {
    this.header = header;
    this.encoded = encoded;
    reader = new ByteReader(encoded);
    int codeBits = header.formatVersion() == 1 ? 0 : LAYOUT_CODE_BITS;
    int countAndCode = reader.readBoundedInt("rowCount", MAX_ROW_COUNT << codeBits);
    rowCount = countAndCode >> codeBits;
    layout =
        switch (countAndCode - (rowCount << codeBits)) {
          case STREAMS_CODE -> codeBits == 0 ? ChunkLayout.VERSION_1 : ChunkLayout.STREAMS;
          case INLINE_CODE -> ChunkLayout.INLINE;
          default ->
              throw new MalformedDataException("a chunk has an unknown layout; upgrade Syncline");
        };
    if (layout == ChunkLayout.INLINE) {
      if (encoded.length > MAX_INLINE_BYTES || rowCount > encoded.length) {
        throw new MalformedDataException(SIZE_MISMATCH);
      }
      decodedByteCount = encoded.length;
      sectionCount = rowCount;
    } else {
      reader.readBoundedInt("cellCount", MAX_CELL_COUNT);
      decodedByteCount = reader.readBoundedInt("decodedByteCount", MAX_DECODED_BYTES);
      sectionCount = reader.readBoundedInt("sectionCount", rowCount);
    }
  }

  /**
   * Returns an estimate of the heap that a merge needs for this chunk: the encoded and decompressed
   * bytes, one decoded row per section, and the copies of a row that is larger than a whole
   * ordinary chunk.
   */
  public long estimateSectionBytes() {
    long averageRowBytes = decodedByteCount / Math.max(1, rowCount);
    return HEAP_BYTES_PER_TIMESTAMP * rowCount
        + reader.getRemaining()
        + decodedByteCount
        + (HEAP_BYTES_PER_SECTION + averageRowBytes) * sectionCount
        + 2L * Math.max(0, decodedByteCount - BatchBuilder.TARGET_CHUNK_BYTES);
  }

  /** The size of one section after decompression. */
  public record SectionSize(int tableId, int rowCount, int byteCount) {}

  /** Reads the directory without decompressing. The chunk cannot be decoded afterwards. */
  List<SectionSize> readSectionSizes() {
    if (layout == ChunkLayout.INLINE) {
      return readInlineDirectory().stream().map(DirectoryEntry::toSectionSize).toList();
    }
    int dictionaryLength = readDictionaryLength();
    if (reader.readSizedBytes().length == 0) {
      reader.readSlice(dictionaryLength);
    }
    return readDirectory(dictionaryLength).stream().map(DirectoryEntry::toSectionSize).toList();
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record DirectoryEntry(int tableId, int rowCount, int[] starts, int[] ends) {
    SectionSize toSectionSize() {
      int byteCount = 0;
      for (int index = 0; index < ends.length; index++) {
        byteCount += ends[index] - starts[index];
      }
      return new SectionSize(tableId, rowCount, byteCount);
    }
  }

  int getDecodedByteCount() {
    return decodedByteCount;
  }

  /** Like {@link #encodeStreams}, for a few rows. {@code base} has the batch's {@code maxClock}. */
  static Encoded encodeInline(SortedMap<Integer, List<RowState>> rowsByTable, Timestamp base) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(rowsByTable.size() << LAYOUT_CODE_BITS | INLINE_CODE);
    ByteWriter section = new ByteWriter();

    rowsByTable.forEach(
        (tableId, rows) -> {
          section.clear();
          rows.forEach(
              SectionWriter.createInline(TimestampDictionary.ofBase(base), section)::writeRow);
          writer.writeVarint(tableId);
          writer.writeVarint(rows.size());
          writer.writeSizedBytes(section.toByteArray());
        });
    return new Encoded(writer.toByteArray(), writer.getSize());
  }

  /** Encodes rows that are already folded and sorted, keyed by table id. */
  static Encoded encodeStreams(SortedMap<Integer, List<RowState>> rowsByTable) {
    return encodeStreams(rowsByTable, TimestampDictionary.collectTimestamps(rowsByTable.values()));
  }

  private static Encoded encodeStreams(
      SortedMap<Integer, List<RowState>> rowsByTable, TimestampDictionary timestamps) {
    byte[] dictionary = timestamps.encode();
    ByteWriter[] streams = new ByteWriter[ChunkLayout.STREAMS.streamCount];
    Arrays.setAll(streams, index -> new ByteWriter());
    ByteWriter directory = new ByteWriter();
    int[] ends = new int[streams.length];
    long rowCount = 0;
    long cellCount = 0;
    for (Map.Entry<Integer, List<RowState>> entry : rowsByTable.entrySet()) {
      SectionWriter sectionWriter = new SectionWriter(ChunkLayout.STREAMS, timestamps, streams);
      for (RowState row : entry.getValue()) {
        sectionWriter.writeRow(row);
        cellCount += row.cells().size();
      }
      rowCount += entry.getValue().size();
      directory.writeVarint(entry.getKey());
      directory.writeVarint(entry.getValue().size());
      for (int index = 0; index < streams.length; index++) {
        directory.writeVarint(streams[index].getSize() - ends[index]);
        ends[index] = streams[index].getSize();
      }
    }
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(rowCount << LAYOUT_CODE_BITS | STREAMS_CODE);
    writer.writeVarint(cellCount);
    int decodedByteCount = Arrays.stream(ends).sum() + dictionary.length;
    writer.writeVarint(decodedByteCount);
    writer.writeVarint(rowsByTable.size());
    writer.writeVarint(dictionary.length);
    writeStream(dictionary, writer);
    writer.writeBytes(directory.toByteArray());
    for (ByteWriter stream : streams) {
      writeStream(stream.toByteArray(), writer);
    }
    return new Encoded(writer.toByteArray(), decodedByteCount);
  }

  static Encoded encodeFoldedTimes(List<Timestamp> times) {
    return encodeStreams(Collections.emptySortedMap(), TimestampDictionary.createDictionary(times));
  }

  /** Returns the ascending clocks given to {@link #encodeFoldedTimes}; none for any other chunk. */
  long[] decodeFoldedClocks() {
    return layout == ChunkLayout.STREAMS && rowCount == 0
        ? TimestampDictionary.decode(readStream(readDictionaryLength()), header).getClocks()
        : new long[0];
  }

  /** Returns how many chunks this process has decoded: a cost that does not depend on timing. */
  public static long getDecodeCount() {
    return DECODE_COUNT.sum();
  }

  /** Decompresses the chunk. Call it once. */
  public List<Section> decodeSections() {
    DECODE_COUNT.increment();
    if (layout == ChunkLayout.INLINE) {
      return createSections(
          readInlineDirectory(),
          TimestampDictionary.ofBase(new Timestamp(header.maxClock(), header.siteId())),
          new byte[][] {encoded});
    }
    int dictionaryLength = readDictionaryLength();
    TimestampDictionary timestamps =
        TimestampDictionary.decode(readStream(dictionaryLength), header);
    List<DirectoryEntry> directory = readDirectory(dictionaryLength);
    byte[][] streams = new byte[layout.streamCount][];
    for (int stream = 0; stream < layout.streamCount; stream++) {
      streams[stream] =
          readStream(sectionCount == 0 ? 0 : directory.get(sectionCount - 1).ends[stream]);
    }
    return createSections(directory, timestamps, streams);
  }

  private List<Section> createSections(
      List<DirectoryEntry> directory, TimestampDictionary timestamps, byte[][] streams) {
    if (reader.hasRemaining()) {
      throw new MalformedDataException(SIZE_MISMATCH);
    }
    List<Section> sections = new ArrayList<>(sectionCount);
    for (DirectoryEntry entry : directory) {
      ByteReader[] sources = new ByteReader[streams.length];
      for (int index = 0; index < sources.length; index++) {
        sources[index] = new ByteReader(streams[index], entry.starts[index], entry.ends[index]);
      }
      sections.add(new Section(layout, entry.tableId, entry.rowCount, timestamps, sources));
    }
    return sections;
  }

  private List<DirectoryEntry> readInlineDirectory() {
    List<DirectoryEntry> directory = new ArrayList<>(sectionCount);
    for (int index = 0; index < sectionCount; index++) {
      int tableId = reader.readInt("tableId");
      int sectionRowCount = reader.readBoundedInt("section rowCount", reader.getRemaining());
      int length = reader.readSlice(reader.readInt("sectionLength")).getRemaining();
      int end = encoded.length - reader.getRemaining();
      directory.add(
          new DirectoryEntry(tableId, sectionRowCount, new int[] {end - length}, new int[] {end}));
    }
    return directory;
  }

  private int readDictionaryLength() {
    return reader.readBoundedInt("dictionaryLength", decodedByteCount);
  }

  private List<DirectoryEntry> readDirectory(int dictionaryLength) {
    List<DirectoryEntry> directory = new ArrayList<>(sectionCount);
    int remainingRowCount = rowCount;
    int remainingByteCount = decodedByteCount - dictionaryLength;
    int[] ends = new int[layout.streamCount];
    for (int index = 0; index < sectionCount; index++) {
      int tableId = reader.readInt("tableId");
      int sectionRowCount = reader.readBoundedInt("section rowCount", remainingRowCount);
      remainingRowCount -= sectionRowCount;
      int[] starts = ends;
      ends = new int[layout.streamCount];
      for (int stream = 0; stream < layout.streamCount; stream++) {
        int length = reader.readBoundedInt("streamLength", remainingByteCount);
        remainingByteCount -= length;
        ends[stream] = starts[stream] + length;
      }
      directory.add(new DirectoryEntry(tableId, sectionRowCount, starts, ends));
    }
    if (remainingRowCount != 0 || remainingByteCount != 0) {
      throw new MalformedDataException(SIZE_MISMATCH);
    }
    return directory;
  }

  private static void writeStream(byte[] content, ByteWriter writer) {
    byte[] compressed =
        content.length < MIN_COMPRESSED_STREAM_BYTES ? content : compressStream(content);
    if (compressed.length < content.length) {
      writer.writeSizedBytes(compressed);
    } else {
      writer.writeVarint(0);
      writer.writeBytes(content);
    }
  }

  private static byte[] compressStream(byte[] content) {
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      context.setLevel(
          content.length <= MAX_STRONG_STREAM_BYTES
              ? STRONG_COMPRESSION_LEVEL
              : FAST_COMPRESSION_LEVEL);
      return context.setMinMatch(MIN_MATCH_BYTES).compress(content);
    }
  }

  private byte[] readStream(int length) {
    byte[] compressed = reader.readSizedBytes();
    if (compressed.length == 0) {
      return reader.readBytes(length);
    }
    try {
      byte[] content = Zstd.decompress(compressed, length);
      if (content.length != length) {
        throw new MalformedDataException(
            Text.format("a stream has %d bytes, expected %d", content.length, length));
      }
      return content;
    } catch (ZstdException e) {
      throw new MalformedDataException(
          "a chunk's stream does not decompress: " + e.getMessage(), e);
    }
  }
}
