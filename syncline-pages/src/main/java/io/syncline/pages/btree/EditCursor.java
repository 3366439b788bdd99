package io.syncline.pages.btree;

import io.syncline.core.codec.ByteReader;
import io.syncline.pages.file.BigEndian;
import io.syncline.pages.sort.RecordCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Visits each key of an {@link EditSet} once, with its last edit. It starts before the first key,
 * and reuses its arrays. Not thread-safe.
 */
public final class EditCursor {
  final SearchKey key = new SearchKey();
  byte[] sortKey = new byte[Long.BYTES];
  int sortKeySize;
  private final RecordCursor records;
  private final boolean hasRowids;
  private byte[] operation = new byte[16];
  private int operationSize;
  private int editCount;
  private boolean hasRecord;

  EditCursor(EditSet edits, byte @Nullable [] startKey, byte @Nullable [] endKey) {
    records = edits.sorter.openCursor(startKey, endKey);
    hasRowids = edits.keyOrder == null;
    hasRecord = records.advance();
  }

  /** Moves to the next key, and returns false if there is none. */
  public boolean advance() {
    if (!hasRecord) {
      return false;
    }
    sortKeySize = records.getKeySize();
    sortKey = copyBytes(records.getKeyOffset(), sortKeySize, sortKey);
    if (hasRowids) {
      key.rowid =
          ((long) (BigEndian.readInt(sortKey, 0) ^ Integer.MIN_VALUE) << Integer.SIZE)
              | Integer.toUnsignedLong(BigEndian.readInt(sortKey, Integer.BYTES));
    }
    editCount = 0;
    do {
      copyEdit();
      editCount++;
      hasRecord = records.advance();
    } while (hasRecord && records.hasKey(sortKey, sortKeySize));
    return true;
  }

  private void copyEdit() {
    int offset = records.getValueOffset();
    int end = offset + records.getValueSize();
    if (!hasRowids) {
      ByteReader value = new ByteReader(records.getBytes(), offset, end);
      key.recordSize = (int) value.readVarint();
      offset = end - value.getRemaining();
      key.record = copyBytes(offset, key.recordSize, key.record);
      offset += key.recordSize;
    }
    operationSize = end - offset;
    operation = copyBytes(offset, operationSize, operation);
  }

  private byte[] copyBytes(int offset, int size, byte[] buffer) {
    byte[] target = size <= buffer.length ? buffer : new byte[size + Math.min(size, 1024)];
    System.arraycopy(records.getBytes(), offset, target, 0, size);
    return target;
  }

  public SearchKey getKey() {
    return key;
  }

  /** Returns the array that starts with the operation. */
  public byte[] getOperation() {
    return operation;
  }

  public int getOperationSize() {
    return operationSize;
  }

  /** Returns the number of edits that have the key. */
  public int getEditCount() {
    return editCount;
  }

  int compareTo(EditCursor other) {
    return Arrays.compareUnsigned(sortKey, 0, sortKeySize, other.sortKey, 0, other.sortKeySize);
  }
}
