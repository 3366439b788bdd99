package io.syncline.storage.migration.step;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.row.RowDeriver;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Derivation;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * SQL for the values that a table's columns have after a migration, in terms of the stored row
 * {@link #ROW_ALIAS}.
 *
 * <p>An expression is inlined where that gives the result of {@link RowDeriver}. Otherwise, and if
 * it fails on a row, the deriver's results are staged in a temporary table.
 */
public final class DerivedValues implements AutoCloseable {
  static final String ROW_ALIAS = "_syncline_row";
  private static final String STAGING_TABLE = "temp._syncline_derived";

  /** Inlining repeats a shared intermediate result for each of its readers. */
  private static final int MAX_INLINED_TERM_COUNT = 64;

  private final Database database;
  private final Table table;
  private final Map<Integer, String> storedNames;
  private final List<Value> parameters = new ArrayList<>();
  private boolean isStaged;

  /** {@code storedNames} has the columns that the table stores now, in ascending id order. */
  public DerivedValues(Database database, Table table, Map<Integer, String> storedNames) {
    this.database = database;
    this.table = table;
    this.storedNames = storedNames;
  }

  /** Returns the column of which {@code column} is an exact copy, or {@code column}. */
  public Column findOriginal(Column column) {
    return !storedNames.containsKey(column.id()) && table.getLineage().isExactCopy(column.id())
        ? findOriginal(table.getColumn(column.getSources().get(0).columnId()))
        : column;
  }

  public boolean needsEvaluation(Column column) {
    Column original = findOriginal(column);
    return !storedNames.containsKey(original.id()) && original.derivation() != null;
  }

  boolean canInline(Column column) {
    Deque<Column> pending = new ArrayDeque<>(List.of(column));
    for (int termCount = 0; !pending.isEmpty(); termCount++) {
      Column term = findOriginal(pending.remove());
      if (termCount > MAX_INLINED_TERM_COUNT) {
        return false;
      } else if (!storedNames.containsKey(term.id())) {
        term.getSources().forEach(source -> pending.add(table.getColumn(source.columnId())));
      }
    }
    return succeedsOnEveryRow(column);
  }

  /** A scan costs less than the statement journal that undoing a failed write would need. */
  private boolean succeedsOnEveryRow(Column column) {
    String storableTypes = formatTypes(findOriginal(column)::canStore);
    try {
      return !executeStatement(
          Text.format(
              "SELECT 1 FROM main.%s AS %s WHERE typeof(%s) NOT IN (%s)",
              quoteIdentifier(table.getName()), ROW_ALIAS, formatValue(column), storableTypes));
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return false;
    }
  }

  /** Returns SQL for the value of {@code column}, for the next {@link #executeStatement}. */
  String formatValue(Column column) {
    Column original = findOriginal(column);
    Derivation derivation = original.derivation();
    if (storedNames.containsKey(original.id())) {
      return formatStoredValue(original.id());
    } else if (derivation == null) {
      parameters.add(original.defaultValue());
      return "?" + parameters.size();
    } else if (isStaged) {
      return Text.format(
          "(SELECT c%d FROM %s WHERE %s)",
          column.id(),
          STAGING_TABLE,
          table.getKeyColumns().stream()
              .map(key -> Text.format("c%d = +%s", key.id(), formatStoredValue(key.id())))
              .collect(joining(" AND ")));
    }
    return Text.format(
        "(SELECT %s%n FROM (SELECT NULL%s) AS %s)",
        derivation.expression(),
        derivation.sources().stream().map(this::formatSource).collect(joining()),
        quoteIdentifier(derivation.tableName()));
  }

  /**
   * Runs {@code sql}, which has every result of {@link #formatValue} since the last call. Returns
   * whether it has a result row.
   */
  boolean executeStatement(String sql) {
    try (Statement statement = database.prepare(sql)) {
      statement.bindAll(parameters.toArray());
      return statement.step();
    } finally {
      parameters.clear();
    }
  }

  public DerivationInputs getInputs() {
    return new DerivationInputs(table, storedNames);
  }

  boolean isStaged() {
    return isStaged;
  }

  /** Evaluates {@code columns} for every row, and makes {@link #formatValue} read the results. */
  void stageValues(List<Column> columns, RowDeriver deriver) {
    List<Column> keyColumns = table.getKeyColumns();
    database.executeScript(
        Text.format(
            "CREATE TABLE %1$s(%2$s, %3$s, PRIMARY KEY(%2$s)) WITHOUT ROWID",
            STAGING_TABLE, formatStagedNames(keyColumns), formatStagedNames(columns)));
    isStaged = true;
    DerivationInputs inputs = getInputs();
    String placeholders =
        String.join(", ", Collections.nCopies(keyColumns.size() + columns.size(), "?"));
    try (Statement insert =
        database.prepare(Text.format("INSERT INTO %s VALUES (%s)", STAGING_TABLE, placeholders))) {
      database.forEachRow(
          inputs.formatQuery(table.getName()),
          row -> {
            List<Value> sourceValues = inputs.readValues(row);
            List<Value> values = new ArrayList<>(sourceValues.subList(0, keyColumns.size()));
            values.addAll(
                deriver.deriveValues(
                    columns, inputs.createRow(sourceValues, /* needsKey= */ true)));
            insert.bindAll(values.toArray());
            insert.execute();
          });
    }
  }

  private String formatSource(Derivation.Source source) {
    Column column = findOriginal(table.getColumn(source.columnId()));
    String value = formatValue(column);
    return Text.format(
        ", %s COLLATE %s AS %s",
        storedNames.containsKey(column.id()) ? value : formatIntermediate(value, column),
        source.collation(),
        quoteIdentifier(source.name()));
  }

  /**
   * CAST gives {@code value} the affinity of a column, but converts differently. A value that needs
   * converting therefore raises an integer overflow, after which the results are staged.
   */
  private static String formatIntermediate(String value, Column column) {
    Affinity affinity = column.affinity();
    return Text.format(
        "CAST((SELECT iif(typeof(v) IN (%s), v%s, abs(%d)) FROM (SELECT %s AS v)) AS %s)",
        formatTypes(type -> affinity.isKeptByCast(type) && column.canStore(type)),
        affinity == Affinity.REAL ? " + 0.0" : "", // A REAL column stores -0.0 as 0.0.
        Long.MIN_VALUE,
        value,
        affinity);
  }

  private static String formatTypes(Predicate<Value.StorageClass> filter) {
    return Stream.of(Value.StorageClass.values())
        .filter(filter)
        .map(type -> SqlText.quoteString(SqlText.foldCase(type.name())))
        .collect(joining(", "));
  }

  private String formatStoredValue(int columnId) {
    return ROW_ALIAS + "." + quoteIdentifier(Objects.requireNonNull(storedNames.get(columnId)));
  }

  private static String formatStagedNames(List<Column> columns) {
    return columns.stream().map(column -> "c" + column.id()).collect(joining(", "));
  }

  @Override
  public void close() {
    database.executeScript("DROP TABLE IF EXISTS " + STAGING_TABLE);
  }
}
