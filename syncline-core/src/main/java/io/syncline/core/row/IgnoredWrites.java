package io.syncline.core.row;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects the writes of hidden columns that a transform replaces or ignores in their row, by
 * evaluating the row with other values in their place. Not thread-safe.
 *
 * <p>A write is ignored if its adjacent values give the same result, and the transform converts no
 * other value either: each gives that result or stays unchanged. So an assignment ignores a write,
 * whereas a recoding or a rounding applies it. The second condition may hold for the whole chain of
 * transforms or for one of its steps. A write that becomes NULL is also ignored, unless it is empty
 * text.
 */
public final class IgnoredWrites {
  private static final long DISTANT_OFFSET = 1_000_000_000_000_003L;
  private static final int MAX_LITERAL_COUNT = 16;

  private final Table table;
  private final ColumnLineage lineage;
  private final RowDeriver deriver;
  private final Map<Integer, List<Column>> successorsByColumnId = new HashMap<>();
  private final Map<Integer, List<Value>> literalsByColumnId = new HashMap<>();

  private boolean hasFailed;

  /** Receives the writes whose listing must change. */
  public interface Listener {
    /**
     * Receives one write of {@code row}.
     *
     * @param isIgnored false for a write that was ignored, and now takes effect
     * @param isNew whether the row lacked the write before the change
     */
    void onWrite(RowState row, Cell write, boolean isIgnored, boolean isNew);
  }

  public IgnoredWrites(Table table, DerivationEvaluator evaluator) {
    this.table = table;
    lineage = table.getLineage();
    deriver = new RowDeriver(table, evaluator, (column, row) -> hasFailed = true);
  }

  /**
   * Reports the ignored writes of {@code change}, and each earlier write whose effect it changes
   * through another input of a transform. So the result does not depend on the order of arrival.
   *
   * @param previous the row before {@code change}, or null if it was never edited
   */
  public void examineChange(
      RowState change,
      @Nullable RowState previous,
      RowState merged,
      IntPredicate isExaminedAuthor,
      Listener listener) {
    for (Cell write : change.cells()) {
      if (isExaminedAuthor.test(write.timestamp().siteId()) && isIgnored(merged, write)) {
        Cell known = previous == null ? null : previous.findCell(write.columnId());
        boolean isNew = known == null || !known.timestamp().equals(write.timestamp());
        listener.onWrite(merged, write, /* isIgnored= */ true, isNew);
      }
    }
    if (previous == null) {
      return;
    }
    for (Cell write : previous.cells()) {
      if (write.timestamp().clock() == 0
          || !isExaminedAuthor.test(write.timestamp().siteId())
          || !sharesTransform(write, change)
          || !merged.isVisible()
          || !isLatestWrite(merged, write)) {
        continue;
      }
      boolean isIgnored = isIgnored(merged, write);
      if (isIgnored != isIgnored(previous, write) && (isIgnored || !failsOn(merged, write))) {
        listener.onWrite(merged, write, isIgnored, /* isNew= */ false);
      }
    }
  }

  private boolean sharesTransform(Cell write, RowState change) {
    return lineage.isSource(write.columnId())
        && lineage.getDerivedColumns().stream()
            .filter(column -> lineage.dependsOn(column.id(), write.columnId()))
            .anyMatch(
                column ->
                    change.isVisible()
                        || change.cells().stream()
                            .anyMatch(cell -> lineage.dependsOn(column.id(), cell.columnId())));
  }

  /** Returns whether an expression that reads {@code write} fails, which lists it too. */
  private boolean failsOn(RowState row, Cell write) {
    hasFailed = false;
    deriveResults(findReaders(write), row, write);
    return hasFailed;
  }

  private List<Column> findReaders(Cell write) {
    return lineage.getDerivedColumns().stream()
        .filter(column -> lineage.dependsOn(column.id(), write.columnId()))
        .toList();
  }

  /**
   * Returns whether {@code write} is the latest write of a column of the visible {@code row}, and
   * yet has no effect on it. The hidden cells of {@code row} have values.
   */
  public boolean isIgnored(RowState row, Cell write) {
    if (!lineage.isSource(write.columnId())
        || table.isConsumed(write.columnId())
        || write.value() == null
        || write.timestamp().clock() == 0
        || !row.isVisible()) {
      return false;
    }
    List<Column> successors =
        successorsByColumnId.computeIfAbsent(write.columnId(), this::findSuccessors);
    Value value = write.requireValue();
    if (successors.isEmpty()
        || !isLatestWrite(row, write)
        || (value.equals(Value.NULL) && write.timestamp().equals(row.insertTime()))) {
      return false;
    }
    List<Value> results = deriveResults(successors, row, write);
    if (!value.equals(Value.NULL)
        && results.stream().allMatch(Value.NULL::equals)
        && !value.equals(Value.ofText(""))) {
      return !isShownInAnyColumn(row, write);
    }
    return !results.contains(value)
        && streamAdjacentValues(value)
            .allMatch(
                probe -> deriveResults(successors, row, write.withValue(probe)).equals(results))
        && !isShownInAnyColumn(row, write)
        && (streamDistantValues(write)
                .allMatch(
                    probe -> {
                      List<Value> probed = deriveResults(successors, row, write.withValue(probe));
                      return probed.equals(results)
                          || probed.stream().anyMatch(result -> isSameValue(result, probe));
                    })
            || isReplacedByAnyStep(row, write));
  }

  /** The result of one derivation, and whether it equals the input that it replaces. */
  private record StepResult(Value value, boolean isUnchanged) {}

