package io.syncline.core.schema;

import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Infers the types of an expression's results from the declared types of a table's columns. */
final class ExpressionTypes {
  /** The type of a result other than NULL. */
  enum ResultType {
    INTEGER,
    REAL,
    TEXT,
    BLOB,
    /** Accompanies the four types above for a column without a declared type. */
    UNDECLARED,
    /** The real number that integer arithmetic returns if it overflows. */
    OVERFLOW,
    /** A number or text that was extracted from a JSON document. */
    JSON_VALUE
  }

  /** The NUMERIC types that are declared for real numbers, unlike DATE and BOOLEAN. */
  private static final Pattern DECIMAL_TYPE = Pattern.compile("num|dec|money");

  private final TableDefinition table;
  private final Map<String, String> declaredTypes;
  private final Map<String, Set<ResultType>> typesByColumn = new HashMap<>();
  private final IdentityHashMap<ExpressionNode, Set<ResultType>> typesByNode =
      new IdentityHashMap<>();

  ExpressionTypes(TableDefinition table, Map<String, String> declaredTypes) {
    this.table = table;
    this.declaredTypes = declaredTypes;
  }

  /** Returns whether {@code node} can return one of {@code types}. */
  boolean canReturn(ExpressionNode node, ResultType... types) {
    return !Collections.disjoint(inferTypes(node), List.of(types));
  }

  Optional<ExpressionNode> findGeneratedExpression(String columnName) {
    return table
        .findColumn(columnName)
        .flatMap(column -> column.findConstraint(Constraint.Kind.GENERATED))
        .map(generated -> ExpressionNode.parseTokens(generated.operand()));
  }

  /** Returns the affinity of the case-folded {@code columnName}; ANY counts as no declared type. */
  Affinity getColumnAffinity(String columnName) {
    return Affinity.ofDeclaredType(declaredTypes.getOrDefault(columnName, ""), true);
  }

  /** Returns the affinity that {@code node} has in a comparison. */
  Optional<Affinity> findAffinity(ExpressionNode node) {
    return switch (node.operation()) {
      case ExpressionNode.COLUMN -> Optional.of(getColumnAffinity(node.getColumnName()));
      case "cast" -> Optional.of(getCastAffinity(node));
      case "collate" -> findAffinity(node.getOperand(0));
      default -> Optional.empty();
    };
  }

  static Affinity getCastAffinity(ExpressionNode cast) {
    String type = cast.getCastType();
    return type.isEmpty() ? Affinity.NUMERIC : Affinity.ofDeclaredType(type, false);
  }

  private Set<ResultType> inferTypes(ExpressionNode node) {
    Set<ResultType> types = typesByNode.get(node);
    if (types == null) {
      types = computeTypes(node);
      typesByNode.put(node, types);
    }
    return types;
  }

  private Set<ResultType> computeTypes(ExpressionNode node) {
    return switch (node.operation()) {
      case ExpressionNode.LITERAL -> getLiteralTypes(node.tokens().get(0));
      case ExpressionNode.COLUMN -> inferColumnTypes(node.getColumnName());
      case "cast" -> getAffinityTypes(getCastAffinity(node));
      case "collate", "likely", "unlikely", "likelihood", "nullif" ->
          inferTypes(node.getOperand(0));
      case "case", "coalesce", "ifnull", "min", "max" -> inferOperandTypes(node);
      case "+" ->
          node.operands().size() == 1 ? inferOperandTypes(node) : inferNumericTypes(node, true);
      case "-", "*" ->
          inferNumericTypes(node, node.operands().size() > 1 || !endsWithLiteral(node));
      case "/" -> inferNumericTypes(node, !endsWithLiteral(node));
      case "%", "abs", "ceil", "ceiling", "floor", "trunc" -> inferNumericTypes(node, false);
      case "round", "sqrt", "mod", "pi", "degrees", "radians" -> EnumSet.of(ResultType.REAL);
      case "->>", "json_extract" -> EnumSet.of(ResultType.JSON_VALUE);
      case "substr", "substring" ->
          canReturn(node.getOperand(0), ResultType.BLOB)
              ? inferBlobSubstringTypes(node.getOperand(0))
              : EnumSet.of(ResultType.TEXT);
      case "||",
          "->",
          "char",
          "date",
          "datetime",
          "format",
          "hex",
          "json",
          "json_type",
          "lower",
          "ltrim",
          "printf",
          "quote",
          "replace",
          "rtrim",
          "strftime",
          "time",
          "trim",
          "typeof",
          "upper" ->
          EnumSet.of(ResultType.TEXT);
      default -> EnumSet.of(ResultType.INTEGER);
    };
  }

