package io.syncline.cli.shell;

import io.syncline.cli.output.RowFormat;
import io.syncline.cli.output.RowWriter;
import io.syncline.core.SynclineException;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs SQL scripts on one connection and prints their rows. Stops at the first error. */
public final class SqlExecutor {
  private static final int MAX_QUOTED_LENGTH = 60;

  private final Connection connection;
  private final PrintWriter output;
  private RowFormat format;
  private volatile @Nullable Statement runningStatement;

  public SqlExecutor(Connection connection, PrintWriter output, RowFormat format) {
    this.connection = connection;
    this.output = output;
    this.format = format;
  }

  /** Runs the statements of {@code script}. */
  public void executeScript(String script) {
    executeScript(script, 0);
  }

  private void executeScript(String script, int precedingLineCount) {
    for (SqlStatement statement : SqlScript.split(script)) {
      try {
        executeStatement(statement.getSql());
      } catch (SQLException exception) {
        throw new SynclineException(
            "%s; in the statement at line %d: %s"
                .formatted(
                    exception.getMessage(),
                    precedingLineCount + statement.getLine(),
                    abbreviateSql(statement.getSql())),
            exception);
      }
    }
    output.flush();
  }

  /** Runs each statement of {@code reader} as soon as its last line has arrived. */
  public void executeStream(BufferedReader reader) throws IOException {
    StringBuilder script = new StringBuilder();
    int executedLineCount = 0;
    int lineCount = 0;
    boolean hasSemicolon = false;
    // Lines are not read with readLine, which would drop a carriage return inside a literal.
    for (int character = reader.read(); character >= 0; character = reader.read()) {
      script.append((char) character);
      hasSemicolon |= character == ';';
      if (character == '\n') {
        lineCount++;
        if (hasSemicolon && SqlScript.isComplete(script.toString())) {
          executeScript(script.toString(), executedLineCount);
          script.setLength(0);
          executedLineCount = lineCount;
        }
        hasSemicolon = false;
      }
    }
    executeScript(script.toString(), executedLineCount);
  }

  /** Rolls back a transaction that the statements left open, and returns whether there was one. */
  public boolean rollBackOpenTransaction() {
    try (Statement statement = connection.createStatement()) {
      statement.execute("ROLLBACK");
      return true;
    } catch (SQLException noActiveTransaction) {
      return false;
    }
  }

  void setFormat(RowFormat format) {
    this.format = format;
  }

  /** Interrupts the running statement, if any. Called from a signal handler's thread. */
  void cancelStatement() {
    Statement statement = runningStatement;
    try {
      if (statement != null) {
        statement.cancel();
      }
    } catch (SQLException alreadyClosed) {
      // The statement has ended meanwhile.
    }
  }

  /** Returns the first column of the result of {@code query}. */
  List<String> queryStrings(String query) {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    } catch (SQLException exception) {
      throw new SynclineException(String.valueOf(exception.getMessage()), exception);
    }
  }

  private void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      runningStatement = statement;
      if (statement.execute(sql)) {
        printRows(statement.getResultSet());
      }
    } finally {
      runningStatement = null;
    }
  }

  private void printRows(ResultSet rows) throws SQLException {
    ResultSetMetaData metadata = rows.getMetaData();
    List<String> columnNames = new ArrayList<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      columnNames.add(metadata.getColumnLabel(column));
    }
    RowWriter writer = format.createWriter(output, columnNames);
    while (rows.next()) {
      List<@Nullable Object> values = new ArrayList<>(columnNames.size());
      for (int column = 1; column <= columnNames.size(); column++) {
        values.add(rows.getObject(column));
      }
      writer.writeRow(values);
    }
    writer.finishRows();
  }

  private static String abbreviateSql(String sql) {
    String line = sql.replaceAll("\\s+", " ");
    return line.length() <= MAX_QUOTED_LENGTH ? line : line.substring(0, MAX_QUOTED_LENGTH) + "...";
  }
}
