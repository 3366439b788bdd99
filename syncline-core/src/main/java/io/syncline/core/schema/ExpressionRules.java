package io.syncline.core.schema;

import io.syncline.core.schema.ExpressionTypes.ResultType;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.value.Value.StorageClass;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the expressions that every site evaluates on its own rows: generated columns, index
 * expressions and index predicates. They must give each client the same result and must not fail.
 */
public final class ExpressionRules {
  private static final String FALLIBLE_PROBLEM =
      " raises an error on some values, so the result depends on a site's rows";

  private final TableDefinition table;
  private final ExpressionTypes types;

  /** {@code declaredTypes} maps the name of each column to its type, both case-folded. */
  public ExpressionRules(TableDefinition table, Map<String, String> declaredTypes) {
    this.table = table;
    types = new ExpressionTypes(table, declaredTypes);
  }

  /** Takes the declared types from the text of {@code table}. */
  public ExpressionRules(TableDefinition table) {
    this(
        table,
        table.columns().stream()
            .collect(
                Collectors.toMap(
                    column -> SqlText.foldCase(column.name()), ColumnDefinition::getDeclaredType)));
  }

  /** Returns why the entries of {@code index} can differ between SQLite versions. */
  public List<ValidationError> findVersionDependence(String object, IndexDefinition index) {
    return checkIndex(object, index).getObstacles();
  }

  /**
   * Returns SQL conditions for the rows whose entries in an accepted {@code index} can still
   * differ.
   */
  public List<String> listDependentRowConditions(IndexDefinition index) {
    return checkIndex("", index).getValueDependence().listConditions();
  }

  /**
   * Returns the SQL of the values that {@code index} reads as JSON without a {@code json_valid}
   * guard.
   */
  public List<String> listUnvalidatedDocuments(IndexDefinition index) {
    return checkIndex("", index).getValueDependence().listUnvalidatedDocuments();
  }

  private VersionDependence checkIndex(String object, IndexDefinition index) {
    VersionDependence check = new VersionDependence(table, types, object);
    index.terms().forEach(term -> checkVersionDependence(check, term, false));
    if (!index.predicate().isEmpty()) {
      checkVersionDependence(check, index.predicate(), true);
    }
    return check;
  }

  /** Returns why the case-folded column {@code columnName} can differ between SQLite versions. */
  public List<ValidationError> findVersionDependence(String object, String columnName) {
    VersionDependence check = new VersionDependence(table, types, object);
    checkGeneratedColumn(check, columnName);
    types.findGeneratedExpression(columnName).stream()
        .flatMap(expression -> table.findInputColumns(expression.tokens()).stream())
        .forEach(name -> checkGeneratedColumn(check, name));
    return check.getObstacles();
  }

  /**
   * Returns the operations that can fail on a row that a site must store. A write evaluates {@code
   * expression} at its author, which proves nothing about older rows or about a combination of
   * values that only a merge produces.
   *
   * @param predicate the WHERE of the index that has {@code expression} as a term, or empty
   * @param hasOlderRows whether a site can hold rows that were written without the expression
   */
  public List<ValidationError> findFallibleOperations(
      String object, List<Token> expression, List<Token> predicate, boolean hasOlderRows) {
    ExpressionNode precondition =
        predicate.isEmpty() || hasOlderRows ? null : ExpressionNode.parseTokens(predicate);
    return FallibleOperations.findOperations(
            types, ExpressionNode.parseTokens(expression), precondition)
        .stream()
        .filter(
            operation ->
                hasOlderRows || countStoredInputs(operation.scope().tokens(), predicate) > 1)
        .map(operation -> createFallibleObstacle(object, operation.node()))
        .limit(1)
        .toList();
  }

  /**
   * Returns whether a STRICT column of {@code type} can reject a result of {@code expression}.
   *
   * @param includesOverflow whether results beyond 64-bit integers count
   */
  public boolean canViolateType(
      List<Token> expression, StorageClass type, boolean includesOverflow) {
    ExpressionNode root = ExpressionNode.parseTokens(expression);
    boolean canBeText = types.canReturn(root, ResultType.TEXT, ResultType.JSON_VALUE);
    return switch (type) {
      case INTEGER ->
          canBeText
              || types.canReturn(root, ResultType.REAL, ResultType.BLOB)
              || (includesOverflow && types.canReturn(root, ResultType.OVERFLOW));
      case REAL -> canBeText || types.canReturn(root, ResultType.BLOB);
      case TEXT -> types.canReturn(root, ResultType.BLOB);
      case BLOB, NULL -> canBeText || types.canReturn(root, ResultType.INTEGER, ResultType.REAL);
    };
  }

  /**
   * Returns whether, in a STRICT table, a generated column's type can reject a merged or late row.
   */
  boolean canMergeViolateGeneratedType() {
    return table.columns().stream()
        .filter(column -> !column.getDeclaredType().equals("any"))
        .map(column -> SqlText.foldCase(column.name()))
        .anyMatch(
            name ->
                types.findGeneratedExpression(name).stream()
                    .map(ExpressionNode::tokens)
                    .anyMatch(
                        expression ->
                            canViolateType(
                                expression,
                                StorageClass.valueOf(types.getColumnAffinity(name).name()),
                                true)));
  }

  /** Returns the number of stored columns that {@code expression} depends on. */
  public long countStoredInputs(List<Token> expression) {
    return countStoredInputs(expression, List.of());
  }

  private long countStoredInputs(List<Token> expression, List<Token> predicate) {
    return Stream.of(expression, predicate)
        .flatMap(tokens -> table.findInputColumns(tokens).stream())
        .distinct()
        .filter(name -> types.findGeneratedExpression(name).isEmpty())
        .count();
  }

  /** Returns whether {@code obstacle} reports an expression that fails on some values. */
  public static boolean isFallibleExpression(ValidationError obstacle) {
    return obstacle.problem().endsWith(FALLIBLE_PROBLEM);
  }

  private static ValidationError createFallibleObstacle(String object, ExpressionNode node) {
    String fix =
        switch (node.operation()) {
          case "abs" -> "write max(x, -x)";
          case "like", "glob" -> "use a literal pattern or instr()";
          default ->
              "guard JSON as in CASE WHEN json_valid(c) THEN c ->> '$.a.b' END, use substr() for dates";
        };
    return new ValidationError(
        object,
        node.operation() + (node.hasOperation("->", "->>") ? "" : "()") + FALLIBLE_PROBLEM,
        fix + ", or compute it in a view");
  }

  private void checkVersionDependence(
      VersionDependence check, List<Token> expression, boolean isCondition) {
    check.checkTree(ExpressionNode.parseTokens(expression), isCondition);
    table.findInputColumns(expression).forEach(name -> checkGeneratedColumn(check, name));
  }

  private void checkGeneratedColumn(VersionDependence check, String name) {
    types
        .findGeneratedExpression(name)
        .ifPresent(
            expression -> {
              check.checkTree(expression, false);
              check.checkAffinityConversion(expression, types.getColumnAffinity(name));
            });
  }
}
