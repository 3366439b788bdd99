package io.syncline.cli.shell;

import io.syncline.cli.output.RowFormat;
import io.syncline.cli.output.RowWriter;
import io.syncline.core.SynclineException;
import io.syncline.core.sql.StatementKind;
import io.syncline.jdbc.SynclineDriver;
import io.syncline.storage.EditExporter;
import io.syncline.storage.ExportReplay;
import io.syncline.storage.Replica;
import io.syncline.storage.row.SpillBuffer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs SQL scripts on one connection and prints their rows. Stops at the first error. */
public final class SqlExecutor {
  /** Opens another connection to the same database. */
  public interface ConnectionFactory {
    Connection openConnection() throws SQLException;
  }

  private record ReplayContext(
      Supplier<Replica> replica,
      Supplier<Optional<Path>> snapshotSource,
      Consumer<String> warningListener) {}

  private static final int ROWS_PER_FLUSH = 1000;
  private static final int MAX_SCRIPT_HEAP_BYTES = 16 << 20;

  private final Connection connection;
  private final ConnectionFactory connectionFactory;
  private final PrintWriter output;
  private RowFormat format;
  private boolean skipsTriggers;
  private @Nullable ReplayContext replayContext;
  private @Nullable ExportReplay replay;

  /** The statements of the running script. */
  private List<ScriptStatement> scriptStatements = List.of();

  private volatile @Nullable Statement runningStatement;

  public SqlExecutor(
      Connection connection,
      ConnectionFactory connectionFactory,
      PrintWriter output,
      RowFormat format) {
    this.connectionFactory = connectionFactory;
    this.connection = connection;
    this.output = output;
    this.format = format;
  }

  /**
   * Runs the scripts of {@code export} through an {@link ExportReplay} on {@code replica}, which
   * the caller closes. {@code warningListener} gets its warnings once the script has committed.
   *
   * @param snapshotSource see {@link ExportReplay#setSnapshotSource}
   */
  public void enableExportReplay(
      Supplier<Replica> replica,
      Supplier<Optional<Path>> snapshotSource,
      Consumer<String> warningListener) {
    replayContext = new ReplayContext(replica, snapshotSource, warningListener);
  }

  /**
   * Runs {@code script} in one transaction, so that a failure changes nothing. Leading and trailing
   * PRAGMA and VACUUM statements run outside it. A script that controls transactions itself runs as
   * written. After a failure the caller closes the connection.
   */
  public void executeAtomically(String script) throws SQLException {
    executeStatements(ScriptStatement.splitScript(script));
  }

  /**
   * Like {@link #executeAtomically(String)}. The text of a large script's writes waits in a
   * temporary file in {@code spillDirectory}.
   */
  public void executeAtomically(Reader script, Path spillDirectory)
      throws IOException, SQLException {
    try (SpillBuffer buffer = new SpillBuffer(spillDirectory, MAX_SCRIPT_HEAP_BYTES)) {
      List<ScriptStatement> statements = new ArrayList<>();
      ScriptStatement.splitScript(
          script, statement -> statements.add(statement.moveWriteTo(buffer)));
      executeStatements(statements);
    }
  }

  private void executeStatements(List<ScriptStatement> statements) throws SQLException {
    scriptStatements = statements;
    int startIndex = (int) statements.stream().takeWhile(ScriptStatement::isPragmaOrVacuum).count();
    int endIndex = statements.size();
    while (endIndex > startIndex && statements.get(endIndex - 1).isPragmaOrVacuum()) {
      endIndex--;
    }
    List<ScriptStatement> trailingStatements = statements.subList(endIndex, statements.size());
    trailingStatements.forEach(this::checkStatement);
    statements.subList(0, startIndex).forEach(this::executeStatement);
    executeBody(statements.subList(0, startIndex), statements.subList(startIndex, endIndex));
    try {
      trailingStatements.forEach(this::executeStatement);
    } catch (SynclineException exception) {
      if (rollBackOpenTransaction()) {
        throw exception;
      }
      throw new SynclineException(
          exception.getMessage()
              + "; the statements before it are committed, so do not run them again",
          exception);
    }
  }

  /** Compiles {@code statement} on another connection, because that applies many pragmas. */
  private void checkStatement(ScriptStatement statement) {
    try (Connection otherConnection = connectionFactory.openConnection()) {
      otherConnection.prepareStatement(statement.sql()).close();
    } catch (SQLException exception) {
      // The script may still create the table or attach the database.
      if (!String.valueOf(exception.getMessage())
          .matches("(?s).*\\((no such table|unknown database).*")) {
        throw createFailure(statement, exception);
      }
    }
  }

