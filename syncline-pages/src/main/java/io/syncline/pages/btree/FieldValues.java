package io.syncline.pages.btree;

import io.syncline.core.value.Value;
import java.util.Arrays;

/**
 * Values by index in the form in which records store them, so that setting one allocates nothing.
 * Text and blobs refer to the caller's arrays. Not thread-safe.
 */
public final class FieldValues {
  private static final int UNSET = -1;

  final int[] types;
  final byte[][] sources;

  /** The offset of each value in its source, or the bits of a number. */
  final long[] operands;

  public FieldValues(int count) {
    types = new int[count];
    sources = new byte[count][];
    operands = new long[count];
    Arrays.fill(types, UNSET);
  }

  public boolean isSet(int index) {
    return types[index] != UNSET;
  }

  public void unsetValue(int index) {
    types[index] = UNSET;
  }

  public void setInteger(int index, long value) {
    types[index] = SerialTypes.selectIntegerType(value);
    operands[index] = value;
  }

  public void setBytes(int index, boolean isText, byte[] source, int offset, int size) {
    types[index] = SerialTypes.selectBytesType(isText, size);
    sources[index] = source;
    operands[index] = offset;
  }

  public void setValue(int index, Value value) {
    if (value instanceof Value.IntegerValue integer) {
      setInteger(index, integer.value());
    } else if (value instanceof Value.BytesValue content) {
      byte[] bytes = content.getBytes();
      setBytes(index, value instanceof Value.TextValue, bytes, 0, bytes.length);
    } else if (value instanceof Value.RealValue real) {
      types[index] = SerialTypes.REAL;
      operands[index] = Double.doubleToRawLongBits(real.value());
    } else {
      types[index] = SerialTypes.NULL;
    }
  }

  public Value getValue(int index) {
    int type = types[index];
    return type < SerialTypes.EMPTY_BLOB
        ? SerialTypes.decodeNumber(type, operands[index])
        : SerialTypes.readValue(type, sources[index], (int) operands[index]);
  }

  public Value.StorageClass getStorageClass(int index) {
    int type = types[index];
    if (type >= SerialTypes.EMPTY_BLOB) {
      return SerialTypes.isText(type) ? Value.StorageClass.TEXT : Value.StorageClass.BLOB;
    } else if (type == SerialTypes.NULL) {
      return Value.StorageClass.NULL;
    }
    return type == SerialTypes.REAL ? Value.StorageClass.REAL : Value.StorageClass.INTEGER;
  }
}
