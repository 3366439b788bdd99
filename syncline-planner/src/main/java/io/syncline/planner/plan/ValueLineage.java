package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.value.Value;
import io.syncline.storage.schema.TableInfo;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The value of a column at some point of a migration file, as a function of the row that the
 * previous version stored. Immutable; instances form a directed acyclic graph and compare by
 * identity.
 */
final class ValueLineage {
  private final Affinity affinity;
  private final @Nullable Column storedColumn;
  private final String expression;
  private final List<Input> inputs;
  private final Set<Integer> storedColumnIds = new TreeSet<>();
  private final Set<Integer> unconditionalColumnIds;

  /**
   * A value that an expression reads under {@code name}.
   *
   * @param column the column that holds it, whose constraints a late value can break; null for a
   *     mere copy
   * @param defaultValue what {@code column} holds if {@code source} fails on a late row
   */
  record Input(
      String name,
      Collation collation,
      ValueLineage source,
      TableInfo.@Nullable ColumnInfo column,
      Value defaultValue) {
    static Input ofCopy(String name, ValueLineage source) {
      return new Input(name, Collation.BINARY, source, null, Value.NULL);
    }
  }

  /** Deterministic SQL that reads only {@code inputs}, by their quoted names. */
  record Expression(String sql, List<Input> inputs) {
    static final Expression NULL = new Expression("NULL", List.of());

    static Expression ofInput(Input input) {
      return new Expression(quoteIdentifier(input.name()), List.of(input));
    }

    /** Returns an equivalent that is no copy if the copied value can fail, and so be a default. */
    Expression preserveFallback() {
      if (!isCopy()) {
        return this;
      }
      ValueLineage source = inputs.get(0).source();
      TableInfo.ColumnInfo column = inputs.get(0).column();
      boolean canFail =
          column != null
              && !source.isConstant()
              && (column.findStrictType() == null ? source.skipConversions() : source).storedColumn
                  == null;
      return canFail ? new Expression("+" + sql, inputs) : this;
    }

    boolean isCopy() {
      return inputs.size() == 1 && sql.equals(quoteIdentifier(inputs.get(0).name()));
    }
  }

  private ValueLineage(Affinity affinity, @Nullable Column storedColumn, Expression expression) {
    this.affinity = affinity;
    this.storedColumn = storedColumn;
    this.expression = expression.sql();
    this.inputs = expression.inputs();
    if (storedColumn != null) {
      storedColumnIds.add(storedColumn.id());
    }
    inputs.forEach(input -> storedColumnIds.addAll(input.source().storedColumnIds));
    unconditionalColumnIds =
        storedColumn != null ? storedColumnIds : UnconditionalInputs.findColumnIds(expression);
  }

  static ValueLineage ofStoredColumn(Column column) {
    return new ValueLineage(column.affinity(), column, Expression.NULL);
  }

  /** Returns the result of storing {@code expression} in a column that has {@code affinity}. */
  static ValueLineage ofExpression(Expression expression, Affinity affinity) {
    if (expression.isCopy()) {
      ValueLineage source = expression.inputs().get(0).source();
      if (source.affinity == affinity) {
        return source;
      }
      if (source.affinity == Affinity.BLOB && source.getExpression().isCopy()) {
        return ofExpression(source.getExpression(), affinity); // BLOB affinity converts nothing.
      }
    }
    return new ValueLineage(affinity, null, expression);
  }

  Affinity getAffinity() {
    return affinity;
  }

  /** Returns the previous version's column if this is its unchanged value. */
  @Nullable Column getStoredColumn() {
    return storedColumn;
  }

  Expression getExpression() {
    return new Expression(expression, inputs);
  }

  /** Returns the ids of the previous version's columns that determine this value. */
  Set<Integer> getStoredColumnIds() {
    return storedColumnIds;
  }

  /** Returns those of {@link #getStoredColumnIds} that determine this value in every row. */
  Set<Integer> getUnconditionalColumnIds() {
    return unconditionalColumnIds;
  }

  boolean isConstant() {
    return storedColumn == null && inputs.isEmpty();
  }

  /** Returns the value before any conversions of affinity, which is NULL for the same rows. */
  ValueLineage skipConversions() {
    return getExpression().isCopy() ? inputs.get(0).source().skipConversions() : this;
  }
}
