package io.syncline.jdbc;

import io.syncline.jdbc.CheckedSql.Access;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.CoreResultSet;
import org.sqlite.core.DB;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/** A prepared statement that runs under the connection's {@link TransactionControl}. */
class SynclinePreparedStatement extends JDBC4PreparedStatement implements OpenQueries.Query {
  private static final String TRIVIAL_SQL = "SELECT 1";

  private final SynclineConnection connection;
  private final CheckedSql checkedSql;
  private final InsertedRowids insertedRowids;

  SynclinePreparedStatement(SynclineConnection connection, CheckedSql statement)
      throws SQLException {
    this(connection, statement, connection.getStatementCache().takeProgram(statement.text()));
  }

  /** The superclass always compiles its SQL, so it gets a trivial one if {@code program} exists. */
  private SynclinePreparedStatement(
      SynclineConnection connection, CheckedSql statement, StatementCache.@Nullable Program program)
      throws SQLException {
    super(connection, program == null ? statement.text() : TRIVIAL_SQL);
    if (program != null) {
      pointer.close();
      pointer = program.pointer();
      sql = statement.text();
      rs.colsMeta = pointer.safeRun(DB::column_names);
      columnCount = rs.colsMeta.length;
      paramCount = program.parameterCount();
    }
    this.connection = connection;
    SynclineResultSet.installResultSet(this, rs);
    checkedSql = statement;
    insertedRowids = new InsertedRowids(connection);
  }

  /** Replaces sqlite-jdbc's version, which prepares a new query after every insert. */
  @Override
  public void updateGeneratedKeys() {}

  @Override
  public void cancel() throws SQLException {
    connection.cancelStatement();
  }

  @Override
  public ResultSet getGeneratedKeys() throws SQLException {
    return insertedRowids.createResultSet();
  }

  @Override
  public boolean execute() throws SQLException {
    return executeOnce(super::execute);
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return executeOnce(super::executeQuery);
  }

  /** Runs the statement and returns all its rows, with every integer as a Long. */
  List<Object[]> queryRows() throws SQLException {
    rs.maxRows = 0;
    return connection.runStatement(
        this,
        checkedSql,
        () -> {
          try (ResultSet rows = super.executeQuery()) {
            return GeneratedKeys.readRows(rows);
          }
        });
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    return executeOnce(super::executeLargeUpdate);
  }

  @Override
  public long[] executeLargeBatch() throws SQLException {
    try {
      insertedRowids.clearKeys();
      connection.prepareBatch();
      return connection.runStatement(this, checkedSql, super::executeLargeBatch);
    } finally {
      clearBatch(); // The superclass is not called if the transaction cannot begin.
    }
  }

  @Override
  public CoreResultSet getRows() {
    return rs;
  }

  @Override
  public boolean isResultWaiting() {
    return resultsWaiting;
  }

  @Override
  public <T> T callWithQueryTimeout(SqlCall<T> call) throws SQLException {
    return withConnectionTimeout(call::call);
  }

  @Override
  protected void internalClose() throws SQLException {
    connection.getOpenQueries().removeQuery(this);
    if (!pointer.isClosed() && StatementCache.isCacheable(checkedSql)) {
      rs.close();
      StatementCache.Program program = new StatementCache.Program(pointer, paramCount);
      pointer = new JDBC4PreparedStatement(connection, TRIVIAL_SQL).pointer;
      connection.getStatementCache().returnProgram(checkedSql.text(), program);
    }
    super.internalClose();
  }

  private <T> T executeOnce(SqlCall<T> call) throws SQLException {
    insertedRowids.clearKeys();
    return connection.runStatement(
        this,
        checkedSql,
        insertedRowids,
        () -> {
          if (checkedSql.access() == Access.TRANSACTIONAL_MAINTENANCE) {
            checkOpen();
            getDatabase().prepare(this); // SQLite applies defer_foreign_keys when it compiles it.
          }
          return call.call();
        });
  }
}
