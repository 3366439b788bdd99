package io.syncline.storage.page.btree;

import io.syncline.storage.page.file.PageWriteAbortedException;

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

  private SerialTypes() {}

  static int readType(byte[] bytes, int offset) {
    long type = bytes[offset] >= 0 ? bytes[offset] : Varints.readValue(bytes, offset);
    if (type < 0 || type > Integer.MAX_VALUE || (type > ONE && type < EMPTY_BLOB)) {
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
}
