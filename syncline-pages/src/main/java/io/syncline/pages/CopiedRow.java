package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.btree.HeapBudget;
import io.syncline.pages.btree.RecordBuilder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row at a time of a {@link TableCopy}'s target, derived from its source. Not thread-safe. */
final class CopiedRow extends RowImage {
  private final StoredRow sourceRow;
  private final TableCopy.@Nullable ComputedColumns computedColumns;
  private final int[] functionInputs;
  private final int[] functionOutputs;

  /** For each column, its column in the source, or -1. */
  private final int[] sourceColumns;

  /** For each column, the source's field whose bytes it keeps, or -1. */
  private final int[] sourceFields;

  /** For each field with a source field, how many fields from it on are adjacent in the source. */
  private final int[] runLengths;

  /** The defaults, and this row's computed values. */
  private final @Nullable Value[] values;

  CopiedRow(TableLayout source, TableLayout target, TableCopy copy) {
    super(target);
    if ((source.rowidSlot < 0) != (target.rowidSlot < 0)) {
      throw new IllegalArgumentException("only one table has rowids: " + copy);
    }
    sourceRow = new StoredRow(source);
    computedColumns = copy.computedColumns();
    functionInputs =
        computedColumns == null
            ? new int[0]
            : computedColumns.getSourceNames().stream().mapToInt(source::getColumnIndex).toArray();
    functionOutputs =
        computedColumns == null
            ? new int[0]
            : computedColumns.getTargetNames().stream().mapToInt(target::getColumnIndex).toArray();
    sourceColumns = new int[target.columns.length];
    sourceFields = new int[target.columns.length];
    values = new Value[target.columns.length];
    List<String> sourceNames = Arrays.stream(source.columns).map(ColumnLayout::name).toList();
    for (int index = 0; index < values.length; index++) {
      mapColumn(
          index,
          sourceNames.indexOf(copy.sourceColumnsByTarget().get(target.columns[index].name())));
    }
    int[] fieldColumns = target.fieldColumns;
    runLengths = new int[fieldColumns.length];
    for (int field = runLengths.length - 1; field >= 0; field--) {
      boolean continuesRun =
          field + 1 < runLengths.length
              && sourceFields[fieldColumns[field + 1]] == sourceFields[fieldColumns[field]] + 1;
      runLengths[field] = continuesRun ? runLengths[field + 1] + 1 : 1;
    }
  }

  private void mapColumn(int index, int sourceIndex) {
    TableLayout source = sourceRow.layout;
    boolean hasSource = sourceIndex >= 0 && source.columns[sourceIndex].isStored();
    boolean keepsBytes =
        hasSource
            && index != layout.rowidSlot
            && sourceIndex != source.rowidSlot
            && source.columns[sourceIndex].affinity() == layout.columns[index].affinity();
    sourceColumns[index] = hasSource ? sourceIndex : -1;
    sourceFields[index] = keepsBytes ? source.slotFields[sourceIndex] : -1;
    if (!hasSource
        && !layout.columns[index].isGenerated()
        && Arrays.stream(functionOutputs).noneMatch(output -> output == index)) {
      values[index] = layout.getDefaults(index).missingValue();
    }
  }

  /** Starts the row whose source has the given record. */
  void loadSource(long newRowid, byte[] source, int offset, int size) {
    startRow(newRowid);
    sourceRow.loadRecord(newRowid, source, offset, size);
    if (computedColumns != null) {
      Value[] inputs = new Value[functionInputs.length];
      for (int index = 0; index < inputs.length; index++) {
        inputs[index] = sourceRow.getVisibleValue(functionInputs[index]);
      }
      List<Value> outputs = computedColumns.computeValues(Arrays.asList(inputs));
      long outputSize = 0;
      for (int index = 0; index < functionOutputs.length; index++) {
        outputSize += outputs.get(index).getByteCount();
        HeapBudget.checkRecordSize(outputSize);
        values[functionOutputs[index]] =
            layout.convertValue(functionOutputs[index], outputs.get(index));
      }
    }
  }

  void addFields(RecordBuilder builder) {
    int field = 0;
    while (field < runLengths.length) {
      int columnIndex = layout.fieldColumns[field];
      int sourceField = sourceFields[columnIndex];
      if (sourceField >= 0) {
        sourceRow.addFields(sourceField, sourceField + runLengths[field], builder);
        field += runLengths[field];
      } else {
        builder.addValue(
            columnIndex == layout.rowidSlot ? Value.NULL : getColumnValue(columnIndex));
        field++;
      }
    }
  }

  @Override
  Value getColumnValue(int columnIndex) {
    if (columnIndex == layout.rowidSlot) {
      return Value.ofInteger(rowid);
    } else if (sourceColumns[columnIndex] >= 0) {
      return sourceFields[columnIndex] >= 0
          ? sourceRow.getColumnValue(sourceColumns[columnIndex])
          : layout.convertValue(columnIndex, sourceRow.getVisibleValue(sourceColumns[columnIndex]));
    }
    Value value = values[columnIndex];
    return value != null
        ? value
        : layout.convertValue(columnIndex, getComputedValues()[columnIndex]);
  }

  @Override
  void addStoredColumn(int columnIndex, RecordBuilder builder) {
    if (sourceFields[columnIndex] >= 0) {
      sourceRow.addStoredColumn(sourceColumns[columnIndex], builder);
    } else {
      builder.addValue(getColumnValue(columnIndex));
    }
  }
}
