package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.planner.plan.RowIdentities.joinTokens;

import io.syncline.core.schema.Table;
import io.syncline.core.sql.CopyStatement;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.sql.UpdateStatement;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.TableLineage.ColumnState;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows values through the data statements of a file. A deterministic expression of one row is a
 * transform, which every site runs. Everything else is residual, and enters the footprint.
 */
final class DataTracer {

  private final DraftObjects draft;
  private final ExpressionEvaluator evaluator;
  private final ResidualFootprint footprint;
  private final TransformBudget budget;

  DataTracer(DraftObjects draft, ExpressionEvaluator evaluator, ResidualFootprint footprint) {
    this.draft = draft;
    this.evaluator = evaluator;
    this.footprint = footprint;
    budget = new TransformBudget(draft.getPreviousCatalog());
  }

  /** Traces a data statement or CREATE TABLE AS, and returns whether late edits go through it. */
  boolean traceStatement(MigrationScript.Entry entry, boolean enforcesForeignKeys) {
    SqlStatement statement = entry.isOutline() ? expandOutline(entry.parsed()) : entry.parsed();
    List<SqlStatement> indirectStatements =
        StatementReach.findIndirectStatements(statement, draft, enforcesForeignKeys);
    if (!entry.isOutline()
        && indirectStatements.size() == 1
        && traceUpdateWithTrigger(statement, indirectStatements.get(0))) {
      return true;
    }
    if (!indirectStatements.isEmpty()) {
      footprint.addReads(statement.getTokens());
      indirectStatements.forEach(indirect -> footprint.addReads(indirect.getTokens()));
    }
    boolean isTransform =
        !entry.isOutline()
            && (UpdateStatement.parse(statement)
                    .map(update -> traceUpdate(update, statement.getTokens().get(1).matches("OR")))
                    .orElse(false)
                || CopyStatement.parse(statement)
                    .map(copy -> traceCopy(copy, entry.line(), hasOverridingClause(statement)))
                    .orElse(false));
    if (!isTransform) {
      footprint.addStatement(statement);
    }
    indirectStatements.forEach(footprint::addIndirectStatement);
    return isTransform;
  }

  /** Returns {@code outline} with clauses that read and assign every column that it can use. */
  private SqlStatement expandOutline(SqlStatement outline) {
    StringBuilder sql = new StringBuilder();
    if (outline.containsSequence("SET")) {
      outline.findWrittenTables().stream()
          .map(draft::findColumnNames)
          .flatMap(List::stream)
          .forEach(name -> sql.append("SET ").append(quoteIdentifier(name)).append(" = NULL; "));
    }
    if (outline.containsSequence("SELECT")
        || outline.containsSequence("FROM")
        || outline.containsSequence("IN")) {
      draft.getLineages().stream()
          .map(TableLineage::getName)
          .filter(outline::containsName)
          .forEach(name -> sql.append("SELECT * FROM ").append(quoteIdentifier(name)).append("; "));
    }
    return SqlStatement.parse(sql + outline.getSql());
  }

  /** Traces the foreign-key actions of the DELETE that DROP TABLE implies. */
  void traceCascadingDrop(String tableName) {
    SqlStatement delete = SqlStatement.parse("DELETE FROM " + quoteIdentifier(tableName));
    List<SqlStatement> actions =
        StatementReach.findIndirectStatements(delete, draft, true).stream()
            .filter(
                action ->
                    !action.getKind().isDefinition()
                        || !isSameName(action.getTableName(), tableName))
            .toList();
    if (!actions.isEmpty()) {
      footprint.addReads(delete.getTokens());
    }
    actions.forEach(footprint::addIndirectStatement);
  }

  /** Gives the stored {@code column} of {@code table} its default. */
  void assignDefault(TableLineage table, ColumnInfo column) {
    Optional<ValueLineage.Expression> expression =
        new RowExpressions(evaluator, table, "", false)
            .translateDefault(column.name())
            .filter(unused -> !(table.getInfo().hasRowidAlias() && column.isKey()));
    table.setState(
        column.name(),
        new ColumnState(
            ValueLineage.ofExpression(
                expression.orElse(ValueLineage.Expression.NULL), column.getAffinity()),
            null,
            expression.isEmpty(),
            expression.isEmpty()));
  }

