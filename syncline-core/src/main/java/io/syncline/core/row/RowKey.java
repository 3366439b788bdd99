package io.syncline.core.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.BytesValue;
import io.syncline.core.value.Value.IntegerValue;
import io.syncline.core.value.Value.RealValue;
import io.syncline.core.value.Value.TextValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary key in canonical form: two keys are equal exactly if SQLite treats them as one row.
 * Unsigned byte order follows index order closely enough to make sorted writes sequential.
 *
 * <p>Each component starts with a tag. 0x10 to 0x17: a negative integer in 8 to 1 big-endian bytes.
 * 0x18 to 0x20: a non-negative integer in 0 to 8 bytes. 0x21: the 8 bytes of a real that is not an
 * integer. 0x30, 0x31: text or a blob, with 0x00 written as 0x00 0xFF, then 0x00.
 *
 * <p>A key holds the identity of {@link KeyVersions}, so it is the same in every schema version.
 */
public final class RowKey implements Comparable<RowKey> {
  private static final int ZERO_TAG = 0x18;
  private static final int REAL_TAG = 0x21;
  private static final int TEXT_TAG = 0x30;
  private static final int BLOB_TAG = 0x31;
  private static final int ESCAPE = 0xFF;
  private final byte[] bytes;

  /** The first 8 bytes, which decide most comparisons without a read of the array. */
  private final long prefix;

  private RowKey(byte[] bytes) {
    this.bytes = bytes;
    long packed = 0;
    for (int index = 0; index < Math.min(Long.BYTES, bytes.length); index++) {
      packed |= (bytes[index] & 0xFFL) << (56 - 8 * index);
    }
    this.prefix = packed;
  }

  /** Wraps the result of {@link #getBytes}. */
  public static RowKey fromBytes(byte[] bytes) {
    return new RowKey(bytes);
  }

  /** Encodes stored, non-NULL key values, given in the order of the table's key columns. */
  public static RowKey of(Table table, List<Value> values) {
    ByteWriter writer = new ByteWriter();
    List<Value> identity = KeyVersions.toIdentity(table, values);
    for (int index = 0; index < identity.size(); index++) {
      writeComponent(writer, identity.get(index), table.getKeyColumns().get(index).keyCollation());
    }
    return new RowKey(writer.toByteArray());
  }

  /** Returns the prefix of the keys whose first column has {@code value} and binary collation. */
  public static RowKey ofFirstComponent(Value value) {
    ByteWriter writer = new ByteWriter();
    writeComponent(writer, value, Collation.BINARY);
    return new RowKey(writer.toByteArray());
  }

  /** Returns a non-canonical key with the values that {@code table} stores. */
  public RowKey toStoredKey(Table table) {
    if (!table.hasChangedKey()) {
      return this;
    }
    ByteWriter writer = new ByteWriter();
    for (Value value : KeyVersions.toStoredValues(table, this)) {
      writeComponent(writer, value, Collation.BINARY);
    }
    return new RowKey(writer.toByteArray());
  }

  /** Returns the encoding. Callers must not modify it. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns a signed number that never decreases with the key. */
  public long getSortPrefix() {
    return prefix ^ Long.MIN_VALUE;
  }

  /** Returns values that select the row. An ambiguous key may be stored with another spelling. */
  public List<Value> getValues() {
    List<Value> values = new ArrayList<>(2);
    for (ByteReader reader = new ByteReader(bytes); reader.hasRemaining(); ) {
      values.add(readComponent(reader));
    }
    return values;
  }

  /** Returns the number of leading bytes that this key shares with {@code other}. */
  public int countSharedBytes(RowKey other) {
    int mismatch = Arrays.mismatch(bytes, other.bytes);
    return mismatch < 0 ? bytes.length : mismatch;
  }

