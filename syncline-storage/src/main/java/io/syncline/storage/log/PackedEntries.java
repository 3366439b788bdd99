package io.syncline.storage.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Entries in compressed form: zstd frames that hold {@link TextSeparation} blocks. Frames can be
 * concatenated, so entries are compressed once, and then stored, joined and sent as they are. Only
 * reading an element decompresses them. Not thread-safe.
 */
public final class PackedEntries extends AbstractList<Entry> {
  /** From this size on, a batch has compressed its own streams. */
  static final int LARGE_ENTRY_BYTES = 4 << 10;

  static final int FAST_LEVEL = 3;

  /** Saves an eighth of the bytes of {@link #FAST_LEVEL}, at 5 MB/s. */
  static final int STRONG_LEVEL = 16;

  /** Small batches repeat many short fields. */
  private static final int MIN_MATCH_BYTES = 4;

  private final byte[] frames;
  private final int decompressedSize;
  private final int entryCount;
  private final long byteCount;
  private final long editCount;
  private @Nullable List<Entry> entries;

  private PackedEntries(
      byte[] frames, int decompressedSize, int entryCount, long byteCount, long editCount) {
    this.frames = frames;
    this.decompressedSize = decompressedSize;
    this.entryCount = entryCount;
    this.byteCount = byteCount;
    this.editCount = editCount;
  }

  /**
   * Decompresses received {@code frames}. The result keeps them unless it has fragments, or they
   * are so padded that joined records could exceed the limit of a message.
   *
   * @throws MalformedDataException if they are not entries of {@code decompressedSize} bytes
   */
  public static List<Entry> decodeFrames(byte[] frames, int decompressedSize) {
    List<Entry> plain = decompressEntries(frames, decompressedSize);
    if (!plain.stream().allMatch(Entry::isWholeBatch)
        || Math.max(frames.length, decompressedSize) > countBytes(plain) * 5 / 4) {
      return plain;
    }
    PackedEntries packed =
        new PackedEntries(
            frames, decompressedSize, plain.size(), countBytes(plain), countEdits(plain));
    packed.entries = plain;
    return packed;
  }

  /** Returns the frames themselves, which the caller must not modify. */
  public byte[] getFrames() {
    return frames;
  }

  public int getDecompressedSize() {
    return decompressedSize;
  }

  @Override
  public Entry get(int index) {
    if (entries == null) {
      entries = decompressEntries(frames, decompressedSize);
    }
    return entries.get(index);
  }

  @Override
  public int size() {
    return entryCount;
  }

  /**
   * Concatenates {@code parts}. The result is packed if a part is, or if it has many small batches.
   */
  public static List<Entry> joinParts(List<List<Entry>> parts) {
    List<PackedEntries> packedParts = new ArrayList<>();
    List<Entry> plain = new ArrayList<>();
    for (List<Entry> part : parts) {
      if (part instanceof PackedEntries packed) {
        movePlainEntries(plain, packedParts);
        packedParts.add(packed);
      } else {
        plain.addAll(part);
      }
    }
    if (packedParts.isEmpty() && !hasManySmallBatches(plain)) {
      return plain;
    }
    movePlainEntries(plain, packedParts);
    return packedParts.size() == 1 ? packedParts.get(0) : concatenateFrames(packedParts);
  }

  static PackedEntries packEntries(List<Entry> plain, int level) {
    ByteWriter frames = new ByteWriter();
    int size = 0;
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      context.setLevel(level).setMinMatch(MIN_MATCH_BYTES);
      for (byte[] part : TextSeparation.separateText(Entry.encodeEntries(new byte[0], plain))) {
        frames.writeBytes(context.compress(part));
        size += part.length;
      }
    }
    return new PackedEntries(
        frames.toByteArray(), size, plain.size(), countBytes(plain), countEdits(plain));
  }

  /** Reads what {@link #writeEntries} wrote, up to the end of {@code reader}. */
  static PackedEntries readEntries(ByteReader reader) {
    int size = reader.readInt("decompressedSize");
    int entryCount = reader.readInt("entryCount");
    long byteCount = reader.readVarint();
    long editCount = reader.readVarint();
    return new PackedEntries(
        reader.readBytes(reader.getRemaining()), size, entryCount, byteCount, editCount);
  }

  /** Writes decompressedSize, entryCount, byteCount and editCount as varints, then the frames. */
  void writeEntries(ByteWriter writer) {
    writer.writeVarint(decompressedSize);
    writer.writeVarint(entryCount);
    writer.writeVarint(byteCount);
    writer.writeVarint(editCount);
    writer.writeBytes(frames);
  }

  /** Returns the size of the entries' data, without decompressing. */
  static long countBytes(List<Entry> entries) {
    return entries instanceof PackedEntries packed
        ? packed.byteCount
        : entries.stream().mapToLong(entry -> entry.getData().length).sum();
  }

  /** Returns the edits of the batches that start in {@code entries}, without decompressing. */
  static long countEdits(List<Entry> entries) {
    return entries instanceof PackedEntries packed
        ? packed.editCount
        : entries.stream().mapToLong(Entry::countEdits).sum();
  }

  private static boolean hasManySmallBatches(List<Entry> plain) {
    long size = countBytes(plain);
    return size >= LARGE_ENTRY_BYTES
        && size / plain.size() < LARGE_ENTRY_BYTES
        && plain.stream().allMatch(Entry::isWholeBatch);
  }

  private static void movePlainEntries(List<Entry> plain, List<PackedEntries> packedParts) {
    if (!plain.isEmpty()) {
      packedParts.add(packEntries(plain, FAST_LEVEL));
      plain.clear();
    }
  }

  private static PackedEntries concatenateFrames(List<PackedEntries> parts) {
    ByteWriter frames = new ByteWriter();
    parts.forEach(part -> frames.writeBytes(part.frames));
    return new PackedEntries(
        frames.toByteArray(),
        parts.stream().mapToInt(part -> part.decompressedSize).sum(),
        parts.stream().mapToInt(part -> part.entryCount).sum(),
        parts.stream().mapToLong(part -> part.byteCount).sum(),
        parts.stream().mapToLong(part -> part.editCount).sum());
  }

  private static List<Entry> decompressEntries(byte[] frames, int decompressedSize) {
    try {
      return Entry.readEntries(
          TextSeparation.restoreText(Zstd.decompress(frames, decompressedSize)));
    } catch (ZstdException e) {
      throw new MalformedDataException("packed entries do not decompress: " + e.getMessage(), e);
    }
  }
}