  private boolean isReplacedByAnyStep(RowState row, Cell write) {
    List<Column> steps =
        table.getColumns().stream()
            .filter(column -> lineage.replaces(column.id(), write.columnId()))
            .toList();
    Map<Value, List<StepResult>> resultsByProbe = new HashMap<>();
    return IntStream.range(0, steps.size())
        .anyMatch(
            index ->
                isReplacedByStep(
                    write,
                    probe ->
                        resultsByProbe
                            .computeIfAbsent(
                                probe, unused -> deriveSteps(steps, row, write.withValue(probe)))
                            .get(index)));
  }

  private boolean isReplacedByStep(Cell write, Function<Value, StepResult> step) {
    StepResult result = step.apply(write.requireValue());
    Predicate<Value> hasSameResult = probe -> step.apply(probe).value().equals(result.value());
    return !result.isUnchanged()
        && streamAdjacentValues(write.requireValue()).allMatch(hasSameResult)
        && streamDistantValues(write)
            .allMatch(
                hasSameResult.or(
                    probe -> step.apply(probe).isUnchanged() || isClamped(probe, step)));
  }

  /** Returns whether {@code step} maps all from a numeric bound to {@code probe} to that bound. */
  private static boolean isClamped(Value probe, Function<Value, StepResult> step) {
    Value bound = step.apply(probe).value();
    return probe.toObject() instanceof Number probeNumber
        && bound.toObject() instanceof Number boundNumber
        && Math.abs(probeNumber.doubleValue() - boundNumber.doubleValue()) > DISTANT_OFFSET / 2.0
        && step.apply(bound).value().equals(bound);
  }

  private List<StepResult> deriveSteps(List<Column> steps, RowState row, Cell write) {
    List<Value> values = deriveResults(steps, row, write);
    Map<Integer, Value> valuesByColumnId =
        new HashMap<>(Map.of(write.columnId(), write.requireValue()));
    List<StepResult> results = new ArrayList<>();
    for (Column step : steps) {
      Value value = values.get(results.size());
      results.add(
          new StepResult(
              value,
              step.getSources().stream()
                  .flatMap(source -> Stream.ofNullable(valuesByColumnId.get(source.columnId())))
                  .anyMatch(input -> isSameValue(value, input))));
      valuesByColumnId.put(step.id(), value);
    }
    return results;
  }

  private boolean isShownInAnyColumn(RowState row, Cell write) {
    return deriveResults(findReaders(write), row, write).stream()
        .anyMatch(result -> isSameValue(result, write.requireValue()));
  }

  private List<Column> findSuccessors(int columnId) {
    return lineage.getDerivedColumns().stream()
        .filter(column -> lineage.replaces(column.id(), columnId))
        .toList();
  }

  private boolean isLatestWrite(RowState row, Cell write) {
    Cell stored = row.findCell(write.columnId());
    return stored != null
        && stored.timestamp().equals(write.timestamp())
        && row.cells().stream()
            .filter(cell -> lineage.replaces(cell.columnId(), write.columnId()))
            .allMatch(cell -> write.timestamp().isAfter(cell.timestamp()));
  }

  private List<Value> deriveResults(List<Column> columns, RowState row, Cell write) {
    return deriver.deriveValues(
        columns,
        row.withCells(
            row.cells().stream()
                .map(cell -> cell.columnId() == write.columnId() ? write : cell)
                .toList()));
  }

  /** Disregards a change of affinity. */
  private static boolean isSameValue(Value left, Value right) {
    if (left.toObject() instanceof Number leftNumber
        && right.toObject() instanceof Number rightNumber) {
      return leftNumber.doubleValue() == rightNumber.doubleValue();
    }
    return left.equals(right)
        || String.valueOf(left.toObject()).equals(String.valueOf(right.toObject()));
  }

  private static Stream<Value> streamAdjacentValues(Value value) {
    if (value instanceof Value.TextValue text) {
      return Stream.of(text.toObject() + "1", "1" + text.toObject()).map(Value::ofText);
    } else if (value instanceof Value.BlobValue blob) {
      return Stream.of(
          Value.ofBlob(Arrays.copyOf(blob.getBytes(), blob.getByteCount() + 1)),
          Value.ofBlob(new byte[0]));
    }
    return value.equals(Value.NULL)
        ? streamShiftedNumbers(Value.ofInteger(0), 1)
        : streamShiftedNumbers(value, 1);
  }

  private Stream<Value> streamDistantValues(Cell write) {
    return Stream.concat(
        streamShiftedNumbers(write.requireValue(), DISTANT_OFFSET),
        literalsByColumnId.computeIfAbsent(write.columnId(), this::findLiterals).stream());
  }

  private static Stream<Value> streamShiftedNumbers(Value value, long distance) {
    if (value instanceof Value.IntegerValue integer) {
      return LongStream.of(distance, -distance)
          .mapToObj(offset -> Value.ofInteger(integer.value() + offset));
    }
    return value instanceof Value.RealValue real
        ? LongStream.of(distance, -distance).mapToObj(offset -> Value.ofReal(real.value() + offset))
        : Stream.of();
  }

  /** Returns texts and integers in the expressions that read {@code columnId}. */
  private List<Value> findLiterals(int columnId) {
    return table.getColumns().stream()
        .filter(column -> lineage.dependsOn(column.id(), columnId))
        .flatMap(column -> Stream.ofNullable(column.derivation()))
        .flatMap(derivation -> Tokenizer.tokenize(derivation.expression()).stream())
        .filter(token -> token.type() == Token.Type.STRING || token.text().matches("[0-9]{1,18}"))
        .map(
            token ->
                token.type() == Token.Type.STRING
                    ? Value.ofText(token.getName())
                    : Value.ofInteger(Long.parseLong(token.text())))
        .distinct()
        .limit(MAX_LITERAL_COUNT)
        .toList();
  }
}
