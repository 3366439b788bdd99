package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Derivation;
import io.syncline.core.schema.KeyFormat;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.value.Value;
import io.syncline.planner.plan.TableLineage.ColumnState;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the column ids of one table for the next version. An id is its position in a list that
 * only grows.
 *
 * <p>A column that is only renamed or reordered keeps its id. The target of a transform gets a new
 * one, and so does each source that is kept, so that only older versions write the id that the
 * transform reads. So does the target of a residual statement, whose newer writes a site on an
 * older version then holds. If headquarters corrects that target, it replaces none of its sources:
 * a late write that is dated after the migration would otherwise win over its own correction.
 */
final class CatalogTableBuilder {
  private final TableLineage lineage;
  private final TableInfo info;
  private final @Nullable Table previous;
  private final int version;
  private final boolean isCorrected;
  private final ExpressionEvaluator evaluator;
  private final Diagnostics diagnostics;
  private final List<Column> columns = new ArrayList<>();
  private final Map<String, Integer> idsByName = new HashMap<>();
  private final Map<Intermediate, Integer> intermediateIds = new HashMap<>();

  /** A value between two statements, with the stored columns whose timestamps it passes on. */
  private record Intermediate(
      ValueLineage value,
      Value.@Nullable StorageClass strictType,
      boolean isNotNull,
      Value defaultValue,
      Set<Integer> replacedIds) {}

  CatalogTableBuilder(
      TableSuccession.Successor successor,
      int version,
      boolean isCorrected,
      ExpressionEvaluator evaluator,
      Diagnostics diagnostics) {
    this.isCorrected = isCorrected;
    this.lineage = successor.lineage();
    this.info = successor.info();
    this.previous = successor.previous();
    this.version = version;
    this.evaluator = evaluator;
    this.diagnostics = diagnostics;
  }

  Table buildTable(int tableId, List<UniqueConstraint> constraints) {
    if (previous == null) {
      info.getStoredColumns()
          .forEach(
              column ->
                  addLiveColumn(
                      column,
                      column.isNotNull() || column.isKey(),
                      findLiteralDefault(column),
                      null));
    } else {
      continueColumns(previous);
    }
    if (columns.size() > Column.MAX_ID) {
      diagnostics.addObstacle(
          "the table has used all its column ids", "copy it into a table with another key");
    }
    return new Table(
        tableId,
        info.name(),
        columns,
        Stream.concat(
                Stream.ofNullable(previous)
                    .flatMap(table -> table.getKeyColumns().stream())
                    .map(Column::id),
                info.key().stream()
                    .flatMap(column -> Stream.ofNullable(idsByName.get(column.name()))))
            .distinct()
            .toList(),
        previous == null ? version : previous.getCreatedVersion(),
        Catalog.NOT_DROPPED,
        constraints,
        previous == null ? 0 : lineage.canReuseKeys() ? version : previous.getKeyReuseVersion(),
        previous == null ? Set.of() : previous.getConsumedColumnIds());
  }

