package io.syncline.pages;

import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.List;

/** Inserts or updates of a table without a declared key. */
final class RowidUpserts implements RowChanges {
  private final String tableName;
  private final List<String> columnNames;
  private final List<Row> rows = new ArrayList<>();

  private record Row(long rowid, List<Value> values) {}

  RowidUpserts(String tableName, String... columnNames) {
    this.tableName = tableName;
    this.columnNames = List.of(columnNames);
  }

  void addRow(long rowid, Value... values) {
    rows.add(new Row(rowid, List.of(values)));
  }

  @Override
  public String getTableName() {
    return tableName;
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public int getRowCount() {
    return rows.size();
  }

  @Override
  public List<Value> getKey(int rowIndex) {
    return List.of(Value.ofInteger(rows.get(rowIndex).rowid()));
  }

  @Override
  public void resolveRow(int rowIndex, RowEditor row) {
    row.insertRow();
    for (int columnIndex = 0; columnIndex < columnNames.size(); columnIndex++) {
      row.setValue(columnIndex, rows.get(rowIndex).values().get(columnIndex));
    }
  }
}
