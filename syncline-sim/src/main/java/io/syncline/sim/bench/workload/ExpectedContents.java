package io.syncline.sim.bench.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.syncline.core.value.Value;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.ReferenceModel;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The rows that the reference model defines for the base and a set of edits. Edits can be added
 * from several threads; rows are read, from any thread, after the last addition.
 */
public final class ExpectedContents {
  private static final int MAX_RETAINED_EDIT_COUNT = 6_000_000;

  private final Workload workload;
  private final int samplingInterval;
  private final List<Map<Long, List<Edit>>> editsByTable;

  /** Bounds the heap by covering only a sample of the rows if {@code editCount} is very large. */
  public ExpectedContents(Workload workload, long editCount) {
    this.workload = workload;
    samplingInterval = (int) (1 + editCount / MAX_RETAINED_EDIT_COUNT);
    editsByTable =
        Stream.<Map<Long, List<Edit>>>generate(HashMap::new)
            .limit(workload.tables().size())
            .toList();
  }

  /** Returns the contents after all edits of the authors. */
  public static ExpectedContents of(Workload workload, Collection<Author> authors) {
    ExpectedContents contents =
        new ExpectedContents(workload, authors.stream().mapToLong(Author::editCount).sum());
    authors.parallelStream().map(workload::generateEdits).forEach(contents::addEdits);
    return contents;
  }

  public synchronized void addEdits(List<Edit> edits) {
    for (Edit edit : edits) {
      if (coversRow(edit.rowIndex())) {
        editsByTable
            .get(edit.table().index())
            .computeIfAbsent(edit.rowIndex(), rowIndex -> new ArrayList<>(2))
            .add(edit);
      }
    }
  }

  Workload getWorkload() {
    return workload;
  }

  /** Returns n if one row in n is covered. */
  public int getSamplingInterval() {
    return samplingInterval;
  }

  boolean coversRow(long rowIndex) {
    return samplingInterval == 1 || Seeds.deriveSeed(0, rowIndex) % samplingInterval == 0;
  }

  Set<Long> getEditedRowIndexes(TableSpec table) {
    return editsByTable.get(table.index()).keySet();
  }

  /** Returns the row's values by column index, or empty if the row is not visible. */
  Optional<IntFunction<Value>> findRow(TableSpec table, long rowIndex) {
    boolean isInBase = rowIndex >= 0 && rowIndex < table.rowCount();
    IntFunction<Value> baseRow =
        columnIndex -> workload.generateBaseValue(table, rowIndex, columnIndex);
    List<Edit> edits = editsByTable.get(table.index()).get(rowIndex);
    if (edits == null) {
      return isInBase ? Optional.of(baseRow) : Optional.empty();
    }
    RowId rowId = RowId.of(table.index(), SqlValue.of(rowIndex));
    ReferenceModel model = new ReferenceModel();
    edits.forEach(edit -> model.addEdit(toModelEdit(rowId, edit)));
    Map<Integer, SqlValue> defaults =
        toModelValues(
            (1L << table.columns().size()) - 1,
            columnIndex -> table.columns().get(columnIndex).kind().getDefaultValue());
    return model
        .evaluateRow(
            rowId, isInBase ? toModelValues(table.getColumnMask(1), baseRow) : null, defaults)
        .map(row -> columnIndex -> fromModelValue(row.getOrDefault(columnIndex, SqlValue.NULL)));
  }

  private static io.syncline.sim.model.Edit toModelEdit(RowId rowId, Edit edit) {
    return new io.syncline.sim.model.Edit(
        io.syncline.sim.model.Edit.Kind.valueOf(edit.kind().name()),
        rowId,
        new EditTime(edit.clock(), edit.author().siteId()),
        toModelValues(edit.columnMask(), edit::generateValue));
  }

  private static Map<Integer, SqlValue> toModelValues(
      long columnMask, IntFunction<Value> valueByColumnIndex) {
    Map<Integer, SqlValue> values = new HashMap<>();
    for (int columnIndex : TableSpec.listColumnIndexes(columnMask)) {
      values.put(columnIndex, SqlValue.of(valueByColumnIndex.apply(columnIndex).toObject()));
    }
    return values;
  }

  private static Value fromModelValue(SqlValue value) {
    return switch (value.storageClass()) {
      case NULL -> Value.NULL;
      case INTEGER -> Value.ofInteger(value.bits());
      case REAL -> Value.ofReal(value.getReal());
      case TEXT, BLOB -> Value.ofText(value.bytes().getBytes(ISO_8859_1));
    };
  }
}