  /** Reads the key that has this key's first {@code sharedLength} bytes and then a suffix. */
  public RowKey readSuccessor(int sharedLength, int suffixLength, ByteReader suffix) {
    if (sharedLength > bytes.length || suffixLength > suffix.getRemaining()) {
      throw new MalformedDataException(
          Text.format("invalid key: sharedLength=%d, suffixLength=%d", sharedLength, suffixLength));
    }
    byte[] successor = Arrays.copyOf(bytes, sharedLength + suffixLength);
    suffix.readBytes(successor, sharedLength, suffixLength);
    return new RowKey(successor);
  }

  /** Precedes every key. */
  public static final RowKey MINIMUM = new RowKey(new byte[0]);

  private static void writeComponent(ByteWriter writer, Value value, Collation collation) {
    if (value instanceof IntegerValue integer) {
      writeInteger(writer, integer.value());
    } else if (value instanceof RealValue real) {
      if (real.value() >= -0x1p63
          && real.value() < 0x1p63
          && real.value() == Math.rint(real.value())) {
        writeInteger(writer, (long) real.value());
      } else {
        writer.writeByte(REAL_TAG);
        writer.writeFixed(Double.doubleToLongBits(real.value()), Long.BYTES);
      }
    } else if (value instanceof BytesValue bytesValue) {
      boolean isText = value instanceof TextValue;
      writer.writeByte(isText ? TEXT_TAG : BLOB_TAG);
      for (byte next :
          isText ? collation.normalizeText(bytesValue.getBytes()) : bytesValue.getBytes()) {
        writer.writeByte(next);
        if (next == 0) {
          writer.writeByte(ESCAPE);
        }
      }
      writer.writeByte(0);
    } else {
      throw new MalformedDataException("a primary key value is NULL");
    }
  }

  private static void writeInteger(ByteWriter writer, long value) {
    int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value | 1 : value) + 7) / 8;
    writer.writeByte(value < 0 ? ZERO_TAG - byteCount : ZERO_TAG + byteCount);
    writer.writeFixed(value, byteCount);
  }

  private static Value readComponent(ByteReader reader) {
    int tag = reader.readByte();
    if (isIntegerTag(tag)) {
      return Value.ofInteger(readInteger(tag, reader));
    } else if (tag == REAL_TAG) {
      return Value.ofReal(Double.longBitsToDouble(reader.readFixed(Long.BYTES)));
    } else if (tag != TEXT_TAG && tag != BLOB_TAG) {
      throw new MalformedDataException("unknown key tag=" + tag);
    }
    byte[] content = readEscapedBytes(reader);
    return tag == TEXT_TAG ? Value.ofText(content) : Value.ofBlob(content);
  }

  private static byte[] readEscapedBytes(ByteReader reader) {
    byte[] firstPart = reader.readTerminatedBytes();
    if (!skipEscape(reader)) {
      return firstPart;
    }
    ByteWriter content = new ByteWriter();
    content.writeBytes(firstPart);
    do {
      content.writeByte(0);
      content.writeBytes(reader.readTerminatedBytes());
    } while (skipEscape(reader));
    return content.toByteArray();
  }

  /** Returns whether the component that starts with the byte {@code tag} is an integer. */
  public static boolean isIntegerTag(int tag) {
    return Math.abs(tag - ZERO_TAG) <= Long.BYTES;
  }

  /** Reads the rest of an integer component. */
  public static long readInteger(int tag, ByteReader reader) {
    int byteCount = Math.abs(tag - ZERO_TAG);
    long signBits = tag < ZERO_TAG && byteCount < Long.BYTES ? -1L << (8 * byteCount) : 0;
    return signBits | reader.readFixed(byteCount);
  }

  private static boolean skipEscape(ByteReader reader) {
    return reader.hasRemaining() && reader.peekByte() == ESCAPE && reader.readByte() == ESCAPE;
  }

  @Override
  public int compareTo(RowKey other) {
    return prefix != other.prefix
        ? Long.compareUnsigned(prefix, other.prefix)
        : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowKey key && prefix == key.prefix && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return getValues().toString();
  }
}
