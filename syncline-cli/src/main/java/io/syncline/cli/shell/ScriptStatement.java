package io.syncline.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.storage.row.SpillBuffer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A statement of a script without its tokens, which take many times the memory of the text. */
record ScriptStatement(Supplier<String> source, int line, StatementKind kind) {
  private static final int MAX_QUOTED_LENGTH = 60;

  static List<ScriptStatement> splitScript(String script) {
    List<ScriptStatement> statements = new ArrayList<>();
    try {
      splitScript(new StringReader(script), statements::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return statements;
  }

  /** Splits {@code script}, reading and tokenizing only a few lines at a time. */
  static void splitScript(Reader script, Consumer<ScriptStatement> consumer) throws IOException {
    BufferedReader reader = new BufferedReader(script);
    String part = "";
    int precedingLineCount = 0;
    // Doubling keeps the time linear if a literal or an unclosed quote spans many lines.
    for (String lines = readLines(reader, 0);
        !lines.isEmpty();
        lines = readLines(reader, part.length())) {
      part = part.concat(lines);
      if (SqlScript.isComplete(part)) {
        addStatements(consumer, part, precedingLineCount);
        precedingLineCount += (int) part.chars().filter(character -> character == '\n').count();
        part = "";
      }
    }
    // The padding gives the tokenizer's error for an unclosed quote the right line number.
    addStatements(consumer, "\n".repeat(precedingLineCount) + part, 0);
  }

  /** Reads {@code minLength} characters, and on to a semicolon at the end of a line. */
  private static String readLines(Reader reader, int minLength) throws IOException {
    StringBuilder text = new StringBuilder();
    boolean followsSemicolon = false;
    for (int character = reader.read(); character >= 0; character = reader.read()) {
      text.append((char) character);
      if (character == '\n' && followsSemicolon && text.length() >= minLength) {
        break;
      }
      followsSemicolon = character == ';' || (followsSemicolon && " \t\r".indexOf(character) >= 0);
    }
    return text.toString();
  }

  String sql() {
    return source.get();
  }

  /** Returns this statement, whose text is in {@code buffer} if it writes rows. */
  ScriptStatement moveWriteTo(SpillBuffer buffer) {
    if (kind != StatementKind.DATA_CHANGE) {
      return this;
    }
    SpillBuffer.Block block = buffer.addBlock(sql().getBytes(UTF_8));
    return new ScriptStatement(
        () -> new String(block.openRange(0, block.getSize()).readBytes(block.getSize()), UTF_8),
        line,
        kind);
  }

  /** Returns whether the statement controls transactions, or fails or is ignored inside one. */
  boolean conflictsWithTransaction() {
    return switch (kind) {
      case BEGIN, COMMIT, ROLLBACK, SAVEPOINT -> true;
      case OTHER -> sql().matches("(?is)(attach|detach)\\b.*");
      default -> isPragmaOrVacuum();
    };
  }

  boolean isPragmaOrVacuum() {
    return kind == StatementKind.PRAGMA
        || (kind == StatementKind.MAINTENANCE && sql().matches("(?is)vacuum\\b.*"));
  }

  boolean namesForeignKeyDeferral() {
    return kind == StatementKind.PRAGMA
        && SqlStatement.parse(sql()).containsName("defer_foreign_keys");
  }

  String describeLocation() {
    String text = sql().replaceAll("\\s+", " ");
    return Text.format(
        "in the statement at line %d: %s",
        line,
        text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...");
  }

  private static void addStatements(
      Consumer<ScriptStatement> consumer, String part, int precedingLineCount) {
    for (SqlStatement statement : SqlScript.splitStatements(part)) {
      int line = precedingLineCount + statement.getLine();
      String sql = statement.getSql();
      consumer.accept(new ScriptStatement(() -> sql, line, statement.getKind()));
    }
  }
}
