package io.syncline.core.codec;

import java.util.Arrays;

/** A growable byte array with varint encoding. Not thread-safe. */
public final class ByteWriter {
  private byte[] buffer = new byte[64];
  private int size;

  public int getSize() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  /** Writes an unsigned LEB128 integer. */
  public void writeVarint(long value) {
    reserve(10);
    byte[] target = buffer;
    int offset = size;
    while ((value & ~0x7FL) != 0) {
      target[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    target[offset] = (byte) value;
    size = offset + 1;
  }

  /** Writes a zigzag-encoded varint. */
  public void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes the low {@code byteCount} bytes of {@code value}, big-endian. */
  public void writeFixed(long value, int byteCount) {
    reserve(byteCount);
    for (int shift = 8 * (byteCount - 1); shift >= 0; shift -= 8) {
      buffer[size++] = (byte) (value >>> shift);
    }
  }

  public void writeBytes(byte[] bytes) {
    writeBytes(bytes, 0, bytes.length);
  }

  public void writeBytes(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  /** Writes a varint length and the bytes. */
  public void writeSizedBytes(byte[] bytes) {
    writeVarint(bytes.length);
    writeBytes(bytes);
  }

  /** Writes a varint length and the bytes of {@code other}. */
  public void writeSizedBytes(ByteWriter other) {
    writeVarint(other.size);
    writeBytes(other.buffer, 0, other.size);
  }

  /** Returns a reader of written bytes, valid until {@link #clear}. */
  public ByteReader openRange(int offset, int length) {
    return new ByteReader(buffer, offset, offset + length);
  }

  /** Returns the array that starts with the written bytes, valid until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  private void reserve(int byteCount) {
    if (byteCount > buffer.length - size) {
      growBuffer(byteCount);
    }
  }

  /** Separate from {@link #reserve}, so that the JVM's quick compiler inlines the check. */
  private void growBuffer(int byteCount) {
    buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), buffer.length * 2));
  }
}
