package io.syncline.pages;

import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.RecordReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns changes of rows into edits of their table's indexes. Not thread-safe. */
final class IndexEditor implements AutoCloseable {
  private final IndexStream[] indexes;
  private final IndexStream.Writer[] writers;
  private final RecordBuilder oldEntry = new RecordBuilder();
  private final RecordBuilder newEntry = new RecordBuilder();
  private final StoredRow oldStoredRow;
  private final StoredRow newStoredRow;

  /** The indexes share {@code bufferSize} bytes. */
  IndexEditor(TableLayout layout, List<IndexStream> indexes, int bufferSize) {
    this.indexes = indexes.toArray(new IndexStream[0]);
    writers = new IndexStream.Writer[indexes.size()];
    Arrays.setAll(writers, index -> indexes.get(index).openWriter(bufferSize / writers.length));
    oldStoredRow = new StoredRow(layout);
    newStoredRow = new StoredRow(layout);
  }

  /** Replaces the entries of a stored row with those of its edited version. Null is no row. */
  void editRow(@Nullable StoredRow oldRow, @Nullable EditedRow newRow) {
    for (int index = 0; index < indexes.length; index++) {
      if (oldRow == null
          || newRow == null
          || newRow.isAnyChanged(indexes[index].layout.inputColumns())) {
        replaceEntry(index, oldRow, newRow);
      }
    }
  }

  /** Replaces the entries of one record with those of another. Null is no row. */
  void replaceRecord(long rowid, byte @Nullable [] oldRecord, byte @Nullable [] newRecord) {
    if (indexes.length == 0 || Arrays.equals(oldRecord, newRecord)) {
      return;
    }
    StoredRow oldRow = loadRow(oldStoredRow, rowid, oldRecord);
    StoredRow newRow = loadRow(newStoredRow, rowid, newRecord);
    for (int index = 0; index < indexes.length; index++) {
      replaceEntry(index, oldRow, newRow);
    }
  }

  private static @Nullable StoredRow loadRow(StoredRow row, long rowid, byte @Nullable [] record) {
    if (record == null) {
      return null;
    }
    row.loadRecord(rowid, record, 0, record.length);
    return row;
  }

  private void replaceEntry(int index, @Nullable RowImage oldRow, @Nullable RowImage newRow) {
    int oldSize = buildEntry(indexes[index], oldRow, oldEntry);
    int newSize = buildEntry(indexes[index], newRow, newEntry);
    if (!Arrays.equals(oldEntry.getBuffer(), 0, oldSize, newEntry.getBuffer(), 0, newSize)) {
      if (oldSize > 0) {
        writers[index].addEdit(false, oldEntry.getBuffer(), oldSize);
      }
      if (newSize > 0) {
        writers[index].addEdit(true, newEntry.getBuffer(), newSize);
      }
    }
  }

  /** Returns 0 if the index omits the row, as an enforcing one does if a term is NULL. */
  private static int buildEntry(IndexStream index, @Nullable RowImage row, RecordBuilder entry) {
    if (row == null || !row.addIndexFields(index.layout, entry)) {
      return 0;
    }
    int size = entry.buildRecordInBuffer();
    return index.isEnforcing
            && RecordReader.hasNullField(entry.getBuffer(), index.layout.uniqueFieldCount())
        ? 0
        : size;
  }

  @Override
  public void close() {
    for (IndexStream.Writer writer : writers) {
      writer.close();
    }
  }
}
