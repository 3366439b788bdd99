package io.syncline.jdbc;

import io.syncline.core.sql.SqlText;
import io.syncline.jdbc.CheckedSql.Access;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.OptionalLong;
import org.sqlite.core.CoreResultSet;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/** A prepared statement that runs under the connection's {@link TransactionControl}. */
class SynclinePreparedStatement extends JDBC4PreparedStatement implements OpenQueries.Query {
  private final SynclineConnection connection;
  private final CheckedSql checkedSql;
  private final boolean canInsert;
  private OptionalLong insertedRowid = OptionalLong.empty();

  SynclinePreparedStatement(SynclineConnection connection, CheckedSql statement)
      throws SQLException {
    super(connection, statement.text());
    this.connection = connection;
    SynclineResultSet.installResultSet(this, rs);
    checkedSql = statement;
    canInsert =
        statement.access() == Access.WRITE && SqlText.foldCase(statement.text()).contains("into");
  }

  /** Replaces sqlite-jdbc's version, which prepares a new query after every insert. */
  @Override
  public void updateGeneratedKeys() throws SQLException {
    insertedRowid =
        canInsert && getDatabase().changes() > 0
            ? OptionalLong.of(connection.readLastInsertRowid())
            : OptionalLong.empty();
  }

  @Override
  public ResultSet getGeneratedKeys() throws SQLException {
    return GeneratedKeys.createResultSet(
        List.of("last_insert_rowid()"),
        insertedRowid.stream().mapToObj(rowid -> new Object[] {rowid}).toList());
  }

  @Override
  public boolean execute() throws SQLException {
    return connection.runStatement(this, checkedSql, super::execute);
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return connection.runStatement(this, checkedSql, super::executeQuery);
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
    return connection.runStatement(this, checkedSql, super::executeLargeUpdate);
  }

  @Override
  public long[] executeLargeBatch() throws SQLException {
    connection.prepareBatch();
    return connection.runStatement(this, checkedSql, super::executeLargeBatch);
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
    super.internalClose();
  }
}