  private static boolean endsWithLiteral(ExpressionNode node) {
    return node.getOperand(node.operands().size() - 1).hasOperation(ExpressionNode.LITERAL);
  }

  private Set<ResultType> inferBlobSubstringTypes(ExpressionNode source) {
    return inferTypes(source).size() == 1
        ? EnumSet.of(ResultType.BLOB)
        : EnumSet.of(ResultType.BLOB, ResultType.TEXT);
  }

  private Set<ResultType> inferOperandTypes(ExpressionNode node) {
    Set<ResultType> types = EnumSet.noneOf(ResultType.class);
    for (int index = 0; index < node.operands().size(); index++) {
      if (!node.isCaseCondition(index)) {
        types.addAll(inferTypes(node.getOperand(index)));
      }
    }
    return types;
  }

  private Set<ResultType> inferNumericTypes(ExpressionNode node, boolean canOverflow) {
    Set<ResultType> types = EnumSet.of(ResultType.INTEGER);
    for (ExpressionNode operand : node.operands()) {
      if (inferTypes(operand).equals(EnumSet.of(ResultType.REAL))) {
        return EnumSet.of(ResultType.REAL);
      }
      if (canReturn(
          operand, ResultType.REAL, ResultType.TEXT, ResultType.BLOB, ResultType.JSON_VALUE)) {
        types.add(ResultType.REAL);
      }
      if (canOverflow || canReturn(operand, ResultType.OVERFLOW)) {
        types.add(ResultType.OVERFLOW);
      }
    }
    return types;
  }

  private Set<ResultType> inferColumnTypes(String name) {
    String declaredType = declaredTypes.get(name);
    if (declaredType == null) { // SQLite reads an unknown name in double quotes as a string.
      return EnumSet.of(
          name.matches("true|false|rowid|_rowid_|oid") ? ResultType.INTEGER : ResultType.TEXT);
    }
    Set<ResultType> types = typesByColumn.get(name);
    if (types == null) {
      Set<ResultType> columnTypes = getDeclaredTypes(declaredType);
      typesByColumn.put(name, columnTypes); // Ends the recursion in a loop of generated columns.
      types =
          findGeneratedExpression(name)
              .map(expression -> applyAffinity(columnTypes, expression))
              .orElse(columnTypes);
      typesByColumn.put(name, types);
    }
    return types;
  }

  /** Returns the types of a generated column that is declared for {@code columnTypes}. */
  private Set<ResultType> applyAffinity(Set<ResultType> columnTypes, ExpressionNode expression) {
    if (columnTypes.contains(ResultType.BLOB)) {
      return inferTypes(expression);
    }
    return columnTypes.contains(ResultType.INTEGER) && canReturn(expression, ResultType.REAL)
        ? getAffinityTypes(Affinity.NUMERIC)
        : columnTypes;
  }

  private static Set<ResultType> getDeclaredTypes(String declaredType) {
    if (declaredType.isEmpty() || declaredType.equals("any")) {
      return EnumSet.range(ResultType.INTEGER, ResultType.UNDECLARED);
    }
    Affinity affinity = Affinity.ofDeclaredType(declaredType, false);
    return affinity == Affinity.NUMERIC && !DECIMAL_TYPE.matcher(declaredType).find()
        ? EnumSet.of(ResultType.INTEGER)
        : getAffinityTypes(affinity);
  }

  private static Set<ResultType> getAffinityTypes(Affinity affinity) {
    return affinity == Affinity.NUMERIC
        ? EnumSet.of(ResultType.INTEGER, ResultType.REAL)
        : EnumSet.of(ResultType.valueOf(affinity.name()));
  }

  private static Set<ResultType> getLiteralTypes(Token literal) {
    return switch (literal.type()) {
      case NUMBER -> EnumSet.of(literal.isRealLiteral() ? ResultType.REAL : ResultType.INTEGER);
      case STRING -> EnumSet.of(ResultType.TEXT);
      case BLOB -> EnumSet.of(ResultType.BLOB);
      default -> EnumSet.noneOf(ResultType.class);
    };
  }
}
