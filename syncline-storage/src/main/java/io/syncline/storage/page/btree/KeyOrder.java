package io.syncline.storage.page.btree;

import io.syncline.core.schema.Collation;
import io.syncline.storage.page.file.BigEndian;
import java.util.Arrays;
import java.util.List;

/** The order of the records in an index B-tree, as sqlite3VdbeRecordCompare defines it. */
public final class KeyOrder {
  private static final int NULL_RANK = 0;
  private static final int NUMBER_RANK = 1;
  private static final int TEXT_RANK = 2;
  private static final int BLOB_RANK = 3;

  private final Field[] fields;

  /** The order of one field. */
  public record Field(Collation collation, boolean isDescending) {}

  public KeyOrder(List<Field> fields) {
    this.fields = fields.toArray(Field[]::new);
  }

  /** Compares the leading fields that both records have. */
  public int compareKey(byte[] key, byte[] record, int recordOffset) {
    int keyHeaderEnd = (int) Varints.readValue(key, 0);
    int recordHeaderEnd = recordOffset + (int) Varints.readValue(record, recordOffset);
    int keyTypeOffset = Varints.skipValue(key, 0);
    int recordTypeOffset = Varints.skipValue(record, recordOffset);
    int keyBodyOffset = keyHeaderEnd;
    int recordBodyOffset = recordHeaderEnd;
    for (Field field : fields) {
      if (keyTypeOffset >= keyHeaderEnd || recordTypeOffset >= recordHeaderEnd) {
        break;
      }
      int keyType = SerialTypes.readType(key, keyTypeOffset);
      int recordType = SerialTypes.readType(record, recordTypeOffset);
      int order =
          compareFields(
              field.collation(), keyType, key, keyBodyOffset, recordType, record, recordBodyOffset);
      if (order != 0) {
        return field.isDescending() ? -order : order;
      }
      keyTypeOffset = Varints.skipValue(key, keyTypeOffset);
      recordTypeOffset = Varints.skipValue(record, recordTypeOffset);
      keyBodyOffset += SerialTypes.getSize(keyType);
      recordBodyOffset += SerialTypes.getSize(recordType);
    }
    return 0;
  }

  /** Returns a number that never decreases with {@code key}, and decides most comparisons. */
  long computeSortPrefix(byte[] key) {
    return readOrderedWord(encodePrefix(key, 1, Long.BYTES), 0);
  }

  /**
   * Returns at least {@code size} bytes, of which the first {@code size} never decrease with {@code
   * key}. Each field is its rank and its value, inverted if it is descending. Zeros follow a value
   * that the encoding cannot tell from others.
   */
  byte[] encodePrefix(byte[] key, int maxFieldCount, int size) {
    byte[] prefix = new byte[size + Long.BYTES];
    int typeOffset = Varints.skipValue(key, 0);
    int bodyOffset = (int) Varints.readValue(key, 0);
    int end = 0;
    boolean isExact = true;
    for (int index = 0;
        isExact && end < size && index < Math.min(maxFieldCount, fields.length);
        index++) {
      int type = SerialTypes.readType(key, typeOffset);
      int start = end;
      int rank = getRank(type);
      prefix[end++] = (byte) rank;
      if (rank == NUMBER_RANK) {
        long number = SerialTypes.readNumber(type, key, bodyOffset);
        double real = type == SerialTypes.REAL ? Double.longBitsToDouble(number) : (double) number;
        long bits = Double.doubleToRawLongBits(real + 0.0);
        bits = bits < 0 ? ~bits : bits | Long.MIN_VALUE;
        BigEndian.writeInt(prefix, end, (int) (bits >> 32));
        BigEndian.writeInt(prefix, end + Integer.BYTES, (int) bits);
        end += Long.BYTES;
        isExact = Math.abs(real) < 0x1p53;
      } else if (rank != NULL_RANK) {
        Collation collation = rank == TEXT_RANK ? fields[index].collation() : Collation.BINARY;
        end = encodeBytes(collation, key, bodyOffset, SerialTypes.getSize(type), prefix, end);
        isExact = prefix[end - 1] == 0;
      }
      for (int offset = start; fields[index].isDescending() && offset < end; offset++) {
        prefix[offset] = (byte) ~prefix[offset];
      }
      typeOffset = Varints.skipValue(key, typeOffset);
      bodyOffset += SerialTypes.getSize(type);
    }
    return prefix;
  }

