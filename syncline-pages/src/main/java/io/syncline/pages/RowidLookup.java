package io.syncline.pages;

import io.syncline.core.value.Value.IntegerValue;
import io.syncline.pages.btree.EntryCursor;
import io.syncline.pages.btree.RecordReader;
import io.syncline.pages.btree.SearchKey;

/** Looks rowids up in the unique index of a table's key. Not thread-safe. */
final class RowidLookup {
  private final IndexLayout index;
  private final EntryCursor cursor;
  private final RecordReader reader;

  RowidLookup(IndexLayout index, EntryCursor cursor) {
    this.index = index;
    this.cursor = cursor;
    reader = new RecordReader(index.fieldSlots().length);
  }

  /** Sets the rowid of {@code key} to that of its record, and returns false if no row has it. */
  boolean tryLoadRowid(SearchKey key) {
    byte[] entry = cursor.findPayload(key);
    if (entry == null) {
      return false;
    }
    reader.parseRecord(entry, 0, entry.length);
    if (!(reader.getValue(index.fieldSlots().length - 1) instanceof IntegerValue rowid)) {
      throw index.createMismatchError();
    }
    key.setRowid(rowid.value());
    return true;
  }
}
