package io.syncline.sim.bench.workload;

import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table of the workload across all schema versions. Bit {@code i} of a column mask stands for
 * {@code columns.get(i)}. The base has the row indexes {@code 0..rowCount-1}.
 */
public record TableSpec(
    int index,
    String name,
    KeyKind keyKind,
    int rowCount,
    List<ColumnSpec> columns,
    List<IndexSpec> indexes) {

  /** A secondary index on a comma-separated column list. */
  public record IndexSpec(String columnList, int addedVersion) {}

  public List<Value> createKey(long rowIndex) {
    return keyKind.createKey(index, rowIndex);
  }

  public Value generateValue(int columnIndex, long valueSeed, long rowIndex) {
    long seed = Seeds.deriveSeed(valueSeed, columnIndex);
    return columns.get(columnIndex).kind().generateValue(seed, rowIndex);
  }

  /** Returns a key for the row that is unique across tables. */
  long getRowId(long rowIndex) {
    return rowIndex << Byte.SIZE | index;
  }

  long getColumnMask(int version) {
    long mask = 0;
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      mask |= columns.get(columnIndex).existsAt(version) ? 1L << columnIndex : 0;
    }
    return mask;
  }

  /** Returns the positions of the set bits in ascending order. */
  public static int[] listColumnIndexes(long columnMask) {
    int[] columnIndexes = new int[Long.bitCount(columnMask)];
    long remainingMask = columnMask;
    for (int position = 0; remainingMask != 0; remainingMask &= remainingMask - 1) {
      columnIndexes[position++] = Long.numberOfTrailingZeros(remainingMask);
    }
    return columnIndexes;
  }

  /** Returns the key column names, followed by the names of the masked columns. */
  List<String> listColumnNames(long columnMask, int version) {
    List<String> names = new ArrayList<>(keyKind.getColumnNames());
    for (int columnIndex : listColumnIndexes(columnMask)) {
      names.add(columns.get(columnIndex).getName(version));
    }
    return names;
  }

  /** Returns the statements that take this table from the previous version to {@code version}. */
  List<String> createDdl(int version) {
    boolean isRebuilt = columns.stream().anyMatch(column -> column.convertedVersion() == version);
    List<String> statements = version == 1 ? createTableDdl(name, 1) : createAlterDdl(version);
    if (isRebuilt) {
      statements.addAll(createRebuildDdl(version));
    }
    for (IndexSpec spec : indexes) {
      if (spec.addedVersion() == version || (isRebuilt && spec.addedVersion() < version)) {
        statements.add(
            Text.format(
                "CREATE INDEX %s_by_%s ON %s (%s)",
                name, spec.columnList().replace(", ", "_"), name, spec.columnList()));
      }
    }
    return statements;
  }

  private List<String> createRebuildDdl(int version) {
    List<String> values = new ArrayList<>(keyKind.getColumnNames());
    for (int columnIndex : listColumnIndexes(getColumnMask(version))) {
      ColumnSpec column = columns.get(columnIndex);
      String columnName = column.getName(version);
      values.add(
          column.convertedVersion() == version
              ? "CAST(round(" + columnName + " * 100) AS INTEGER)"
              : columnName);
    }
    List<String> statements = createTableDdl("rebuilt", version);
    statements.add("INSERT INTO rebuilt SELECT " + String.join(", ", values) + " FROM " + name);
    statements.add("DROP TABLE " + name);
    statements.add("ALTER TABLE rebuilt RENAME TO " + name);
    return statements;
  }

  private List<String> createTableDdl(String tableName, int version) {
    String keyColumns =
        keyKind.getColumnNames().stream()
            .map(keyName -> keyName + " " + keyKind.getDeclaration())
            .collect(Collectors.joining(", "));
    String valueColumns =
        columns.stream()
            .filter(column -> column.existsAt(version))
            .map(column -> column.formatDefinition(version))
            .collect(Collectors.joining(", "));
    String key = String.join(", ", keyKind.getColumnNames());
    return new ArrayList<>(
        List.of(
            Text.format(
                "CREATE TABLE %s (%s, %s, PRIMARY KEY (%s))",
                tableName, keyColumns, valueColumns, key)));
  }

  private List<String> createAlterDdl(int version) {
    List<String> statements = new ArrayList<>();
    String prefix = "ALTER TABLE " + name;
    for (ColumnSpec column : columns) {
      String oldName = column.getName(version - 1);
      if (column.addedVersion() == version) {
        statements.add(prefix + " ADD COLUMN " + oldName + " " + column.kind().getDeclaration());
      } else if (column.renamedVersion() == version) {
        statements.add(prefix + " RENAME COLUMN " + oldName + " TO " + column.getName(version));
      } else if (column.droppedVersion() == version) {
        statements.add(prefix + " DROP COLUMN " + oldName);
      }
    }
    return statements;
  }
}
