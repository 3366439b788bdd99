package io.syncline.cli.shell;

import io.syncline.cli.input.TextInput;
import io.syncline.cli.output.RowFormat;
import io.syncline.cli.output.TextFormat;
import io.syncline.core.SynclineException;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The interactive SQL shell. */
public final class SqlShell {
  /** Excludes the objects of Syncline and SQLite from a query on {@code sqlite_schema}. */
  static final String VISIBLE_OBJECT_CONDITION =
      "name NOT GLOB '_syncline_*' AND name NOT GLOB 'sqlite_*'";

  private static final String HELP =
      """
      End a statement with a semicolon. Tab completes, Ctrl-R searches the history, Ctrl-C cancels.
      .tables               list tables and views
      .schema [TABLE]       show definitions
      .mode table|json|csv  set the output format
      .quit                 exit (also .exit and Ctrl-D)""";

  private final SqlExecutor executor;
  private final PrintWriter output;
  private final LineReader reader;

  SqlShell(Terminal terminal, SqlExecutor executor, PrintWriter output, Path historyFile) {
    this.executor = executor;
    this.output = output;
    this.reader =
        LineReaderBuilder.builder()
            .terminal(terminal)
            .parser(new SqlLineParser())
            .completer(new SqlCompleter(executor))
            .variable(LineReader.HISTORY_FILE, historyFile)
            .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P.> ")
            .option(LineReader.Option.CASE_INSENSITIVE, true)
            // History expansion would rewrite "!=" and remove backslashes from literals.
            .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
            .build();
    terminal.handle(Terminal.Signal.INT, signal -> executor.cancelStatement());
  }

  /** Runs a shell on the process's terminal until the user exits. */
  public static void runOnSystemTerminal(
      SqlExecutor executor, PrintWriter output, Path historyFile, String siteName)
      throws IOException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).dumb(true).build()) {
      new SqlShell(terminal, executor, output, historyFile).runUntilExit(siteName + "> ");
    }
  }

  static boolean isShellCommand(String line) {
    return line.stripLeading().startsWith(".");
  }

  void runUntilExit(String prompt) throws IOException {
    output.println("Enter SQL, or .help.");
    boolean isRunning = true;
    while (isRunning) {
      output.flush();
      isRunning = executeNextInput(prompt);
    }
    reader.getHistory().save();
  }

  /** Returns false once the user has asked to exit. */
  private boolean executeNextInput(String prompt) {
    try {
      String input = reader.readLine(prompt);
      // Pasted text is one input, and a shell command ends with its line.
      while (isShellCommand(input)) {
        String[] lines = input.stripLeading().split("\\R", 2);
        if (!executeShellCommand(lines[0].strip().replaceFirst(";$", ""))) {
          return false;
        }
        input = lines.length > 1 ? lines[1] : "";
      }
      if (TextInput.hasReplacementCharacter(input)) {
        throw new SynclineException(
            "the SQL was not run, because it has undecodable characters; set the terminal to UTF-8, or write U+FFFD as char(65533)");
      }
      if (!SqlScript.isComplete(input)) {
        throw new SynclineException(
            "the pasted SQL was not run, because its last statement is incomplete");
      }
      executor.executeScript(input);
    } catch (EndOfFileException endOfInput) {
      return false;
    } catch (UserInterruptException discardedInput) {
      return true;
    } catch (SynclineException exception) {
      output.println(
          "error: " + TextFormat.escapeControlCharacters(String.valueOf(exception.getMessage())));
    }
    return true;
  }

  private boolean executeShellCommand(String line) {
    String[] words = line.split("\\s+", 2);
    String argument = words.length > 1 ? words[1] : "";
    switch (words[0]) {
      case ".quit", ".exit" -> {
        return false;
      }
      case ".help" -> output.println(HELP);
      case ".mode" -> executor.setFormat(parseFormat(argument));
      case ".tables" -> printSchemaColumn("name", "type IN ('table', 'view')");
      case ".schema" -> printSchemaColumn("sql || ';'", createTableCondition(argument));
      default -> throw new SynclineException("unknown command " + words[0] + "; enter .help");
    }
    return true;
  }

  private static String createTableCondition(String tableName) {
    return tableName.isEmpty()
        ? "sql IS NOT NULL"
        : "sql IS NOT NULL AND tbl_name = " + SqlText.quoteString(tableName) + " COLLATE NOCASE";
  }

  private void printSchemaColumn(String expression, String condition) {
    executor
        .queryStrings(
            Text.format(
                "SELECT %s FROM sqlite_schema WHERE %s AND %s ORDER BY tbl_name, type <> 'table', name",
                expression, VISIBLE_OBJECT_CONDITION, condition))
        .forEach(output::println);
  }

  private static RowFormat parseFormat(String name) {
    try {
      return RowFormat.valueOf(name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException exception) {
      throw new SynclineException(
          "unknown mode '" + name + "'; expected table, json or csv", exception);
    }
  }
}
