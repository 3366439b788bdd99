package io.syncline.storage.migration;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.step.DerivedValues;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a migration changes in the B-trees of a table that it keeps. */
final class TableConversion {
  final TableStorage target;

  /** The source of each index of the target whose entries do not change. */
  final Map<TableStorage.Index, TableStorage.Index> keptIndexes = new LinkedHashMap<>();

  final List<TableStorage.Index> builtIndexes = new ArrayList<>();
  final Map<String, String> sourceColumnsByTarget = new HashMap<>();
  final boolean replacesRows;
  final @Nullable TransformedColumns transformedColumns;

  private final TableStorage source;
  private final StorageSignatures sourceSignatures;
  private final StorageSignatures targetSignatures;

  /** One version of a table, as it is stored and as the catalog has it. */
  record Version(TableStorage storage, Table table) {}

  /** {@code isRedefined} tells that a step is {@link MigrationStep.RedefineTable}. */
  TableConversion(Database database, Version before, Version after, boolean isRedefined) {
    source = before.storage();
    target = after.storage();
    Map<Integer, String> storedNames = new TreeMap<>();
    before.table().getLiveColumns().forEach(column -> storedNames.put(column.id(), column.name()));
    DerivedValues values = new DerivedValues(database, after.table(), storedNames);
    Map<String, Integer> signatures = new HashMap<>();
    sourceSignatures =
        new StorageSignatures(source.layout(), before.table(), Column::id, signatures);
    targetSignatures =
        new StorageSignatures(
            target.layout(), after.table(), column -> values.findOriginal(column).id(), signatures);
    List<Column> computedColumns = new ArrayList<>();
    for (Column column : after.table().getLiveColumns()) {
      String sourceName = storedNames.get(values.findOriginal(column).id());
      if (sourceName != null) {
        sourceColumnsByTarget.put(
            getStoredName(target, column.name()), getStoredName(source, sourceName));
      } else if (values.needsEvaluation(column)
          || (isRedefined && !showsDefault(column, values.findOriginal(column).defaultValue()))) {
        computedColumns.add(column);
      }
    }
    mapGeneratedColumns();
    mapIndexes();
    transformedColumns =
        computedColumns.isEmpty()
            ? null
            : new TransformedColumns(after.table(), computedColumns, values);
    replacesRows =
        transformedColumns != null
            || !keepsColumns()
            || (isRedefined && !target.layout().canReadRecordsOf(source.layout()));
  }

  /** Returns why the page writer cannot build the target, if it cannot. */
  Optional<String> findObstacle() {
    if (source.layout().hasRowid() != target.layout().hasRowid()
        || (target.layout().table().hasRowidAlias() && !source.layout().table().hasRowidAlias())) {
      return Optional.of("its rowids change");
    } else if (builtIndexes.stream().anyMatch(TableStorage.Index::needsUniquenessCheck)) {
      return Optional.of("a unique index must be checked");
    }
    return Optional.empty();
  }

  private boolean showsDefault(Column column, Value value) {
    return !(value instanceof Value.RealValue)
        && target.layout().getDefaultSql(column.name()).equals(value.toString());
  }

  private void mapGeneratedColumns() {
    for (TableInfo.ColumnInfo column : target.getColumns()) {
      for (TableInfo.ColumnInfo candidate : source.getColumns()) {
        if (column.isGenerated() && hasSameValues(candidate, column)) {
          sourceColumnsByTarget.put(column.name(), candidate.name());
        }
      }
    }
  }

  private void mapIndexes() {
    List<TableStorage.Index> candidates = new ArrayList<>(source.indexes());
    for (TableStorage.Index index : target.indexes()) {
      int signature = targetSignatures.getIndexSignature(index);
      Optional<TableStorage.Index> match =
          candidates.stream()
              .filter(candidate -> candidate.needsUniquenessCheck() == index.needsUniquenessCheck())
              .filter(candidate -> sourceSignatures.getIndexSignature(candidate) == signature)
              .findFirst();
      match.ifPresentOrElse(kept -> keptIndexes.put(index, kept), () -> builtIndexes.add(index));
      match.ifPresent(candidates::remove);
    }
  }

  /** A record that is older than a column shows its default, which therefore must not change. */
  private boolean keepsColumns() {
    List<TableInfo.ColumnInfo> before = source.getColumns();
    List<TableInfo.ColumnInfo> after = target.getColumns();
    return before.size() <= after.size()
        && IntStream.range(0, before.size())
            .allMatch(
                index ->
                    hasSameValues(before.get(index), after.get(index))
                        && source
                            .layout()
                            .getDefaultSql(before.get(index).name())
                            .equals(target.layout().getDefaultSql(after.get(index).name())))
        && after.stream().skip(before.size()).noneMatch(this::needsField);
  }

  /** Returns whether a record that ends before the appended {@code column} shows a wrong value. */
  private boolean needsField(TableInfo.ColumnInfo column) {
    return column.isGenerated()
        ? target.layout().isStoredGenerated(column.name())
        : sourceColumnsByTarget.containsKey(column.name());
  }

  private boolean hasSameValues(TableInfo.ColumnInfo before, TableInfo.ColumnInfo after) {
    return sourceSignatures.getColumnSignature(before.name())
        == targetSignatures.getColumnSignature(after.name());
  }

  private static String getStoredName(TableStorage storage, String columnName) {
    return storage
        .layout()
        .table()
        .findColumn(columnName)
        .orElseThrow(() -> new PageWriteAbortedException("column " + columnName + " is missing"))
        .name();
  }
}
