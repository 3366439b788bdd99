package io.syncline.storage.page.btree;

import io.syncline.core.row.Value;
import io.syncline.core.row.Value.BytesValue;
import io.syncline.core.row.Value.IntegerValue;
import io.syncline.core.row.Value.RealValue;
import io.syncline.core.row.Value.TextValue;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.Arrays;

/** Encodes one record at a time. Field contents are copied only once. Not thread-safe. */
public final class RecordBuilder {
  /** SQLite's default SQLITE_MAX_LENGTH. */
  private static final int MAX_RECORD_SIZE = 1_000_000_000;

  private static final byte[] NUMBER_SOURCE = new byte[0];

  private int[] types = new int[16];
  private byte[][] sources = new byte[16][];

  /** The offset of each field in its source, or the bits of a number. */
  private long[] operands = new long[16];

  private int fieldCount;
  private int typesSize;
  private long bodySize;

  public void addValue(Value value) {
    if (value instanceof IntegerValue integer) {
      addInteger(integer.value());
    } else if (value instanceof BytesValue content) {
      int emptyType = value instanceof TextValue ? SerialTypes.EMPTY_TEXT : SerialTypes.EMPTY_BLOB;
      checkSize(content.getBytes().length);
      addField(emptyType + 2 * content.getBytes().length, content.getBytes(), 0);
    } else if (value instanceof RealValue real) {
      addField(SerialTypes.REAL, NUMBER_SOURCE, Double.doubleToRawLongBits(real.value()));
    } else {
      addField(SerialTypes.NULL, NUMBER_SOURCE, 0);
    }
  }

  public void addInteger(long value) {
    addField(SerialTypes.selectIntegerType(value), NUMBER_SOURCE, value);
  }

  /** Adds a field of {@code record}, whose bytes must stay unchanged until {@link #buildRecord}. */
  public void copyField(RecordReader record, int fieldIndex) {
    addField(record.types[fieldIndex], record.bytes, record.offsets[fieldIndex]);
  }

  /** Returns the record and starts a new one. */
  public byte[] buildRecord() {
    int headerSize = typesSize + Varints.getSize(typesSize + Varints.getSize(typesSize));
    checkSize(headerSize + bodySize);
    byte[] record = new byte[headerSize + (int) bodySize];
    int typeOffset = Varints.writeValue(record, 0, headerSize);
    int bodyOffset = headerSize;
    for (int index = 0; index < fieldCount; index++) {
      typeOffset = Varints.writeValue(record, typeOffset, types[index]);
      int size = SerialTypes.getSize(types[index]);
      long operand = operands[index];
      if (sources[index] == NUMBER_SOURCE) {
        for (int offset = bodyOffset + size - 1; offset >= bodyOffset; offset--) {
          record[offset] = (byte) operand;
          operand >>= 8;
        }
      } else {
        System.arraycopy(sources[index], (int) operand, record, bodyOffset, size);
      }
      bodyOffset += size;
    }
    fieldCount = 0;
    typesSize = 0;
    bodySize = 0;
    return record;
  }

  private void addField(int type, byte[] source, long operand) {
    if (fieldCount == types.length) {
      types = Arrays.copyOf(types, 2 * fieldCount);
      sources = Arrays.copyOf(sources, 2 * fieldCount);
      operands = Arrays.copyOf(operands, 2 * fieldCount);
    }
    types[fieldCount] = type;
    sources[fieldCount] = source;
    operands[fieldCount++] = operand;
    typesSize += type < 0x80 ? 1 : Varints.getSize(type);
    bodySize += SerialTypes.getSize(type);
  }

  private static void checkSize(long size) {
    if (size > MAX_RECORD_SIZE) {
      throw new PageWriteAbortedException("a row exceeds maxRecordSize=" + MAX_RECORD_SIZE);
    }
  }
}
