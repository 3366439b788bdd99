package io.syncline.core.schema;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.TokenEditor;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Applies the fixes of {@link PortabilityRules} and {@link ExpressionRules} that keep every value.
 */
public final class ExpressionRewrites {
  private ExpressionRewrites() {}

  /** Returns {@code statement} with SQLite 3.40's equivalent of each 'subsec' modifier. */
  public static String replaceSubsecondModifiers(SqlStatement statement) {
    TokenEditor editor = new TokenEditor(statement);
    List<Token> tokens = statement.getTokens();
    for (int index = 0; index + 2 < tokens.size(); index++) {
      if (tokens.get(index).matchesAny("date", "time", "datetime", "julianday", "unixepoch")
          && tokens.get(index + 1).matches("(")
          && !tokens.get(index + 2).matches(")")) {
        replaceSubsecondModifier(editor, readCall(tokens, index));
      }
    }
    return editor.getSql();
  }

  /**
   * Returns {@code statement}, an index or a table definition, in which the indexed or generated
   * expressions read NULL from a value that is not JSON, and so cannot fail.
   */
  public static String guardJsonReads(SqlStatement statement) {
    TokenEditor editor = new TokenEditor(statement);
    if (statement.getKind() == StatementKind.CREATE_INDEX) {
      guardJsonReads(editor, statement.getTokens());
    } else {
      Expressions.findCalls(statement.getTokens()).stream()
          .filter(group -> group.name().equals("as"))
          .forEach(generated -> guardJsonReads(editor, generated.arguments()));
    }
    return editor.getSql();
  }

  private static void guardJsonReads(TokenEditor editor, List<Token> tokens) {
    for (int index = 0; index + 2 < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.matchesAny("json_extract", "json_type", "json_array_length")
          && tokens.get(index + 1).matches("(")) {
        List<Token> call = readCall(tokens, index);
        addGuard(editor, readArguments(call).get(0), token, call.get(call.size() - 1));
      } else if (token.isIdentifier()
          && (index == 0 || !tokens.get(index - 1).matchesAny("||", "->", "->>", "COLLATE"))) {
        int lastIndex = index;
        while (lastIndex + 2 < tokens.size()
            && tokens.get(lastIndex + 1).matchesAny("->", "->>")
            && List.of(Token.Type.STRING, Token.Type.NUMBER)
                .contains(tokens.get(lastIndex + 2).type())) {
          lastIndex += 2;
        }
        if (lastIndex > index) {
          addGuard(editor, List.of(token), token, tokens.get(lastIndex));
        }
      }
    }
  }

  /**
   * Returns {@code sql}, a CREATE TABLE that SQLite accepts, with 0 added to each computed number
   * that a STORED column keeps without affinity. That turns -0.0 into 0.0; SQLite versions differ
   * in the sign of abs(-0.0) and of text such as '-'.
   */
  public static String normalizeStoredZeros(String sql) {
    TokenEditor editor = new TokenEditor(SqlStatement.parse(sql));
    for (ColumnDefinition column : TableDefinition.parse(sql).columns()) {
      if (column.isStoredGenerated()
          && Affinity.ofDeclaredType(column.getDeclaredType(), true) == Affinity.BLOB) {
        normalizeZero(
            editor,
            ExpressionNode.parseTokens(
                column.findConstraint(Constraint.Kind.GENERATED).orElseThrow().operand()));
      }
    }
    return editor.getSql();
  }

  /**
   * Returns {@code sql}, a CREATE TABLE, without STRICT if the type of a generated column can
   * reject a row whose other values are valid. The affinities stay the same.
   */
  public static String removeFallibleStrictOption(String sql) {
    SqlStatement statement = SqlStatement.parse(sql);
    TokenCursor cursor = statement.skipObjectName();
    cursor.readGroup();
    List<Token> options = cursor.getRemainingTokens();
    TableDefinition table = TableDefinition.parse(sql);
    if (options.stream().noneMatch(token -> token.matches("STRICT"))
        || !new ExpressionRules(table).canMergeViolateGeneratedType()) {
      return sql;
    }
    TokenEditor editor = new TokenEditor(statement);
    options.stream()
        .filter(token -> token.matchesAny("STRICT", ","))
        .forEach(token -> editor.replaceToken(token, " "));
    table.columns().stream()
        .filter(column -> column.getDeclaredType().equals("any"))
        .forEach(column -> editor.replaceToken(column.tokens().get(1), " BLOB "));
    return editor.getSql();
  }

  private static void normalizeZero(TokenEditor editor, ExpressionNode node) {
    if (node.returnsOperand() || (node.hasOperation("+") && node.operands().size() == 1)) {
      for (int index = 0; index < node.operands().size(); index++) {
        if (!node.isCaseCondition(index)) {
          normalizeZero(editor, node.getOperand(index));
        }
      }
    } else if (canReturnNegativeZero(node)) {
      editor.wrapTokens(
          "((", node.tokens().get(0), node.tokens().get(node.tokens().size() - 1), ") + 0)");
    }
  }

  private static boolean canReturnNegativeZero(ExpressionNode node) {
    return switch (node.operation()) {
      case "+", "-" -> !node.getOperand(node.operands().size() - 1).matchesLiteral("\\d+");
      case "*",
          "/",
          "abs",
          "ceil",
          "ceiling",
          "floor",
          "trunc",
          "mod",
          "sqrt",
          "degrees",
          "radians" ->
          true;
      case "cast" -> ExpressionTypes.getCastAffinity(node) == Affinity.REAL;
      default -> false;
    };
  }

  private static void addGuard(TokenEditor editor, List<Token> document, Token first, Token last) {
    String guard =
        document.stream()
            .map(Token::text)
            .collect(Collectors.joining(" ", "CASE WHEN json_valid(", ") THEN "));
    editor.wrapTokens(guard, first, last, " END");
  }

  private static void replaceSubsecondModifier(TokenEditor editor, List<Token> call) {
    List<Token> modifiers =
        readArguments(call).stream()
            .filter(
                argument ->
                    argument.size() == 1 && argument.get(0).text().matches("(?i)'subsec(ond)?'"))
            .map(argument -> argument.get(0))
            .toList();
    for (Token modifier : modifiers) {
      Token separator = call.get(call.indexOf(modifier) - 1);
      editor.replaceToken(modifier, separator.matches("(") ? "'now'" : "");
      editor.replaceToken(separator, separator.matches("(") ? "(" : "");
    }
    Token name = call.get(0);
    if (!modifiers.isEmpty() && name.matches("unixepoch")) {
      editor.replaceToken(name, "julianday");
      editor.wrapTokens(
          "(round((", name, call.get(call.size() - 1), " - 2440587.5) * 86400000) / 1000)");
    } else if (!modifiers.isEmpty() && name.matchesAny("time", "datetime")) {
      editor.replaceToken(name, "strftime");
      editor.replaceToken(
          call.get(1), name.matches("time") ? "('%H:%M:%f', " : "('%Y-%m-%d %H:%M:%f', ");
    }
  }

  /** Returns the function name at {@code index} with its parenthesized arguments. */
  private static List<Token> readCall(List<Token> tokens, int index) {
    int argumentTokenCount =
        new TokenCursor(tokens.subList(index + 1, tokens.size())).readGroup().size();
    return tokens.subList(index, index + argumentTokenCount + 3);
  }

  private static List<List<Token>> readArguments(List<Token> call) {
    return new TokenCursor(call.subList(1, call.size())).readList();
  }
}
