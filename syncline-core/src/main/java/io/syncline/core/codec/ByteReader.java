package io.syncline.core.codec;

import io.syncline.core.util.Text;
import java.util.Arrays;

/** Reads what {@link ByteWriter} writes; invalid input throws {@link MalformedDataException}. */
public final class ByteReader {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int position, int limit) {
    this.buffer = buffer;
    this.position = position;
    this.limit = limit;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Returns the next byte, unsigned, without consuming it. */
  public int peekByte() {
    checkRemaining(1);
    return buffer[position] & 0xFF;
  }

  /** Returns the next byte, unsigned. */
  public int readByte() {
    checkRemaining(1);
    return buffer[position++] & 0xFF;
  }

  public long readVarint() {
    return position < limit && buffer[position] >= 0 ? buffer[position++] : readLongVarint();
  }

  private long readLongVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  public long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a varint that must lie between 0 and {@code maximum}. */
  public long readBoundedLong(String fieldName, long maximum) {
    long value = readVarint();
    if (value < 0 || value > maximum) {
      throw createLimitError(fieldName, value, maximum);
    }
    return value;
  }

  /** Reads a varint that must lie between 0 and {@code maximum}. */
  public int readBoundedInt(String fieldName, int maximum) {
    return (int) readBoundedLong(fieldName, maximum);
  }

  /** Reads a varint that must be a non-negative int. */
  public int readInt(String fieldName) {
    return readBoundedInt(fieldName, Integer.MAX_VALUE);
  }

  /** Reads an unsigned big-endian integer of {@code byteCount} bytes. */
  public long readFixed(int byteCount) {
    checkRemaining(byteCount);
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = (value << 8) | (buffer[position++] & 0xFF);
    }
    return value;
  }

  public byte[] readBytes(int length) {
    checkRemaining(length);
    position += length;
    return Arrays.copyOfRange(buffer, position - length, position);
  }

  public void readBytes(byte[] target, int offset, int length) {
    checkRemaining(length);
    System.arraycopy(buffer, position, target, offset, length);
    position += length;
  }

  /** Returns the bytes before the next zero byte, and consumes that byte too. */
  public byte[] readTerminatedBytes() {
    int end = position;
    while (end < limit && buffer[end] != 0) {
      end++;
    }
    byte[] bytes = readBytes(end - position);
    skipBytes(1);
    return bytes;
  }

  public byte[] readSizedBytes() {
    return readBytes(readInt("length"));
  }

  /** Consumes {@code length} bytes and returns a reader over them, without copying. */
  public ByteReader readSlice(int length) {
    checkRemaining(length);
    position += length;
    return new ByteReader(buffer, position - length, position);
  }

  /** Writes a varint length and the remaining bytes to {@code writer}, without consuming them. */
  public void copySizedBytesTo(ByteWriter writer) {
    writer.writeVarint(limit - position);
    writer.writeBytes(buffer, position, limit - position);
  }

  /** Returns the array that this reader reads. Callers must not modify it. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Consumes {@code length} bytes, and returns their offset in {@link #getBuffer}. */
  public int skipBytes(int length) {
    checkRemaining(length);
    position += length;
    return position - length;
  }

  /** Returns an independent reader of the remaining bytes, without copying. */
  public ByteReader createCopy() {
    return new ByteReader(buffer, position, limit);
  }

  // The errors are created in separate methods, so that the JVM's quick compiler inlines the
  // checks.
  private void checkRemaining(int byteCount) {
    if (byteCount > limit - position || byteCount < 0) {
      throw createTruncationError(byteCount);
    }
  }

  private MalformedDataException createTruncationError(int byteCount) {
    return new MalformedDataException(
        Text.format(
            "truncated data: expected %d more bytes, found %d", byteCount, limit - position));
  }

  private static MalformedDataException createLimitError(
      String fieldName, long value, long maximum) {
    return new MalformedDataException(
        Text.format(
            "%s=%s exceeds the limit of %d", fieldName, Long.toUnsignedString(value), maximum));
  }
}
