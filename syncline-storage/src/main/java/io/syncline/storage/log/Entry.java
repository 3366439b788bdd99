package io.syncline.storage.log;

import com.google.protobuf.CodedOutputStream;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position in a stream: a whole encoded batch, or a fragment of one. A batch's fragments are
 * consecutive. Encoded as the varint {@code length << 2 | isFirst << 1 | isLast} and the data.
 */
public final class Entry {
  private static final int FLAG_BITS = 2;
  private static final int FIRST_FLAG = 2;
  private static final int LAST_FLAG = 1;

  private final byte[] data;
  private final boolean isFirst;
  private final boolean isLast;

  /** Takes ownership of {@code data}. */
  public Entry(byte[] data, boolean isFirst, boolean isLast) {
    this.data = data;
    this.isFirst = isFirst;
    this.isLast = isLast;
  }

  public static Entry ofWholeBatch(byte[] encodedBatch) {
    return new Entry(encodedBatch, true, true);
  }

  /** Returns the data itself, which the caller must not modify. */
  public byte[] getData() {
    return data;
  }

  public boolean isFirst() {
    return isFirst;
  }

  public boolean isLast() {
    return isLast;
  }

  public boolean isWholeBatch() {
    return isFirst && isLast;
  }

  /** Returns {@code prefix} followed by the entries, copying each byte once. */
  public static byte[] encodeEntries(byte[] prefix, List<Entry> entries) {
    int byteCount = prefix.length;
    for (Entry entry : entries) {
      byteCount += CodedOutputStream.computeUInt32SizeNoTag(entry.getHeader()) + entry.data.length;
    }
    byte[] encoded = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(encoded);
    try {
      output.writeRawBytes(prefix);
      for (Entry entry : entries) {
        output.writeUInt32NoTag(entry.getHeader());
        output.writeRawBytes(entry.data);
      }
    } catch (IOException e) {
      throw new IllegalStateException(
          "the entries exceed their computed byteCount=" + byteCount, e);
    }
    return encoded;
  }

  /** Reads entries up to the end of {@code reader}. */
  public static List<Entry> readEntries(ByteReader reader) {
    List<Entry> entries = new ArrayList<>();
    while (reader.hasRemaining()) {
      int header = reader.readInt("entryHeader");
      byte[] data = reader.readBytes(header >>> FLAG_BITS);
      entries.add(new Entry(data, (header & FIRST_FLAG) != 0, (header & LAST_FLAG) != 0));
    }
    return entries;
  }

  /** Extends the chain: each link is the hash of the previous link, the flags and the data. */
  static Hash extendChain(Hash previousHash, List<Entry> entries) {
    MessageDigest digest = Hash.createDigest();
    byte[] link = previousHash.toBytes();
    for (Entry entry : entries) {
      digest.update(link, 0, Hash.BYTE_COUNT);
      digest.update((byte) entry.getFlags());
      link = digest.digest(entry.data);
    }
    return Hash.fromBytes(link);
  }

  /** Returns whether a batch of {@code siteId} starts here. */
  public boolean startsBatchOf(int siteId) {
    BatchHeader header = findBatchHeader();
    return header != null && header.siteId() == siteId;
  }

  /** Returns the header of the batch that starts here; null if there is no readable one. */
  public @Nullable BatchHeader findBatchHeader() {
    try {
      return isFirst ? BatchHeader.read(new ByteReader(data)) : null;
    } catch (MalformedDataException e) {
      return null; // The merge reports a batch that this release cannot read.
    }
  }

  long countEdits() {
    BatchHeader header = findBatchHeader();
    return header == null ? 0 : header.editCount();
  }

  private int getHeader() {
    return data.length << FLAG_BITS | getFlags();
  }

  private int getFlags() {
    return (isFirst ? FIRST_FLAG : 0) | (isLast ? LAST_FLAG : 0);
  }
}
