package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;
import static java.util.stream.Collectors.joining;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.TokenEditor;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.UserTriggers;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;

/** Adds calls of SQL functions to a trigger. */
public final class TriggerInstrumentation {
  static final String ENTER_FUNCTION = "_syncline_enter_trigger";
  static final String EXIT_FUNCTION = "_syncline_exit_trigger";
  private static final int MAX_KEY_LENGTH = 1_000;

  private TriggerInstrumentation() {}

  /** Returns {@code trigger} with calls of both functions, which get {@code triggerIndex}. */
  static SchemaObject addMonitorCalls(
      SchemaObject trigger, int triggerIndex, List<String> keyNames) {
    String rowName = trigger.hasTriggerEvent("DELETE") ? "OLD" : "NEW";
    String keySql =
        formatRowKey(keyNames.stream().map(name -> rowName + "." + quoteIdentifier(name)).toList());
    return trigger.withSql(
        addEntryAndExit(
            replaceRollbacks(trigger.parseSql()),
            Text.format("%s(%d, %s)", ENTER_FUNCTION, triggerIndex, keySql),
            EXIT_FUNCTION + "(" + triggerIndex + ")"));
  }

  /**
   * Returns an expression for the {@link TriggerFiring#rowKey} that has the values of {@code
   * expressions}.
   */
  static String formatRowKey(List<String> expressions) {
    return expressions.isEmpty()
        ? "''"
        : expressions.stream()
            .map(sql -> "quote(" + sql + ")")
            .collect(joining(" || ',' || ", "substr(", ", 1, " + MAX_KEY_LENGTH + ")"));
  }

  /**
   * Returns the trigger {@code triggerSql} with two expressions. It runs only if {@code entrySql}
   * is true, and then evaluates {@code exitSql}, which must be false, when it ends without an
   * error.
   */
  public static String addEntryAndExit(String triggerSql, String entrySql, String exitSql) {
    SqlStatement trigger = SqlStatement.parse(triggerSql);
    TokenEditor editor = new TokenEditor(trigger);
    List<Token> tokens = trigger.getTokens();
    for (int index = 0; index + 3 < tokens.size(); index++) {
      if (isRaise(tokens, index, "IGNORE")) {
        editor.wrapTokens(
            "CASE WHEN NOT " + exitSql + " THEN ",
            tokens.get(index),
            tokens.get(index + 3),
            " END ");
      }
    }
    String entry = " WHEN CASE WHEN NOT " + entrySql + " THEN 0 WHEN (";
    String exit = ") THEN 1 ELSE " + exitSql + " END BEGIN";
    Token keyword = listTokensAfterHeader(triggerSql).get(0);
    editor.replaceToken(UserTriggers.findBeginToken(triggerSql), exit);
    editor.replaceToken(keyword, keyword.matches("WHEN") ? entry : entry + "1" + exit);
    editor.replaceToken(tokens.get(tokens.size() - 1), "SELECT " + exitSql + "; END");
    return editor.getSql();
  }

  private static boolean isRaise(List<Token> tokens, int index, String action) {
    return tokens.get(index).matches("RAISE")
        && tokens.get(index + 1).matches("(")
        && tokens.get(index + 2).matches(action);
  }

  /** Returns {@code trigger} without its condition, and with a body that raises {@code error}. */
  static SchemaObject replaceBodyWithError(SchemaObject trigger, String error) {
    return trigger.withSql(
        Text.format(
            "%s BEGIN SELECT RAISE(ABORT, %s); END",
            trigger.sql().substring(0, listTokensAfterHeader(trigger.sql()).get(0).start()),
            quoteString(error)));
  }

  /** After RAISE(ABORT) one statement is repeated, and not the whole transaction. */
  private static String replaceRollbacks(SqlStatement trigger) {
    TokenEditor editor = new TokenEditor(trigger);
    List<Token> tokens = trigger.getTokens();
    for (int index = 2; index < tokens.size(); index++) {
      if (isRaise(tokens, index - 2, "ROLLBACK")) {
        editor.replaceToken(tokens.get(index), "ABORT");
      }
    }
    return editor.getSql();
  }

  private static List<Token> listTokensAfterHeader(String sql) {
    TokenCursor cursor = SqlStatement.parse(sql).skipObjectName();
    cursor.skipPast("ON");
    cursor.readQualifiedName();
    cursor.skipIfAt("FOR", "EACH", "ROW");
    return cursor.getRemainingTokens();
  }
}
