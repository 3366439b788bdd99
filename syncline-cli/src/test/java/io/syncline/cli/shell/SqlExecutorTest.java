package io.syncline.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.cli.output.RowFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.jline.terminal.Terminal;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlExecutorTest {
  private static final String VALUE_QUERY =
      "SELECT NULL AS a, '' AS a, 'x,\"y\"' || char(10, 27) AS t, x'00ff' AS b, 9e999 AS r,"
          + " 9007199254740993 AS i";
  private static final SqlExecutor.ConnectionFactory FACTORY =
      () -> DriverManager.getConnection("jdbc:sqlite::memory:");

  private final StringWriter output = new StringWriter();
  private Connection connection;

  @BeforeEach
  void openConnection() throws SQLException {
    connection = FACTORY.openConnection();
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void defersForeignKeysInScriptTransaction() throws SQLException {
    SqlExecutor executor = createExecutor(RowFormat.CSV);
    executor.executeAtomically(
        "PRAGMA foreign_keys = ON; CREATE TABLE t(id PRIMARY KEY, parent REFERENCES t)");
    executor.executeAtomically(
        "PRAGMA defer_foreign_keys = ON; INSERT INTO t VALUES (1, 2); INSERT INTO t VALUES (2, 1); SELECT count(*) AS n FROM t");
    assertThat(output.toString().lines()).containsExactly("n", "2");
    assertThatThrownBy(
            () ->
                executor.executeAtomically(
                    "PRAGMA defer_foreign_keys = ON; PRAGMA foreign_keys = ON; DELETE FROM t; INSERT INTO t VALUES (3, 9); PRAGMA foreign_keys = ON; PRAGMA defer_foreign_keys = OFF"))
        .hasMessageContaining("FOREIGN KEY");
    executor.rollBackOpenTransaction();
    executor.executeAtomically("SELECT sum(id) AS n FROM t");
    assertThat(output.toString().lines()).endsWith("n", "3");
  }

  @Test
  void printsExactJsonValues() {
    createExecutor(RowFormat.JSON).executeScript(VALUE_QUERY);
    assertThat(output.toString())
        .isEqualToIgnoringNewLines(
            """
            [{"a":null,"a:1":"","t":"x,\\"y\\"\\n\\u001B","b":{"hex":"00ff"},"r":9e999,
            "i":9007199254740993}]""");
  }

  @Test
  void distinguishesNullFromEmptyTextInCsv() {
    createExecutor(RowFormat.CSV).executeScript(VALUE_QUERY);
    assertThat(output.toString())
        .isEqualToNormalizingNewlines(
            "a,a,t,b,r,i\n,\"\",\"x,\"\"y\"\"\n\u001b\",x'00ff',Infinity,9007199254740993\n");
  }

  @Test
  void alignsTableAndEscapesControlCharacters() {
    createExecutor(RowFormat.TABLE).executeScript("SELECT 'a' || char(27) AS t, NULL AS n");
    assertThat(output.toString().lines())
        .containsExactly("t      n", "-----  ----", "a\\x1b  NULL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ANALYZE", "REINDEX", "VACUUM", "PRAGMA foreign_keys = ON"})
  void keepsScriptAtomicDespiteFinalUtilityStatement(String utilitySql) throws SQLException {
    SqlExecutor executor = createExecutor(RowFormat.CSV);
    executor.executeAtomically("CREATE TABLE t(v UNIQUE); INSERT INTO t VALUES (1); " + utilitySql);
    assertThatThrownBy(
            () ->
                executor.executeAtomically(
                    "INSERT INTO t VALUES (2); INSERT INTO t VALUES (1); " + utilitySql))
        .hasMessageContaining("UNIQUE");
    assertThat(executor.rollBackOpenTransaction()).isTrue();
    assertThat(executor.queryStrings("SELECT v FROM t")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OR FAIL INTO t VALUES (2), (1)",
        "INSERT INTO t VALUES (2); PRAGMA user_version =",
        "INSERT INTO t VALUES (2); VACUUM INTO"
      })
  void failedScriptChangesNothing(String script) throws SQLException {
    SqlExecutor executor = createExecutor(RowFormat.CSV);
    executor.executeAtomically(
        "CREATE TABLE t(v UNIQUE); INSERT INTO t VALUES (1); PRAGMA foreign_key_check(t)");
    assertThatThrownBy(() -> executor.executeAtomically(script)).hasMessageContaining("line 1");
    executor.rollBackOpenTransaction();
    assertThat(executor.queryStrings("SELECT v FROM t")).containsExactly("1");
  }

  @Test
  void splitsScriptAroundLiteralWithManySemicolonLines() {
    String literalQuery = "SELECT '" + "statement;\n".repeat(200_000) + "'";
    assertThat(ScriptStatement.splitScript("SELECT 1;\n" + literalQuery + ";\nSELECT 2;\n"))
        .extracting(ScriptStatement::line)
        .containsExactly(1, 2, 200_003);
  }

  @Test
  void splitsMultiLineStatementsAndNamesTheFailedLine() {
    String script =
        """
        CREATE TABLE t(v); -- comment
        CREATE TRIGGER g AFTER DELETE ON t BEGIN
          SELECT 1;
        END;
        INSERT INTO t VALUES ('a;\r\nb'); SELECT hex(v) AS h FROM t;
        SELECT missing FROM t;
        SELECT 'unreached';
        """;

    assertThatThrownBy(() -> createExecutor(RowFormat.CSV).executeAtomically(script))
        .hasMessageContainingAll("no such column: missing", "line 7");
    assertThat(output.toString().lines()).containsExactly("h", "613B0D0A62");
  }

  @Test
  void shellCompletesNamesContinuesLinesAndSurvivesErrors(@TempDir Path directory)
      throws IOException {
    SqlExecutor executor = createExecutor(RowFormat.TABLE);
    executor.executeScript("CREATE TABLE work_order(title); INSERT INTO work_order VALUES ('a')");
    String keys = "SELEKT;\n.mode csv\nSELECT tit\t\nFROM work_\t WHERE 1 != 2;\n.tables\n.quit\n";
    Path historyFile = directory.resolve("history");
    runShell(executor, keys.getBytes(StandardCharsets.UTF_8), historyFile);
    assertThat(output.toString()).contains("syntax error");
    assertThat(output.toString().lines()).endsWith("title", "a", "work_order");
    assertThat(historyFile).content().contains("FROM work_order");
  }

  @Test
  void stopsAnEndlessQueryWhenTheOutputIsClosed() {
    PrintWriter closedOutput = new PrintWriter(output);
    closedOutput.close();
    String query =
        "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT n FROM s";
    assertThatThrownBy(
            () ->
                new SqlExecutor(connection, FACTORY, closedOutput, RowFormat.CSV)
                    .executeAtomically(query))
        .hasMessageContaining("standard output is closed");
  }

  @Test
  void shellRefusesUndecodableInput(@TempDir Path directory) throws IOException {
    String keys = "SELECT 'Müller' AS surname;\nSELECT 1 AS n;\n.quit\n";
    runShell(
        createExecutor(RowFormat.CSV),
        keys.getBytes(StandardCharsets.ISO_8859_1),
        directory.resolve("history"));
    assertThat(output.toString()).contains("UTF-8").doesNotContain("surname");
    assertThat(output.toString().lines()).endsWith("n", "1");
  }

  private void runShell(SqlExecutor executor, byte[] input, Path historyFile) throws IOException {
    try (Terminal terminal =
        new DumbTerminal(
            "test",
            "ansi",
            new ByteArrayInputStream(input),
            OutputStream.nullOutputStream(),
            StandardCharsets.UTF_8)) {
      new SqlShell(terminal, executor, new PrintWriter(output), historyFile).runUntilExit("> ");
    }
  }

  private SqlExecutor createExecutor(RowFormat format) {
    return new SqlExecutor(connection, FACTORY, new PrintWriter(output), format);
  }
}