  private static SynclineException createFailure(ScriptStatement statement, Exception cause) {
    return new SynclineException(cause.getMessage() + "; " + statement.describeLocation(), cause);
  }

  private void executeBody(List<ScriptStatement> leadingStatements, List<ScriptStatement> body)
      throws SQLException {
    boolean hasWrite =
        body.stream()
            .map(ScriptStatement::kind)
            .anyMatch(kind -> kind != StatementKind.QUERY && kind != StatementKind.OTHER);
    boolean needsTransaction =
        (hasWrite || body.size() > 1)
            && body.stream().noneMatch(ScriptStatement::conflictsWithTransaction);
    if (needsTransaction) {
      executeSql(hasWrite ? "BEGIN IMMEDIATE" : "BEGIN DEFERRED");
      // Every commit resets this pragma, including its own.
      leadingStatements.stream()
          .filter(ScriptStatement::namesForeignKeyDeferral)
          .forEach(this::executeStatement);
    }
    body.forEach(this::executeStatement);
    if (needsTransaction) {
      executeSql("COMMIT");
    }
  }

  /** Runs the statements of {@code script} one by one, as the shell does. */
  void executeScript(String script) {
    scriptStatements = ScriptStatement.splitScript(script);
    scriptStatements.forEach(this::executeStatement);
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

  private void executeStatement(ScriptStatement statement) {
    String sql = statement.sql();
    try {
      if (sql.equals(EditExporter.SKIP_TRIGGERS_SQL)) {
        setSkipsTriggers(true);
        return;
      }
      if (replayContext != null && ExportReplay.isStart(sql)) {
        endReplay(/* isCommitted= */ false);
        replay =
            new ExportReplay(replayContext.replica.get(), sql, connection, this::executeUpdate);
        replay.setSnapshotSource(
            replayContext.snapshotSource, scriptStatements.stream().map(ScriptStatement::sql));
        return;
      }
      boolean canEndTransaction =
          statement.conflictsWithTransaction() && statement.kind() != StatementKind.PRAGMA;
      boolean hasSucceeded = false;
      try {
        if (replay == null || !replay.tryReplayStatement(sql)) {
          executeSql(sql);
        }
        hasSucceeded = true;
      } finally {
        setSkipsTriggers(skipsTriggers && hasSucceeded && !canEndTransaction);
      }
      if (statement.kind() == StatementKind.COMMIT) {
        endReplay(/* isCommitted= */ true);
      }
    } catch (SQLException exception) {
      throw createFailure(statement, exception);
    } catch (SynclineException exception) {
      throw replay == null ? exception : createFailure(statement, exception);
    }
  }

  /** Must precede each other statement, and each change of the connection's schema. */
  private void finishReplayedWrites() throws SQLException {
    if (replay != null && replay.finishWrites() && skipsTriggers) {
      SynclineDriver.setMigrationTriggersEnabled(connection, false);
    }
  }

  private void endReplay(boolean isCommitted) throws SQLException {
    finishReplayedWrites();
    if (replay != null && replayContext != null) {
      if (isCommitted) {
        replay.listWarnings().forEach(replayContext.warningListener);
      }
      replay.close();
      replay = null;
    }
  }

  private long executeUpdate(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      runningStatement = statement;
      return statement.executeLargeUpdate(sql);
    } finally {
      runningStatement = null;
    }
  }

  private void setSkipsTriggers(boolean skips) throws SQLException {
    if (skips != skipsTriggers) {
      skipsTriggers = skips;
      finishReplayedWrites();
      SynclineDriver.setMigrationTriggersEnabled(connection, !skips);
    }
  }

  private void executeSql(String sql) throws SQLException {
    finishReplayedWrites();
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
    for (long rowCount = 1; rows.next(); rowCount++) {
      if (rowCount % ROWS_PER_FLUSH == 0) {
        flushOutput();
      }
      List<@Nullable Object> values = new ArrayList<>(columnNames.size());
      for (int column = 1; column <= columnNames.size(); column++) {
        values.add(rows.getObject(column));
      }
      writer.writeRow(values);
    }
    writer.finishRows();
    flushOutput(); // A write error must fail the script before its COMMIT.
  }

  private void flushOutput() throws SQLException {
    if (output.checkError()) {
      throw new SQLException("standard output is closed or full");
    }
  }
}