  private void continueColumns(Table table) {
    table
        .getColumns()
        .forEach(
            column ->
                columns.add(column.isDropped() ? column : column.withDroppedVersion(version)));
    Map<Integer, Integer> readerCounts = new HashMap<>();
    Map<Integer, String> continuationsById = new HashMap<>();
    for (ColumnInfo column : info.getStoredColumns()) {
      ColumnState state = lineage.getState(column.name());
      state.value().getStoredColumnIds().forEach(id -> readerCounts.merge(id, 1, Integer::sum));
      Column predecessor = state.predecessor();
      if (predecessor != null
          && state.value().getStoredColumnIds().contains(predecessor.id())
          && (!continuationsById.containsKey(predecessor.id())
              || isSameName(predecessor.name(), column.name()))) {
        continuationsById.put(predecessor.id(), column.name());
      }
    }
    for (ColumnInfo column : info.getStoredColumns()) {
      ValueLineage value = lineage.getState(column.name()).value();
      Column stored =
          column.isKey()
              ? TableSuccession.findOriginalKey(lineage, info, column.name())
              : value.getStoredColumn();
      if (stored != null
          && (column.isKey()
              || (readerCounts.getOrDefault(stored.id(), 0) == 1
                  && !lineage.getState(column.name()).isAssigned()
                  && stored.strictType() == info.findStrictType(column)
                  && isSameColumn(table, stored, column)))) {
        keepId(stored, column);
      } else if (column.isKey()) {
        addLiveColumn(
            column, true, Objects.requireNonNull(evaluator.evaluateConstant(value)), null);
      } else {
        Set<Integer> replacedIds = new TreeSet<>(value.getStoredColumnIds());
        replacedIds.removeIf(
            id ->
                continuationsById.containsKey(id)
                    ? !column.name().equals(continuationsById.get(id))
                    : !value.getUnconditionalColumnIds().contains(id));
        table.getKeyColumns().forEach(key -> replacedIds.remove(key.id()));
        addChangedColumn(
            column,
            value,
            isCorrected && lineage.getState(column.name()).isResidual() ? Set.of() : replacedIds);
      }
    }
  }

  /**
   * Returns whether {@code column}, which has the values of {@code stored}, at most renames it. A
   * site that has not migrated applies newer writes of a kept id to {@code stored}.
   */
  private boolean isSameColumn(Table table, Column stored, ColumnInfo column) {
    if (isSameName(stored.name(), column.name())) {
      return true;
    } else if (lineage.isOriginal()
        && stored.equals(lineage.getState(column.name()).predecessor())) {
      return true;
    }
    return info.findColumn(stored.name()).isEmpty()
        && table.getLiveColumns().stream()
            .noneMatch(other -> isSameName(other.name(), column.name()));
  }

  private void keepId(Column stored, ColumnInfo column) {
    boolean becomesNullable = stored.isNotNull() && !column.isNotNull() && !column.isKey();
    Column renamed = stored.withName(column.name());
    if (stored.strictType() != info.findStrictType(column)) {
      renamed =
          renamed
              .withKeyType(version, column.getAffinity(), info.findStrictType(column))
              .withKeyFormat(
                  KeyExpressions.findFormat(lineage.getState(column.name()).value().getExpression())
                      .orElse(KeyFormat.PLAIN));
    }
    columns.set(stored.id() - 1, becomesNullable ? renamed.withNullableVersion(version) : renamed);
  }

  private void addChangedColumn(ColumnInfo column, ValueLineage value, Set<Integer> replacedIds) {
    Value defaultValue = findLiteralDefault(column);
    boolean isNotNull = column.isNotNull() && !canCopyNull(value);
    boolean isDefault =
        value.isConstant() && defaultValue.equals(evaluator.evaluateConstant(value));
    Value fallback =
        (defaultValue.equals(Value.NULL)
                ? isNotNull
                : lineage.isGuarded(value)
                    && isGeneratedInput(column)
                    && !evaluator.isValidJson(defaultValue))
            ? createPlaceholder(column.getAffinity(), lineage.isGuarded(value))
            : defaultValue;
    List<Value> allowedFallbacks = lineage.getFallbacks(value);
    addLiveColumn(
        column,
        isNotNull,
        allowedFallbacks.isEmpty() || allowedFallbacks.contains(fallback)
            ? fallback
            : allowedFallbacks.get(0),
        isDefault ? null : createDerivation(value, replacedIds));
  }

  /** Unlike an index, a generated column cannot be masked while it rejects a value. */
  private boolean isGeneratedInput(ColumnInfo column) {
    TableDefinition definition = lineage.getDefinition();
    return definition.getConstraints(Constraint.Kind.GENERATED).stream()
        .flatMap(generated -> definition.findInputColumns(generated.operand()).stream())
        .anyMatch(name -> isSameName(name, column.name()));
  }

