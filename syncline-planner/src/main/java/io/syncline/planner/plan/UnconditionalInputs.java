package io.syncline.planner.plan;

import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the stored columns that determine an expression in every row. Any other input can be
 * ignored in a row, so a write of it must not override a write of the result.
 */
final class UnconditionalInputs {
  private static final String[] CONDITIONAL_FUNCTIONS = {
    "coalesce", "ifnull", "nullif", "iif", "if", "min", "max"
  };

  private final Map<String, ValueLineage> sourcesByName = new HashMap<>();
  private final TokenCursor cursor;

  /** The ids of the stored columns that a subexpression reads. */
  private record Reads(Set<Integer> allIds, Set<Integer> unconditionalIds) {
    Reads() {
      this(new HashSet<>(), new HashSet<>());
    }

    void addReads(Reads other) {
      allIds.addAll(other.allIds);
      unconditionalIds.addAll(other.unconditionalIds);
    }

    /** A choice that depends on one column alone is a conversion of that column. */
    void markConditional() {
      if (allIds.size() > 1) {
        unconditionalIds.clear();
      }
    }
  }

  private UnconditionalInputs(ValueLineage.Expression expression) {
    expression.inputs().forEach(input -> sourcesByName.put(input.name(), input.source()));
    cursor = new TokenCursor(Tokenizer.tokenize(expression.sql()));
  }

  static Set<Integer> findColumnIds(ValueLineage.Expression expression) {
    return expression.inputs().isEmpty()
        ? Set.of()
        : new UnconditionalInputs(expression).readExpression().unconditionalIds();
  }

  private Reads readExpression() {
    Reads reads = new Reads();
    boolean isConditional = false;
    while (cursor.hasNext()
        && !cursor.getRemainingTokens().get(0).matchesAny(")", "WHEN", "THEN", "ELSE", "END")) {
      isConditional |= cursor.isAt("AND") || cursor.isAt("OR");
      reads.addReads(readTerm());
    }
    if (isConditional) {
      reads.markConditional();
    }
    return reads;
  }

  private Reads readTerm() {
    Token token = cursor.readToken();
    ValueLineage source = sourcesByName.get(token.getName());
    if (source != null && token.type() == Token.Type.QUOTED_NAME) {
      return new Reads(source.getStoredColumnIds(), source.getUnconditionalColumnIds());
    } else if (token.matches("(")) {
      Reads reads = readExpression();
      cursor.skipIfAt(")");
      return reads;
    } else if (token.matchesAny(CONDITIONAL_FUNCTIONS) && cursor.isAt("(")) {
      Reads arguments = readTerm();
      arguments.markConditional();
      return arguments;
    }
    return token.matches("CASE") ? readCase() : new Reads();
  }

  private static boolean isPartOfNullTest(Token token) {
    return token.type() == Token.Type.QUOTED_NAME
        || token.matchesAny("IS", "NOT", "NULL", "ISNULL", "NOTNULL", "AND", "(", ")");
  }

  /** An UPDATE with WHERE is a CASE whose ELSE is the name of the assigned column. */
  private Reads readCase() {
    boolean testsOnlyNull = cursor.isAt("WHEN");
    Reads reads = readExpression();
    List<Reads> branches = new ArrayList<>();
    while (cursor.skipIfAt("WHEN")) {
      testsOnlyNull &=
          cursor.getRemainingTokens().stream()
              .takeWhile(token -> !token.matches("THEN"))
              .allMatch(UnconditionalInputs::isPartOfNullTest);
      reads.addReads(readExpression());
      cursor.skipIfAt("THEN");
      branches.add(readExpression());
    }
    boolean hasElse = cursor.skipIfAt("ELSE");
    List<Token> tail = cursor.getRemainingTokens();
    boolean canSkipRow =
        hasElse && tail.get(0).type() == Token.Type.QUOTED_NAME && tail.get(1).matches("END");
    branches.add(readExpression());
    cursor.skipIfAt("END");
    branches.forEach(reads::addReads);
    if (reads.allIds().size() > 1 || (canSkipRow && !testsOnlyNull)) {
      branches.forEach(branch -> reads.unconditionalIds().retainAll(branch.unconditionalIds()));
    }
    return reads;
  }
}
