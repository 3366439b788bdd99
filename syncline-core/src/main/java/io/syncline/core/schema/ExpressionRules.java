package io.syncline.core.schema;

import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Checks the expressions that every site evaluates on its own rows: generated columns, index
 * expressions and index predicates. They must give each client the same result and must not fail.
 */
public final class ExpressionRules {
  private static final Set<String> TEXT_FUNCTIONS =
      Set.of(
          "format",
          "glob",
          "hex",
          "instr",
          "json_array",
          "json_object",
          "json_quote",
          "json_set",
          "length",
          "like",
          "lower",
          "ltrim",
          "printf",
          "quote",
          "replace",
          "rtrim",
          "substr",
          "substring",
          "trim",
          "upper");

  private static final String FALLIBLE_PROBLEM =
      " raises an error on some values, so the result depends on a site's rows";

  private final TableDefinition table;
  private final Predicate<String> canHoldReal;

  /** Creates the rules for one table; {@code canHoldReal} takes a case-folded column name. */
  public ExpressionRules(TableDefinition table, Predicate<String> canHoldReal) {
    this.table = table;
    this.canHoldReal = canHoldReal;
  }

  /**
   * Returns the obstacles in {@code expression}.
   *
   * @param isTextResult whether the result is stored with TEXT affinity
   * @param hasOlderRows whether a site can hold rows that were written without the expression
   */
  public List<Obstacle> findObstacles(
      String object, List<Token> expression, boolean isTextResult, boolean hasOlderRows) {
    List<Token> tokens = expandGeneratedColumns(expression, UnaryOperator.identity());
    List<Obstacle> obstacles = new ArrayList<>();
    if (convertsRealToText(tokens, isTextResult)) {
      obstacles.add(
          new Obstacle(
              object,
              "the expression can convert a real number to text, and SQLite 3.40 and 3.54 produce"
                  + " different digits",
              "declare its inputs INTEGER or TEXT, or compute the text in a view"));
    }
    // A write evaluates the expression at its author, which proves nothing about older rows or
    // about a combination of values that only a merge produces.
    if (hasOlderRows || countStoredInputs(expression) > 1) {
      findFallibleOperation(
              expandGeneratedColumns(expression, ExpressionRules::removeGuardedBranches),
              hasOlderRows)
          .map(operation -> createFallibleObstacle(object, operation))
          .ifPresent(obstacles::add);
    }
    return obstacles;
  }

  /** Returns the number of stored columns that {@code expression} depends on. */
  public long countStoredInputs(List<Token> expression) {
    return table.findInputColumns(expression).stream()
        .filter(name -> findGeneratedExpression(name).isEmpty())
        .count();
  }

  /** Returns whether {@code obstacle} reports an expression that fails on some values. */
  public static boolean isFallibleExpression(Obstacle obstacle) {
    return obstacle.problem().endsWith(FALLIBLE_PROBLEM);
  }

  private static Obstacle createFallibleObstacle(String object, String operation) {
    return new Obstacle(
        object,
        operation + FALLIBLE_PROBLEM,
        "guard JSON as in CASE WHEN json_valid(c) THEN c ->> 'a' END, use substr() for dates, or compute it in a view");
  }

  private List<Token> expandGeneratedColumns(
      List<Token> expression, UnaryOperator<List<Token>> filter) {
    List<Token> tokens = new ArrayList<>(filter.apply(expression));
    table
        .findInputColumns(expression)
        .forEach(name -> findGeneratedExpression(name).map(filter).ifPresent(tokens::addAll));
    return tokens;
  }

  private Optional<List<Token>> findGeneratedExpression(String columnName) {
    return table
        .findColumn(columnName)
        .flatMap(column -> column.findConstraint(Constraint.Kind.GENERATED))
        .map(Constraint::operand);
  }

