package io.syncline.pages;

import io.syncline.core.schema.Affinity;
import io.syncline.core.value.Value;
import io.syncline.pages.btree.EditResolver;
import io.syncline.pages.btree.HeapBudget;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.TreeKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the caller for each row's operation, and derives its record and its index edits. */
final class RowEditResolver implements EditResolver<RowEdit>, RowEditor {
  private final TableLayout layout;
  private final IndexPlan[] indexPlans;
  private final boolean needsStoredKeys;
  private final StoredRow storedRow;
  private final EditedRow editedRow;
  private final RecordBuilder builder = new RecordBuilder();
  private int[] columnIndexes = new int[0];
  private boolean isStored;

  /** Whether the row exists after the operation. */
  private boolean isPresent;

  RowEditResolver(TableLayout layout, List<IndexPlan> indexPlans) {
    this.layout = layout;
    this.indexPlans = indexPlans.toArray(IndexPlan[]::new);
    needsStoredKeys =
        layout.keyIndex != null && indexPlans.stream().anyMatch(index -> index.isEnforcing);
    storedRow = new StoredRow(layout);
    editedRow = new EditedRow(layout, storedRow);
  }

  @Override
  public byte @Nullable [] resolveAbsentEntry(RowEdit edit) {
    chooseOperation(edit, false);
    return applyOperation(edit);
  }

  @Override
  public byte @Nullable [] resolveStoredEntry(RowEdit edit, byte[] source, int offset, int size) {
    storedRow.loadRecord(edit.getRowid(), source, offset, size);
    chooseOperation(edit, true);
    if (isPresent && !editedRow.hasChanges()) {
      edit.cancelIndexEdits();
      return source;
    }
    return applyOperation(edit);
  }

  private void chooseOperation(RowEdit edit, boolean hasEntry) {
    IndexLayout rowidIndex = layout.findRowidIndex();
    if (rowidIndex != null && edit.hasNewRowid == hasEntry) {
      throw IndexPlan.createMismatchError(rowidIndex);
    }
    isStored = hasEntry;
    isPresent = hasEntry;
    columnIndexes = edit.source.columnIndexes;
    editedRow.clearValues(edit.getRowid());
    edit.source.changes.resolveRow(edit.rowIndex, this);
    edit.isInserted = isPresent && !isStored;
  }

  private byte @Nullable [] applyOperation(RowEdit edit) {
    if (isPresent) {
      completeKey(edit);
      editedRow.completeRow(!isStored);
    }
    IndexEdit indexEdits = null;
    long entryByteCount = 0;
    for (IndexPlan index : indexPlans) {
      if (isStored != isPresent
          || (isPresent && editedRow.isAnyChanged(index.layout.inputColumns()))) {
        byte[] oldEntry = isStored ? storedRow.buildIndexEntry(index.layout, builder) : null;
        byte[] newEntry = isPresent ? editedRow.buildIndexEntry(index.layout, builder) : null;
        entryByteCount +=
            Math.max(
                oldEntry == null ? 0 : oldEntry.length, newEntry == null ? 0 : newEntry.length);
        HeapBudget.checkRecordSize(entryByteCount);
        indexEdits = index.prependEdits(oldEntry, newEntry, indexEdits);
      }
    }
    if (needsStoredKeys && isPresent && indexEdits != null) {
      List<Value> storedKey = Arrays.stream(layout.keySlots).mapToObj(this::readKeyValue).toList();
      edit.storedKey = storedKey.equals(edit.getKeyValues()) ? null : storedKey;
    }
    edit.replaceIndexEdits(indexEdits);
    return isPresent ? editedRow.buildRecord(builder) : null;
  }

  /** A record holds an integral value of a REAL column as an integer. */
  private Value readKeyValue(int slot) {
    Value value = editedRow.getColumnValue(slot);
    return layout.columns[slot].affinity() == Affinity.REAL
            && value instanceof Value.IntegerValue integer
        ? Value.ofReal((double) integer.value())
        : value;
  }

  /** Gives an inserted row its key. The caller may set key columns, but only to equal values. */
  private void completeKey(RowEdit edit) {
    boolean isKeySet = false;
    for (int slot : layout.keySlots) {
      isKeySet |= editedRow.isChanged(slot);
    }
    if (isStored && !isKeySet) {
      return;
    }
    if (!isKeySet && layout.keyIndex == null) {
      if (layout.rowidSlot < layout.columns.length) {
        editedRow.setInteger(layout.rowidSlot, edit.getRowid());
      }
      return;
    }
    List<Value> key = edit.getKeyValues();
    for (int index = 0; !isStored && index < key.size(); index++) {
      int slot = layout.keySlots[index];
      if (slot < layout.columns.length && !editedRow.isChanged(slot)) {
        editedRow.setValue(slot, key.get(index));
      }
    }
    if (isKeySet) {
      checkKeyColumns(key);
    }
  }

  private void checkKeyColumns(List<Value> key) {
    List<Value> columnValues = new ArrayList<>();
    for (int slot : layout.keySlots) {
      columnValues.add(editedRow.getColumnValue(slot));
    }
    TreeKey expected = layout.encodeKey(key, builder);
    TreeKey actual = layout.encodeKey(columnValues, builder);
    IndexLayout keyIndex = layout.keyIndex;
    if (keyIndex == null
        ? expected.getRowid() != actual.getRowid()
        : keyIndex.keyOrder().compareKey(expected.getRecord(), actual.getRecord(), 0) != 0) {
      throw layout.createKeyError(columnValues);
    }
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
