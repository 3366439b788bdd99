package io.syncline.jdbc;

import io.syncline.jdbc.CheckedSql.Access;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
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
  private final KeySource keySource;
  private final InsertedKeys insertedKeys;

  SynclinePreparedStatement(
      SynclineConnection connection, CheckedSql statement, KeySource keySource)
      throws SQLException {
    this(
        connection,
        statement,
        keySource,
        connection.getStatementCache().takeProgram(statement.text()));
  }

  /** The superclass always compiles its SQL, so it gets a trivial one if {@code program} exists. */
  private SynclinePreparedStatement(
      SynclineConnection connection,
      CheckedSql statement,
      KeySource keySource,
      StatementCache.@Nullable Program program)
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
    this.keySource = keySource;
    insertedKeys = new InsertedKeys(connection);
    insertedKeys.setSource(keySource);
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
    if (keySource == KeySource.ROWID
        && KeySource.selectSource(connection, checkedSql) != KeySource.ROWID) {
      insertedKeys.clearKeys(); // After a migration, the rowid is no longer the key.
    }
    return insertedKeys.createResultSet();
  }

  @Override
  public boolean execute() throws SQLException {
    return executeOnce(super::execute);
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return executeOnce(super::executeQuery);
  }

  /** Runs {@code call}, which executes this statement any number of times, in one transaction. */
  <T> T callInTransaction(SqlCall<T> call) throws SQLException {
    return connection.runStatement(this, checkedSql, call);
  }

  /** Returns all rows, with every integer as a Long. Requires {@link #callInTransaction}. */
  List<Object[]> queryRows() throws SQLException {
    rs.maxRows = 0;
    ResultSet rows = super.executeQuery();
    try {
      return GeneratedKeys.readRows(rows);
    } finally {
      SynclineResultSet.closeInternalRows(this, rs);
    }
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    return executeOnce(super::executeLargeUpdate);
  }

  @Override
  public long[] executeLargeBatch() throws SQLException {
    try {
      insertedKeys.clearKeys();
      connection.prepareBatch();
      return callInTransaction(
          keySource == KeySource.ROWID && columnCount == 0
              ? this::executeInsertBatch
              : super::executeLargeBatch);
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
      connection.getStatementCache().returnProgram(sql, program);
    }
    super.internalClose();
  }

  private <T> T executeOnce(SqlCall<T> call) throws SQLException {
    insertedKeys.clearKeys();
    return connection.runStatement(
        this,
        checkedSql,
        insertedKeys,
        () -> {
          if (checkedSql.access() == Access.TRANSACTIONAL_MAINTENANCE) {
            checkOpen();
            getDatabase().prepare(this); // SQLite applies defer_foreign_keys when it compiles it.
          }
          return call.call();
        });
  }

  private long[] executeInsertBatch() throws SQLException {
    long[] counts = new long[batchQueryCount];
    for (int index = 0; index < counts.length; index++) {
      Object[] parameters = Arrays.copyOfRange(batch, index * paramCount, (index + 1) * paramCount);
      counts[index] =
          insertedKeys.callAndRecordKey(() -> getDatabase().executeUpdate(this, parameters));
    }
    return counts;
  }
}