  /**
   * Returns false, and traces nothing, unless both {@code statement} and its trigger are
   * transforms.
   */
  private boolean traceUpdateWithTrigger(SqlStatement statement, SqlStatement definition) {
    UpdateStatement update = UpdateStatement.parse(statement).orElse(null);
    TableLineage table = update == null ? null : draft.findLineage(update.tableName());
    OwnRowTrigger trigger =
        table == null ? null : OwnRowTrigger.parse(definition, table).orElse(null);
    if (update == null
        || table == null
        || trigger == null
        || statement.getTokens().get(1).matches("OR")
        || draft.getDatabase().queryLong("PRAGMA recursive_triggers") != 0) {
      return false;
    }
    RowExpressions expressions = new RowExpressions(evaluator, table, update.alias(), false);
    if (!isTransform(update, table, expressions)
        || !isTransform(trigger.toUpdate("", SqlText::quoteIdentifier), table, expressions)) {
      return false;
    }
    String condition = formatCondition(update, table, expressions);
    UpdateStatement triggerUpdate =
        trigger.toUpdate(
            condition.isEmpty()
                ? ""
                : expressions
                    .defineIntermediate(
                        Tokenizer.tokenize("CASE WHEN " + condition + " THEN 1 END"))
                    .orElseThrow(),
            expressions::definePresentValue);
    Set<String> triggerNames = new HashSet<>(triggerUpdate.assignments().keySet());
    triggerNames.removeAll(update.assignments().keySet());
    triggerNames.stream()
        .flatMap(name -> Stream.ofNullable(table.getState(name).predecessor()))
        .forEach(column -> table.getTriggerColumnIds().add(column.id()));
    traceAssignments(update, false, table, expressions);
    traceAssignments(triggerUpdate, false, table, expressions);
    return true;
  }

  private static boolean isTransform(
      UpdateStatement update, TableLineage table, RowExpressions expressions) {
    return canTraceAssignments(update, table)
        && Stream.concat(update.assignments().values().stream(), Stream.of(update.condition()))
            .allMatch(
                tokens ->
                    tokens.isEmpty()
                        || (expressions.translate(tokens).isPresent()
                            && !expressions.readsResidual(tokens)));
  }

  private static boolean canTraceAssignments(UpdateStatement update, TableLineage table) {
    return table.getOrigin() != null
        && update.assignments().keySet().stream()
            .noneMatch(name -> table.findState(name) == null || table.holdsOriginKey(name));
  }

  private boolean traceUpdate(UpdateStatement update, boolean hasOrClause) {
    TableLineage table = draft.findLineage(update.tableName());
    if (table == null || !canTraceAssignments(update, table)) {
      return false;
    }
    traceAssignments(
        update, hasOrClause, table, new RowExpressions(evaluator, table, update.alias(), false));
    return true;
  }

  private void traceAssignments(
      UpdateStatement update, boolean hasOrClause, TableLineage table, RowExpressions expressions) {
    String condition =
        hasOrClause ? joinTokens(update.condition()) : formatCondition(update, table, expressions);
    Map<String, ColumnState> states = new LinkedHashMap<>();
    update
        .assignments()
        .forEach(
            (name, assignedValue) -> {
              List<Token> value =
                  hasOrClause ? assignedValue : replaceCopiedNull(table, name, assignedValue);
              List<Token> tokens =
                  condition.isEmpty()
                      ? value
                      : Tokenizer.tokenize(
                          Text.format(
                              "CASE WHEN %s THEN %s ELSE %s END",
                              condition, joinTokens(value), quoteIdentifier(name)));
              ColumnState state =
                  traceValue(
                      table,
                      expressions,
                      tokens,
                      table.getInfo().findColumn(name).orElseThrow(),
                      /* isUpdate= */ true);
              states.put(
                  name,
                  new ColumnState(
                      state.value(),
                      table.getState(name).predecessor(),
                      state.isResidual(),
                      state.isAssigned(),
                      state.residualInputIds()));
            });
    states.forEach(table::setState);
    table.markWritten();
  }

  /**
   * Returns the WHERE expression of {@code update}, extended to exclude the rows that a NOT NULL ON
   * CONFLICT IGNORE skips. It is empty if every row is updated.
   */
  private String formatCondition(
      UpdateStatement update, TableLineage table, RowExpressions expressions) {
    String condition = joinTokens(update.condition());
    String nullTests =
        update.assignments().entrySet().stream()
            .filter(assignment -> table.hasNullAction(assignment.getKey(), "ignore"))
            .map(Map.Entry::getValue)
            .filter(value -> value.size() > 1 || value.get(0).isIdentifier())
            .map(value -> "(" + joinTokens(value) + ") IS NOT NULL")
            .map(
                nullTest ->
                    update.assignments().size() == 1
                        ? nullTest
                        : isolateNullTest(nullTest, condition, table, expressions))
            .collect(Collectors.joining(" AND "));
    return condition.isEmpty() || nullTests.isEmpty()
        ? condition + nullTests
        : Text.format("(%s) AND %s", condition, nullTests);
  }

