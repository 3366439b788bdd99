package io.syncline.storage.row;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes many rows per SQL statement, for a table with triggers. FTS5 writes a segment at the end
 * of every statement whose triggers change it, which costs ten times as much as the row.
 */
public final class GroupingTableWriter implements TableWriter {
  /** The first rows are written singly, so that an error in a small merge names its key. */
  private static final int UNGROUPED_ROW_COUNT = 4;

  /** The limits of a statement. */
  private static final int MAX_ROW_COUNT = 128;

  private static final int MAX_PARAMETER_COUNT = 4_096;
  private static final long MAX_QUEUED_BYTES = 4 << 20;

  private final Database database;
  private final Table table;
  private final SqlTableWriter singleWriter;
  private final Map<Shape, List<RowOperation>> groups = new LinkedHashMap<>();
  private long rowCount;
  private long queuedBytes;
  private boolean isRejected;

  private record Shape(RowOperation.Kind kind, List<Integer> columnIds) {}

  /** {@code database} must be in a write transaction until {@link #finishRows}. */
  public GroupingTableWriter(Database database, Table table) {
    this.database = database;
    this.table = table;
    singleWriter = new SqlTableWriter(database, table);
  }

  @Override
  public boolean containsRow(RowKey key) {
    return singleWriter.containsRow(key);
  }

  @Override
  public @Nullable List<Value> findValues(RowKey key) {
    return singleWriter.findValues(key);
  }

  @Override
  public boolean writeRow(RowState change, @Nullable RowOperation operation) {
    if (operation == null || ++rowCount <= UNGROUPED_ROW_COUNT) {
      return singleWriter.writeRow(change, operation);
    }
    RowKey key = operation.key();
    if (operation.kind() == RowOperation.Kind.DELETE) {
      queueOperation(operation);
    } else if (operation.kind() == RowOperation.Kind.UPSERT && !containsRow(key)) {
      queueOperation(
          RowOperation.ofUpsert(
              key, RowValues.addDefaults(table, RowState.ofUpdate(key, operation.cells()))));
    } else {
      List<Cell> cells = operation.cells().stream().filter(cell -> cell.value() != null).toList();
      if (cells.isEmpty()) {
        return containsRow(key);
      }
      queueOperation(RowOperation.ofUpdate(key, cells));
    }
    return true;
  }

  @Override
  public boolean finishRows() {
    writeGroups();
    return !isRejected;
  }

  private void queueOperation(RowOperation operation) {
    List<Integer> columnIds = new ArrayList<>();
    for (Cell cell : operation.cells()) {
      columnIds.add(cell.columnId());
    }
    queuedBytes += RowState.ofUpdate(operation.key(), operation.cells()).estimateHeapBytes();
    Shape shape = new Shape(operation.kind(), columnIds);
    List<RowOperation> group = groups.computeIfAbsent(shape, unused -> new ArrayList<>());
    group.add(operation);
    if (queuedBytes > MAX_QUEUED_BYTES) {
      writeGroups();
    } else if (group.size() == MAX_ROW_COUNT
        || group.size() * (columnIds.size() + table.getKeyColumns().size()) > MAX_PARAMETER_COUNT) {
      groups.remove(shape);
      writeGroup(shape, group);
    }
  }

  private void writeGroups() {
    groups.forEach(this::writeGroup);
    groups.clear();
    queuedBytes = 0;
  }

  private void writeGroup(Shape shape, List<RowOperation> operations) {
    // An ambiguous key's spelling is among the cells of an INSERT.
    boolean bindsKey = shape.kind() != RowOperation.Kind.UPSERT || !table.hasAmbiguousKey();
    List<Column> columns = new ArrayList<>(bindsKey ? table.getKeyColumns() : List.of());
    shape.columnIds().forEach(columnId -> columns.add(table.getColumn(columnId)));
    try (Statement statement =
        database.prepare(formatStatement(shape.kind(), columns, operations.size()))) {
      int index = 1;
      for (RowOperation operation : operations) {
        index = bindsKey ? TableRows.bindKey(statement, table, operation.key(), index) : index;
        for (Cell cell : operation.cells()) {
          statement.bindValue(index++, cell.requireValue());
        }
      }
      if (statement.executeUpdate() < operations.size()) {
        isRejected |=
            shape.kind() != RowOperation.Kind.DELETE
                || operations.stream().anyMatch(operation -> containsRow(operation.key()));
      }
    }
  }

  /** Each row has one parameter for each of {@code columns}. */
  private String formatStatement(RowOperation.Kind kind, List<Column> columns, int count) {
    String tableName = "main." + SqlText.quoteIdentifier(table.getName());
    String values =
        "VALUES " + repeatSql("(" + repeatSql("?", columns.size(), ", ") + ")", count, ", ");
    List<String> names =
        columns.stream().map(column -> SqlText.quoteIdentifier(column.name())).toList();
    return switch (kind) {
      case UPSERT ->
          Text.format(
              "INSERT INTO %s(%s) %s ON CONFLICT DO NOTHING",
              tableName, String.join(", ", names), values);
      case DELETE ->
          Text.format(
              "DELETE FROM %s WHERE (%s) IN (SELECT %s FROM (%s) AS source)",
              tableName,
              String.join(", ", names),
              joinKeyColumns(this::formatSourceKey, ", "),
              values);
      case UPDATE ->
          Text.format(
              "UPDATE %s AS target SET %s FROM (%s) AS source WHERE %s",
              tableName,
              IntStream.range(table.getKeyColumns().size(), columns.size())
                  .mapToObj(index -> names.get(index) + " = " + formatSourceColumn(index))
                  .collect(Collectors.joining(", ")),
              values,
              joinKeyColumns(
                  index -> "target." + names.get(index) + " = " + formatSourceKey(index), " AND "));
    };
  }

  private String joinKeyColumns(IntFunction<String> formatter, String separator) {
    return IntStream.range(0, table.getKeyColumns().size())
        .mapToObj(formatter)
        .collect(Collectors.joining(separator));
  }

  private String formatSourceKey(int index) {
    return formatSourceColumn(index)
        + " COLLATE "
        + table.getKeyColumns().get(index).keyCollation();
  }

  /** The unary plus removes the column's affinity, so that it compares like a parameter. */
  private static String formatSourceColumn(int index) {
    return "+source.column" + (index + 1);
  }

  private static String repeatSql(String sql, int count, String separator) {
    return String.join(separator, Collections.nCopies(count, sql));
  }

  @Override
  public void close() {
    singleWriter.close();
  }
}
