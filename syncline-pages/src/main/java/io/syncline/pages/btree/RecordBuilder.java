package io.syncline.pages.btree;

import io.syncline.core.value.Value;
import java.util.Arrays;

/** Encodes one record at a time. Not thread-safe. */
public final class RecordBuilder {
  private final FieldValues singleValue = new FieldValues(1);
  private byte[] types = new byte[64];
  private byte[] body = new byte[256];
  private byte[] reusedRecord = new byte[0];
  private int typesSize;
  private int bodySize;

  public void addValue(Value value) {
    singleValue.setValue(0, value);
    addField(singleValue, 0);
  }

  public void addInteger(long value) {
    addNumber(SerialTypes.selectIntegerType(value), value);
  }

  public void addField(FieldValues values, int index) {
    int type = values.types[index];
    if (type < SerialTypes.EMPTY_BLOB) {
      addNumber(type, values.operands[index]);
      return;
    }
    int size = SerialTypes.getSize(type);
    ensureCapacity(Varints.MAX_SIZE, size);
    typesSize = Varints.writeValue(types, typesSize, type);
    System.arraycopy(values.sources[index], (int) values.operands[index], body, bodySize, size);
    bodySize += size;
  }

  /** Adds the fields of {@code record} from {@code start} to {@code end}, exclusive. */
  public void copyFields(RecordReader record, int start, int end) {
    int typeOffset = record.typeOffsets[start];
    int addedTypesSize = record.typeOffsets[end] - typeOffset;
    int size = record.offsets[end] - record.offsets[start];
    ensureCapacity(addedTypesSize, size);
    System.arraycopy(record.bytes, typeOffset, types, typesSize, addedTypesSize);
    System.arraycopy(record.bytes, record.offsets[start], body, bodySize, size);
    typesSize += addedTypesSize;
    bodySize += size;
  }

  /** Returns the record and starts a new one. */
  public byte[] buildRecord() {
    int headerSize = getHeaderSize();
    byte[] record = new byte[headerSize + bodySize];
    moveRecord(headerSize, record);
    return record;
  }

  /** Moves the record to the start of {@link #getBuffer}, returns its size and starts a new one. */
  public int buildRecordInBuffer() {
    int headerSize = getHeaderSize();
    int size = headerSize + bodySize;
    if (size > reusedRecord.length) {
      reusedRecord = new byte[size + size / 4];
    }
    moveRecord(headerSize, reusedRecord);
    return size;
  }

  public byte[] getBuffer() {
    return reusedRecord;
  }

  private int getHeaderSize() {
    return typesSize
        + (typesSize < Byte.MAX_VALUE
            ? 1
            : Varints.getSize(typesSize + Varints.getSize(typesSize)));
  }

  private void moveRecord(int headerSize, byte[] target) {
    System.arraycopy(types, 0, target, Varints.writeValue(target, 0, headerSize), typesSize);
    System.arraycopy(body, 0, target, headerSize, bodySize);
    typesSize = 0;
    bodySize = 0;
  }

  private void addNumber(int type, long bits) {
    ensureCapacity(1, Long.BYTES);
    types[typesSize++] = (byte) type;
    int start = bodySize;
    bodySize += SerialTypes.getSize(type);
    long remainingBits = bits;
    for (int offset = bodySize - 1; offset >= start; offset--) {
      body[offset] = (byte) remainingBits;
      remainingBits >>= 8;
    }
  }

  private void ensureCapacity(int addedTypesSize, int addedBodySize) {
    if (addedTypesSize > types.length - typesSize || addedBodySize > body.length - bodySize) {
      growBuffers(addedTypesSize, addedBodySize);
    }
  }

  private void growBuffers(int addedTypesSize, int addedBodySize) {
    SerialTypes.checkSize((long) bodySize + addedBodySize);
    types = Arrays.copyOf(types, Math.max(types.length, 2 * (typesSize + addedTypesSize)));
    int size = bodySize + addedBodySize;
    body = Arrays.copyOf(body, Math.max(body.length, size + size / 4));
  }
}