  /**
   * Returns an equivalent of {@code nullTest} that is true if its operand raises an error, so that
   * only that assignment fails. The operand is evaluated only where {@code condition} holds.
   */
  private String isolateNullTest(
      String nullTest, String condition, TableLineage table, RowExpressions expressions) {
    String sql =
        condition.isEmpty()
            ? nullTest
            : Text.format("CASE WHEN %s THEN %s END", condition, nullTest);
    return expressions
        .defineIntermediate(Tokenizer.tokenize(sql))
        .filter(unused -> budget.reserveTransform(Objects.requireNonNull(table.getOrigin()), sql))
        .map(name -> name + " IS NOT 0")
        .orElse(nullTest);
  }

  /**
   * Applies NOT NULL ON CONFLICT REPLACE to a {@code value} that is a column or NULL. Any other
   * expression that gives NULL fails, which also stores the default and lists the late edit.
   */
  private List<Token> replaceCopiedNull(TableLineage table, String columnName, List<Token> value) {
    Token lastToken = value.get(value.size() - 1);
    boolean isCopy =
        lastToken.isIdentifier()
            && (value.size() == 1 || (value.size() == 3 && value.get(1).matches(".")));
    if (!isCopy || !table.hasNullAction(columnName, "replace")) {
      return value;
    }
    return new RowExpressions(evaluator, table, "", false)
        .translateDefault(columnName)
        .filter(expression -> !isSameName(expression.sql(), "NULL"))
        .map(
            expression ->
                Tokenizer.tokenize(
                    Text.format("coalesce(%s, %s)", joinTokens(value), expression.sql())))
        .orElse(value);
  }

  /** Returns whether the OR clause of {@code insert} overrides a declared ON CONFLICT REPLACE. */
  private static boolean hasOverridingClause(SqlStatement insert) {
    return insert.getTokens().get(1).matches("OR") && !insert.getTokens().get(2).matches("REPLACE");
  }

  /** Returns whether {@code value} is NULL, or copies a nullable column into {@code column}. */
  private static boolean isNullableCopy(
      RowExpressions expressions, List<Token> value, ColumnInfo column) {
    return expressions
        .translate(value)
        .map(expression -> ValueLineage.ofExpression(expression, column.getAffinity()))
        .filter(CatalogTableBuilder::canCopyNull)
        .isPresent();
  }

  private boolean traceCopy(CopyStatement copy, int line, boolean hasOverridingClause) {
    TableLineage target = draft.findLineage(copy.targetName());
    TableLineage source = draft.findLineage(copy.sourceName());
    Table origin = source == null ? null : source.getOrigin();
    if (target == null || source == null || origin == null || target.getOrigin() != null) {
      return false;
    }
    List<String> names =
        copy.columnNames().isEmpty()
            ? target.getInfo().getStoredColumns().stream().map(ColumnInfo::name).toList()
            : copy.columnNames();
    List<List<Token>> results =
        copy.results().stream().flatMap(result -> expandResult(result, source)).toList();
    if (results.size() != names.size()) {
      return false;
    }
    target.getInfo().getStoredColumns().forEach(column -> assignDefault(target, column));
    RowExpressions expressions =
        new RowExpressions(evaluator, source, copy.sourceAlias(), copy.hasJoin());
    for (int index = 0; index < names.size(); index++) {
      ColumnInfo column = target.getInfo().findColumn(names.get(index)).orElse(null);
      if (column != null) {
        List<Token> value = results.get(index);
        if (target.hasNullAction(column.name(), "replace")
            && !hasOverridingClause
            && !column.isKey()
            && isNullableCopy(expressions, value, column)) {
          value = replaceCopiedNull(target, column.name(), value);
        }
        target.setState(
            column.name(), traceValue(source, expressions, value, column, /* isUpdate= */ false));
      }
    }
    target.setOrigin(origin, line);
    target.getTriggerColumnIds().addAll(source.getTriggerColumnIds());
    target.markWritten();
    traceSelection(copy, source, target);
    return true;
  }

  private boolean canContinueOrigin(TableLineage copy) {
    return !copy.getInfo().key().isEmpty()
        && copy.getInfo().key().stream().allMatch(column -> copy.holdsOriginKey(column.name()))
        && SchemaObject.readTemporaryObjects(draft.getDatabase()).stream()
            .noneMatch(object -> isSameName(object.name(), copy.getName()));
  }

