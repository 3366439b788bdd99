package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table in a database's current schema, whose constraints can read generated columns and columns
 * that later migrations derive from those of a correction. A generated column has a negative id.
 */
final class LiveTable implements AutoCloseable {
  /** Precedes every stored write. */
  private static final Timestamp CORRECTION_TIME = new Timestamp(1, Migration.RESIDUAL_SITE_ID);

  private final Table table;
  private final TableInfo info;
  private final TableDefinition definition;
  private final Map<String, Integer> idsByName = new LinkedHashMap<>();
  private final SqliteEvaluator evaluator;

  /** Has one table with the same columns and no constraints; null until a row needs it. */
  private @Nullable Database scratch;

  LiveTable(Database database, Table table) {
    this.table = table;
    info = TableInfo.readTable(database, table.getName());
    definition =
        TableDefinition.parse(
            SchemaObject.find(database, "table", table.getName()).orElseThrow().sql());
    evaluator = new SqliteEvaluator(table);
    table.getLiveColumns().forEach(column -> idsByName.put(foldCase(column.name()), column.id()));
    info.columns().stream()
        .filter(TableInfo.ColumnInfo::isGenerated)
        .forEach(column -> idsByName.put(foldCase(column.name()), -idsByName.size()));
  }

  /**
   * The columns of a constraint.
   *
   * @param inputIds the stored columns, of any version, on which they depend
   */
  record Columns(List<String> names, List<Integer> ids, List<Integer> inputIds) {}

  Table getTable() {
    return table;
  }

  /**
   * Returns the live column of {@code table} that has the values of {@code columnId}. A transform
   * gives each column that it reads a new id.
   */
  static Optional<Column> findUnchangedColumn(Table table, int columnId) {
    Column column = table.getColumn(columnId);
    return !column.isDropped()
        ? Optional.of(column)
        : table.getColumns().stream()
            .filter(
                copy ->
                    table.getLineage().isExactCopy(copy.id())
                        && table.getLineage().replaces(copy.id(), columnId)
                        && copy.getSources().get(0).columnId() == columnId)
            .flatMap(copy -> findUnchangedColumn(table, copy.id()).stream())
            .findFirst();
  }

  /** Returns the case-folded names of the columns that an INSERT fills, in their order. */
  List<String> listStoredNames() {
    return info.getStoredColumns().stream().map(column -> foldCase(column.name())).toList();
  }

  /** Ignores the {@code words} that name no column. */
  Columns resolveColumns(List<String> words) {
    List<String> names =
        words.stream().map(SqlText::foldCase).filter(idsByName::containsKey).toList();
    List<Integer> storedIds =
        names.stream()
            .flatMap(
                name ->
                    definition.findInputColumns(Tokenizer.tokenize(quoteIdentifier(name))).stream())
            .map(name -> idsByName.getOrDefault(name, 0))
            .filter(id -> id > 0)
            .toList();
    return new Columns(
        names,
        names.stream().map(idsByName::get).toList(),
        table.getColumns().stream()
            .map(Column::id)
            .filter(id -> storedIds.stream().anyMatch(storedId -> readsColumn(storedId, id)))
            .toList());
  }

  boolean readsColumn(int columnId, int sourceId) {
    return columnId == sourceId || table.getLineage().dependsOn(columnId, sourceId);
  }

  /**
   * Returns what {@code columns} show for a row that has {@code values} on an earlier version, and
   * then {@code laterWrites}. Returns no values if a generated column fails on it.
   */
  Map<Integer, Value> computeValues(
      Columns columns, Map<Integer, Value> values, RowState laterWrites) {
    Map<Integer, Cell> cells = new TreeMap<>();
    values.forEach((id, value) -> cells.put(id, new Cell(id, CORRECTION_TIME, value)));
    table.getKeyColumns().forEach(column -> cells.remove(column.id()));
    laterWrites.cells().forEach(cell -> cells.put(cell.columnId(), cell));
    Map<Integer, Value> shown = new TreeMap<>();
    RowReader.putValues(
        table.getCellColumns(),
        new RowDeriver(table, evaluator, (column, row) -> {})
            .deriveValues(
                table.getCellColumns(),
                RowState.ofUpdate(laterWrites.key(), List.copyOf(cells.values()))),
        shown);
    RowReader.putValues(
        table.getKeyColumns(), KeyVersions.toStoredValues(table, laterWrites.key()), shown);
    for (Column column : table.getKeyColumns()) {
      if (!column.isWidenedKey()) { // A RowKey lacks the spelling of a collated value.
        shown.computeIfPresent(column.id(), values::getOrDefault);
      }
    }
    if (columns.ids.stream().anyMatch(id -> id < 0)) {
      return computeGeneratedValues(columns, shown);
    }
    shown.keySet().retainAll(columns.ids);
    return shown;
  }

  private Map<Integer, Value> computeGeneratedValues(Columns columns, Map<Integer, Value> stored) {
    if (scratch == null) {
      scratch = Database.createInMemory();
      scratch.executeScript(
          idsByName.keySet().stream()
              .map(this::formatColumn)
              .collect(Collectors.joining(", ", "BEGIN; CREATE TABLE candidate(", ")")));
    }
    Map<Integer, Value> values = new TreeMap<>();
    try {
      scratch.execute("DELETE FROM candidate");
      scratch.execute(
          "INSERT INTO candidate VALUES (" + "?, ".repeat(stored.size() - 1) + "?)",
          table.getLiveColumns().stream().map(column -> stored.get(column.id())).toArray());
      scratch.forEachRow(
          columns.names.stream()
              .map(SqlText::quoteIdentifier)
              .collect(Collectors.joining(", ", "SELECT ", " FROM candidate")),
          row -> columns.ids.forEach(id -> values.put(id, row.getValue(columns.ids.indexOf(id)))));
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
    }
    return values;
  }

  private String formatColumn(String name) {
    ColumnDefinition column = definition.findColumn(name).orElseThrow();
    return Stream.of(Constraint.Kind.COLLATE, Constraint.Kind.GENERATED)
        .flatMap(kind -> column.findConstraint(kind).stream())
        .map(constraint -> " " + SqlText.getSource(definition.sql(), constraint.tokens()))
        .collect(
            Collectors.joining(
                "",
                quoteIdentifier(name) + " " + info.findColumn(name).orElseThrow().getAffinity(),
                ""));
  }

  @Override
  public void close() {
    evaluator.close();
    if (scratch != null) {
      scratch.close();
    }
  }
}
