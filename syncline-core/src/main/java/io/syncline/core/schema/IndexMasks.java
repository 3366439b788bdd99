package io.syncline.core.schema;

import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenEditor;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Rewrites an index so that SQLite does not evaluate some of its expressions. A masked term is NULL
 * and a masked condition is true. The expression stays in the text, so renames apply to it and the
 * declared definition can be restored.
 */
public final class IndexMasks {
  private static final String MARKER = "'_syncline_masked'";
  private static final String TERM_PREFIX = "(CASE WHEN " + MARKER + " ISNULL THEN ";
  private static final String TERM_SUFFIX = "/*_syncline_masked*/ END)";
  private static final String CONDITION_PREFIX = "(" + MARKER + " NOTNULL OR (";
  private static final String CONDITION_SUFFIX = "/*_syncline_masked*/))";

  private IndexMasks() {}

  /** Returns {@code sql} as it was declared. */
  public static String removeMasks(String sql) {
    return sql.replace(TERM_PREFIX, "")
        .replace(TERM_SUFFIX, "")
        .replace(CONDITION_PREFIX, "")
        .replace(CONDITION_SUFFIX, "");
  }

  /** Parses the declared definition of the index {@code sql}. */
  public static IndexDefinition parseDeclaration(String sql) {
    return IndexDefinition.parse(SqlStatement.parse(removeMasks(sql)));
  }

  /**
   * Returns the index {@code sql} with masks on exactly its version-dependent expressions and, if
   * {@code masksFallible}, on those that can raise an error or depend on the version for some
   * values.
   */
  public static String applyMasks(String sql, ExpressionRules rules, boolean masksFallible) {
    SqlStatement statement = SqlStatement.parse(removeMasks(sql));
    IndexDefinition index = IndexDefinition.parse(statement);
    List<List<Token>> conditions =
        index.predicate().isEmpty()
            ? List.of()
            : splitConjunction(ExpressionNode.parseTokens(index.predicate())).toList();
    Predicate<List<Token>> isDependentCondition =
        condition -> isVersionDependent(rules, new IndexDefinition(false, List.of(), condition));
    // A masked condition no longer guards the other expressions.
    boolean includesFallible = masksFallible || conditions.stream().anyMatch(isDependentCondition);
    Predicate<List<Token>> canFail =
        expression ->
            (includesFallible
                    && !rules.findFallibleOperations("", expression, List.of(), true).isEmpty())
                || (masksFallible
                    && !rules
                        .listDependentRowConditions(
                            new IndexDefinition(false, List.of(expression), List.of()))
                        .isEmpty());
    TokenEditor editor = new TokenEditor(statement);
    for (List<Token> term : index.terms()) {
      if (canFail.test(term)
          || isVersionDependent(rules, new IndexDefinition(false, List.of(term), List.of()))) {
        editor.wrapTokens(TERM_PREFIX, term.get(0), term.get(term.size() - 1), TERM_SUFFIX);
      }
    }
    conditions.stream()
        .filter(canFail.or(isDependentCondition))
        .forEach(
            condition ->
                editor.wrapTokens(
                    CONDITION_PREFIX,
                    condition.get(0),
                    condition.get(condition.size() - 1),
                    CONDITION_SUFFIX));
    return editor.getSql();
  }

  private static boolean isVersionDependent(ExpressionRules rules, IndexDefinition part) {
    return !rules.findVersionDependence("", part).isEmpty();
  }

  private static Stream<List<Token>> splitConjunction(ExpressionNode node) {
    return node.hasOperation("and")
        ? node.operands().stream().flatMap(IndexMasks::splitConjunction)
        : Stream.of(node.tokens());
  }
}