  private void traceSelection(CopyStatement copy, TableLineage source, TableLineage target) {
    if (source.canReuseKeys()) {
      target.markKeyReuse();
    }
    if (!copy.selection().isEmpty() || source.hasDeletedRows()) {
      target.markDeletedRows();
    }
    if ((copy.canMergeRows() && canContinueOrigin(target))
        || target.hasConflictAction("ignore")
        || target.hasConflictAction("replace")
        || (target.hasDeletedRows() && target.hasResidualRows())
        || copy.selection().stream()
            .anyMatch(
                token ->
                    token.matchesAny(
                        "GROUP", "CONFLICT", "UNION", "EXCEPT", "INTERSECT", "LIMIT", "INDEXED"))) {
      footprint.addAllColumns(source);
    } else if (copy.canMergeRows()) {
      copy.results().stream()
          .flatMap(result -> expandResult(result, source))
          .forEach(result -> footprint.addReads(source, result));
    }
    Set<String> selectionNames = Expressions.findColumnNames(copy.selection());
    copy.results().stream() // A condition can name a result by its alias.
        .filter(
            result -> selectionNames.contains(foldCase(result.get(result.size() - 1).getName())))
        .forEach(result -> footprint.addReads(source, result));
    boolean hasResidualColumn =
        target.getInfo().getStoredColumns().stream()
            .anyMatch(column -> target.getState(column.name()).isResidual());
    if (copy.isOrdered() && (hasResidualColumn || !canContinueOrigin(target))) {
      footprint.addAllColumns(source); // The order decides the assigned keys and rowids.
    }
    if (!copy.selection().isEmpty() || target.hasResidualRows() || hasResidualColumn) {
      footprint.addReads(source, copy.selection());
      footprint.addReads(copy.selection());
    }
    if (copy.hasJoin()) {
      footprint.addReads(
          Stream.concat(copy.results().stream().flatMap(List::stream), copy.selection().stream())
              .toList());
    }
  }

  /**
   * Returns the state of {@code column} after it receives {@code tokens}, evaluated on {@code
   * source}. If only headquarters can evaluate them, the other sites keep the value that {@code
   * source} has under the column's name, until they receive the result.
   */
  private ColumnState traceValue(
      TableLineage source,
      RowExpressions expressions,
      List<Token> tokens,
      ColumnInfo column,
      boolean isUpdate) {
    Optional<ValueLineage.Expression> transform =
        expressions.translate(tokens).filter(expression -> reserveTransform(source, expression));
    ColumnState previous = source.findState(column.name());
    ValueLineage.Expression expression =
        transform.orElse(
            previous == null
                ? ValueLineage.Expression.NULL
                : ValueLineage.Expression.ofInput(
                    ValueLineage.Input.ofCopy(column.name(), previous.value())));
    List<Token> expandedTokens = expressions.expandIntermediates(tokens);
    boolean isResidual = transform.isEmpty() || expressions.readsResidual(expandedTokens);
    Set<Integer> inputIds = new TreeSet<>();
    if (isResidual) {
      inputIds.addAll(
          source.findInputIds(ResidualFootprint.findReadColumns(source, expandedTokens)));
      inputIds.addAll(source.findInputIds(List.of(column.name())));
      footprint.addReads(source, expandedTokens);
      footprint.addColumns(source, List.of(column.name()));
      footprint.addReads(expandedTokens);
    }
    ColumnState continued =
        expression.isCopy() ? source.findState(expression.inputs().get(0).name()) : previous;
    return new ColumnState(
        ValueLineage.ofExpression(
            isUpdate ? expression.preserveFallback() : expression, column.getAffinity()),
        continued == null ? null : continued.predecessor(),
        isResidual,
        isResidual && (transform.isEmpty() || continued == null || continued.isAssigned()),
        inputIds);
  }

  private boolean reserveTransform(TableLineage table, ValueLineage.Expression expression) {
    return expression.isCopy()
        || budget.reserveTransform(Objects.requireNonNull(table.getOrigin()), expression.sql());
  }

  /** Returns the expressions of one result column: several for {@code *}, and without an alias. */
  private static Stream<List<Token>> expandResult(List<Token> result, TableLineage source) {
    int lastIndex = result.size() - 1;
    if (result.get(lastIndex).matches("*")) {
      String qualifier = joinTokens(result.subList(0, lastIndex));
      return source.getInfo().columns().stream()
          .map(column -> Tokenizer.tokenize(qualifier + quoteIdentifier(column.name())));
    }
    return Stream.of(Expressions.removeAlias(result));
  }
}
