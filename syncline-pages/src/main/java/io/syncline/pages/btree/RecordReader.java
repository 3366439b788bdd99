package io.syncline.pages.btree;

import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Objects;

/** Locates the fields of one record at a time, without copying it. Not thread-safe. */
public final class RecordReader {
  /** The offsets of each field's type and content, followed by those of their ends. */
  final int[] typeOffsets;

  final int[] offsets;
  byte[] bytes = new byte[0];
  private int fieldCount;

  public RecordReader(int maxFieldCount) {
    typeOffsets = new int[maxFieldCount + 1];
    offsets = new int[maxFieldCount + 1];
  }

  public void parseRecord(byte[] source, int offset, int size) {
    bytes = source;
    long headerEnd = offset + Varints.readValue(source, offset);
    long bodyOffset = headerEnd;
    int typeOffset = Varints.skipValue(source, offset);
    int count = 0;
    for (; typeOffset < headerEnd && count < offsets.length - 1; count++) {
      typeOffsets[count] = typeOffset;
      offsets[count] = (int) bodyOffset;
      bodyOffset += SerialTypes.getSize(SerialTypes.readType(source, typeOffset));
      typeOffset = Varints.skipValue(source, typeOffset);
    }
    typeOffsets[count] = typeOffset;
    offsets[count] = (int) bodyOffset;
    fieldCount = count;
    if (typeOffset != headerEnd || bodyOffset - offset != size) {
      throw new PageWriteAbortedException(
          "corrupt record: its fields do not add up to size=" + size);
    }
  }

  /** Returns whether one of the first {@code fieldCount} fields of {@code record} is NULL. */
  public static boolean hasNullField(byte[] record, int fieldCount) {
    int typeOffset = 0;
    for (int field = 0; field < fieldCount; field++) {
      typeOffset = Varints.skipValue(record, typeOffset);
      if (SerialTypes.readType(record, typeOffset) == SerialTypes.NULL) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of stored fields, which omits the columns that were added later. */
  public int getFieldCount() {
    return fieldCount;
  }

  public Value getValue(int fieldIndex) {
    int type = SerialTypes.readType(bytes, typeOffsets[Objects.checkIndex(fieldIndex, fieldCount)]);
    return SerialTypes.readValue(type, bytes, offsets[fieldIndex]);
  }
}
