package io.syncline.pages.btree;

import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;

/**
 * The type codes in a record's header. 1 to 6 are integers of 1, 2, 3, 4, 6 and 8 bytes. From 12
 * on, even codes are blobs and odd ones text.
 */
final class SerialTypes {
  static final int NULL = 0;
  static final int REAL = 7;
  static final int ZERO = 8;
  static final int ONE = 9;
  static final int EMPTY_BLOB = 12;
  static final int EMPTY_TEXT = 13;

  private static final int[] NUMBER_SIZES = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0};

  /** SQLite's default SQLITE_MAX_LENGTH. */
  private static final int MAX_RECORD_SIZE = 1_000_000_000;

  private SerialTypes() {}

  /** The reserved types 10 and 11 fail in {@link #getSize}. */
  static int readType(byte[] bytes, int offset) {
    int first = bytes[offset];
    return first >= 0 ? first : readLongType(bytes, offset);
  }

  private static int readLongType(byte[] bytes, int offset) {
    long type = Varints.readValue(bytes, offset);
    if (type < 0 || type > Integer.MAX_VALUE) {
      throw new PageWriteAbortedException("corrupt record: serialType=" + type);
    }
    return (int) type;
  }

  static int getSize(int type) {
    return type >= EMPTY_BLOB ? (type - EMPTY_BLOB) >> 1 : NUMBER_SIZES[type];
  }

  static boolean isText(int type) {
    return type >= EMPTY_TEXT && (type & 1) != 0;
  }

  static int selectIntegerType(long value) {
    if (value == 0 || value == 1) {
      return ZERO + (int) value;
    }
    int size = (Long.SIZE + 8 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / 8;
    return size <= 4 ? size : size <= 6 ? 5 : 6;
  }

  /** Returns an integer, or the bits of a real. */
  static long readNumber(int type, byte[] bytes, int offset) {
    if (type >= ZERO) {
      return type == ZERO ? 0 : 1;
    }
    long value = bytes[offset];
    for (int index = 1; index < NUMBER_SIZES[type]; index++) {
      value = (value << 8) | (bytes[offset + index] & 0xFF);
    }
    return value;
  }

  static int selectBytesType(boolean isText, int size) {
    checkSize(size);
    return (isText ? EMPTY_TEXT : EMPTY_BLOB) + 2 * size;
  }

  static void checkSize(long size) {
    if (size > MAX_RECORD_SIZE) {
      throw new PageWriteAbortedException("a row exceeds maxRecordSize=" + MAX_RECORD_SIZE);
    }
  }

  static Value readValue(int type, byte[] bytes, int offset) {
    int size = getSize(type);
    if (type < EMPTY_BLOB) {
      return decodeNumber(type, type == NULL ? 0 : readNumber(type, bytes, offset));
    }
    byte[] content = Arrays.copyOfRange(bytes, offset, offset + size);
    return isText(type) ? Value.ofText(content) : Value.ofBlob(content);
  }

  static Value decodeNumber(int type, long bits) {
    if (type == REAL) {
      double real = Double.longBitsToDouble(bits);
      return Double.isNaN(real) ? Value.NULL : Value.ofReal(real);
    }
    return type == NULL ? Value.NULL : Value.ofInteger(bits);
  }
}