  /** Returns whether a late row can have NULL without any expression failing. */
  static boolean canCopyNull(ValueLineage value) {
    ValueLineage copied = value.skipConversions();
    Column stored = copied.getStoredColumn();
    return stored == null ? isSameName(copied.getExpression().sql(), "NULL") : !stored.isNotNull();
  }

  /**
   * Returns what a column without a usable default shows if its expression fails. If {@code
   * isGuarded}, it is valid JSON.
   */
  static Value createPlaceholder(Affinity affinity, boolean isGuarded) {
    return switch (affinity) {
      case TEXT -> Value.ofText(isGuarded ? "{}" : "");
      case BLOB -> Value.ofBlob(isGuarded ? new byte[] {'{', '}'} : new byte[0]);
      case REAL -> Value.ofReal(0);
      case INTEGER, NUMERIC -> Value.ofInteger(0);
    };
  }

  private Derivation createDerivation(ValueLineage value, Set<Integer> replacedIds) {
    Column stored = value.getStoredColumn();
    ValueLineage.Expression expression =
        stored == null
            ? value.getExpression()
            : ValueLineage.Expression.ofInput(ValueLineage.Input.ofCopy(stored.name(), value));
    List<Derivation.Source> sources = new ArrayList<>();
    for (ValueLineage.Input input : expression.inputs()) {
      Set<Integer> inputReplacedIds = new TreeSet<>(input.source().getStoredColumnIds());
      inputReplacedIds.retainAll(replacedIds);
      sources.add(
          new Derivation.Source(
              resolveId(input, inputReplacedIds),
              input.name(),
              input.collation(),
              !inputReplacedIds.isEmpty()));
    }
    return new Derivation(info.name(), expression.sql(), sources);
  }

  /** An intermediate has its column's constraints, so a late value that breaks one is listed. */
  private int resolveId(ValueLineage.Input input, Set<Integer> replacedIds) {
    Column stored = input.source().getStoredColumn();
    ColumnInfo holder = input.column();
    Value.StorageClass strictType = holder == null ? null : holder.findStrictType();
    if (stored != null && (strictType == null || strictType == stored.strictType())) {
      return stored.id();
    }
    boolean isNotNull = holder != null && holder.isNotNull() && !canCopyNull(input.source());
    Intermediate intermediate =
        new Intermediate(input.source(), strictType, isNotNull, input.defaultValue(), replacedIds);
    Integer id = intermediateIds.get(intermediate);
    if (id == null) {
      Derivation derivation = createDerivation(input.source(), replacedIds);
      id = columns.size() + 1;
      columns.add(
          new Column(
                  id,
                  input.name(),
                  input.source().getAffinity(),
                  Collation.BINARY,
                  strictType,
                  isNotNull,
                  input.defaultValue(),
                  version,
                  version)
              .withDerivation(derivation));
      intermediateIds.put(intermediate, id);
    }
    return id;
  }

  private Value findLiteralDefault(ColumnInfo column) {
    return new RowExpressions(evaluator, lineage, "", false)
        .findLiteralDefault(column, info.findStrictType(column));
  }

  private void addLiveColumn(
      ColumnInfo column, boolean isNotNull, Value defaultValue, @Nullable Derivation derivation) {
    Collation keyCollation =
        info.key().stream()
            .filter(keyColumn -> keyColumn.name().equals(column.name()))
            .map(keyColumn -> Collation.valueOf(keyColumn.collation()))
            .findFirst()
            .orElse(Collation.BINARY);
    int id = columns.size() + 1;
    idsByName.put(column.name(), id);
    columns.add(
        new Column(
                id,
                column.name(),
                column.getAffinity(),
                keyCollation,
                info.findStrictType(column),
                isNotNull,
                defaultValue,
                version,
                Catalog.NOT_DROPPED)
            .withDerivation(derivation));
  }
}
