package io.syncline.pages;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.value.Value;
import io.syncline.pages.btree.EditCursor;
import io.syncline.pages.btree.EntryCursor;
import io.syncline.pages.btree.EntryResolver;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.RecordReader;
import io.syncline.pages.btree.SearchKey;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the operations of one key range to the snapshot's rows, and derives their records and
 * index edits. Not thread-safe.
 *
 * <p>An operation is as {@link RowSink} stores it. If the key is not the table's order, it follows
 * a byte that tells whether the snapshot has the key, and the sized record of the key.
 */
final class OperationResolver implements EntryResolver, RowEditor {
  private final TableLayout layout;
  private final PlannedTable table;
  private final List<Source> sources;

  /** Null if the planned rows are still those of the snapshot. */
  private final @Nullable EntryCursor snapshotRows;

  private final @Nullable IndexLayout rowidIndex;
  private final IndexEditor indexEditor;
  private final StoredRow storedRow;
  private final EditedRow editedRow;
  private final RecordBuilder builder = new RecordBuilder();
  private final RecordReader keyFields;
  private byte[] payload = new byte[0];
  private int[] columnIndexes = new int[0];
  private byte[] keyBytes = payload;
  private int keyOffset;
  private int keySize;
  private boolean isStored;

  /** Whether the row exists after the operation. */
  private boolean isPresent;

  private long rowCountChange;
  private boolean hasInserted;

  /** A caller's resolver, with the table's index of each of its columns. */
  @SuppressWarnings("ArrayRecordComponent") // Read for each row, and never compared or modified.
  record Source(RowResolver resolver, int[] columnIndexes) {}

  OperationResolver(PlannedTable table, List<Source> sources, @Nullable EntryCursor snapshotRows) {
    this.table = table;
    this.sources = sources;
    this.snapshotRows = snapshotRows;
    layout = table.layout;
    rowidIndex = layout.findRowidIndex();
    indexEditor = table.openIndexEditor();
    storedRow = new StoredRow(layout);
    editedRow = new EditedRow(layout, storedRow);
    keyFields = new RecordReader(layout.keySlots.length);
  }

  @Override
  public int resolveEntry(EditCursor edit, byte @Nullable [] planned, int offset, int size) {
    int result =
        snapshotRows == null
            ? resolveStoredRow(edit, planned, offset, size)
            : replacePlannedRow(
                edit,
                snapshotRows.findPayload(edit.getKey()),
                extractRecord(planned, offset, size));
    rowCountChange += (isPresent ? 1 : 0) - (planned != null ? 1 : 0);
    hasInserted |= isPresent && !isStored;
    return result;
  }

  /** Returns an array with only the record, which is {@code source} for a large one. */
  static byte @Nullable [] extractRecord(byte @Nullable [] source, int offset, int size) {
    return source == null || size == source.length
        ? source
        : Arrays.copyOfRange(source, offset, offset + size);
  }

  private int resolveStoredRow(EditCursor edit, byte @Nullable [] stored, int offset, int size) {
    if (!tryEditRow(edit, stored, offset, size)) {
      return KEEP;
    }
    indexEditor.editRow(isStored ? storedRow : null, isPresent ? editedRow : null);
    if (!isPresent) {
      return DELETE;
    }
    editedRow.addRecordFields(builder);
    int newSize = builder.buildRecordInBuffer();
    payload = builder.getBuffer();
    return stored != null && Arrays.equals(stored, offset, offset + size, payload, 0, newSize)
        ? KEEP
        : newSize;
  }

  private int replacePlannedRow(
      EditCursor edit, byte @Nullable [] stored, byte @Nullable [] planned) {
    byte[] record = stored;
    if (tryEditRow(edit, stored, 0, stored == null ? 0 : stored.length)) {
      record = isPresent ? editedRow.buildRecord(builder) : null;
    }
    if (Arrays.equals(planned, record)) {
      return KEEP;
    }
    indexEditor.replaceRecord(edit.getKey().getRowid(), planned, record);
    if (record == null) {
      return DELETE;
    }
    payload = record;
    return record.length;
  }

