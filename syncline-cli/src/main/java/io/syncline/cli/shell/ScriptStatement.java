package io.syncline.cli.shell;

import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A statement of a script without its tokens, which take many times the memory of the text. */
record ScriptStatement(String sql, int line, StatementKind kind) {
  private static final Pattern SEMICOLON_AT_LINE_END = Pattern.compile(";[ \t\r]*\n");
  private static final int MAX_QUOTED_LENGTH = 60;

  /** Splits {@code script}, tokenizing only a few lines at a time. */
  static List<ScriptStatement> splitScript(String script) {
    List<ScriptStatement> statements = new ArrayList<>();
    int startIndex = 0;
    int precedingLineCount = 0;
    // Doubling keeps the time linear if a literal or an unclosed quote spans many lines.
    long minPartLength = 0;
    for (Matcher end = SEMICOLON_AT_LINE_END.matcher(script); end.find(); ) {
      if (end.end() - startIndex < minPartLength) {
        continue;
      }
      String part = script.substring(startIndex, end.end());
      if (SqlScript.isComplete(part)) {
        addStatements(statements, part, precedingLineCount);
        precedingLineCount += (int) part.chars().filter(character -> character == '\n').count();
        startIndex = end.end();
        minPartLength = 0;
      } else {
        minPartLength = 2L * part.length();
      }
    }
    // The padding gives the tokenizer's error for an unclosed quote the right line number.
    addStatements(statements, "\n".repeat(precedingLineCount) + script.substring(startIndex), 0);
    return statements;
  }

  /** Returns whether the statement controls transactions, or fails or is ignored inside one. */
  boolean conflictsWithTransaction() {
    return switch (kind) {
      case BEGIN, COMMIT, ROLLBACK, SAVEPOINT -> true;
      case OTHER -> sql.matches("(?is)(attach|detach)\\b.*");
      default -> isPragmaOrVacuum();
    };
  }

  boolean isPragmaOrVacuum() {
    return kind == StatementKind.PRAGMA
        || (kind == StatementKind.MAINTENANCE && sql.matches("(?is)vacuum\\b.*"));
  }

  boolean namesForeignKeyDeferral() {
    return kind == StatementKind.PRAGMA
        && SqlStatement.parse(sql).containsName("defer_foreign_keys");
  }

  String describeLocation() {
    String text = sql.replaceAll("\\s+", " ");
    return Text.format(
        "in the statement at line %d: %s",
        line,
        text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...");
  }

  private static void addStatements(
      List<ScriptStatement> statements, String part, int precedingLineCount) {
    for (SqlStatement statement : SqlScript.splitStatements(part)) {
      int line = precedingLineCount + statement.getLine();
      statements.add(new ScriptStatement(statement.getSql(), line, statement.getKind()));
    }
  }
}
