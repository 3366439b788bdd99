package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Operations on one table, which either the page writer or SQL applies. */
final class RowOperations implements RowChanges {
  enum Kind {
    UPSERT,
    UPDATE,
    DELETE,
    /** Exchanges the stored values of the first two columns. */
    SWAP
  }

  record Operation(Kind kind, List<Value> key, Map<String, Value> values) {}

  final List<Operation> operations = new ArrayList<>();
  private final String tableName;
  private final List<String> keyNames;
  private final List<String> columnNames;

  RowOperations(String tableName, List<String> keyNames, List<String> columnNames) {
    this.tableName = tableName;
    this.keyNames = keyNames;
    this.columnNames = List.copyOf(columnNames);
  }

  /** Sets one column of the row with {@code rowid}. */
  static RowOperations ofUpsert(String tableName, long rowid, String columnName, Value value) {
    RowOperations changes = new RowOperations(tableName, List.of("rowid"), List.of(columnName));
    changes.operations.add(
        new Operation(Kind.UPSERT, List.of(Value.ofInteger(rowid)), Map.of(columnName, value)));
    return changes;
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
  public List<String> getKeyColumnNames() {
    return keyNames.contains("rowid") ? List.of() : keyNames;
  }

  @Override
  public int getRowCount() {
    return operations.size();
  }

  @Override
  public List<Value> getKey(int rowIndex) {
    return operations.get(rowIndex).key();
  }

  @Override
  public void resolveRow(int rowIndex, RowEditor row) {
    Operation operation = operations.get(rowIndex);
    if (operation.kind() == Kind.DELETE) {
      row.deleteRow();
    } else if (operation.kind() == Kind.UPSERT) {
      row.insertRow();
    } else if (operation.kind() == Kind.SWAP && row.isStored()) {
      row.setValue(0, row.getValue(1));
      row.setValue(1, row.getValue(0));
    }
    operation.values().forEach((name, value) -> setValue(row, columnNames.indexOf(name), value));
  }

  private static void setValue(RowEditor row, int columnIndex, Value value) {
    if (value instanceof Value.IntegerValue integer) {
      row.setInteger(columnIndex, integer.value());
    } else if (value instanceof Value.BytesValue content) {
      int size = content.getBytes().length;
      byte[] source = new byte[size + 2];
      System.arraycopy(content.getBytes(), 0, source, 1, size);
      row.setBytes(columnIndex, value instanceof Value.TextValue, source, 1, size);
    } else {
      row.setValue(columnIndex, value);
    }
  }

  /** Applies {@code operation} with SQL. An inserted row also gets {@code insertedValues}. */
  void applyWithSql(Database database, Operation operation, Map<String, Value> insertedValues) {
    String condition = " WHERE " + joinAssignments(keyNames, " AND ");
    Object[] key = operation.key().toArray();
    if (operation.kind() == Kind.DELETE) {
      database.execute("DELETE FROM " + tableName + condition, key);
    } else if (operation.kind() == Kind.SWAP) {
      String first = columnNames.get(0);
      String second = columnNames.get(1);
      String assignments = first + " = " + second + ", " + second + " = " + first;
      database.execute("UPDATE " + tableName + " SET " + assignments + condition, key);
    } else if (database.queryLong("SELECT 1 FROM " + tableName + condition, key) != 0) {
      List<Value> parameters = new ArrayList<>(operation.values().values());
      parameters.addAll(operation.key());
      String assignments = joinAssignments(List.copyOf(operation.values().keySet()), ", ");
      if (!assignments.isEmpty()) {
        database.execute(
            "UPDATE " + tableName + " SET " + assignments + condition, parameters.toArray());
      }
    } else if (operation.kind() == Kind.UPSERT) {
      Map<String, Value> values = new LinkedHashMap<>(insertedValues);
      for (int index = 0; index < key.length; index++) {
        values.put(keyNames.get(index), operation.key().get(index));
      }
      values.putAll(operation.values());
      String names = String.join(", ", values.keySet());
      String parameters = String.join(", ", Collections.nCopies(values.size(), "?"));
      database.execute(
          "INSERT INTO " + tableName + "(" + names + ") VALUES (" + parameters + ")",
          values.values().toArray());
    }
  }

  private static String joinAssignments(List<String> names, String separator) {
    return names.stream().map(name -> name + " = ?").collect(Collectors.joining(separator));
  }
}