  /** Returns false if the operation leaves the snapshot's row as it is. */
  private boolean tryEditRow(EditCursor edit, byte @Nullable [] stored, int offset, int size) {
    SearchKey key = edit.getKey();
    ByteReader operation = new ByteReader(edit.getOperation(), 0, edit.getOperationSize());
    isStored = stored != null;
    isPresent = isStored;
    if (rowidIndex == null) {
      keyBytes = key.getRecord();
      keySize = key.getRecordSize();
    } else if (edit.getEditCount() > 1 || (operation.readByte() != 0) != isStored) {
      throw rowidIndex.createMismatchError();
    } else {
      keyBytes = edit.getOperation();
      keySize = (int) operation.readVarint();
      keyOffset = operation.skipBytes(keySize);
    }
    if (stored != null) {
      storedRow.loadRecord(key.getRowid(), stored, offset, size);
    }
    editedRow.clearValues(key.getRowid());

    int header = (int) operation.readVarint();
    if (header % 2 == 1) {
      int valueSize = (int) operation.readVarint();
      table.context.tasks().reserveHeap(valueSize);
      operation =
          new ByteReader(table.context.space().readValue((int) operation.readVarint(), valueSize));
    }
    Source source = sources.get(header / 2);
    columnIndexes = source.columnIndexes;
    source.resolver.resolveRow(operation, this);

    if (isStored == isPresent && !(isPresent && editedRow.hasChanges())) {
      return false;
    } else if (isPresent) {
      completeKey(key.getRowid());
      editedRow.completeRow(!isStored);
    }
    return true;
  }

  /** Gives an inserted row its key. The caller may set key columns, but only to equal values. */
  private void completeKey(long rowid) {
    if (layout.rowidSlot >= 0 && editedRow.isChanged(layout.rowidSlot)) {
      checkKeyColumn(editedRow.getColumnValue(layout.rowidSlot).equals(Value.ofInteger(rowid)));
    } else if (!isStored && layout.rowidSlot >= 0 && layout.rowidSlot < layout.columns.length) {
      editedRow.setInteger(layout.rowidSlot, rowid);
    }
    IndexLayout keyIndex = layout.keyIndex;
    if (keyIndex == null) {
      return;
    }
    boolean isKeySet = false;
    for (int slot : layout.keySlots) {
      isKeySet |= editedRow.isChanged(slot);
    }
    if (!isStored) {
      keyFields.parseRecord(keyBytes, keyOffset, keySize);
      for (int field = 0; field < keyIndex.uniqueFieldCount(); field++) {
        if (!editedRow.isChanged(keyIndex.fieldSlots()[field])) {
          editedRow.setValue(keyIndex.fieldSlots()[field], keyFields.getValue(field));
        }
      }
    }
    if (isKeySet) {
      for (int field = 0; field < keyIndex.uniqueFieldCount(); field++) {
        builder.addValue(editedRow.getColumnValue(keyIndex.fieldSlots()[field]));
      }
      checkKeyColumn(
          keyIndex.keyOrder().compareKey(builder.buildRecord(), keyBytes, keyOffset) == 0);
    }
  }

  private void checkKeyColumn(boolean isEqual) {
    if (!isEqual) {
      throw new PageWriteAbortedException(
          "invalid key: an operation changes a key of table " + layout.name);
    }
  }

  @Override
  public byte[] getPayload() {
    return payload;
  }

  @Override
  public void close() {
    indexEditor.close();
    table.recordRows(rowCountChange, hasInserted);
  }

  @Override
  public boolean isStored() {
    return isStored;
  }

  @Override
  public Value getValue(int columnIndex) {
    if (!isStored) {
      throw new IllegalStateException("no row is stored: columnIndex=" + columnIndex);
    }
    return storedRow.getVisibleValue(columnIndexes[columnIndex]);
  }

  @Override
  public void setValue(int columnIndex, Value value) {
    editedRow.setValue(columnIndexes[columnIndex], value);
  }

  @Override
  public void setInteger(int columnIndex, long value) {
    editedRow.setInteger(columnIndexes[columnIndex], value);
  }

  @Override
  public void setBytes(int columnIndex, boolean isText, byte[] source, int offset, int size) {
    editedRow.setBytes(columnIndexes[columnIndex], isText, source, offset, size);
  }

  @Override
  public void insertRow() {
    isPresent = true;
  }

  @Override
  public void deleteRow() {
    isPresent = false;
  }
}
