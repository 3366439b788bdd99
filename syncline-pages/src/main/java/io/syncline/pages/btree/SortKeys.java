package io.syncline.pages.btree;

import io.syncline.core.schema.Collation;
import io.syncline.pages.file.BigEndian;
import java.util.Arrays;

/**
 * A buffer of keys whose unsigned byte order is the {@link KeyOrder} of their records. No key is a
 * prefix of another. Not thread-safe.
 *
 * <p>Each field is its rank and its value, inverted if it is descending. A number is the nearest
 * double and, from 2^53 on, its distance from it. Text and blobs escape the bytes 0 and 1 and end
 * with 0.
 */
final class SortKeys {
  private static final int MAX_FIELD_OVERHEAD = 11;
  private static final int ESCAPE = 1;

  byte[] bytes = new byte[64];
  int size;
  private final KeyOrder.Field[] fields;

  SortKeys(KeyOrder order) {
    fields = order.fields;
  }

  /** Appends the key of a record that has all of the order's fields. */
  void appendKey(byte[] record, int offset, int recordSize) {
    int maxSize =
        Math.toIntExact(size + 2L * recordSize + (long) MAX_FIELD_OVERHEAD * fields.length);
    if (maxSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(maxSize, 2 * size));
    }
    int typeOffset = Varints.skipValue(record, offset);
    int bodyOffset = offset + (int) Varints.readValue(record, offset);
    for (KeyOrder.Field field : fields) {
      int type = SerialTypes.readType(record, typeOffset);
      int bodyEnd = bodyOffset + SerialTypes.getSize(type);
      int start = size;
      int rank = KeyOrder.getRank(type);
      bytes[size++] = (byte) rank;
      if (rank == KeyOrder.NUMBER_RANK) {
        appendNumber(type == SerialTypes.REAL, SerialTypes.readNumber(type, record, bodyOffset));
      } else if (rank != KeyOrder.NULL_RANK) {
        appendBytes(
            rank == KeyOrder.TEXT_RANK ? field.collation() : Collation.BINARY,
            record,
            bodyOffset,
            bodyEnd);
      }
      for (int index = start; field.isDescending() && index < size; index++) {
        bytes[index] = (byte) ~bytes[index];
      }
      typeOffset = Varints.skipValue(record, typeOffset);
      bodyOffset = bodyEnd;
    }
  }

  /** Returns 8 bytes of the buffer, padded with zeros, as a signed number with the same order. */
  long readWord(int wordIndex) {
    int offset = wordIndex * Long.BYTES;
    if (offset >= size) {
      return Long.MIN_VALUE;
    }
    long word =
        ((long) BigEndian.readInt(bytes, offset) << 32)
            | Integer.toUnsignedLong(BigEndian.readInt(bytes, offset + Integer.BYTES));
    int paddingBitCount = Byte.SIZE * Math.max(0, offset + Long.BYTES - size);
    return (word & (-1L << paddingBitCount)) ^ Long.MIN_VALUE;
  }

  private void appendNumber(boolean isReal, long number) {
    double real = isReal ? Double.longBitsToDouble(number) : (double) number;
    long bits = KeyOrder.encodeReal(real);
    BigEndian.writeInt(bytes, size, (int) (bits >> 32));
    BigEndian.writeInt(bytes, size + Integer.BYTES, (int) bits);
    size += Long.BYTES;
    if (Math.abs(real) >= 0x1p53) {
      // A cast would saturate at 2^63 - 1, whereas 2^63 wraps to the least long.
      long distance = isReal ? 0 : number - (real == 0x1p63 ? Long.MIN_VALUE : (long) real);
      BigEndian.writeShort(bytes, size, (int) distance - Short.MIN_VALUE);
      size += Short.BYTES;
    }
  }

  private void appendBytes(Collation collation, byte[] source, int start, int end) {
    boolean foldsCase = collation == Collation.NOCASE;
    int trimmedEnd = collation == Collation.RTRIM ? KeyOrder.trimSpaces(source, start, end) : end;
    byte[] target = bytes;
    int targetOffset = size;
    for (int index = start; index < trimmedEnd; index++) {
      int next = foldsCase ? KeyOrder.foldCase(source[index]) : source[index] & 0xFF;
      if (next <= ESCAPE) {
        target[targetOffset++] = ESCAPE;
      }
      target[targetOffset++] = (byte) next;
      if (next == 0 && foldsCase) { // NOCASE compares only the sizes after a NUL.
        BigEndian.writeInt(target, targetOffset, end - start);
        targetOffset += Integer.BYTES;
        break;
      }
    }
    target[targetOffset] = 0;
    size = targetOffset + 1;
  }
}
