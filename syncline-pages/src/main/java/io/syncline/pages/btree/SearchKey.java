package io.syncline.pages.btree;

/** A rowid of a table B-tree, or the leading fields of a record of an index B-tree. Reusable. */
public final class SearchKey {
  long rowid;
  byte[] record = new byte[0];
  int recordSize;

  public SearchKey setRowid(long newRowid) {
    rowid = newRowid;
    return this;
  }

  /** Refers to the first {@code size} bytes of {@code bytes}, without copying them. */
  public SearchKey setRecord(byte[] bytes, int size) {
    record = bytes;
    recordSize = size;
    return this;
  }

  public long getRowid() {
    return rowid;
  }

  /** Returns the array that starts with the record. */
  public byte[] getRecord() {
    return record;
  }

  public int getRecordSize() {
    return recordSize;
  }
}
