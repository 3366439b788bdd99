package io.syncline.pages.btree;

/**
 * SQLite's varint: up to eight big-endian groups of 7 bits, then a ninth byte of 8. The one-byte
 * cases have methods that are small enough for the quick compiler to inline.
 */
final class Varints {
  static final int MAX_SIZE = 9;

  private Varints() {}

  static long readValue(byte[] bytes, int offset) {
    int first = bytes[offset];
    return first >= 0 ? first : readLongValue(bytes, offset);
  }

  private static long readLongValue(byte[] bytes, int offset) {
    long value = 0;
    for (int index = offset; index < offset + MAX_SIZE - 1; index++) {
      byte next = bytes[index];
      value = (value << 7) | (next & 0x7F);
      if (next >= 0) {
        return value;
      }
    }
    return (value << 8) | (bytes[offset + MAX_SIZE - 1] & 0xFF);
  }

  /** Returns the offset after the varint at {@code offset}. */
  static int skipValue(byte[] bytes, int offset) {
    return bytes[offset] >= 0 ? offset + 1 : skipLongValue(bytes, offset);
  }

  private static int skipLongValue(byte[] bytes, int offset) {
    int index = offset;
    while (bytes[index] < 0 && index < offset + MAX_SIZE - 1) {
      index++;
    }
    return index + 1;
  }

  static int getSize(long value) {
    int size = 1;
    for (long rest = value >>> 7; rest != 0 && size < MAX_SIZE; rest >>>= 7) {
      size++;
    }
    return size;
  }

  /** Returns the offset after the written varint. */
  static int writeValue(byte[] bytes, int offset, long value) {
    if (value >>> 7 != 0) {
      return writeLongValue(bytes, offset, value);
    }
    bytes[offset] = (byte) value;
    return offset + 1;
  }

  private static int writeLongValue(byte[] bytes, int offset, long value) {
    int size = getSize(value);
    long rest = size == MAX_SIZE ? value >>> 8 : value >>> 7;
    bytes[offset + size - 1] = (byte) (size == MAX_SIZE ? value : value & 0x7F);
    for (int index = offset + size - 2; index >= offset; index--) {
      bytes[index] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    return offset + size;
  }
}