  /** Returns 8 bytes of {@code prefix} as a signed number with the same order. */
  static long readOrderedWord(byte[] prefix, int wordIndex) {
    int offset = wordIndex * Long.BYTES;
    long high = BigEndian.readInt(prefix, offset) ^ Integer.MIN_VALUE;
    return (high << 32) | Integer.toUnsignedLong(BigEndian.readInt(prefix, offset + Integer.BYTES));
  }

  /** Ends a whole value with 0. A byte that is 0 or 1 becomes 1 and ends the encoding. */
  private static int encodeBytes(
      Collation collation, byte[] key, int offset, int size, byte[] prefix, int start) {
    int keyEnd =
        collation == Collation.RTRIM ? trimSpaces(key, offset, offset + size) : offset + size;
    int end = start;
    for (int index = offset; index < keyEnd && end < prefix.length - 1; index++) {
      int next = collation == Collation.NOCASE ? foldCase(key[index]) : key[index] & 0xFF;
      prefix[end++] = (byte) Math.max(1, next);
      if (next <= 1) {
        return end;
      }
    }
    return end + 1;
  }

  private static int compareFields(
      Collation collation,
      int leftType,
      byte[] left,
      int leftOffset,
      int rightType,
      byte[] right,
      int rightOffset) {
    int rank = getRank(leftType);
    if (rank != getRank(rightType) || rank == NULL_RANK) {
      return rank - getRank(rightType);
    }
    if (rank == NUMBER_RANK) {
      return compareNumbers(
          leftType == SerialTypes.REAL,
          SerialTypes.readNumber(leftType, left, leftOffset),
          rightType == SerialTypes.REAL,
          SerialTypes.readNumber(rightType, right, rightOffset));
    }
    int leftEnd = leftOffset + SerialTypes.getSize(leftType);
    int rightEnd = rightOffset + SerialTypes.getSize(rightType);
    if (rank == TEXT_RANK && collation == Collation.NOCASE) {
      return compareIgnoringCase(left, leftOffset, leftEnd, right, rightOffset, rightEnd);
    }
    if (rank == TEXT_RANK && collation == Collation.RTRIM) {
      leftEnd = trimSpaces(left, leftOffset, leftEnd);
      rightEnd = trimSpaces(right, rightOffset, rightEnd);
    }
    return Arrays.compareUnsigned(left, leftOffset, leftEnd, right, rightOffset, rightEnd);
  }

  private static int getRank(int type) {
    if (type < SerialTypes.EMPTY_BLOB) {
      return type == SerialTypes.NULL ? NULL_RANK : NUMBER_RANK;
    }
    return BLOB_RANK - (type & 1);
  }

  private static int compareNumbers(
      boolean isLeftReal, long left, boolean isRightReal, long right) {
    if (!isLeftReal) {
      return isRightReal ? compareWithReal(left, right) : Long.compare(left, right);
    }
    return isRightReal
        ? Double.compare(Double.longBitsToDouble(left) + 0.0, Double.longBitsToDouble(right) + 0.0)
        : -compareWithReal(right, left);
  }

  /** Compares exactly, although a double cannot hold every long. */
  private static int compareWithReal(long integer, long realBits) {
    double real = Double.longBitsToDouble(realBits) + 0.0;
    if (real < -0x1p63 || real >= 0x1p63) {
      return real < 0 ? 1 : -1;
    }
    int order = Long.compare(integer, (long) real);
    return order != 0 ? order : Double.compare((double) integer, real);
  }

  /** Folds ASCII letters only, and compares nothing but the sizes after a NUL. */
  private static int compareIgnoringCase(
      byte[] left, int leftOffset, int leftEnd, byte[] right, int rightOffset, int rightEnd) {
    int sizeDifference = (leftEnd - leftOffset) - (rightEnd - rightOffset);
    for (int index = 0; leftOffset + index < leftEnd && rightOffset + index < rightEnd; index++) {
      int order = foldCase(left[leftOffset + index]) - foldCase(right[rightOffset + index]);
      if (order != 0) {
        return order;
      } else if (left[leftOffset + index] == 0) {
        break;
      }
    }
    return sizeDifference;
  }

  private static int foldCase(byte character) {
    return character >= 'A' && character <= 'Z' ? character + ('a' - 'A') : character & 0xFF;
  }

  private static int trimSpaces(byte[] text, int offset, int end) {
    int trimmedEnd = end;
    while (trimmedEnd > offset && text[trimmedEnd - 1] == ' ') {
      trimmedEnd--;
    }
    return trimmedEnd;
  }
}
