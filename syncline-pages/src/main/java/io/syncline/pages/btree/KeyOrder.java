package io.syncline.pages.btree;

import io.syncline.core.schema.Collation;
import java.util.Arrays;
import java.util.List;

/** The order of the records in an index B-tree, as sqlite3VdbeRecordCompare defines it. */
public final class KeyOrder {
  static final int NULL_RANK = 0;
  static final int NUMBER_RANK = 1;
  static final int TEXT_RANK = 2;
  private static final int BLOB_RANK = 3;

  final Field[] fields;

  /** The order of one field. */
  public record Field(Collation collation, boolean isDescending) {}

  public KeyOrder(List<Field> fields) {
    this.fields = fields.toArray(Field[]::new);
  }

  /** Returns the order of the first {@code count} fields. */
  public KeyOrder limitFields(int count) {
    return new KeyOrder(Arrays.asList(fields).subList(0, count));
  }

  public String describeField(int fieldIndex) {
    return getCollation(fieldIndex).name() + (fields[fieldIndex].isDescending() ? " DESC" : "");
  }

  public Collation getCollation(int fieldIndex) {
    return fields[fieldIndex].collation();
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
    int type = SerialTypes.readType(key, Varints.skipValue(key, 0));
    int offset = (int) Varints.readValue(key, 0);
    int rank = getRank(type);
    long bits = 0;
    if (rank == NUMBER_RANK) {
      long number = SerialTypes.readNumber(type, key, offset);
      bits =
          encodeReal(type == SerialTypes.REAL ? Double.longBitsToDouble(number) : (double) number);
    } else if (rank != NULL_RANK) {
      Collation collation = rank == TEXT_RANK ? fields[0].collation() : Collation.BINARY;
      bits = encodeLeadingBytes(collation, key, offset, offset + SerialTypes.getSize(type));
    }
    long prefix = ((long) rank << 61) | (bits >>> 3);
    return fields[0].isDescending() ? ~prefix : prefix;
  }

  /** Returns an unsigned number with the order of {@code real}. */
  static long encodeReal(double real) {
    long bits = Double.doubleToRawLongBits(real + 0.0);
    return bits < 0 ? ~bits : bits | Long.MIN_VALUE;
  }

  /** Returns the first 8 bytes as an unsigned number, with zeros from the end or a NUL on. */
  private static long encodeLeadingBytes(Collation collation, byte[] key, int start, int end) {
    int size = (collation == Collation.RTRIM ? trimSpaces(key, start, end) : end) - start;
    long bits = 0;
    for (int index = 0; index < Math.min(size, Long.BYTES) && key[start + index] != 0; index++) {
      long next =
          collation == Collation.NOCASE ? foldCase(key[start + index]) : key[start + index] & 0xFF;
      bits |= next << (Long.SIZE - Byte.SIZE * (index + 1));
    }
    return bits;
  }

  private static int compareFields(
      Collation collation,
      int leftType,
      byte[] left,
      int leftOffset,
      int rightType,
      byte[] right,
      int rightOffset) {
    if (leftType == rightType && leftType < SerialTypes.REAL) {
      return compareIntegers(left, leftOffset, right, rightOffset, SerialTypes.getSize(leftType));
    }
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

  /** Compares big-endian integers of {@code size} bytes each. */
  private static int compareIntegers(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int size) {
    int order = size == 0 ? 0 : left[leftOffset] - right[rightOffset];
    for (int index = 1; order == 0 && index < size; index++) {
      order = (left[leftOffset + index] & 0xFF) - (right[rightOffset + index] & 0xFF);
    }
    return order;
  }

  static int getRank(int type) {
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

  static int foldCase(byte character) {
    return character >= 'A' && character <= 'Z' ? character + ('a' - 'A') : character & 0xFF;
  }

  static int trimSpaces(byte[] text, int offset, int end) {
    int trimmedEnd = end;
    while (trimmedEnd > offset && text[trimmedEnd - 1] == ' ') {
      trimmedEnd--;
    }
    return trimmedEnd;
  }
}
