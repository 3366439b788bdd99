package io.syncline.storage.page.btree;

import io.syncline.core.row.Value;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.Objects;

/** Locates the fields of one record at a time, without copying it. Not thread-safe. */
public final class RecordReader {
  final int[] types;
  final int[] offsets;
  byte[] bytes = new byte[0];
  private int fieldCount;

  public RecordReader(int maxFieldCount) {
    types = new int[maxFieldCount];
    offsets = new int[maxFieldCount];
  }

  public void parseRecord(byte[] source, int offset, int size) {
    bytes = source;
    long headerEnd = offset + Varints.readValue(source, offset);
    long bodyOffset = headerEnd;
    int typeOffset = Varints.skipValue(source, offset);
    int count = 0;
    for (; typeOffset < headerEnd && count < types.length; count++) {
      int type = SerialTypes.readType(source, typeOffset);
      types[count] = type;
      offsets[count] = (int) bodyOffset;
      bodyOffset += SerialTypes.getSize(type);
      typeOffset = Varints.skipValue(source, typeOffset);
    }
    fieldCount = count;
    if (typeOffset != headerEnd || bodyOffset - offset != size) {
      throw new PageWriteAbortedException(
          "corrupt record: its fields do not add up to size=" + size);
    }
  }

  /** Returns the number of stored fields, which omits the columns that were added later. */
  public int getFieldCount() {
    return fieldCount;
  }

  public Value getValue(int fieldIndex) {
    int type = types[Objects.checkIndex(fieldIndex, fieldCount)];
    int offset = offsets[fieldIndex];
    if (type == SerialTypes.NULL) {
      return Value.NULL;
    } else if (type == SerialTypes.REAL) {
      double real = Double.longBitsToDouble(SerialTypes.readNumber(type, bytes, offset));
      return Double.isNaN(real) ? Value.NULL : Value.ofReal(real);
    } else if (type < SerialTypes.EMPTY_BLOB) {
      return Value.ofInteger(SerialTypes.readNumber(type, bytes, offset));
    }
    byte[] content = Arrays.copyOfRange(bytes, offset, offset + SerialTypes.getSize(type));
    return SerialTypes.isText(type) ? Value.ofText(content) : Value.ofBlob(content);
  }
}