  private boolean convertsRealToText(List<Token> tokens, boolean isTextResult) {
    boolean hasConcatenation = tokens.stream().anyMatch(token -> token.matches("||"));

    if ((hasConcatenation || isTextResult) && hasRealOperand(tokens)) {
      return true;
    }
    return Expressions.findCalls(tokens).stream()
        .filter(call -> TEXT_FUNCTIONS.contains(call.name()) || isCastToText(call))
        .anyMatch(call -> hasRealOperand(call.arguments()));
  }

  private static boolean isCastToText(Expressions.Call call) {
    return call.name().equals("cast")
        && call.getTopLevelTokens().stream()
            .dropWhile(token -> !token.matches("AS"))
            .anyMatch(token -> SqlText.foldCase(token.text()).matches(".*(text|char|clob|blob).*"));
  }

  /** Returns whether a real number can reach the value, and not only select between results. */
  private boolean hasRealOperand(List<Token> tokens) {
    List<Token> valueTokens = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(tokens); cursor.hasNext(); ) {
      Token token = cursor.readToken();
      if (token.matchesAny("CASE", "WHEN")) {
        cursor.skipPast("THEN");
      } else if (token.matches("IIF") && cursor.skipIfAt("(")) {
        cursor.skipPast(",");
      } else if (cursor.isAt("(") && isNeverReal(token, cursor)) {
        cursor.readGroup();
      } else {
        valueTokens.add(token);
      }
    }
    return valueTokens.stream().anyMatch(Token::isRealLiteral)
        || Expressions.findColumnNames(valueTokens).stream().anyMatch(canHoldReal);
  }

  private static boolean isNeverReal(Token function, TokenCursor arguments) {
    if (function.matches("CAST")) {
      List<Token> group = new TokenCursor(arguments.getRemainingTokens()).readGroup();
      return group.get(group.size() - 1).matchesAny("INT", "INTEGER", "BIGINT");
    }
    return function.matchesAny(
        "typeof", "sign", "char", "date", "time", "datetime", "strftime", "unixepoch");
  }

  /** Removes each result of {@code CASE WHEN json_valid(c) THEN} that reads only c. */
  private static List<Token> removeGuardedBranches(List<Token> expression) {
    List<Token> result = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(expression); cursor.hasNext(); ) {
      if (!cursor.isAt("CASE", "WHEN", "json_valid", "(")) {
        result.add(cursor.readToken());
        continue;
      }
      cursor.skipPast("json_valid");
      List<Token> argument = cursor.readGroup();
      result.addAll(argument);
      List<Token> branch =
          cursor.skipIfAt("THEN") ? cursor.readUntil("CASE", "WHEN", "ELSE", "END") : List.of();
      boolean isGuarded =
          Expressions.findColumnNames(argument).containsAll(Expressions.findColumnNames(branch))
              && Collections.indexOfSubList(listWords(branch), listWords(argument)) >= 0;
      result.addAll(isGuarded ? List.of() : branch);
    }
    return result;
  }

  private static List<String> listWords(List<Token> tokens) {
    return tokens.stream().map(token -> SqlText.foldCase(token.getName())).toList();
  }

  private static Optional<String> findFallibleOperation(List<Token> tokens, boolean hasOlderRows) {
    return Stream.concat(
            tokens.stream().filter(token -> token.matchesAny("->", "->>")).map(Token::text),
            Expressions.findCalls(tokens).stream()
                .map(Expressions.Call::name)
                .filter(name -> canFail(name, hasOlderRows))
                .map(name -> name + "()"))
        .findFirst();
  }

  /** JSON functions fail on other text, abs() on the least integer, and date() on 'now'. */
  private static boolean canFail(String functionName, boolean hasOlderRows) {
    return (functionName.startsWith("json") && !functionName.equals("json_valid"))
        || (hasOlderRows
            && (functionName.equals("abs")
                || PortabilityRules.TIME_FUNCTIONS.contains(functionName)));
  }
}
