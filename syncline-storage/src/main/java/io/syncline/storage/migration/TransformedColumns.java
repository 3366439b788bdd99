package io.syncline.storage.migration;

import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.TableCopy;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.step.DerivationInputs;
import io.syncline.storage.migration.step.DerivedValues;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Computes the new columns of a redefined table for the page writer's threads. */
final class TransformedColumns implements TableCopy.ComputedColumns, AutoCloseable {
  private final Table table;
  private final List<Column> columns;
  private final List<Column> originals;
  private final DerivationInputs inputs;

  /** The inputs of each column, or null unless each is one expression of stored values. */
  private final int @Nullable [][] directInputs;

  private final Map<Thread, Evaluator> evaluators = new ConcurrentHashMap<>();
  private final Set<List<Value>> failedKeys = ConcurrentHashMap.newKeySet();

  /** A row on which the expression of {@code column} fails. */
  record Failure(Table table, Column column, RowKey key) {}

  private final class Evaluator {
    final List<Column> failedColumns = new ArrayList<>();
    final SqliteEvaluator sqlite = new SqliteEvaluator(table);
    final RowDeriver deriver =
        new RowDeriver(table, sqlite, (column, row) -> failedColumns.add(column));

    List<Value> deriveValues(List<Value> sourceValues) {
      failedColumns.clear();
      List<Value> results =
          directInputs == null ? null : tryEvaluateDirectly(directInputs, sourceValues);
      return results != null
          ? results
          : deriver.deriveValues(originals, inputs.createRow(sourceValues, /* needsKey= */ false));
    }

    /** Saves the deriver's allocations. Returns null if an expression fails. */
    private @Nullable List<Value> tryEvaluateDirectly(
        int[][] inputIndexes, List<Value> sourceValues) {
      Value[] results = new Value[inputIndexes.length];
      for (int columnIndex = 0; columnIndex < results.length; columnIndex++) {
        Value[] arguments = new Value[inputIndexes[columnIndex].length];
        for (int index = 0; index < arguments.length; index++) {
          arguments[index] = sourceValues.get(inputIndexes[columnIndex][index]);
        }
        Column column = originals.get(columnIndex);
        Value result = sqlite.evaluateExpression(column, Arrays.asList(arguments));
        if (result == null || !column.canStore(result.getStorageClass())) {
          return null;
        }
        results[columnIndex] = result;
      }
      return Arrays.asList(results);
    }
  }

  TransformedColumns(Table table, List<Column> columns, DerivedValues values) {
    this.table = table;
    this.columns = columns;
    originals =
        columns.stream()
            .map(column -> values.needsEvaluation(column) ? column : values.findOriginal(column))
            .toList();
    inputs = values.getInputs();
    int[][] sourceIndexes = originals.stream().map(inputs::findSourceIndexes).toArray(int[][]::new);
    boolean isDirect =
        originals.stream().allMatch(column -> column.derivation() != null)
            && Arrays.stream(sourceIndexes)
                .flatMapToInt(Arrays::stream)
                .allMatch(index -> index >= 0);
    directInputs = isDirect ? sourceIndexes : null;
  }

  @Override
  public List<String> getSourceNames() {
    return inputs.getNames();
  }

  @Override
  public List<String> getTargetNames() {
    return columns.stream().map(Column::name).toList();
  }

  @Override
  public List<Value> computeValues(List<Value> sourceValues) {
    Evaluator evaluator = getEvaluator();
    List<Value> results = evaluator.deriveValues(sourceValues);
    if (!evaluator.failedColumns.isEmpty()) {
      failedKeys.add(List.copyOf(sourceValues.subList(0, table.getKeyColumns().size())));
    }
    return results;
  }

  /**
   * Evaluates the failed rows again, because clients may have changed them in {@code tableName}.
   */
  List<Failure> listFailures(Database database, String tableName) {
    List<Failure> failures = new ArrayList<>();
    Evaluator evaluator = getEvaluator();
    for (List<Value> key : failedKeys) {
      database.forEachRow(
          inputs.formatQuery(tableName) + inputs.formatKeyCondition(),
          row -> {
            evaluator.deriveValues(inputs.readValues(row));
            evaluator.failedColumns.forEach(
                column -> failures.add(new Failure(table, column, RowKey.of(table, key))));
          },
          key.toArray());
    }
    failures.sort(Comparator.comparing(Failure::key));
    return failures;
  }

  private Evaluator getEvaluator() {
    Evaluator evaluator = evaluators.get(Thread.currentThread());
    if (evaluator == null) {
      evaluator = new Evaluator();
      evaluators.put(Thread.currentThread(), evaluator);
    }
    return evaluator;
  }

  @Override
  public void close() {
    evaluators.values().forEach(evaluator -> evaluator.sqlite.close());
  }
}
