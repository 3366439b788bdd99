package io.syncline.storage.migration.step;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The stored columns from which a migration derives a row's values: its key, then the sources. */
public final class DerivationInputs {
  private final Table table;
  private final int keyCount;
  private final int[] sourceIds;
  private final List<String> names = new ArrayList<>();
  private final List<Integer> ids;

  /** {@code storedNames} has the columns that the table stores now, in ascending id order. */
  DerivationInputs(Table table, Map<Integer, String> storedNames) {
    this.table = table;
    List<Integer> keyIds = table.getKeyColumns().stream().map(Column::id).toList();
    Set<Integer> readIds = new HashSet<>();
    int maxStoredId = Collections.max(storedNames.keySet());
    for (Column column : table.getColumns()) {
      if (column.id() > maxStoredId) {
        column.getSources().forEach(source -> readIds.add(source.columnId()));
      }
    }
    keyCount = keyIds.size();
    // A key column that is read also gets a cell, because a RowKey normalizes its spelling.
    sourceIds =
        storedNames.keySet().stream().filter(readIds::contains).mapToInt(id -> id).toArray();
    ids = Stream.concat(keyIds.stream(), Arrays.stream(sourceIds).boxed()).toList();
    ids.forEach(id -> names.add(Objects.requireNonNull(storedNames.get(id))));
  }

  /**
   * Returns the index of each source of {@code column} among the inputs, or -1 if it is derived.
   */
  public int[] findSourceIndexes(Column column) {
    return column.getSources().stream()
        .mapToInt(source -> ids.indexOf(source.columnId()))
        .toArray();
  }

  public List<String> getNames() {
    return names;
  }

  public String formatQuery(String tableName) {
    return names.stream()
        .map(SqlText::quoteIdentifier)
        .collect(
            Collectors.joining(
                ", ", "SELECT ", " FROM main." + SqlText.quoteIdentifier(tableName)));
  }

  /** Returns a WHERE clause with a parameter for each key column. */
  public String formatKeyCondition() {
    return IntStream.range(0, keyCount)
        .mapToObj(
            index ->
                SqlText.quoteIdentifier(names.get(index))
                    + " = ? COLLATE "
                    + table.getKeyColumns().get(index).keyCollation())
        .collect(Collectors.joining(" AND ", " WHERE ", ""));
  }

  public List<Value> readValues(Statement row) {
    List<Value> values = new ArrayList<>(names.size());
    while (values.size() < names.size()) {
      values.add(row.getValue(values.size()));
    }
    return values;
  }

  /** Returns the input of a {@link RowDeriver}, which needs the key only to report a failure. */
  public RowState createRow(List<Value> values, boolean needsKey) {
    List<Cell> cells = new ArrayList<>(sourceIds.length);
    for (int index = 0; index < sourceIds.length; index++) {
      cells.add(new Cell(sourceIds[index], Timestamp.ZERO, values.get(keyCount + index)));
    }
    return RowState.ofUpdate(
        needsKey ? RowKey.of(table, values.subList(0, keyCount)) : RowKey.MINIMUM, cells);
  }
}
